package servers_test

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
	"twindisk/test/servers"
)

// counterScript increments a number on the disk, and prints each value once that is durable and has been read again.
const counterScript = `
	read_counter() { dd if=/dev/vda bs=512 count=1 iflag=direct status=none | tr -d '\0'; }
	counter=$(($(read_counter) + 0))
	echo "booted with $counter;"
	while counter=$((counter + 1)); do
		printf $counter | dd of=/dev/vda bs=512 oflag=direct conv=sync,fsync status=none
		[ "$(read_counter)" = $counter ]
		echo "stored $counter;"
	done`

var counterPattern = regexp.MustCompile(`(booted with|stored) (\d+);`)

// migration moves two guests with counterScript, one on each protocol, under the hook qemu-vms.
type migration struct {
	*servers.Pair
	t                   *testing.T
	source, destination block.NodeID
	command             *pairtest.Command
	link                servers.Link
	// frozen is a server whose processes the release of a step must not continue.
	frozen *servers.Server
}

var migratedNames = []string{vhostVM.Name, nbdVM.Name}

func startMigrationFixture(t *testing.T, start servers.StartFunc, source block.NodeID, configure ...func(*config.Node)) *migration {
	m := &migration{t: t, source: source, destination: source.Peer()}
	m.Pair = start(t, servers.QEMU, 2, append(configure, m.link.Carry(t))...)
	m.StartVMs(withScript(vhostVM, counterScript), withScript(nbdVM, counterScript))
	m.waitForWrites(nodeA)
	if source == nodeB {
		m.RunCommand(nodeA, 0, "vms", "migrate", "--all")
		m.waitForWrites(nodeB)
	}
	return m
}

func (m *migration) countWrites(node block.NodeID, name string) int {
	return strings.Count(m.ReadConsole(node, name), "stored")
}

func (m *migration) waitForWrites(node block.NodeID) {
	m.t.Helper()
	for _, name := range migratedNames {
		expectedCount := m.countWrites(node, name) + 3
		m.WaitUntil("the guest "+name+" writes on node "+node.String(), func() bool { return m.countWrites(node, name) >= expectedCount })
	}
}

func (m *migration) runMonitorCommand(command string) {
	for _, name := range migratedNames {
		if m.GetVMPID(m.source, name) != "" && m.frozen != m.Servers[m.source] {
			m.RunMonitorCommand(m.source, name, command)
		}
	}
}

// requireRunningCommand reports the error of a migration that has ended before its step, instead of a later timeout.
func (m *migration) requireRunningCommand() {
	m.t.Helper()
	var info unix.Siginfo
	require.NoError(m.t, unix.Waitid(unix.P_PID, m.command.Process.Pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil))
	if info.Signo != 0 {
		m.t.Fatalf("`vms migrate` has exited with %d before the step:\n%s", m.command.AwaitExitCode(), &m.command.ErrorOutput)
	}
}

func (m *migration) waitForStatus(status string) {
	m.t.Helper()
	for _, name := range migratedNames {
		m.WaitUntil("the migration of "+name+" is "+status, func() bool {
			m.requireRunningCommand()
			return strings.Contains(m.RunMonitorCommand(m.source, name, "info migrate"), "status: "+status)
		})
	}
}

func (m *migration) signalDestinations(signal syscall.Signal) {
	for _, name := range migratedNames {
		if pid := m.GetVMPID(m.destination, name); pid != "" && m.frozen != m.Servers[m.destination] {
			m.Servers[m.destination].SignalProcesses(signal, pid)
		}
	}
}

func (m *migration) start() { m.command = m.StartCommand(m.source, "vms", "migrate", "--all") }

