package attach_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

func TestVMThatExitsDuringRestartStaysOff(t *testing.T) {
	// The hook waits until the process in the file exiting.pid has exited.
	f := startHookFixture(t, "0", func(settings *config.Node) {
		settings.OnPromote = prependToHook(settings.OnPromote, `while [ -e exiting.pid ] && grep -qs . "/proc/$(cat exiting.pid)/cmdline"; do sleep 0.05; done`)
	})
	otherPID := f.getVMPID(nodeA, "nbd")
	f.runTool("cp", f.getPIDPath(nodeA, "vhost"), f.GetPath(nodeA, "exiting.pid"))
	pid := pairtest.ReadPID(t, f.getPIDPath(nodeA, "vhost"))
	f.StopNodes(syscall.SIGTERM, nodeA)
	require.NoError(t, syscall.Kill(pid, syscall.SIGTERM))
	f.waitForPromotionHook(func() { f.StartNodes(nodeA) })
	require.Empty(t, f.getVMPID(nodeA, "vhost"))
	require.Equal(t, otherPID, f.getVMPID(nodeA, "nbd"))
}

func TestNBDRequestFailsIfRestartedDaemonCannotServe(t *testing.T) {
	f := startFixture(t)
	vm := f.startInterpreter("(qemu) ", "qemu-system-x86_64", "-machine", "none", "-nodefaults", "-display", "none", "-monitor", "stdio",
		"-drive", "if=none,id=disk,format=raw,file="+f.formatURI(nodeA, "vm00"))
	// Node a does not serve without the peer and the witness.
	f.StopWitness(syscall.SIGKILL)
	f.StopNodes(syscall.SIGKILL, nodeB, nodeA)
	f.StartNodes(nodeA)
	require.Contains(t, vm.execute(`qemu-io disk "read 0 4k"`), "Input/output error")
}

func TestDiskThatIsUnpluggedWithoutDaemonIsReleased(t *testing.T) {
	for name, test := range map[string]struct {
		listArguments func(fixture) []string
		commands      []string
	}{
		"vhost-user": {
			func(f fixture) []string {
				return []string{"-chardev", "socket,id=disk,path=" + f.GetPath(nodeA, "vhost/vm00.sock"), "-device", "vhost-user-blk-pci,id=device,chardev=disk"}
			},
			// The reset completes the unplug without a guest.
			[]string{"device_del device", "system_reset", "chardev-remove disk"},
		},
		"NBD": {
			func(f fixture) []string {
				return []string{"-drive", "if=none,id=disk,format=raw,read-only=on,file=" + f.formatURI(nodeA, "vm00")}
			},
			[]string{"drive_del disk"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			vm := f.startInterpreter("(qemu) ", "qemu-system-x86_64", append(test.listArguments(f), "-S", "-m", "32M", "-nodefaults", "-display", "none",
				"-machine", "pc,memory-backend=memory", "-object", "memory-backend-memfd,id=memory,size=32M,share=on", "-monitor", "stdio")...)
			vm.execute("info status") // QEMU prints its first prompt before it has created the devices.
			f.RequireRefusal(nodeA, "is attached to the VM", "volume", "delete", "vm00")
			f.StopNodes(syscall.SIGTERM, nodeA)
			for _, command := range test.commands {
				// QEMU frees an unplugged device, and with it its chardev, asynchronously.
				f.WaitUntil(command+" succeeds", func() bool { return !strings.Contains(vm.execute(command), "Error") })
			}
			f.StartNodes(nodeA)
			f.AwaitInSync()
			f.WaitUntil("the volume is released", func() bool { return !f.GetStatus(nodeA).Volumes[0].Attached })
			f.writePattern(nodeA, 1)
			require.Contains(t, vm.execute("info status"), "paused")
		})
	}
}
