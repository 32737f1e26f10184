package attach_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireReadOnly requires that every kind of update fails on the shell's handle, and that reads work.
func requireReadOnly(t *testing.T, shell *interpreter, handle string) {
	t.Helper()
	for _, call := range []string{`pwrite(b"x" * 4096, 0)`, `pwrite(b"x" * 2**20, 0)`, "zero(4096, 0)", "trim(4096, 0)"} {
		require.Contains(t, shell.execute(handle+"."+call), "Operation not permitted", call)
	}
	require.Equal(t, "4096\n>>> ", shell.execute("len("+handle+".pread(4096, 0))"))
}

// requireNewClientsAreExcluded needs a VM that has vm00.
func (f fixture) requireNewClientsAreExcluded(shell *interpreter) {
	f.t.Helper()
	require.Equal(f.t, "True\n>>> ", shell.execute("later = connect(); later.is_read_only()"))
	requireReadOnly(f.t, shell, "later")
	shell.execute("later.shutdown()")
	f.requireVMFailsToStart(f.listNBDVMArguments("vm00"), "read-only")
	f.requireVMFailsToStart(f.listVhostVMArguments(f.GetPath(nodeA, "vhost/vm00.sock")), "vhost")
	f.RequireRefusal(nodeA, "is attached to the VM", "volume", "delete", "vm00")
}

func TestVolumeOfVhostUserVMIsReadOnly(t *testing.T) {
	f := startFixture(t)
	shell := f.startLibnbd(nodeA)
	require.Equal(t, ">>> ", shell.execute(`h.pwrite(b"x" * 4096, 0)`))
	vm := f.startLinux(f.GetPath(nodeA, "vhost/vm00.sock"))
	f.requireGuestWrites(vm, 'a')
	requireReadOnly(t, shell, "h")
	f.requireNewClientsAreExcluded(shell)

	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		vm.SendSignal(syscall.SIGSTOP)
		f.restartPrimary(signal)
		f.requireNewClientsAreExcluded(shell)
		f.requirePattern(nodeA, 'a')
		vm.SendSignal(syscall.SIGCONT)
		f.requireGuestWrites(vm, 'b')
		f.requireGuestWrites(vm, 'a')
	}
	vm.Kill()
	f.writePattern(nodeA, 1)
}

func TestVolumeOfNBDVMIsReadOnly(t *testing.T) {
	f := startFixture(t)
	shell := f.startLibnbd(nodeA)
	vm := f.startNBDVM("vm00")
	require.Contains(t, vm.execute(`qemu-io disk "write -P 5 0 4k"`), writeSuccessText)
	requireReadOnly(t, shell, "h")
	f.requireNewClientsAreExcluded(shell)

	f.restartPrimary(syscall.SIGKILL) // The idle VM does not reconnect.
	f.requireNewClientsAreExcluded(shell)
	f.requirePattern(nodeA, 5)
	vm.kill()
	f.writePattern(nodeA, 1)
}

// QEMU asks for one queue per virtual CPU.
func TestVMWithManyCPUsStarts(t *testing.T) {
	f := startFixture(t)
	arguments := append(f.listVhostVMArguments(f.GetPath(nodeA, "vhost/vm00.sock")), "-machine", "q35", "-smp", "255", "-monitor", "stdio")
	require.Contains(t, f.startInterpreter("(qemu) ", "qemu-system-x86_64", arguments...).execute("info qtree"), "num-queues = 255")
}
