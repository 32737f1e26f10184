package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

func (n *node) hasWarning(phrase string) bool {
	return slices.ContainsFunc(n.getStatus().Warnings, func(warning string) bool { return strings.Contains(warning, phrase) })
}

// waitForWarning waits until both nodes have a warning with phrase, or until neither has.
func (p *pair) waitForWarning(phrase string, isExpected bool) {
	p.t.Helper()
	p.WaitUntil("the warnings about "+phrase+" change", func() bool { return p.a.hasWarning(phrase) == isExpected && p.b.hasWarning(phrase) == isExpected })
}

func TestStatusNamesLostData(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patterns []string
		finding  string
	}{
		"data directory": {[]string{"metadata", "volumes"}, "has found none of its data"},
		"image":          {[]string{"volumes/vm00.img"}, "has found a missing or different image of volume vm00"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPair(t, cluster.Options{Volumes: 1})
			p.WriteVolume(p.a.id, "vm00", 0, pairtest.GenerateData(1, mib))
			p.RestartNodes(syscall.SIGTERM, p.b.id)
			require.False(t, p.b.hasWarning("has found"))
			p.b.stop(syscall.SIGTERM)
			for _, pattern := range test.patterns {
				require.NoError(t, os.RemoveAll(filepath.Join(p.b.settings.DataDirectory, pattern)))
			}
			p.b.start()
			p.waitUntilHealthy()
			p.waitForWarning("node b "+test.finding, true)
			p.WaitUntil("the log names the loss", func() bool { return strings.Contains(p.b.readLog(), `level=ERROR msg="this node `+test.finding) })
			p.a.runCommand("acknowledge")
			p.waitForWarning("has found", false)
		})
	}
}

func TestRepairedDivergenceCanBeAcknowledged(t *testing.T) {
	t.Parallel()
	const phrase = "which are repaired"
	p := startPair(t, cluster.Options{Volumes: 1})
	p.WriteVolume(p.a.id, "vm00", 0, pairtest.GenerateData(1, 4*kib))
	damageAndRepair := func(primary *node) {
		p.WriteImage(p.b.settings.ImagePath("vm00"), 0, pairtest.GenerateData(2, 4*kib))
		p.StartCommand(primary.id, "verify", "run").AwaitExitCode() // Continuous verify may have been first.
		p.waitForWarning(phrase, true)
		p.waitUntilHealthy()
	}
	damageAndRepair(p.a)
	p.b.stop(syscall.SIGTERM)
	p.a.runCommand("acknowledge")
	p.b.start()
	p.waitForWarning(phrase, false)
	p.RestartNodes(syscall.SIGKILL, p.a.id, p.b.id)
	require.False(t, p.a.hasWarning(phrase) || p.b.hasWarning(phrase))
	require.NotEmpty(t, p.ListReports(p.a.id))
	damageAndRepair(p.waitForSync())
}

func TestStatusWarnsBeforeTheDiskIsFull(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 1, Configure: func(settings *config.Node) {
		if settings.Node == pairtest.B {
			settings.DataDirectory = mountSmallFileSystem(t, "tmpfs")
		}
	}})
	const phrase = "node b's data directory has only"
	p.WaitUntil("the space is measured", func() bool { return p.b.getStatus().Space.UnallocatedBytes == 64*mib })
	require.False(t, p.b.hasWarning(phrase))
	d := p.a.openNBD("vm00")
	for offset := int64(0); offset < 55*mib; offset += 11 * mib {
		d.writeAndFlush(offset, pairtest.GenerateData(1, 11*mib))
	}
	p.waitForWarning(phrase, true)
	p.WaitUntil("the allocation is measured", func() bool {
		status := p.b.getStatus()
		return status.Space.AllocatedBytes == 55*mib && status.Volumes[0].AllocatedBytes == 55*mib
	})
	require.Contains(t, p.b.runCommand("status", "--check"), "images occupy 55 MiB, and can grow by 9.0 MiB")
	require.NoError(t, d.Discard(t.Context(), 0, 32*mib))
	p.waitForWarning(phrase, false)
}

// startPairWithHooks gives node a, and with isSymmetric node b too, the hook qemu-vms with a directory of its own.
func startPairWithHooks(t *testing.T, isSymmetric bool, configure func(*config.Node)) (p *pair, directories [2]string) {
	hookPath, err := filepath.Abs("../../packaging/hooks/qemu-vms")
	require.NoError(t, err)
	directories = [2]string{t.TempDir(), t.TempDir()}
	p = startPair(t, cluster.Options{Volumes: 2, Configure: func(settings *config.Node) {
		if hook := []string{"bash", hookPath, directories[settings.Node]}; isSymmetric || settings.Node == pairtest.A {
			settings.OnPromote, settings.OnDemote, settings.OnCheck, settings.OnQuorum = hook, hook, hook, hook
		}
		configure(settings)
	}})
	t.Cleanup(func() {
		for _, n := range p.getNodes() {
			runCommand(t, "env", "TWINDISK_EVENT=demote", "TWINDISK_RUN_DIRECTORY="+n.directory, "bash", hookPath, directories[n.id])
		}
	})
	return p, directories
}

func (p *pair) waitForVMProblem(prefix string) {
	p.t.Helper()
	for _, n := range p.getNodes() {
		n.waitForFirstProblem(prefix)
	}
}

func TestStatusNamesMissingHooks(t *testing.T) {
	t.Parallel()
	p, _ := startPairWithHooks(t, false, func(*config.Node) {})
	p.waitForVMProblem("node b lacks the hook on_check, on_demote, on_promote, on_quorum")
	require.True(t, p.a.getStatus().HasVMProblem)
}

