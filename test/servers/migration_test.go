package servers_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
	"twindisk/test/servers"
)

func TestGuestsMigrateBackAndForthBesideLoad(t *testing.T) {
	runForEachHook(t, func(t *testing.T, hook servers.Hook) {
		const loadVolumeCount = 40
		p := servers.Start(t, hook, loadVolumeCount+2, func(settings *config.Node) { settings.LogSize = 0 })
		vms := []servers.VM{withScript(vhostVM, checkedFilesScript), withScript(nbdVM, checkedFilesScript)}
		for index := range vms {
			vms[index].Volume = fmt.Sprintf("vm%02d", loadVolumeCount+index)
		}
		p.StartVMs(vms...)
		load := p.StartGuests(nodeA, loadVolumeCount, strings.Fields(*loadFlags)...)
		load.WaitForSeconds(2)
		for index := range *migrationCount {
			source := block.NodeID(index % 2)
			for _, vm := range vms {
				waitForChecks(t, p, source, vm.Name)
			}
			if hook == servers.Libvirt && (index+index/2)%2 == 0 {
				for _, vm := range vms {
					p.Servers[source].Run("virsh", "migrate", "--live", vm.Name, p.Servers[source.Peer()].GetLibvirtURI(),
						"--p2p", "--tunnelled", "--auto-converge")
				}
			} else {
				require.Equal(t, "Migrated 2 of 2 VMs.\n", string(p.RunCommand(nodeA, 0, "vms", "migrate", "vhost", "nbd")))
			}
			require.Empty(t, p.GetVMPID(source, "vhost")+p.GetVMPID(source, "nbd"))
		}
		for _, vm := range vms {
			waitForChecks(t, p, nodeA, vm.Name)
		}
		result := load.Finish()
		t.Logf("the writes of the other guests: %+v", result.Write)
		logAddedPauses(t, p)
		p.RunCommand(nodeA, 0, "vms", "stop", "vhost")
		p.RunCommand(nodeA, 0, "vms", "stop", "nbd")
		p.RequireIdentical(vms[0].Volume, vms[1].Volume)
	})
}

// logAddedPauses prints, for each guest, the sum of the nodes' steps in a migration, and the time from the start of the
// first to the end of the last. The latter includes QEMU's own work.
func logAddedPauses(t *testing.T, p *servers.Pair) {
	logs := pairtest.ReadText(p.GetPath(nodeA, "node.log")) + pairtest.ReadText(p.GetPath(nodeB, "node.log"))
	lines := slices.Sorted(strings.Lines(logs)) // By time.
	format := func(durations []time.Duration) string {
		slices.Sort(durations)
		getPercentile := func(percent int) float64 { return durations[(len(durations)-1)*percent/100].Seconds() * 1000 }
		return fmt.Sprintf("p50 %.1f, p90 %.1f, max %.1f ms", getPercentile(50), getPercentile(90), getPercentile(100))
	}
	for _, name := range []string{"vhost", "nbd"} {
		pattern := regexp.MustCompile(`time=(\S+) .*"a VM has (offered|loaded|claimed) its volumes".* vm=` + name + ` duration=(\S+)`)
		var sums, spans []time.Duration
		var startTime time.Time
		steps := map[string][]time.Duration{}
		for _, match := range pattern.FindAllStringSubmatch(strings.Join(lines, ""), -1) {
			endTime, timeErr := time.Parse(time.RFC3339, match[1])
			duration, err := time.ParseDuration(match[3])
			require.NoError(t, errors.Join(timeErr, err))
			if match[2] == "offered" {
				sums, spans, startTime = append(sums, 0), append(spans, 0), endTime.Add(-duration)
			}
			steps[match[2]] = append(steps[match[2]], duration)
			sums[len(sums)-1] += duration
			spans[len(spans)-1] = endTime.Sub(startTime)
		}
		require.Len(t, sums, *migrationCount)
		t.Logf("%s, %d migrations: the nodes' steps take %s; offer to claim takes %s", name, len(sums), format(sums), format(spans))
		t.Logf("offer: %s; load: %s; claim: %s", format(steps["offered"]), format(steps["loaded"]), format(steps["claimed"]))
	}
}

