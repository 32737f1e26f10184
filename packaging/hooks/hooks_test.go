// Package hooks_test runs the shipped hooks with real QEMU and libvirt.
package hooks_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/libvirt"
	"twindisk/test/support/qemutest"
)

// nobodyID replaces root, for which libvirt has no private session daemon.
const nobodyID = 65534

// host runs commands with a hook's environment, beside a server of the volumes vm00 and vm01.
type host struct {
	t          *testing.T
	directory  string
	credential *syscall.Credential
	daemon     *qemutest.Daemon
}

func newHost(t *testing.T, hook string) host {
	t.Parallel()
	daemon := qemutest.NewDaemon(t, qemutest.CreateImages(t, 2, 1<<20))
	daemon.Start()
	h := host{t: t, directory: daemon.Directory, daemon: daemon}
	script, err := os.ReadFile(hook)
	require.NoError(t, err)
	h.writeFile("hook", string(script))
	if os.Geteuid() == 0 {
		h.credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		require.NoError(t, filepath.WalkDir(h.directory, func(path string, _ os.DirEntry, _ error) error { return os.Chown(path, nobodyID, nobodyID) }))
	}
	return h
}

func (h host) writeFile(name, content string) {
	require.NoError(h.t, os.WriteFile(filepath.Join(h.directory, name), []byte(content), 0o644))
}

func (h host) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command("env", arguments...)
	command.Dir, command.SysProcAttr = h.directory, &syscall.SysProcAttr{Credential: h.credential}
	command.Env = []string{
		"PATH=/usr/bin:/bin:/usr/sbin", "HOME=" + h.directory, "LIBVIRT_DEFAULT_URI=qemu:///session", "LIBVIRT_AUTOSTART=0",
		"XDG_CONFIG_HOME=" + h.directory + "/c", "XDG_CACHE_HOME=" + h.directory + "/k", "XDG_RUNTIME_DIR=" + h.directory + "/r",
		"TWINDISK_RUN_DIRECTORY=" + h.directory, "TWINDISK_VHOST_DIRECTORY=" + h.directory + "/vhost", "TWINDISK_NBD_SOCKET=" + h.directory + "/nbd.sock",
	}
	return command
}

func (h host) run(arguments ...string) string {
	output, err := h.newCommand(arguments...).CombinedOutput()
	require.NoError(h.t, err, "%q:\n%s", arguments, output)
	return strings.TrimSpace(string(output))
}

func (h host) runHook(event string) {
	h.run("TWINDISK_EVENT="+event, "bash", "hook", ".", "qemu:///session")
}

// requireDemotionNamesMissingDirectory also stops the VMs.
func (h host) requireDemotionNamesMissingDirectory() {
	output, err := h.newCommand("TWINDISK_EVENT=demote", "bash", "hook", "missing", "qemu:///session").CombinedOutput()
	require.Error(h.t, err)
	require.Contains(h.t, string(output), "missing is not a directory")
}

// requirePlannedStopForcesOff expects a timeout, because a VM with no operating system ignores the power button.
func (h host) requirePlannedStopForcesOff(names ...string) {
	output := h.run("TWINDISK_EVENT=demote", "TWINDISK_PLANNED=1", "TWINDISK_SHUTDOWN_TIMEOUT=1", "bash", "hook", ".", "qemu:///session")
	actual, hasPrefix := strings.CutPrefix(output, "forced off after ignoring the power button for 1 s: ")
	require.True(h.t, hasPrefix, output)
	require.ElementsMatch(h.t, names, strings.Fields(actual))
}

func (h host) promoteWithPoweredOff(volumes string) {
	h.run("TWINDISK_EVENT=promote", "TWINDISK_POWERED_OFF_VOLUMES="+volumes, "bash", "hook", ".", "qemu:///session")
}

// check returns the output of the event check, without the digests.
func (h host) check(poweredOffVolumes string) string {
	output := h.run("TWINDISK_EVENT=check", "TWINDISK_POWERED_OFF_VOLUMES="+poweredOffVolumes, "bash", "hook", ".", "qemu:///session")
	return regexp.MustCompile(` [0-9a-f]{16} `).ReplaceAllString(output, " ")
}

func isRunning(pid string) bool {
	commandLine, _ := os.ReadFile("/proc/" + pid + "/cmdline")
	return len(commandLine) > 0
}

func TestQEMUHook(t *testing.T) {
	h := newHost(t, "qemu-vms")
	example, err := os.ReadFile("example.args")
	require.NoError(t, err)
	h.writeFile("web.args", strings.ReplaceAll(string(example), "\n", " \r\n\t")) // As a Windows editor may leave it.
	h.runHook("demote")
	t.Cleanup(func() { h.runHook("demote") })

	h.runHook("promote")
	pid := h.run("cat", "vms/web.pid")
	h.runHook("promote")
	require.Equal(t, pid, h.run("cat", "vms/web.pid"))
	require.True(t, isRunning(pid))
	require.Equal(t, "running web", h.check(""))
	h.requirePlannedStopForcesOff("web")
	require.Equal(t, "stopped web", h.check("vm01"))
	require.Equal(t, "off web", h.check("vm00"))
	require.False(t, isRunning(pid))
	h.promoteWithPoweredOff("vm01 vm00")
	require.Equal(t, pid, h.run("cat", "vms/web.pid"))
	h.promoteWithPoweredOff("vm0 m00 vm.0 disk0")
	pid = h.run("cat", "vms/web.pid")
	require.True(t, isRunning(pid))
	h.requireDemotionNamesMissingDirectory()
	require.False(t, isRunning(pid))

	bystander := h.newCommand("sleep", "600")
	require.NoError(t, bystander.Start())
	defer func() { require.NoError(t, bystander.Process.Kill()) }()
	h.writeFile("vms/web.pid", strconv.Itoa(bystander.Process.Pid)+"\n")
	h.runHook("demote")
	h.runHook("promote")
	require.True(t, isRunning(strconv.Itoa(bystander.Process.Pid)), "a reused process ID was killed")
	require.NotEqual(t, strconv.Itoa(bystander.Process.Pid), h.run("cat", "vms/web.pid"))
}