func TestStatusNamesMissingAndStoppedVM(t *testing.T) {
	t.Parallel()
	p, directories := startPairWithHooks(t, true, func(*config.Node) {})
	p.waitUntilHealthy()
	require.NoError(t, os.WriteFile(filepath.Join(directories[p.b.id], "web.args"), []byte("false\n"), 0o600))
	p.waitForVMProblem("VM web is not defined on node a")
	require.NoError(t, os.WriteFile(filepath.Join(directories[p.a.id], "web.args"), []byte("false\n-S\n"), 0o600))
	p.waitForVMProblem("VM web is defined but does not run")
	p.waitForWarning("different definitions of VM web", true)
	for _, directory := range directories {
		require.NoError(t, os.Remove(filepath.Join(directory, "web.args")))
	}
	p.waitUntilHealthy()
}

// tickingScript keeps a write in flight, and meanwhile prints lines without using the disk.
const tickingScript = `
	mount -t ext4 -o errors=remount-ro /dev/vda /mnt
	while sleep 0.1; do echo tick; done &
	while dd if=/dev/urandom of=/mnt/file bs=9k count=1 conv=fsync status=none; do echo synced; done
	echo "write failed"
	wait`

const holdTimeout = 12 * time.Second

func setShortHoldTimeout(settings *config.Node) {
	settings.PeerTimeout, settings.TakeoverTimeout, settings.IOHoldTimeout = 2*time.Second, holdTimeout, holdTimeout
}

func TestQEMUGuestIsSuspendedWithoutQuorum(t *testing.T) {
	t.Parallel()
	p, directories := startPairWithHooks(t, true, setShortHoldTimeout)
	arguments := qemuvm.BuildCommandLine(t, qemuvm.Options{Socket: "@VHOST_DIRECTORY@/vm00.sock", Script: tickingScript})
	arguments[slices.Index(arguments, "stdio")] = "file:@VHOST_DIRECTORY@/console"
	p.a.formatExt4("vm00")
	for _, directory := range directories {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "web.args"), []byte(strings.Join(arguments, "\n")), 0o600))
	}
	p.requireGuestOutlastsLossOfQuorum(filepath.Join(p.a.settings.VhostDirectory(), "console"))
}

func TestLibvirtGuestIsSuspendedWithoutQuorum(t *testing.T) {
	t.Parallel()
	home := pairtest.CreateDirectory(t)
	prefix := startLibvirt(t, home)
	// One libvirtd stands for both servers, and each node's hook touches only domains with its own disks.
	hook := append(prefix, "TWINDISK_RUN_DIRECTORY="+home, "bash", "libvirt-domains", home, "qemu:///session")
	p := startPair(t, cluster.Options{Volumes: 2, Configure: func(settings *config.Node) {
		setShortHoldTimeout(settings)
		settings.OnPromote, settings.OnDemote, settings.OnCheck, settings.OnQuorum = hook, hook, hook, hook
	}})
	t.Cleanup(func() { p.a.runCommand("vms", "stop") })
	runCommand(t, "chmod", "g+x", p.Directory, filepath.Dir(p.a.directory), p.a.directory)
	arguments := qemuvm.BuildCommandLine(t, qemuvm.Options{Script: tickingScript})
	getArgument := func(flag string) string { return arguments[slices.Index(arguments, flag)+1] }
	runCommand(t, "install", "--owner=65534", getArgument("-kernel"), getArgument("-initrd"), home)
	domain := fmt.Sprintf(`<domain type="qemu"><name>web</name><memory unit="MiB">256</memory>
		<memoryBacking><source type="memfd"/><access mode="shared"/></memoryBacking>
		<os><type arch="x86_64" machine="q35">hvm</type><kernel>%[1]s/vmlinux</kernel><initrd>%[1]s/initramfs.cpio</initrd><cmdline>%[2]s</cmdline></os>
		<features><acpi/></features><devices>%[3]s<serial type="file"><source path="%[1]s/console"/></serial></devices></domain>`,
		home, getArgument("-append"), p.a.runCommand("volume", "xml", "vm00"))
	p.a.formatExt4("vm00")
	require.NoError(t, os.WriteFile(filepath.Join(home, "web.xml"), []byte(domain), 0o644))
	p.requireGuestOutlastsLossOfQuorum(filepath.Join(home, "console"))
}

// requireGuestOutlastsLossOfQuorum starts the VM web, which runs tickingScript on vm00.
func (p *pair) requireGuestOutlastsLossOfQuorum(consolePath string) {
	t := p.t
	p.a.runCommand("vms", "start", "web")
	countLines := func(text string) int { return strings.Count(pairtest.ReadText(consolePath), text) }
	waitForWrites := func() {
		expectedCount := countLines("synced") + 10
		p.WaitUntil("the guest syncs files", func() bool {
			require.Zero(t, countLines("write failed"))
			return countLines("synced") >= expectedCount
		})
	}
	waitForWrites()
	p.waitUntilHealthy()
	d := p.a.openNBD("vm01")

	p.StopWitness(syscall.SIGKILL)
	p.b.stop(syscall.SIGKILL)
	held := d.submit(client.Request{Op: client.OpWrite, Data: pairtest.GenerateData(1, 4*kib)})
	p.WaitUntil("the guest has been silent for longer than io_hold_timeout", func() bool {
		before := countLines("tick")
		time.Sleep(holdTimeout + time.Second)
		return countLines("tick") == before
	})
	require.Equal(t, admin.NoQuorum, p.a.getStatus().State)
	require.Empty(t, held)
	p.a.waitForFirstProblem("the witness is unreachable")

	p.StartWitness()
	p.b.start()
	require.NoError(t, d.waitForResult(held))
	waitForWrites()
	p.waitUntilHealthy()
}
