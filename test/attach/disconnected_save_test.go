package attach_test

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/vmstate"
	"twindisk/test/pairtest"
)

func TestVMThatWasPausedWithoutItsDiskIsSavedOnlyAfterItHasRun(t *testing.T) {
	f := startFixture(t)
	vm, options := f.startShell(), f.getShellOptions()
	f.StopNodes(syscall.SIGKILL, nodeA)
	f.killProcessesUsing(f.GetPath(nodeA, "fdstore.sock"))
	isDisconnected := func() bool {
		return strings.Contains(vm.RunMonitorCommand("info chardev"), "disk: filename=disconnected")
	}
	f.WaitUntil("QEMU has lost the connection", isDisconnected)
	vm.RunMonitorCommand("stop")
	f.StartNodes(nodeA)
	f.AwaitInSync()
	require.Empty(t, vm.RunMonitorCommand("object_del twindisk"))
	require.Empty(t, vm.RunMonitorCommand("object_add "+vmstate.FormatObject(options.VMStatePath)))

	options.SavePath = filepath.Join(t.TempDir(), "saved")
	vm.StartSave(options.SavePath)
	f.WaitUntil("the save fails", func() bool {
		status := vm.RunMonitorCommand("info migrate")
		require.NotContains(t, status, "completed")
		return strings.Contains(status, "failed")
	})
	f.WaitUntil("the node logs the cause", func() bool {
		return strings.Contains(pairtest.ReadText(f.GetPath(nodeA, "node.log")), holder.ErrQueueNotStopped.Error())
	})

	vm.RunMonitorCommand("cont")
	f.WaitUntil("QEMU has reconnected", func() bool { return !isDisconnected() })
	executeInGuest(vm, "dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct")
	vm.StartSave(options.SavePath)
	vm.FinishSave()
}