func formatDomain(name, disk string) string {
	return fmt.Sprintf(`<domain type="qemu"><name>%s</name><memory unit="MiB">64</memory>
<memoryBacking><source type="memfd"/><access mode="shared"/></memoryBacking>
<os><type arch="x86_64" machine="q35">hvm</type></os><features><acpi/></features>
<devices>%s</devices></domain>`, name, disk)
}

// newLibvirtHost also returns its libvirtd, which has one worker for calls that may block.
func newLibvirtHost(t *testing.T) (host, *os.Process) {
	h := newHost(t, "libvirt-domains")
	h.run("sh", "-c", `mkdir -p c/libvirt && echo 'stdio_handler = "file"' >c/libvirt/qemu.conf && printf 'min_workers = 1\nmax_workers = 1\n' >c/libvirt/libvirtd.conf`)
	daemon := h.newCommand("libvirtd")
	daemon.Stderr = t.Output()
	require.NoError(t, daemon.Start())
	t.Cleanup(func() {
		require.NoError(t, daemon.Process.Kill())
		_ = daemon.Wait()
	})
	require.Eventually(t, func() bool { return h.newCommand("virsh", "list").Run() == nil }, 2*time.Minute, 50*time.Millisecond, "`make test` installs libvirt")
	return h, daemon.Process
}

func TestLibvirtHook(t *testing.T) {
	h, _ := newLibvirtHost(t)
	disk, err := libvirt.FormatDisk(h.directory+"/vhost/vm00.sock", "vda")
	require.NoError(t, err)
	h.writeFile("web.xml", formatDomain("web", disk))
	h.run("ln", "-s", ".", "alias") // As /var/run is an alias of /run.
	disk, err = libvirt.FormatNBDDisk(h.directory+"/alias/nbd.sock", "vm01", "vda")
	require.NoError(t, err)
	h.writeFile("nbd.xml", formatDomain("nbd", disk))
	h.writeFile("passthrough.xml", strings.Replace(formatDomain("passthrough", ""), "</domain>", `<commandline xmlns="http://libvirt.org/schemas/domain/qemu/1.0">
<arg value="-blockdev"/><arg value="nbd,node-name=disk,export=vm01,server.type=unix,server.path=`+h.directory+`/nbd.sock"/></commandline></domain>`, 1))
	h.writeFile("unrelated.domain", formatDomain("unrelated", ""))
	h.run("virsh", "create", "--validate", "--paused", "unrelated.domain")
	t.Cleanup(func() {
		h.run("virsh", "destroy", "unrelated")
		h.runHook("demote")
	})

	h.runHook("promote")
	id := h.run("virsh", "domid", "web")
	require.Contains(t, h.run("virsh", "qemu-monitor-command", "web", "--hmp", "info qtree"), "vhost-user-blk-pci")
	h.runHook("promote")
	require.Equal(t, id, h.run("virsh", "domid", "web"))
	require.Equal(t, "running nbd\nrunning passthrough\nrunning web", h.check(""))
	listPaused := func() []string { return strings.Fields(h.run("virsh", "list", "--name", "--state-paused")) }
	h.run("virsh", "suspend", "passthrough")
	h.run("TWINDISK_EVENT=suspend", "TWINDISK_VM_PIDS="+h.getDomainPID("nbd"), "bash", "hook", ".", "qemu:///session")
	for _, name := range []string{"web", "nbd", "passthrough", "unrelated"} {
		require.Equal(t, name != "unrelated", isSuspended(t, h.getDomainPID(name)), name)
	}
	h.runHook("resume")
	h.runHook("resume")
	for _, name := range []string{"web", "nbd", "passthrough"} {
		require.False(t, isSuspended(t, h.getDomainPID(name)), name)
	}
	require.ElementsMatch(t, []string{"unrelated", "passthrough"}, listPaused())
	h.run("virsh", "resume", "passthrough")
	h.requirePlannedStopForcesOff("web", "nbd", "passthrough")
	require.Equal(t, "stopped nbd\nstopped passthrough\noff web", h.check("vm00"))
	h.promoteWithPoweredOff("vm00 vm01")
	require.ElementsMatch(t, []string{"unrelated", "passthrough"}, strings.Fields(h.run("virsh", "list", "--name")))
	h.run("TWINDISK_EVENT=promote", "TWINDISK_VM=nbd", "bash", "hook", ".", "qemu:///session")
	require.ElementsMatch(t, []string{"unrelated", "passthrough", "nbd"}, strings.Fields(h.run("virsh", "list", "--name")))
	h.runHook("promote")
	h.requireDemotionNamesMissingDirectory()
	require.Equal(t, "unrelated", h.run("virsh", "list", "--all", "--name"))
}