// This follows the runbook for host maintenance.
func TestServersAreRebootedInTurnAndEachVMKeepsItsState(t *testing.T) {
	runForEachHook(t, func(t *testing.T, hook servers.Hook) {
		p := servers.Start(t, hook, 4+*idleVMCount)
		p.StartVMs(withScript(vhostVM, checkedFilesScript), withScript(nbdVM, checkedFilesScript),
			servers.VM{Name: "paused", Volume: "vm02", Script: checkedFilesScript}, servers.VM{Name: "off", Volume: "vm03"})
		var idleVMs []servers.VM
		for index := range *idleVMCount {
			volume, script := fmt.Sprintf("vm%02d", 4+index), strings.Replace(checkedFilesScript, "echo checked", "echo checked; sleep 3", 1)
			idleVMs = append(idleVMs, servers.VM{Name: volume, Volume: volume, UsesNBD: index%2 == 1, Script: script})
		}
		p.StartVMs(idleVMs...)
		waitForIdleVMs := func(node block.NodeID) {
			for _, vm := range idleVMs {
				count := strings.Count(p.ReadConsole(node, vm.Name), "checked")
				defer p.WaitUntil("a guest checks its files", func() bool { return strings.Count(p.ReadConsole(node, vm.Name), "checked") > count })
				requireNoErrors(t, p, vm.Name)
			}
		}
		waitForIdleVMs(nodeA)
		waitForChecks(t, p, nodeA, "paused")
		setPaused := func(node block.NodeID, isPaused bool) {
			if hook == servers.Libvirt {
				p.Servers[node].Run("virsh", map[bool]string{true: "suspend", false: "resume"}[isPaused], "paused")
			} else {
				p.RunMonitorCommand(node, "paused", map[bool]string{true: "stop", false: "cont"}[isPaused])
			}
		}
		setPaused(nodeA, true)
		p.Servers[nodeA].SendSignal(syscall.SIGTERM, p.GetPIDFileName("off"))
		p.WaitForVM("off", admin.VMOff, nodeA)
		for _, node := range pairtest.Nodes {
			waitUntilHealthy(p)
			startTime := time.Now()
			p.RunCommand(node, 0, "switchover")
			t.Logf("the switchover of %d VMs took %v", 3+len(idleVMs), time.Since(startTime))
			require.Equal(t, admin.Secondary, p.GetStatus(node).Role)
			p.Servers[node].RunTwindisk("vms", "stop")
			p.Servers[node].SendSignal(syscall.SIGTERM, "twindisk/node.pid")
			p.Servers[node].PowerOff()
			p.AwaitDegraded(node.Peer())
			waitForChecks(t, p, node.Peer(), "vhost")
			waitForChecks(t, p, node.Peer(), "nbd")
			waitForIdleVMs(node.Peer())
			p.Boot(node)
		}
		waitUntilHealthy(p)
		waitForIdleVMs(nodeA)
		p.WaitForVM("off", admin.VMStopped, nodeA)
		require.NotContains(t, p.ReadConsole(nodeB, "paused"), "checked")
		setPaused(nodeA, false)
		waitForChecks(t, p, nodeA, "paused")
	})
}

func TestLostServerRestartsOnlyItsOwnVMs(t *testing.T) {
	t.Parallel()
	p := servers.Start(t, servers.Libvirt, 2)
	p.StartVMs(withScript(vhostVM, checkedFilesScript), nbdVM)
	waitForChecks(t, p, nodeA, "vhost")
	p.RunCommand(nodeA, 0, "vms", "migrate", "vhost")
	p.Servers[nodeA].PowerOff() // The primary.
	p.WaitForVM("nbd", admin.VMRunning, nodeB)
	waitForChecks(t, p, nodeB, "vhost")

	p.Boot(nodeA)
	waitUntilHealthy(p)
	p.RunCommand(nodeA, 0, "vms", "migrate", "nbd")
	p.Servers[nodeA].PowerOff() // The secondary.
	p.WaitForVM("nbd", admin.VMRunning, nodeB)
	waitForChecks(t, p, nodeB, "vhost")
}

