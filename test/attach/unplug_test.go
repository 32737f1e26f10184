package attach_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
)

// The new daemon cannot answer a request that the old one has consumed, so QEMU must reconnect and repeat it.
func TestNBDConnectionWithUnansweredRequestIsClosedByRestart(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			f := startFixture(t, func(node *config.Node) { node.DegradedWrites = config.RefuseDegradedWrites })
			vm := f.startInterpreter("(qemu) ", "qemu-system-x86_64", "-machine", "none", "-nodefaults", "-display", "none", "-monitor", "stdio", "-drive",
				"if=none,id=disk,driver=nbd,export=vm00,reconnect-delay=600,server.type=unix,server.path="+f.GetPath(nodeA, "nbd.sock"))
			f.StopNodes(syscall.SIGKILL, nodeB)
			f.AwaitDegraded(nodeA)
			vm.execute(`qemu-io disk "aio_write -P 7 0 4k"`)
			vm.execute(`qemu-io disk "read 4k 4k"`)
			f.StopNodes(signal, nodeA)
			f.StartNodes(nodeA, nodeB)
			f.AwaitInSync()
			vm.execute(`qemu-io disk "aio_flush"`)
			f.requirePattern(nodeA, 7)
		})
	}
}

func TestNBDDiskThatIsClosedAfterRestartIsReleased(t *testing.T) {
	f := startFixture(t)
	vm := f.startInterpreter("(qemu) ", "qemu-system-x86_64", "-machine", "none", "-nodefaults", "-display", "none", "-monitor", "stdio")
	for _, name := range []string{"first", "second"} {
		require.Contains(t, vm.execute(fmt.Sprintf("drive_add 0 if=none,id=%s,format=raw,file=%s", name, f.formatURI(nodeA, "vm00"))), "OK")
	}
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGTERM} {
		f.restartPrimary(signal)
	}
	require.Contains(t, vm.execute(`qemu-io first "write 0 4k"`), writeSuccessText)
	vm.execute("drive_del first")
	f.RequireRefusal(nodeA, "is attached to the VM", "volume", "delete", "vm00")
	vm.execute("drive_del second")
	f.WaitUntil("the volume is released", func() bool { return !f.GetStatus(nodeA).Volumes[0].Attached })
	f.writePattern(nodeA, 1)
	f.RunCommand(nodeA, 0, "volume", "delete", "vm00")
}
