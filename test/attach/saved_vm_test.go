package attach_test

import (
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"twindisk/internal/serve/vmstate"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"

	"github.com/stretchr/testify/require"
)

const staleSaveText = "has changed since the VM was saved"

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
		path, vm := filepath.Join(t.TempDir(), "saved"), startVM(arguments...)
		vm.execute(`migrate "exec:cat >` + path + `.new && mv ` + path + `.new ` + path + `"`)
		f.WaitUntil("the VM is saved", func() bool { return pairtest.ReadText(path) != "" })
		vm.kill()
		return append(arguments, "-incoming", "exec:cat "+path)
	}
	tryWrite := func(arguments []string) bool {
		vm := startVM(arguments...)
		defer vm.kill()
		f.WaitUntil("the VM is loaded", func() bool { return !strings.Contains(vm.execute("info status"), "inmigrate") })
		vm.execute("cont")
		return strings.Contains(vm.execute(`qemu-io disk "write -P 5 0 4k"`), writeSuccessText)
	}

	f.writePattern(nodeA, 7)
	require.False(t, tryWrite(saveVM()), "a VM has written after a restore without save IDs")
	f.requirePattern(nodeA, 7)

	restoreArguments := saveVM(object...)
	f.restartPrimary(syscall.SIGKILL)
	require.True(t, tryWrite(restoreArguments))
	f.requirePattern(nodeA, 5)
	f.requireVMFailsToStart(append(f.listNBDVMArguments("vm00"), restoreArguments...), staleSaveText)
}