func TestVMsLeaveAServerWhoseDiskHasFailed(t *testing.T) {
	t.Parallel()
	p := servers.StartOnSimulatedDisks(t, servers.QEMU, 2)
	p.StartVMs(withScript(vhostVM, checkedFilesScript), nbdVM)
	waitForChecks(t, p, nodeA, "vhost")
	p.SetDiskFault(powerloss.Fault{Kind: powerloss.FailingWrites}, nodeA)
	p.AwaitDegraded(nodeB)
	waitForChecks(t, p, nodeA, "vhost")
	p.RunCommand(nodeA, 0, "vms", "stop", "nbd")

	// The copy outlasts the time after which the nodes end a migration that lacks its other end.
	p.RunMonitorCommand(nodeA, "vhost", "migrate_set_parameter max-bandwidth 100K")
	command := p.StartCommand(nodeA, "vms", "migrate", "--all")
	totalTimePattern := regexp.MustCompile(`total time: (1[5-9]|[2-9]\d)\d{3} ms`)
	p.WaitUntil("the migration has lasted 15 s", func() bool {
		return totalTimePattern.MatchString(p.RunMonitorCommand(nodeA, "vhost", "info migrate"))
	})
	p.RunMonitorCommand(nodeA, "vhost", "migrate_set_parameter max-bandwidth 1G")
	require.Zero(t, command.AwaitExitCode(), "%s", &command.ErrorOutput)
	p.Servers[nodeA].PowerOff()
	waitForChecks(t, p, nodeB, "vhost")
	p.WaitForVM("nbd", admin.VMStopped, nodeB)
}

func TestSwitchoverNamesTheVMThatStays(t *testing.T) {
	t.Parallel()
	p := servers.Start(t, servers.QEMU, 2)
	p.StartVMs(withScript(vhostVM, checkedFilesScript), nbdVM)
	waitForChecks(t, p, nodeA, "vhost")
	path := filepath.Join(p.DefinitionDirectory, "vhost.args") // The destination cannot load the VM's state.
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(pairtest.ReadText(path), "chardev=disk", "chardev=disk,addr=9")), 0o644))
	switchover := p.StartCommand(nodeB, "switchover")
	require.Equal(t, 1, switchover.AwaitExitCode(), "%s", &switchover.ErrorOutput)
	require.Contains(t, switchover.ErrorOutput.String(), "VM vhost has not moved: ")
	require.Contains(t, switchover.ErrorOutput.String(), "nbd: moved")
	require.Equal(t, nodeB, p.AwaitInSync())
	waitForChecks(t, p, nodeA, "vhost")
	require.Empty(t, p.GetVMPID(nodeB, "vhost"))
	p.WaitForVM("nbd", admin.VMRunning, nodeB)
}

// The domain runs as libvirt's default user and lacks the dbus-vmstate object, like one that release 0.4.0 has started.
func TestDomainWithoutDefinitionIsAProblemAndMigrates(t *testing.T) {
	t.Parallel()
	p := servers.Start(t, servers.Libvirt, 1)
	vm, path := withScript(vhostVM, checkedFilesScript), filepath.Join(p.Directory, "created.xml")
	require.NoError(t, os.WriteFile(path, []byte(p.FormatDomain(vm)), 0o644))
	for _, server := range p.Servers {
		server.Run("usermod", "--append", "--groups", "twindisk-vm", "libvirt-qemu")
	}
	p.Servers[nodeA].Run("virsh", "create", path)
	waitForProblem(p, nodeB, "VM vhost has a volume but no definition")
	p.RequireRefusal(nodeA, "nothing would start VM vhost again", "switchover", "--restart-vms")
	waitForChecks(t, p, nodeA, "vhost")
	output, err := p.Servers[nodeA].Try("virsh", "migrate", "--live", "vhost", p.Servers[nodeB].GetLibvirtURI(), "--p2p", "--tunnelled")
	require.Error(t, err, "without the object, the VM would arrive without its disk: %s", output)
	waitForChecks(t, p, nodeA, "vhost")

	p.RunCommand(nodeA, 0, "switchover")
	waitForChecks(t, p, nodeB, "vhost")
	p.Define(vm)
	p.RunCommand(nodeB, 0, "vms", "migrate", "--all")
	waitForChecks(t, p, nodeA, "vhost")
	require.Regexp(t, `\nUid:\s\d{10}\s`, p.Servers[nodeA].ReadProcessFile(p.GetVMPID(nodeA, "vhost"), "status"))
	waitUntilHealthy(p)
}
