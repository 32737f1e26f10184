package attach_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeCheckNamesAVMWithoutReconnectDelay(t *testing.T) {
	f := startFixture(t)
	// libvirt 9.0 passes this.
	disk := fmt.Sprintf(`{"driver":"nbd","server":{"type":"unix","path":%q},"export":"vm00","node-name":"libvirt-1-storage"}`, f.GetPath(nodeA, "nbd.sock"))
	startVM := func(disk string) *interpreter {
		vm := f.startInterpreter("(qemu) ", "qemu-system-x86_64",
			"-name", "guest=web", "-S", "-m", "32M", "-nodefaults", "-display", "none", "-monitor", "stdio", "-blockdev", disk)
		vm.execute("info status")
		return vm
	}
	vm := startVM(strings.Replace(disk, "{", `{"reconnect-delay":60,`, 1))
	f.RunCommand(nodeA, 0, "node", "--check")
	vm.kill()

	pid := startVM(disk).command.Process.Pid
	f.RequireRefusal(nodeA, fmt.Sprintf(`the VM "web" of process %d has an NBD disk without reconnect-delay`, pid), "node", "--check")
	f.RunCommand(nodeB, 0, "node", "--check")
	require.NoError(t, os.MkdirAll(f.GetPath(nodeA, fmt.Sprintf("reconnect-delays/%d-vm00/libvirt-1", pid)), 0o700))
	f.RunCommand(nodeA, 0, "node", "--check")
}
