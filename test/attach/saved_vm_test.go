package attach_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"twindisk/internal/serve/vmstate"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"

	"github.com/stretchr/testify/require"
)

const staleSaveText = "has changed since the VM was saved"

// formatSaveCommand returns a monitor command that creates path once the save is complete.
func formatSaveCommand(path string) string {
	return `migrate "exec:cat >` + path + `.new && mv ` + path + `.new ` + path + `"`
}

// saveVM ends the QEMU whose monitor is vm, and returns the path of its save.
func (f fixture) saveVM(vm *interpreter) string {
	path := filepath.Join(f.t.TempDir(), "saved")
	vm.execute(formatSaveCommand(path))
	f.WaitUntil("the VM is saved", func() bool { return pairtest.ReadText(path) != "" })
	vm.kill()
	return path
}

func (f fixture) continueRestoredVM(vm *interpreter) {
	f.WaitUntil("the VM is loaded", func() bool { return !strings.Contains(vm.execute("info status"), "inmigrate") })
	vm.execute("cont")
}

func TestRestoredGuestSeesAResizeAndIsRefusedAfterAWrite(t *testing.T) {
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
	f.runTool("qemu-io", "-f", "raw", "-c", "read 0 4k", f.formatURI(nodeA, "vm00"))
	f.restartPrimary(syscall.SIGKILL)
	vm = qemuvm.Start(t, options)
	vm.WaitForLine("size=33554432")
	vm.StartSave(filepath.Join(t.TempDir(), "unused"))
	vm.FinishSave()

	f.writePattern(nodeA, 7)
	qemuvm.Start(t, options)
	f.WaitUntil("the node refuses the VM", func() bool {
		return strings.Contains(pairtest.ReadText(f.GetPath(nodeA, "node.log")), staleSaveText)
	})
	f.requirePattern(nodeA, 7)
}

func TestSavedVMOnNBDIsRestoredOnlyOverItsOwnContent(t *testing.T) {
	f := startFixture(t)
	object := []string{"-object", vmstate.FormatObject(f.GetPath(nodeA, "vmstate.sock"))}
	startVM := func(arguments ...string) *interpreter {
		arguments = slices.Concat(f.listNBDVMArguments("vm00"), arguments, []string{"-monitor", "stdio"})
		return f.startInterpreter("(qemu) ", "qemu-system-x86_64", arguments...)
	}
	saveVM := func(arguments ...string) (restoreArguments []string) {
		return append(arguments, "-incoming", "exec:cat "+f.saveVM(startVM(arguments...)))
	}
	tryWrite := func(arguments []string) bool {
		vm := startVM(arguments...)
		defer vm.kill()
		f.continueRestoredVM(vm)
		return strings.Contains(vm.execute(`qemu-io disk "write -P 5 0 4k"`), writeSuccessText)
	}
	allowRestore := func() { f.RunCommand(nodeA, 0, "volume", "allow-restore", "vm00") }

	f.writePattern(nodeA, 7)
	restoreArguments := saveVM()
	f.requireVMFailsToStart(append(f.listNBDVMArguments("vm00"), restoreArguments...), "volume allow-restore")
	f.requirePattern(nodeA, 7)
	allowRestore()
	require.True(t, tryWrite(restoreArguments))
	f.requireVMFailsToStart(append(f.listNBDVMArguments("vm00"), restoreArguments...), "volume allow-restore")
	require.False(t, tryWrite(append(restoreArguments, object...)), "a VM has written after a restore without save IDs")

	f.writePattern(nodeA, 7)
	restoreArguments = saveVM(object...)
	f.restartPrimary(syscall.SIGKILL)
	require.True(t, tryWrite(restoreArguments))
	f.requirePattern(nodeA, 5)
	allowRestore() // It does not override a save ID.
	f.requireVMFailsToStart(append(f.listNBDVMArguments("vm00"), restoreArguments...), staleSaveText)
}

