package attach_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/serve/vmstate"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

// listDiskArguments describes a VM whose disks disk0, disk1 and so on are exports of node a.
func (f fixture) listDiskArguments(hasObject bool, exportNames ...string) []string {
	arguments := []string{"-S", "-m", "32M", "-nodefaults", "-display", "none"}
	for index, name := range exportNames {
		arguments = append(arguments, "-drive", fmt.Sprintf("if=virtio,id=disk%d,format=raw,file=%s", index, f.formatURI(nodeA, name)))
	}
	if hasObject {
		arguments = append(arguments, "-object", vmstate.FormatObject(f.GetPath(nodeA, "vmstate.sock")))
	}
	return arguments
}

func (f fixture) startMonitor(arguments []string) *interpreter {
	return f.startInterpreter("(qemu) ", "qemu-system-x86_64", slices.Concat(arguments, []string{"-monitor", "stdio"})...)
}

// saveNewVM returns the arguments that restore the VM.
func (f fixture) saveNewVM(arguments []string) []string {
	return slices.Concat(arguments, []string{"-incoming", "exec:cat " + f.saveVM(f.startMonitor(arguments))})
}

func (f fixture) tryRestoredWrite(arguments []string, disk string) bool {
	vm := f.startMonitor(arguments)
	f.continueRestoredVM(vm)
	return strings.Contains(vm.execute(`qemu-io `+disk+` "write -P 5 0 4k"`), writeSuccessText)
}

func (f fixture) waitForMissingLoad() {
	f.WaitUntil("the node refuses the VM", func() bool {
		return strings.Contains(pairtest.ReadText(f.GetPath(nodeA, "node.log")), "has no save IDs")
	})
}

func TestSaveOfAVisibleVMWithAURIIsChecked(t *testing.T) {
	f := startFixture(t)
	exportName := f.attachVolume()
	arguments := f.saveNewVM(f.listDiskArguments(true, exportName))
	f.writePattern(nodeA, 7)
	f.requireVMFailsToStart(arguments, "volume attach")
	arguments = slices.Concat(f.listDiskArguments(true, f.attachVolume()), arguments[len(arguments)-2:])
	f.requireVMFailsToStart(arguments, staleSaveText)
	f.requirePattern(nodeA, 7)
}

func TestAllowRestoreIsNeededForEachVolume(t *testing.T) {
	f := startFixture(t)
	f.RunCommand(nodeA, 0, "volume", "create", "vm01", "--size", "16M")
	arguments := f.saveNewVM(f.listDiskArguments(false, "vm01", "vm00"))
	f.writePattern(nodeA, 7)
	f.RunCommand(nodeA, 0, "volume", "allow-restore", "vm01")
	require.False(t, f.tryRestoredWrite(arguments, "disk1"))
	f.requirePattern(nodeA, 7)
}

func TestAnyWriteEndsAllowRestore(t *testing.T) {
	for name, prepareWrite := range map[string]func(fixture) (write func()){
		"OtherNode": func(f fixture) func() {
			return func() {
				f.RunCommand(nodeA, 0, "switchover", "--role-only")
				require.Equal(f.t, nodeB, f.AwaitInSync())
				f.writePattern(nodeB, 7)
			}
		},
		"OpenConnection": func(f fixture) func() {
			tool := f.startLibnbd(nodeA)
			return func() { tool.execute(`h.pwrite(b"\x07" * 4096, 0)`) }
		},
	} {
		for _, hasObject := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/hasObject=%t", name, hasObject), func(t *testing.T) {
				f := startFixture(t)
				arguments := f.saveNewVM(f.listDiskArguments(false, "vm00"))
				write := prepareWrite(f)
				f.RunCommand(nodeA, 0, "volume", "allow-restore", "vm00")
				write()
				if hasObject { // The node then awaits a Load, and refuses the VM only at its first request.
					object := vmstate.FormatObject(f.GetPath(nodeA, "vmstate.sock"))
					require.False(t, f.tryRestoredWrite(append(arguments, "-object", object), "disk0"))
				} else {
					f.requireVMFailsToStart(arguments, staleSaveText)
				}
				f.requirePattern(f.AwaitInSync(), 7)
			})
		}
	}
}

func TestVMIsRestoredAfterTheOwnerOfItsReadOnlyDiskHasExited(t *testing.T) {
	f := startFixture(t)
	f.RunCommand(nodeA, 0, "volume", "create", "iso", "--size", "16M")
	sharedDisk := []string{"-drive", "if=virtio,readonly=on,format=raw,file=" + f.formatURI(nodeA, "iso")}
	owner := f.startMonitor(append(f.listDiskArguments(true), sharedDisk...))
	arguments := f.saveNewVM(append(f.listDiskArguments(true, "vm00"), sharedDisk...))
	owner.kill()
	require.True(t, f.tryRestoredWrite(arguments, "disk0"))
}

func TestHiddenVMThatHasUsedOnlyItsSecondQueueIsNoBoot(t *testing.T) {
	f := startFixture(t)
	f.hideProcesses()
	options := qemuvm.Options{Socket: f.GetPath(nodeA, "vhost/vm00.sock"), IsMigratable: true, Script: `
		device=$(basename $(readlink /sys/block/vda/device))
		echo $device >/sys/bus/virtio/drivers/virtio_blk/unbind
		taskset -p 2 $$
		echo $device >/sys/bus/virtio/drivers/virtio_blk/bind
		while dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct status=none; do echo written; sleep 0.1; done`}
	vm := qemuvm.Start(t, options)
	vm.WaitForLine("written")
	options.SavePath = filepath.Join(t.TempDir(), "saved")
	vm.StartSave(options.SavePath)
	vm.FinishSave()
	f.WaitUntil("the volume is released", func() bool { return !f.GetStatus(nodeA).Volumes[0].Attached })
	f.runTool("qemu-io", "-f", "raw", "-c", "write -P 7 0 4k", f.formatURI(nodeA, f.attachVolume()))
	qemuvm.Start(t, options)
	f.waitForMissingLoad()
	f.requirePattern(nodeA, 7)
}

func TestVMThatLoadsAnInternalSnapshotWithoutTheObjectIsFenced(t *testing.T) {
	f := startFixture(t)
	options, scratchPath := f.getShellOptions(), filepath.Join(t.TempDir(), "scratch.qcow2")
	options.VMStatePath = ""
	vm := qemuvm.Start(t, options)
	vm.WaitForLine("ready")
	f.runTool("qemu-img", "create", "-f", "qcow2", scratchPath, "1M")
	vm.RunMonitorCommand("drive_add 0 if=none,id=scratch,file=" + scratchPath)
	vm.RunMonitorCommand("savevm first")
	f.requireShellWrites(vm, 'x')
	vm.RunMonitorCommand("loadvm first")
	f.waitForMissingLoad()
	f.requirePattern(nodeA, 'x')
}
