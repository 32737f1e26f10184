package hooks_test

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireVMWaitsForSilentNBDServer starts the defined VM beside a server that never answers.
func (h host) requireVMWaitsForSilentNBDServer() {
	t, path := h.t, h.directory+"/nbd.sock"
	h.daemon.Kill()
	require.NoError(t, os.RemoveAll(path))
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	require.NoError(t, err)
	require.NoError(t, os.Chmod(path, 0o666))
	require.NoError(t, listener.SetDeadline(time.Now().Add(2*time.Minute)))
	promotion := h.newCommand("TWINDISK_EVENT=promote", "bash", "hook", ".", "qemu:///session")
	require.NoError(t, promotion.Start())
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer func() {
		_, _ = listener.Close(), connection.Close()
		_ = promotion.Wait() // QEMU fails without its disk.
	}()
	state := h.run("TWINDISK_EVENT=check", "TWINDISK_STARTED_VM_PIDS=", "bash", "hook", ".", "qemu:///session")
	require.Equal(t, "waiting", strings.Fields(state)[0])
}

func TestQEMUThatIsOpeningItsNBDDiskIsWaiting(t *testing.T) {
	h := newHost(t, "qemu-vms")
	h.writeFile("web.args", "qemu-system-x86_64\n-display\nnone\n-drive\nif=none,format=raw,file=nbd+unix:///vm01?socket=@NBD_SOCKET@\n")
	h.requireVMWaitsForSilentNBDServer()
}

func TestQEMUFinishesItsStartAfterTheHookIsKilled(t *testing.T) {
	h := newHost(t, "qemu-vms")
	// QEMU's start waits for a client of this socket.
	h.writeFile("web.args", "qemu-system-x86_64\n-display\nnone\n-chardev\nsocket,id=gate,server=on,wait=on,path="+h.directory+"/gate\n-monitor\nchardev:gate\n")
	t.Cleanup(func() { h.runHook("demote") })
	promotion := h.newCommand("TWINDISK_EVENT=promote", "bash", "hook", ".")
	promotion.SysProcAttr.Setpgid = true
	require.NoError(t, promotion.Start())
	require.Eventually(t, func() bool { _, err := os.Stat(h.directory + "/gate"); return err == nil }, 2*time.Minute, 10*time.Millisecond)
	require.NoError(t, syscall.Kill(-promotion.Process.Pid, syscall.SIGKILL))
	require.Error(t, promotion.Wait())
	var monitor net.Conn
	require.Eventually(t, func() bool { monitor, _ = net.Dial("unix", h.directory+"/gate"); return monitor != nil }, time.Minute, 10*time.Millisecond)
	defer monitor.Close()
	require.NoError(t, monitor.SetDeadline(time.Now().Add(2*time.Minute)))
	_, err := monitor.Write([]byte("info status\n"))
	require.NoError(t, err)
	lines := bufio.NewScanner(monitor)
	for !strings.Contains(lines.Text(), "VM status: running") {
		require.True(t, lines.Scan(), "QEMU has exited: %v", lines.Err())
	}
}

// startPlannedStop starts a VM that ignores the power button, and then the hook that shuts it down.
func (h host) startPlannedStop() *exec.Cmd {
	h.writeFile("web.args", "qemu-system-x86_64\n-display\nnone\n-trace\nqemu_system_powerdown_request\n-D\n"+h.directory+"/trace\n")
	h.runHook("promote")
	stop := h.newCommand("TWINDISK_EVENT=demote", "TWINDISK_PLANNED=1", "TWINDISK_SHUTDOWN_TIMEOUT=600", "bash", "hook", ".")
	require.NoError(h.t, stop.Start())
	return stop
}

func (h host) countPowerButtonPresses() int {
	trace, _ := os.ReadFile(h.directory + "/trace")
	return strings.Count(string(trace), "powerdown")
}

func TestPlannedStopRepeatsThePowerButton(t *testing.T) {
	h := newHost(t, "qemu-vms")
	stop := h.startPlannedStop()
	defer func() {
		h.runHook("demote")
		require.NoError(t, stop.Wait())
	}()
	require.Eventually(t, func() bool { return h.countPowerButtonPresses() >= 2 }, time.Minute, 50*time.Millisecond)
}

func TestPowerButtonIsNotRepeatedAfterTheHookIsKilled(t *testing.T) {
	h := newHost(t, "qemu-vms")
	stop := h.startPlannedStop()
	defer h.runHook("demote")
	require.Eventually(t, func() bool { return h.countPowerButtonPresses() > 0 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, stop.Process.Kill()) // As at a crash of the daemon, only the first process is killed.
	require.Error(t, stop.Wait())
	// One more press may have been under way.
	pressCount := h.countPowerButtonPresses() + 1
	require.Never(t, func() bool { return h.countPowerButtonPresses() > pressCount }, 12*time.Second, 100*time.Millisecond)
}
