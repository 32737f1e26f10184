package attach_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

// hideProcesses restarts node a as another user, with a /proc that hides all clients.
func (f fixture) hideProcesses() {
	if os.Geteuid() != 0 {
		f.t.Skip("only root can mount /proc")
	}
	f.StopNodes(syscall.SIGTERM, nodeA)
	program, wrapper := filepath.Join(f.Directory, "twindisk"), filepath.Join(f.Directory, "hidden")
	script := fmt.Sprintf(`#!/bin/sh
exec unshare --mount sh -c 'mount -t proc -o hidepid=2 proc /proc &&
	exec setpriv --reuid %d --regid %[1]d --clear-groups "$0" "$@"' %s "$@"`, firstUserID, program)
	require.NoError(f.t, os.WriteFile(wrapper, []byte(script), 0o755))
	f.runTool("cp", f.Executable, program)
	f.runTool("chown", "-R", fmt.Sprintf("%d:%[1]d", firstUserID), f.Directory)
	executable := f.Executable
	f.Executable = wrapper
	f.StartNodes(nodeA)
	f.Executable = executable
	require.Equal(f.t, nodeA, f.AwaitInSync())
}

// To the node, each of these hidden processes could be one connection of a proxy.
func TestHiddenProcessesWriteOnlyWithACurrentURI(t *testing.T) {
	f := startFixture(t)
	f.hideProcesses()
	tryWrite := func(exportName string) error {
		_, err := f.tryTool("qemu-io", "-f", "raw", "-c", "write -P 9 0 4k", f.formatURI(nodeA, exportName))
		return err
	}
	exportName := f.attachVolume()
	require.NoError(t, tryWrite(exportName))
	f.failOverAndBack(true, 7)
	require.Error(t, tryWrite(exportName))
	require.Error(t, tryWrite("vm00"))
	f.requirePattern(nodeA, 7)

	reader := f.startInterpreter("qemu-io> ", "qemu-io", "-r", "-f", "raw", f.formatURI(nodeA, "vm00"))
	f.requireGuestWrites(f.startLinux(f.GetPath(nodeA, "vhost/vm00.sock")), 'x')
	require.Contains(t, reader.execute("read 0 4k"), "read 4096/4096")

	source := filepath.Join(t.TempDir(), "source.qcow2")
	f.runTool("qemu-img", "convert", "-f", "raw", "-O", "qcow2", f.formatURI(nodeA, "vm00"), source)
	f.RunCommand(nodeA, 0, "volume", "import", "vm01", source, "--format", "qcow2")
}

func TestHiddenVMIsRestoredOnlyWithSaveIDsOrPermission(t *testing.T) {
	f := startFixture(t)
	f.hideProcesses()
	options := qemuvm.Options{Socket: f.GetPath(nodeA, "vhost/vm00.sock"), IsMigratable: true}
	options.Script = "while dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct status=none; do echo written; sleep 0.1; done"
	saveVM := func() qemuvm.Options {
		vm, saved := qemuvm.Start(t, options), options
		vm.WaitForLine("written")
		saved.SavePath = filepath.Join(t.TempDir(), "saved")
		vm.StartSave(saved.SavePath)
		vm.FinishSave()
		return saved
	}
	restoreVM := func(saved qemuvm.Options) {
		vm := qemuvm.Start(t, saved)
		vm.WaitForLine("written")
		vm.WaitForLine("written") // The first write may precede the save.
		vm.Kill()
		f.WaitUntil("vm00 has no client", func() bool { return !f.GetStatus(nodeA).Volumes[0].Attached })
	}
	requireRefusal := func(saved qemuvm.Options, message string) {
		vm := qemuvm.Start(t, saved)
		defer vm.Kill()
		f.WaitUntil("the node refuses the VM", func() bool {
			return strings.Contains(pairtest.ReadText(f.GetPath(nodeA, "node.log")), message)
		})
	}
	saved := saveVM()
	requireRefusal(saved, "has no save IDs")
	f.WaitUntil("the node allows the restore", func() bool { return f.GetService(nodeA).AllowRestore(t.Context(), "vm00") == nil })
	restoreVM(saved)

	options.VMStatePath = f.GetPath(nodeA, "vmstate.sock")
	saved = saveVM()
	restoreVM(saved)
	requireRefusal(saved, staleSaveText)
}
