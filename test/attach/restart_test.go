package attach_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

// getShellOptions describes a guest that executes each line that SendLine sends.
func (f fixture) getShellOptions() qemuvm.Options {
	return qemuvm.Options{Socket: f.GetPath(nodeA, "vhost/vm00.sock"), VMStatePath: f.GetPath(nodeA, "vmstate.sock"), IsMigratable: true, Script: `while echo ready; read -r line; do eval "$line"; done`}
}

func (f fixture) startShell() *qemuvm.VM {
	vm := qemuvm.Start(f.t, f.getShellOptions())
	vm.WaitForLine("ready")
	return vm
}

func executeInGuest(vm *qemuvm.VM, line string) {
	vm.SendLine(line)
	vm.WaitForLine("ready")
}

// requireShellWrites also requires that the connection has never closed, since QEMU 7.2 cannot reconnect in every state.
func (f fixture) requireShellWrites(vm *qemuvm.VM, character rune) {
	f.t.Helper()
	require.NotContains(f.t, pairtest.ReadText(f.GetPath(nodeA, "node.log")), "disconnected a vhost-user front end")
	executeInGuest(vm, fmt.Sprintf(`head -c 4096 /dev/zero | tr '\0' %c >/tmp/block; dd if=/tmp/block of=/dev/vda bs=4k oflag=direct status=none`, character))
	f.requirePattern(nodeA, int(character))
	require.NotRegexp(f.t, "vhost|end-of-file", strings.Join(vm.Lines(), "\n"))
}

func TestStoppedDeviceSurvivesDaemonRestarts(t *testing.T) {
	f := startFixture(t)
	vm := f.startShell()
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		vm.RunMonitorCommand("stop")
		f.restartPrimary(signal)
		vm.RunMonitorCommand("cont")
		f.requireShellWrites(vm, 'a')

		executeInGuest(vm, "rmmod virtio_blk")
		f.restartPrimary(signal)
		executeInGuest(vm, "insmod /modules/*virtio_blk.ko")
		f.requireShellWrites(vm, 'b')

		// QEMU's message waits in the socket for the next daemon.
		f.StopNodes(signal, nodeA)
		vm.SendLine("echo resetting; rmmod virtio_blk; insmod /modules/*virtio_blk.ko")
		vm.WaitForLine("resetting")
		f.StartNodes(nodeA)
		f.AwaitInSync()
		vm.WaitForLine("ready")
		f.requireShellWrites(vm, 'c')
	}
}

func TestRunningDeviceKeepsMemoryAndResizeAcrossRestart(t *testing.T) {
	f := startFixture(t)
	vm := f.startShell()
	for _, command := range []string{
		"object_add memory-backend-memfd,id=extra,size=128M,share=on", "device_add pc-dimm,id=dimm,memdev=extra",
	} {
		require.Empty(t, vm.RunMonitorCommand(command))
	}
	f.restartPrimary(syscall.SIGKILL)
	f.requireShellWrites(vm, 'a')
	f.RunCommand(nodeA, 0, "volume", "resize", "vm00", "--size", "32M")
	executeInGuest(vm, `until [ $(cat /sys/block/vda/size) = 65536 ]; do sleep 0.1; done`)
}

func TestVMPausedWhileDaemonIsDownIsRestored(t *testing.T) {
	f := startFixture(t)
	vm := f.startShell()
	f.StopNodes(syscall.SIGKILL, nodeA)
	executeInGuest(vm, `echo a | dd of=/dev/vda bs=4k oflag=direct conv=sync & until [ $(awk '{ print $2 }' /sys/block/vda/inflight) = 1 ]; do sleep 0.05; done`)
	started := make(chan error, 1)
	time.AfterFunc(time.Second, func() {
		_, err := cluster.StartNode(f.Executable, f.GetPath(nodeA, "node.toml"))
		started <- err
	})
	vm.RunMonitorCommand("stop")
	require.NoError(t, <-started)
	f.AwaitInSync()
	time.Sleep(2 * time.Second) // A QEMU whose connection had closed would reconnect, and start the paused device.

	options := f.getShellOptions()
	options.SavePath = filepath.Join(t.TempDir(), "saved")
	vm.StartSave(options.SavePath)
	vm.FinishSave()
	f.WaitUntil("the saved VM has detached", func() bool { return !f.GetStatus(nodeA).Volumes[0].Attached })
	vm = qemuvm.Start(t, options)
	f.WaitUntil("the restored VM has attached", func() bool { return f.GetStatus(nodeA).Volumes[0].Attached })
	f.WaitUntil("the VM is restored", func() bool { return !strings.Contains(vm.RunMonitorCommand("info status"), "inmigrate") })
	vm.RunMonitorCommand("cont")
	executeInGuest(vm, "wait $!")
	f.requireShellWrites(vm, 'b')
}

func TestKeptConnectionIsFencedAfterFailover(t *testing.T) {
	t.Parallel()
	f := fixture{pairtest.Start(t, 1, 16<<20), t}
	f.MakePrimary(nodeA)
	vm := f.startShell()
	f.StopNodes(syscall.SIGKILL, nodeA)
	vm.SendLine("echo writing; echo stale | dd of=/dev/vda bs=4k oflag=direct conv=sync")
	vm.WaitForLine("writing")
	f.AwaitDegraded(nodeB)
	f.writePattern(nodeB, 7)
	f.StartNodes(nodeA)
	f.AwaitInSync()
	f.MakePrimary(nodeA)
	f.WaitUntil("the VM is refused", func() bool {
		return strings.Contains(pairtest.ReadText(f.GetPath(nodeA, "node.log")), "attached before the last failover")
	})
	f.requirePattern(nodeA, 7)
}

// The client behaves as QEMU 7.2 does after a close while its device was stopped.
func TestStatusNamesVMThatReconnectsWithoutHandshake(t *testing.T) {
	f := startFixture(t)
	f.startInterpreter("connected\n", "/usr/bin/python3", "-u", "-c", `
import socket, struct, sys
open("/proc/self/comm", "w").write("qemu-kvm")
first, second = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
first.connect(sys.argv[1])
first.sendall(struct.pack("=6IQ", 24, 1, 20, 0, 8, 0, 0)) # GET_CONFIG
first.recv(100)
first.close()
second.connect(sys.argv[1])
print("connected")
sys.stdin.read()`, f.GetPath(nodeA, "vhost/vm00.sock"))
	f.WaitUntil("status names the VM", func() bool {
		return strings.Contains(strings.Join(f.GetStatus(nodeA).Problems, "\n"), "the VM of volume vm00 has lost its disk")
	})
}

// A kill may arrive at any point of a message of QEMU.
func TestDaemonIsKilledDuringControlMessages(t *testing.T) {
	f := startFixture(t)
	vm := f.startShell()
	// Each round of the guest stops and starts it.
	vm.SendLine(`cd /sys/bus/virtio/drivers/virtio_blk; while [ ! -e /tmp/stop ]; do echo virtio0 >unbind; echo virtio0 >bind; done &`)
	vm.WaitForLine("ready")
	for range 8 {
		f.restartPrimary(syscall.SIGKILL)
	}
	executeInGuest(vm, "touch /tmp/stop; wait $!")
	f.requireShellWrites(vm, 'a')
}
