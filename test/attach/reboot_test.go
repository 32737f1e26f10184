package attach_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

func (f fixture) rebootNodes() {
	f.StopInSync()
	f.LosePower(1, nodeA, nodeB)
	f.StartNodes(nodeA, nodeB)
	f.AwaitInSync()
}

func TestSavedVMIsCheckedAfterASwitchoverOrAReboot(t *testing.T) {
	for _, primary := range []block.NodeID{nodeA, nodeB} {
		for _, isWritten := range []bool{false, true} {
			t.Run(fmt.Sprintf("primary=%s/written=%t", primary, isWritten), func(t *testing.T) {
				f := startFixture(t)
				options := qemuvm.Options{Socket: f.GetPath(nodeA, "vhost/vm00.sock"), VMStatePath: f.GetPath(nodeA, "vmstate.sock"), IsMigratable: true, Script: `
					while dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct status=none; do
						echo size=$(blockdev --getsize64 /dev/vda)
						sleep 0.1
					done`}
				vm := qemuvm.Start(t, options)
				vm.WaitForLine("size=16777216")
				options.SavePath = filepath.Join(t.TempDir(), "saved")
				vm.StartSave(options.SavePath)
				vm.FinishSave()
				f.RunCommand(nodeA, 0, "volume", "resize", "vm00", "--size", "32M")
				if isWritten {
					f.writePattern(nodeA, 7)
				}
				f.WaitUntil("vm00 has no client", func() bool { return !f.GetStatus(nodeA).Volumes[0].Attached })
				if primary == nodeA {
					f.rebootNodes()
				}
				f.MakePrimary(primary)

				options.Socket, options.VMStatePath = f.GetPath(primary, "vhost/vm00.sock"), f.GetPath(primary, "vmstate.sock")
				if vm = qemuvm.Start(t, options); !isWritten {
					vm.WaitForLine("size=33554432")
					return
				}
				f.WaitUntil("the node refuses the VM", func() bool {
					return strings.Contains(pairtest.ReadText(f.GetPath(primary, "node.log")), staleSaveText)
				})
				f.requirePattern(primary, 7)
			})
		}
	}
}

func TestQEMUBehindAProxyIsFencedAfterTheLossOfItsNodesDisk(t *testing.T) {
	f := startFixture(t)
	formatURI := f.startProxy()
	client := f.startInterpreter("qemu-io> ", "qemu-io", "-f", "raw", formatURI(f.attachVolume()))
	require.Contains(t, client.execute("write 0 4k"), writeSuccessText)
	f.RunCommand(nodeA, 0, "switchover", "--restart-vms")
	f.WaitUntil("the client is fenced", func() bool { return f.GetStatus(nodeB).Serving && !f.GetStatus(nodeB).Volumes[0].Attached })
	f.StopNodes(syscall.SIGKILL, nodeA)
	f.AwaitDegraded(nodeB)
	f.writePattern(nodeB, 7)
	f.LosePower(1, nodeA)
	settings := f.LoadConfig(nodeA)
	for _, directory := range []string{settings.MetadataDirectory(), settings.VolumeDirectory()} {
		require.NoError(t, os.RemoveAll(directory))
	}
	f.StartNodes(nodeA)
	f.MakePrimary(nodeA)

	require.False(t, client.tryCommand("write -P 9 0 4k", writeSuccessText))
	f.runTool("qemu-io", "-f", "raw", "-c", "write 4k 4k", formatURI(f.attachVolume()))
	f.requirePattern(nodeA, 7)
}