// migrationSteps each begin a migration, hold it at one step, and return a function that lets it go on.
var migrationSteps = map[string]func(m *migration) (release func()){
	"copying": func(m *migration) func() {
		m.runMonitorCommand("migrate_set_parameter max-bandwidth 100K")
		m.start()
		m.waitForStatus("active")
		return func() { m.runMonitorCommand("migrate_set_parameter max-bandwidth 1G") }
	},
	"stopped": holdBeforeSwitchover,
	// Each source waits in the middle of its final pause, and holds the lock that its monitor needs.
	"sending": func(m *migration) func() {
		m.runMonitorCommand("migrate_set_parameter max-bandwidth 1M")
		m.startUntilSwitchover(2000 * time.Second)
		m.signalDestinations(syscall.SIGSTOP)
		for _, name := range migratedNames {
			const script = `cd /run/twindisk/vms && echo migrate_continue pre-switchover 1<>"$0.monitor.in"
				until ss --tcp --no-header dst "$(<"$0.address")" | awk '$3 > 100000' | grep .; do sleep 0.05; done`
			m.Servers[m.source].Run("bash", "-c", script, name)
		}
		return func() { m.signalDestinations(syscall.SIGCONT) }
	},
	"offered": func(m *migration) func() {
		countOffers := func() int { return strings.Count(pairtest.ReadText(m.GetPath(m.source, "node.log")), "has offered") }
		offerCount, release := countOffers(), holdBeforeSwitchover(m)
		m.signalDestinations(syscall.SIGSTOP)
		release()
		m.WaitUntil("the sources have offered their volumes", func() bool { return countOffers() == offerCount+len(migratedNames) })
		return func() { m.signalDestinations(syscall.SIGCONT) }
	},
	// The hooks are stopped, so the sources' processes remain.
	"written": func(m *migration) func() {
		release := holdBeforeSwitchover(m)
		m.signalDestinations(syscall.SIGSTOP)
		hookPIDs := strings.Fields(m.Servers[m.source].Run("sh", "-c", `grep -lsz ^TWINDISK_EVENT=migrate /proc/*/environ | cut -d / -f 3`))
		release()
		m.Servers[m.source].SignalProcesses(syscall.SIGSTOP, hookPIDs...)
		m.signalDestinations(syscall.SIGCONT)
		m.waitForWrites(m.destination)
		return func() {
			if m.frozen != m.Servers[m.source] {
				m.Servers[m.source].SignalProcesses(syscall.SIGCONT, hookPIDs...)
			}
		}
	},
}

func holdBeforeSwitchover(m *migration) (release func()) {
	m.startUntilSwitchover(5 * time.Millisecond) // The rest of the memory must fit in the socket of a stopped destination.
	return func() { m.runMonitorCommand("migrate_continue pre-switchover") }
}

func (m *migration) startUntilSwitchover(downtimeLimit time.Duration) {
	m.runMonitorCommand("migrate_set_capability pause-before-switchover on")
	m.runMonitorCommand(fmt.Sprint("migrate_set_parameter downtime-limit ", downtimeLimit.Milliseconds()))
	m.start()
	m.waitForStatus("pre-switchover")
}

// migrationFault begins a fault, and returns a function that ends it once the pair has reacted.
type migrationFault func(m *migration, node block.NodeID) (end func())

func signalDaemon(m *migration, node block.NodeID, signal syscall.Signal) {
	m.Servers[node].SendSignal(signal, "twindisk/node.pid")
}

var nodeFaults = map[string]migrationFault{
	"power-off": func(m *migration, node block.NodeID) func() {
		m.Servers[node].PowerOff()
		return func() {
			m.waitForWrites(node.Peer())
			m.Boot(node)
		}
	},
	"freeze": func(m *migration, node block.NodeID) func() {
		m.Servers[node].Freeze()
		m.frozen = m.Servers[node]
		return func() {
			m.waitForWrites(node.Peer())
			m.Servers[node].PowerOff()
			m.Boot(node)
		}
	},
	"kill-daemon": func(m *migration, node block.NodeID) func() {
		signalDaemon(m, node, syscall.SIGKILL)
		return m.Servers[node].StartNode
	},
	"pause-daemon": func(m *migration, node block.NodeID) func() {
		signalDaemon(m, node, syscall.SIGSTOP)
		return func() {
			m.AwaitDegraded(node.Peer())
			signalDaemon(m, node, syscall.SIGCONT)
		}
	},
}

