package hooks_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/libvirt"
)

func parsePID(t *testing.T, text string) int {
	pid, err := strconv.Atoi(text)
	require.NoError(t, err)
	return pid
}

// isSuspended reports that a signal has stopped every thread of the process.
func isSuspended(t *testing.T, pid string) bool {
	threads, err := procfs.AllThreads(parsePID(t, pid))
	require.NoError(t, err)
	for _, thread := range threads {
		if status, err := thread.Stat(); err == nil && status.State != "T" {
			return false
		}
	}
	return true
}

// killAtCleanup ends a VM that a failed test has left.
func (h host) killAtCleanup(pid string) string {
	process, err := os.FindProcess(parsePID(h.t, pid))
	require.NoError(h.t, err)
	h.t.Cleanup(func() { _ = process.Kill() })
	return pid
}

func (h host) getDomainPID(name string) string {
	return h.run("cat", "r/libvirt/qemu/run/"+name+".pid")
}

func (h host) formatNBDDisk() string {
	disk, err := libvirt.FormatNBDDisk(h.directory+"/nbd.sock", "vm01", "vda")
	require.NoError(h.t, err)
	return disk
}

// createDomain returns the ID of the QEMU process.
func (h host) createDomain(name, disk string) string {
	h.writeFile("created.domain", formatDomain(name, disk))
	h.run("virsh", "create", "created.domain")
	return h.killAtCleanup(h.getDomainPID(name))
}

// startExampleVM returns the ID of the QEMU process of the VM web, which has a second monitor at operator.in and operator.out.
func (h host) startExampleVM() string {
	example, err := os.ReadFile("example.args")
	require.NoError(h.t, err)
	h.run("sh", "-c", "mkfifo operator.in && touch operator.out")
	h.writeFile("web.args", string(example)+"-chardev\npipe,id=operator,path="+h.directory+"/operator\n-monitor\nchardev:operator\n")
	h.runHook("promote")
	return h.killAtCleanup(h.run("cat", "vms/web.pid"))
}

func TestNumericDomainNameIsNotTakenForAnID(t *testing.T) {
	h, _ := newLibvirtHost(t)
	unrelatedPID, pid := h.createDomain("unrelated", ""), h.createDomain("1", h.formatNBDDisk())
	require.Equal(t, "1", h.run("virsh", "domid", "unrelated"))
	h.requirePlannedStopForcesOff("1")
	require.False(t, isRunning(pid))
	pid = h.createDomain("1", h.formatNBDDisk())
	h.runHook("demote")
	require.False(t, isRunning(pid))
	require.True(t, isRunning(unrelatedPID))
}

func TestDomainsStopWhileLibvirtIsStuck(t *testing.T) {
	h, daemon := newLibvirtHost(t)
	unrelatedPID, pid := h.createDomain("unrelated", ""), h.createDomain("web", h.formatNBDDisk())
	require.NoError(t, daemon.Signal(syscall.SIGSTOP))
	runHook := func(event string) {
		h.run("TWINDISK_EVENT="+event, "timeout", "60", "bash", "hook", ".", "qemu:///session")
	}
	runHook("suspend")
	require.True(t, isSuspended(t, pid))
	require.False(t, isSuspended(t, unrelatedPID))
	runHook("resume")
	require.False(t, isSuspended(t, pid))
	runHook("suspend")

	demotion := h.newCommand("TWINDISK_EVENT=demote", "bash", "hook", ".", "qemu:///session")
	require.NoError(t, demotion.Start())
	require.Eventually(t, func() bool { return !isRunning(pid) }, time.Minute, 20*time.Millisecond)
	require.NoError(t, daemon.Signal(syscall.SIGCONT))
	require.NoError(t, demotion.Wait())
	require.Equal(t, "unrelated", h.run("virsh", "list", "--name"))
}

func TestDomainWhoseDiskWasUnpluggedKeepsRunning(t *testing.T) {
	h, _ := newLibvirtHost(t)
	pid := h.createDomainWithUnpluggedDisk()
	h.demoteWithoutTimeouts()
	require.True(t, isRunning(pid))
}

func TestHooksFailForAProcessThatTheyCannotSignal(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs a process of a second user")
	}
	for hook, events := range map[string][]string{"libvirt-domains": {"check", "suspend", "demote"}, "qemu-vms": {"suspend", "demote"}} {
		t.Run(hook, func(t *testing.T) {
			var h host
			if hook == "qemu-vms" {
				h = newHost(t, hook)
			} else {
				h, _ = newLibvirtHost(t)
			}
			h.run("mkdir", "vms")
			rootHost, pidPath := host{t: t, directory: h.directory}, filepath.Join(h.directory, "vms/web.pid")
			rootHost.run("qemu-system-x86_64", "-name", "guest=web", "-machine", "none", "-display", "none", "-daemonize", "-pidfile", pidPath)
			pid := h.killAtCleanup(rootHost.run("cat", pidPath))
			for _, event := range events {
				output, err := h.newCommand("TWINDISK_EVENT="+event, "TWINDISK_VM_PIDS="+pid, "bash", "hook", ".", "qemu:///session").CombinedOutput()
				require.Error(t, err, event)
				require.Contains(t, string(output), "QEMU process "+pid, event)
			}
		})
	}
}

func TestQEMUHookStopsAVMWithoutPIDFile(t *testing.T) {
	h := newHost(t, "qemu-vms")
	pid := h.startExampleVM()
	h.run("rm", "vms/web.pid")
	require.Equal(t, "running web", h.check(""))
	h.runHook("suspend")
	require.True(t, isSuspended(t, pid))
	h.runHook("demote")
	require.False(t, isRunning(pid))
}

func TestQEMUHookLeavesAPausedVMPaused(t *testing.T) {
	h := newHost(t, "qemu-vms")
	h.startExampleVM()
	queryStatus := func(command string) string {
		readStatuses := func() []string { return strings.Split(h.run("cat", "operator.out"), "VM status: ") }
		count := len(readStatuses())
		h.run("sh", "-c", `printf '%s\ninfo status\n' "$0" >operator.in`, command)
		require.Eventually(t, func() bool { return len(readStatuses()) > count }, time.Minute, 20*time.Millisecond)
		return strings.Fields(readStatuses()[count])[0]
	}
	require.Equal(t, "paused", queryStatus("stop"))
	h.runHook("suspend")
	h.runHook("resume")
	// The hook's monitor executes its commands in order.
	h.run("sh", "-c", "echo chardev-add file,id=marker,path=$PWD/marker >vms/web.monitor.in")
	require.Eventually(t, func() bool { return h.newCommand("test", "-e", "marker").Run() == nil }, time.Minute, 20*time.Millisecond)
	require.Equal(t, "paused", queryStatus(""))
}
