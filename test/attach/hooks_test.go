package attach_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

// hookFixture is a pair whose hook qemu-vms runs a VM without an operating system on each of vm00, over vhost-user, and vm01, over NBD.
type hookFixture struct {
	fixture
	definitionDirectory string
}

var vmNames = []string{"vhost", "nbd"}

// startHookFixture makes each planned on_demote end with plannedExitStatus.
func startHookFixture(t *testing.T, plannedExitStatus string, configure ...func(*config.Node)) hookFixture {
	hookPath, err := filepath.Abs("../../packaging/hooks/qemu-vms")
	require.NoError(t, err)
	directory := t.TempDir()
	hook := []string{"sh", "-c", `TWINDISK_SHUTDOWN_TIMEOUT=1 bash "$0" "$1" && exit $((${TWINDISK_PLANNED:-0} * $2))`, hookPath, directory, plannedExitStatus}
	setHooks := func(settings *config.Node) { settings.OnPromote, settings.OnDemote = hook, hook }
	f := hookFixture{startFixture(t, append([]func(*config.Node){setHooks}, configure...)...), directory}
	t.Cleanup(func() {
		f.StopNodes(syscall.SIGKILL, nodeA, nodeB)
		f.killProcessesUsing(directory+"\x00", f.GetPath(nodeA, "vms")+"/", f.GetPath(nodeB, "vms")+"/")
	})
	f.RunCommand(nodeA, 0, "volume", "create", "vm01", "--size=1M")
	const common = "qemu-system-x86_64 -m 32M -nodefaults -display none -machine memory-backend=memory -object memory-backend-memfd,id=memory,size=32M,share=on "
	for name, arguments := range map[string]string{
		"vhost": "-chardev socket,id=disk,path=@VHOST_DIRECTORY@/vm00.sock,@RECONNECT@ -device vhost-user-blk-pci,chardev=disk",
		"nbd":   "-drive if=virtio,format=raw,file=nbd+unix:///vm01?socket=@NBD_SOCKET@",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name+".args"), []byte(strings.ReplaceAll(common+arguments+
			" -chardev file,id=firmware,path=@VHOST_DIRECTORY@/"+name+".log -device isa-debugcon,iobase=0x402,chardev=firmware", " ", "\n")), 0o600))
		f.RunCommand(nodeA, 0, "vms", "start", name)
		f.WaitUntil("the firmware has read the disk", func() bool {
			return strings.Contains(pairtest.ReadText(f.GetPath(nodeA, "vhost/"+name+".log")), "not a bootable disk")
		})
	}
	return f
}

func (f hookFixture) getPIDPath(node block.NodeID, name string) string {
	return f.GetPath(node, "vms/"+name+".pid")
}

// getVMPID returns an empty string for a VM that does not run. A killed QEMU leaves its PID file, and another process may reuse the ID.
func (f hookFixture) getVMPID(node block.NodeID, name string) string {
	pid := strings.TrimSpace(pairtest.ReadText(f.getPIDPath(node, name)))
	if pid == "" || !strings.Contains(pairtest.ReadText("/proc/"+pid+"/cmdline"), f.getPIDPath(node, name)) {
		return ""
	}
	return pid
}

func (f hookFixture) powerOff(name string) {
	f.StopProcesses(syscall.SIGTERM, f.getPIDPath(nodeA, name))
}

// waitForPromotionHook runs action, and waits until node a has run on_promote once more.
func (f hookFixture) waitForPromotionHook(action func()) {
	countRuns := func() (count int) {
		for line := range strings.Lines(pairtest.ReadText(f.GetPath(nodeA, "node.log"))) {
			if strings.Contains(line, "hook succeeded") && strings.Contains(line, "on_promote") {
				count++
			}
		}
		return count
	}
	runCount := countRuns()
	action()
	f.WaitUntil("on_promote has run", func() bool { return countRuns() > runCount })
}

func TestDaemonRestartNeitherStartsNorStopsAVM(t *testing.T) {
	for index, name := range vmNames {
		t.Run(name, func(t *testing.T) {
			f, otherName := startHookFixture(t, "0"), vmNames[1-index]
			otherPID := f.getVMPID(nodeA, otherName)
			f.powerOff(name)
			for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
				f.waitForPromotionHook(func() { f.restartPrimary(signal) })
				require.Empty(t, f.getVMPID(nodeA, name))
				require.Equal(t, otherPID, f.getVMPID(nodeA, otherName))
			}
			f.RunCommand(nodeA, 0, "vms", "start", name)
			require.NotEmpty(t, f.getVMPID(nodeA, name))
		})
	}
}

func TestFailedSwitchoverStartsOnlyTheVMsThatItStopped(t *testing.T) {
	f := startHookFixture(t, "1")
	f.powerOff("nbd")
	pid := f.getVMPID(nodeA, "vhost")
	f.waitForPromotionHook(func() { f.RequireRefusal(nodeA, "stop the VMs", "switchover") })
	require.NotContains(t, []string{"", pid}, f.getVMPID(nodeA, "vhost"))
	require.Empty(t, f.getVMPID(nodeA, "nbd"))
}

func TestGuestThatIgnoresThePowerButtonDoesNotPreventASwitchover(t *testing.T) {
	f := startHookFixture(t, "0")
	f.RunCommand(nodeA, 0, "switchover")
	f.WaitForLogText(nodeA, "forced off after ignoring the power button for 1 s: nbd vhost")
	for _, name := range vmNames {
		require.Empty(t, f.getVMPID(nodeA, name))
		f.WaitUntil("the VM runs on the new primary", func() bool { return f.getVMPID(nodeB, name) != "" })
	}
	require.Contains(t, string(f.RunCommand(nodeB, 0, "vms", "stop")), "on_demote succeeded")
	require.Empty(t, f.getVMPID(nodeB, "vhost")+f.getVMPID(nodeB, "nbd"))
}