func listMigrationFaults() map[string]func(m *migration) (end func()) {
	faults := map[string]func(m *migration) (end func()){
		"cut-link": func(m *migration) func() {
			restore := m.link.Cut()
			m.t.Cleanup(restore)
			return func() {
				m.WaitUntil("one node serves alone", func() bool {
					return m.GetStatus(nodeA).State == admin.Degraded || m.GetStatus(nodeB).State == admin.Degraded
				})
				restore()
			}
		},
		"kill-witness": func(m *migration) func() {
			m.StopWitness(syscall.SIGKILL)
			return m.StartWitness
		},
		"kill-command": func(m *migration) func() {
			require.NoError(m.t, m.command.Process.Kill())
			return func() {}
		},
	}
	for name, fault := range nodeFaults {
		faults[name+"-of-source"] = func(m *migration) func() { return fault(m, m.source) }
		faults[name+"-of-destination"] = func(m *migration) func() { return fault(m, m.destination) }
	}
	return faults
}

// Without -long, it runs one fault at each step.
func TestOneVMRunsWithEveryWriteAfterAFaultInAMigration(t *testing.T) {
	t.Parallel()
	shortNames := []string{
		"from-a/copying/power-off-of-source", "from-b/stopped/cut-link", "from-a/offered/kill-daemon-of-destination",
		"from-a/offered/freeze-of-destination", "from-a/written/power-off-of-destination", "from-a/sending/freeze-of-destination",
	}
	for _, source := range pairtest.Nodes {
		for stepName := range migrationSteps {
			for faultName := range listMigrationFaults() {
				name := fmt.Sprintf("from-%s/%s/%s", source, stepName, faultName)
				if !*isLong && !slices.Contains(shortNames, name) {
					continue
				}
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					startMigrationFixture(t, servers.Start, source).checkFault(stepName, faultName)
				})
			}
		}
	}
}

func TestOneVMRunsWithEveryWriteAfterAFaultInAMigrationOnSlowDisks(t *testing.T) {
	t.Parallel()
	for stepName, faultName := range map[string]string{"offered": "kill-daemon-of-destination", "written": "power-off-of-destination"} {
		t.Run(stepName+"/"+faultName, func(t *testing.T) {
			t.Parallel()
			m := startMigrationFixture(t, servers.StartOnSimulatedDisks, nodeA)
			m.SetDiskFault(powerloss.Fault{Kind: powerloss.SlowDisk}, pairtest.Nodes...)
			m.checkFault(stepName, faultName)
		})
	}
}

// checkFault holds a migration at the step stepName, injects the fault faultName, and checks the guests' writes.
func (m *migration) checkFault(stepName, faultName string) {
	release := migrationSteps[stepName](m)
	end := listMigrationFaults()[faultName](m)
	release()
	end()
	m.command.AwaitExitCode()
	m.requireOneWriterOfEachVolume(!strings.Contains(faultName, "witness") && !strings.Contains(faultName, "command"))
}

// requireOneWriterOfEachVolume waits until each guest has one process, which writes. It then checks all consoles.
func (m *migration) requireOneWriterOfEachVolume(mayHaveRebooted bool) {
	m.t.Helper()
	for _, name := range migratedNames {
		initialCounts := [2]int{m.countWrites(nodeA, name), m.countWrites(nodeB, name)}
		m.WaitUntil("the guest "+name+" has one process, which writes", func() bool {
			status, peerStatus := m.GetStatus(nodeA), m.GetStatus(nodeB)
			vm := status.FindVM(name)
			// IsInSync would restart the count at each slow reply of the witness. waitUntilHealthy calls it.
			isInSync := status.State == admin.InSync && peerStatus.State == admin.InSync && status.Term == peerStatus.Term &&
				status.Serving != peerStatus.Serving
			if !isInSync || vm.State != admin.VMRunning || m.GetVMPID(vm.Node.Peer(), name) != "" {
				initialCounts = [2]int{m.countWrites(nodeA, name), m.countWrites(nodeB, name)}
				return false
			}
			return m.countWrites(*vm.Node, name) >= initialCounts[*vm.Node]+10
		})
		consoles := m.ReadConsole(nodeA, name) + m.ReadConsole(nodeB, name)
		bootCount, isStored := 0, map[int]bool{}
		for _, match := range counterPattern.FindAllStringSubmatch(consoles, -1) {
			value, err := strconv.Atoi(match[2])
			require.NoError(m.t, err)
			if match[1] != "stored" {
				bootCount++
				continue
			}
			require.False(m.t, isStored[value], "guest %s has stored %d twice, so a write was lost or two instances have written", name, value)
			isStored[value] = true
		}
		m.t.Logf("guest %s has booted %d times", name, bootCount)
		if !mayHaveRebooted {
			require.Equal(m.t, 1, bootCount)
			requireNoMatchingLine(m.t, "error|exit status", consoles)
		}
	}
	waitUntilHealthy(m.Pair)
}

