package e2e_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

// fsyncScript writes and syncs files forever on an empty disk. On any other it prints their checksums.
const fsyncScript = `
	mount -t ext4 /dev/vda /mnt
	cd /mnt
	if [ -e file1 ]; then
		md5sum file*
		cd /
		umount /mnt
		echo "listing complete"
		exit
	fi
	for index in $(seq 100000); do
		dd if=/dev/urandom of=file$index bs=9k count=1 conv=fsync status=none
		echo "synced $(md5sum file$index) end"
	done`

func TestServerDiesAndHookRestartsQEMUOnSurvivor(t *testing.T) {
	t.Parallel()
	hookPath, err := filepath.Abs("../../packaging/hooks/qemu-vms")
	require.NoError(t, err)
	definitionDirectory := t.TempDir()
	hook := []string{"bash", hookPath, definitionDirectory}
	p := startPair(t, cluster.Options{Volumes: 1, Configure: func(settings *config.Node) {
		enableTakeover(settings)
		settings.OnPromote, settings.OnDemote = hook, hook
	}})
	runHook := func(n *node, event string) {
		runCommand(t, "env", append([]string{"TWINDISK_EVENT=" + event, "TWINDISK_RUN_DIRECTORY=" + n.directory, "TWINDISK_VHOST_DIRECTORY=" + n.settings.VhostDirectory()}, hook...)...)
	}
	readConsole := func(n *node) string { return pairtest.ReadText(filepath.Join(n.settings.VhostDirectory(), "console")) }
	t.Cleanup(func() {
		runHook(p.a, "demote")
		runHook(p.b, "demote")
	})
	p.a.formatExt4("vm00")
	arguments := qemuvm.BuildCommandLine(t, qemuvm.Options{Socket: "@VHOST_DIRECTORY@/vm00.sock", Script: fsyncScript})
	arguments[slices.Index(arguments, "stdio")] = "file:@VHOST_DIRECTORY@/console"
	require.NoError(t, os.WriteFile(filepath.Join(definitionDirectory, "web.args"), []byte(strings.Join(arguments, "\n")), 0o600))
	runHook(p.a, "promote")
	pairtest.WaitUntil(t, "the guest syncs files", func() bool { return strings.Count(readConsole(p.a), "synced") >= selectSize(20, 300) })

	p.waitForSync()
	p.a.stop(syscall.SIGKILL)
	require.NoError(t, syscall.Kill(pairtest.ReadPID(t, filepath.Join(p.a.directory, "vms", "web.pid")), syscall.SIGKILL))
	pairtest.WaitUntil(t, "the restarted guest lists its files", func() bool { return strings.Contains(readConsole(p.b), "listing complete") })
	syncedFiles := regexp.MustCompile(`synced (.*) end`).FindAllStringSubmatch(readConsole(p.a), -1)
	require.NotEmpty(t, syncedFiles)
	for _, match := range syncedFiles {
		require.Contains(t, readConsole(p.b), match[1]+"\r\n")
	}
	t.Logf("%d synced files are intact", len(syncedFiles))
	p.a.start()
	p.requireIdenticalCopies()
	p.a.checkExt4("vm00")
}

