package hooks_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDomainWithoutStartedDiskIsWaiting(t *testing.T) {
	h, _ := newLibvirtHost(t)
	h.writeFile("web.xml", formatDomain("web", h.formatNBDDisk()))
	h.writeFile("diskless.xml", formatDomain("diskless", ""))
	h.runHook("promote")
	pid, otherPID := h.killAtCleanup(h.getDomainPID("web")), h.killAtCleanup(h.getDomainPID("diskless"))
	for pids, expected := range map[string]string{"": "waiting", otherPID: "waiting", pid + " " + otherPID: "running"} {
		fields := strings.Fields(h.run("TWINDISK_EVENT=check", "TWINDISK_ATTACHED_PIDS="+pid, "TWINDISK_STARTED_VM_PIDS="+pids, "bash", "hook", ".", "qemu:///session"))
		require.Equal(t, []string{"running", "diskless", expected, "web"}, []string{fields[0], fields[2], fields[3], fields[5]})
	}
}

func TestNBDDiskOfADomainOutlastsARestartOfItsServer(t *testing.T) {
	h, _ := newLibvirtHost(t)
	h.writeFile("web.xml", formatDomain("web", h.formatNBDDisk()))
	h.runHook("promote")
	h.killAtCleanup(h.getDomainPID("web"))
	h.requireDiskOutlastsRestart()
}

// requireDiskOutlastsRestart writes to the NBD disk of the domain web while its server is down.
func (h host) requireDiskOutlastsRestart() {
	t := h.t
	runMonitor := func(command string) string { return h.run("virsh", "qemu-monitor-command", "web", "--hmp", command) }
	require.NotContains(t, runMonitor("info block -n"), "twindisk-", "libvirt must know every node")

	h.daemon.Kill()
	runMonitor(`qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "aio_write -q -P 7 0 4k"`)
	time.Sleep(time.Second) // Without a reconnect-delay, the write fails meanwhile.
	h.daemon.Start()
	require.NoError(t, os.Chmod(h.directory+"/nbd.sock", 0o666))
	require.Eventually(t, func() bool {
		return h.newCommand("qemu-io", "-r", "-f", "raw", "-c", "read -P 7 0 4k", "nbd+unix:///vm01?socket=nbd.sock").Run() == nil
	}, 40*time.Second, 100*time.Millisecond)
}