func TestOnlyTheDestinationMayAttachAndOnlyDuringItsMigration(t *testing.T) {
	t.Parallel()
	m := startMigrationFixture(t, servers.Start, nodeA, pairtest.DelayTakeover)
	requireOthersRefused := func() {
		t.Helper()
		for _, server := range m.Servers {
			for _, disk := range []string{
				"-chardev socket,id=disk,path=/run/twindisk/vhost/vm00.sock -device vhost-user-blk-pci,chardev=disk",
				"-drive if=virtio,format=raw,file=nbd+unix:///vm01?socket=/run/twindisk/nbd.sock",
			} {
				for _, option := range []string{"", "-incoming defer"} {
					output, err := server.Try("sh", "-c", "echo quit | qemu-system-x86_64 -nodefaults -display none -monitor stdio "+disk+" "+option)
					require.Error(t, err, "%s %s: %s", disk, option, output)
				}
			}
		}
	}
	waitUntilOnlySourcesRun := func() {
		m.WaitUntil("the destinations have exited", func() bool {
			return m.GetVMPID(m.destination, "vhost")+m.GetVMPID(m.destination, "nbd") == ""
		})
		m.waitForWrites(m.source)
	}
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} { // It is cancelled, and then abandoned.
		migrationSteps["copying"](m)
		requireOthersRefused()
		require.NoError(t, m.command.Process.Signal(signal))
		require.NotZero(t, m.command.AwaitExitCode())
		waitUntilOnlySourcesRun()
		requireOthersRefused()
	}
	require.Zero(t, m.countWrites(nodeB, "vhost")+m.countWrites(nodeB, "nbd"))

	m.runMonitorCommand("migrate_set_parameter max-bandwidth 1G")
	m.RunCommand(nodeA, 0, "vms", "migrate", "--all")
	requireOthersRefused()
	for _, node := range pairtest.Nodes {
		signalDaemon(m, node, syscall.SIGTERM)
		m.Servers[node].StartNode()
		m.AwaitInSync()
	}
	requireOthersRefused()
	m.requireOneWriterOfEachVolume(false)
}

func TestVMsMigrateToANodeThatIsResyncing(t *testing.T) {
	t.Parallel()
	m := startMigrationFixture(t, servers.StartOnSimulatedDisks, nodeA)
	m.RunCommand(nodeA, 0, "volume", "create", "missed", "--size", "32M", "--sparse")
	signalDaemon(m, nodeB, syscall.SIGKILL)
	m.AwaitDegraded(nodeA)
	m.WriteVolume(nodeA, "missed", 0, pairtest.GenerateData(1, 32<<20))
	// Beside the guests, this disk needs longer for the resync than the VMs for their migration.
	m.SetDiskFault(powerloss.Fault{Kind: powerloss.SlowDisk, ImagesOnly: true}, nodeB)
	m.Servers[nodeB].StartNode()
	m.WaitUntil("the resync runs", func() bool { return m.GetStatus(nodeA).Resync.Running })
	m.RunCommand(nodeA, 0, "vms", "migrate", "--all")
	m.waitForWrites(nodeB)
	t.Logf("the resync after the migration: %+v", m.GetStatus(nodeA).Resync)
	m.SetDiskFault(powerloss.Fault{}, nodeB)
	m.requireOneWriterOfEachVolume(false)
}
