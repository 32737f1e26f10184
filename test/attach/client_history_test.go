package attach_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/clienthistory"
	"twindisk/internal/platform/store"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

// waitForStoredHistory waits until the history of vm00 in the files of both nodes satisfies condition.
func (f fixture) waitForStoredHistory(condition func(clienthistory.Volume) bool) {
	id := f.GetStatus(nodeA).Volumes[0].ID
	for _, node := range []block.NodeID{nodeA, nodeB} {
		directory := filepath.Join(f.LoadConfig(node).MetadataDirectory(), "clients")
		f.WaitUntil("node "+node.String()+" has stored the history", func() bool {
			history := clienthistory.NewStore(&store.Disk{}, directory, node, slog.New(slog.DiscardHandler))
			history.LoadVolume(id)
			return condition(history.GetVolume(id))
		})
	}
}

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
				options := qemuvm.Options{Socket: f.GetPath(nodeA, "vhost/vm00.sock"), IsMigratable: true, Script: `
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
				// The guest's first write has set WrittenTerm and made the stops of its boot stale, so a current stop is that of the save.
				f.waitForStoredHistory(func(v clienthistory.Volume) bool { return v.WrittenTerm > 0 && len(v.ListCurrentStopIDs()) > 0 })
				if isWritten {
					f.writePattern(nodeA, 7)
					f.waitForStoredHistory(func(v clienthistory.Volume) bool { return len(v.Stops) > 0 && len(v.ListCurrentStopIDs()) == 0 })
				}
				f.WaitUntil("vm00 has no client", func() bool { return !f.GetStatus(nodeA).Volumes[0].Attached })
				if primary == nodeA {
					f.rebootNodes()
				}
				f.MakePrimary(primary)

				options.Socket = f.GetPath(primary, "vhost/vm00.sock")
				if vm = qemuvm.Start(t, options); !isWritten {
					vm.WaitForLine("size=33554432")
					return
				}
				f.WaitUntil("the node refuses the VM", func() bool {
					return strings.Contains(pairtest.ReadText(f.GetPath(primary, "node.log")), "restored from a save")
				})
				f.requirePattern(primary, 7)
			})
		}
	}
}

func TestQEMUBehindAProxyIsFencedAfterTheLossOfItsNodesDisk(t *testing.T) {
	for _, hasExited := range []bool{false, true} {
		t.Run(fmt.Sprintf("exited=%t", hasExited), func(t *testing.T) {
			f := startFixture(t)
			uri := f.startProxy()("vm00")
			client := f.startInterpreter("qemu-io> ", "qemu-io", "-f", "raw", uri)
			require.Contains(t, client.execute("write 0 4k"), writeSuccessText)
			if hasExited {
				_, err := fmt.Fprintln(client.input, "quit")
				require.NoError(t, err)
			}
			f.waitForStoredHistory(func(v clienthistory.Volume) bool {
				return v.ForwardedChangeCounts[nodeA] > 0 && v.HasForwardedWriter(nodeA) != hasExited
			})
			f.MakePrimary(nodeB)
			f.StopNodes(syscall.SIGKILL, nodeA)
			f.AwaitDegraded(nodeB)
			f.writePattern(nodeB, 7)
			f.LosePower(1, nodeA)
			settings := f.LoadConfig(nodeA)
			for _, directory := range []string{settings.MetadataDirectory(), settings.VolumeDirectory(), filepath.Join(settings.DataDirectory, "forwarded")} {
				require.NoError(t, os.RemoveAll(directory))
			}
			f.StartNodes(nodeA)
			f.MakePrimary(nodeA)

			output, err := f.tryTool("qemu-io", "-f", "raw", "-c", "write 4k 4k", uri)
			require.Equal(t, hasExited, err == nil, output)
			if !hasExited {
				require.False(t, client.tryCommand("write -P 9 0 4k", writeSuccessText))
			}
			f.requirePattern(nodeA, 7)
		})
	}
}