// startLibvirt runs a private session daemon, and returns the command prefix of its clients.
// libvirt has no session mode for root, so the user is nobody, in the group of the node's sockets.
func startLibvirt(t *testing.T, home string) (prefix []string) {
	prefix = []string{
		"setpriv", "--reuid=65534", "--keep-groups", "env", "--chdir=" + home, "HOME=" + home, "LIBVIRT_AUTOSTART=0", "TWINDISK_SHUTDOWN_TIMEOUT=2",
		"XDG_CONFIG_HOME=" + home, "XDG_CACHE_HOME=" + home + "/cache", "XDG_RUNTIME_DIR=" + home + "/run", "LIBVIRT_DEFAULT_URI=qemu:///session",
	}
	require.NoError(t, os.Mkdir(filepath.Join(home, "libvirt"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(home, "libvirt", "qemu.conf"), []byte("stdio_handler = \"file\"\n"), 0o644))
	runCommand(t, "cp", "../../packaging/hooks/libvirt-domains", home)
	runCommand(t, "chown", "-R", "65534", home)
	daemon := exec.Command(prefix[0], slices.Concat(prefix[1:], []string{"/usr/sbin/libvirtd"})...)
	require.NoError(t, daemon.Start())
	t.Cleanup(func() {
		require.NoError(t, daemon.Process.Kill())
		_ = daemon.Wait() // It reports the signal.
	})
	pairtest.WaitUntil(t, "libvirtd answers (`make test` installs it)", func() bool {
		return exec.Command(prefix[0], slices.Concat(prefix[1:], []string{"virsh", "list"})...).Run() == nil
	})
	return slices.Clip(prefix)
}

func TestServerDiesAndHookMovesLibvirtDomain(t *testing.T) {
	t.Parallel()
	home := pairtest.CreateDirectory(t)
	prefix := startLibvirt(t, home)
	runVirsh := func(arguments ...string) string {
		return runCommand(t, prefix[0], slices.Concat(prefix[1:], []string{"virsh"}, arguments)...)
	}
	listDomains := func() []string { return strings.Fields(runVirsh("list", "--name")) }
	waitForDomains := func(expected ...string) {
		pairtest.WaitUntil(t, fmt.Sprint("the running domains are ", expected), func() bool { return slices.Equal(slices.Sorted(slices.Values(listDomains())), expected) })
	}
	t.Cleanup(func() {
		for _, domain := range listDomains() {
			runVirsh("destroy", domain)
		}
	})
	p := startPair(t, cluster.Options{Volumes: 1, Configure: func(settings *config.Node) {
		enableTakeover(settings)
		definitionDirectory := filepath.Join(home, settings.Node.String())
		require.NoError(t, os.Mkdir(definitionDirectory, 0o755))
		settings.OnPromote = append(prefix, "bash", "libvirt-domains", definitionDirectory, "qemu:///session")
		settings.OnDemote = settings.OnPromote
	}})
	runCommand(t, "chmod", "g+x", p.Directory, filepath.Dir(p.a.directory), p.a.directory, p.b.directory)
	for _, n := range p.getNodes() {
		// One libvirtd stands for both servers, so the domain has a name for each.
		domain := fmt.Sprintf(`<domain type="qemu"><name>web-%s</name><memory unit="MiB">64</memory>
			<memoryBacking><source type="memfd"/><access mode="shared"/></memoryBacking>
			<os><type arch="x86_64" machine="q35">hvm</type></os><features><acpi/></features>
			<devices>%s</devices></domain>`, n.settings.Node, n.runCommand("volume", "xml", "vm00"))
		require.NoError(t, os.WriteFile(filepath.Join(home, n.settings.Node.String(), "web.xml"), []byte(domain), 0o644))
	}
	waitForAttachment := func(n *node) {
		pairtest.WaitUntil(t, "the domain attaches its volume", func() bool { return n.getStatus().Volumes[0].Attached })
	}
	p.a.stop(syscall.SIGTERM)
	p.a.start()
	waitForAttachment(p.a)
	waitForDomains("web-a")
	p.waitForSync()
	pairtest.WaitUntil(t, "the domain has started", func() bool { return runVirsh("domstate", "web-a") == "running" })
	runVirsh("save", "web-a", filepath.Join(home, "saved"))
	waitForDomains()
	runVirsh("restore", filepath.Join(home, "saved"))
	waitForAttachment(p.a)

	p.a.stop(syscall.SIGKILL)
	waitForAttachment(p.b)
	waitForDomains("web-a", "web-b")
	p.a.start()
	waitForDomains("web-b")
	require.Same(t, p.b, p.waitForSync())

	// A domain without an operating system ignores the power button.
	require.NoError(t, p.b.service.Switchover(t.Context(), admin.RestartVMs))
	require.Same(t, p.a, p.waitForSync())
	p.WaitForLogText(p.b.id, "forced off after ignoring the power button for 2 s: web-b")
	waitForAttachment(p.a)
	waitForDomains("web-a")
	pairtest.WaitUntil(t, "the domain has started", func() bool { return runVirsh("domstate", "web-a") == "running" })
}