func TestVMsOfTheHookAreSavedAndRestoredOnTheOtherNode(t *testing.T) {
	f := startHookFixture(t, "0")
	for _, name := range vmNames {
		path := filepath.Join(f.definitionDirectory, name)
		command := formatSaveCommand(path) + "\n"
		require.NoError(t, os.WriteFile(f.GetPath(nodeA, "vms/"+name+".monitor.in"), []byte(command), 0o600))
		f.WaitUntil("the VM is saved", func() bool { return pairtest.ReadText(path) != "" })
		require.Contains(t, pairtest.ReadText(path), `"save_id"`)
		f.powerOff(name)
		definition := pairtest.ReadText(path+".args") + "\n-incoming\nexec:cat " + path + "\n"
		require.NoError(t, os.WriteFile(path+".args", []byte(definition), 0o600))
	}
	f.MakePrimary(nodeB)
	for _, name := range vmNames {
		f.WaitUntil("the VM is started", func() bool { return f.getVMPID(nodeB, name) != "" })
		monitor := f.GetPath(nodeB, "vms/"+name+".monitor.in")
		f.WaitUntil("the restored VM boots again from its disk", func() bool {
			require.NoError(t, os.WriteFile(monitor, []byte("system_reset\n"), 0o600))
			time.Sleep(time.Second)
			return strings.Contains(pairtest.ReadText(f.GetPath(nodeB, "vhost/"+name+".log")), "not a bootable disk")
		})
	}
	require.NotContains(t, pairtest.ReadText(f.GetPath(nodeB, "node.log")), "has lost its attachment")
}

func TestRestoredGuestSeesAResizeDuringItsPauseAfterOtherVMsHaveStopped(t *testing.T) {
	f := startFixture(t)
	options := qemuvm.Options{Socket: f.GetPath(nodeA, "vhost/vm00.sock"), VMStatePath: f.GetPath(nodeA, "vmstate.sock"), IsMigratable: true}
	options.Script = "while sleep 0.1; do echo size=$(blockdev --getsize64 /dev/vda); done"
	vm, savePath := qemuvm.Start(t, options), filepath.Join(t.TempDir(), "saved")
	vm.WaitForLine("size=16777216")
	vm.RunMonitorCommand("stop")
	f.RunCommand(nodeA, 0, "volume", "resize", "vm00", "--size", "32M")
	f.restartPrimary(syscall.SIGTERM)
	vm.StartSave(savePath)
	vm.FinishSave()

	vm = qemuvm.Start(t, options)
	vm.WaitForLine("size=33554432")
	for range 70 {
		vm.RunMonitorCommand("stop")
		vm.RunMonitorCommand("cont")
	}
	vm.Kill()

	options.SavePath = savePath
	vm = qemuvm.Start(t, options)
	f.WaitUntil("the guest sees the new size", func() bool {
		if len(vm.Lines()) == 0 && vm.HasMonitor() {
			vm.RunMonitorCommand("cont")
		}
		return slices.Contains(vm.Lines(), "size=33554432")
	})
}

func TestAcceptedLossMakesASaveStale(t *testing.T) {
	f := startFixture(t)
	f.writePattern(nodeA, 7)
	arguments := append(f.listNBDVMArguments("vm00"), "-object", vmstate.FormatObject(f.GetPath(nodeA, "vmstate.sock")))
	f.runTool("qemu-io", "-f", "raw", "-c", "write -P 7 1M 4k", f.formatURI(nodeA, "vm00"))
	savePath := f.saveVM(f.startInterpreter("(qemu) ", "qemu-system-x86_64", append(arguments, "-monitor", "stdio")...))
	for _, node := range pairtest.Nodes {
		f.WriteImage(f.GetImagePath(node, "vm00"), 1<<20, pairtest.GenerateData(1, 4096))
	}
	f.RunScan(nodeA, 1, "verify", "run")
	f.RunCommand(nodeA, 0, "repair", "--source", "a", "vm00", "--offset", "1M", "--length", "4K", "--accept-loss")
	f.requireVMFailsToStart(append(arguments, "-incoming", "exec:cat "+savePath), staleSaveText)
}
