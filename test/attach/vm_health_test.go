package attach_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

// hideFeatures makes qemu-vms stand for a user's own on_check, under which the VMs follow the role.
const hideFeatures = "unset TWINDISK_VMSTATE_OBJECT"

func enableCheck(settings *config.Node) {
	settings.OnCheck = prependToHook(settings.OnPromote, hideFeatures)
}

// prependToHook makes hook run the shell command script first, in the node's run directory.
func prependToHook(hook []string, script string) []string {
	return append([]string{"sh", "-c", `cd "$TWINDISK_RUN_DIRECTORY"; ` + script + `; exec "$@"`, "sh"}, hook...)
}

func (f fixture) waitForProblem(phrase string) {
	f.t.Helper()
	for _, node := range pairtest.Nodes {
		f.WaitUntil("node "+node.String()+" has the problem "+phrase, func() bool { return strings.Contains(strings.Join(f.GetStatus(node).Problems, "\n"), phrase) })
	}
}

// waitForProblemCount requires that node a has expectedCount problems, and returns them. It waits only for the end of the
// reports that a node lacks a definition, which last until both nodes have checked a new one and exchanged their results.
func (f fixture) waitForProblemCount(expectedCount int) (problems []string) {
	f.t.Helper()
	f.WaitUntil(fmt.Sprintf("node a has %d problems", expectedCount), func() bool {
		status := f.GetStatus(nodeA)
		if status.Pair == "" {
			return false
		}
		problems = slices.DeleteFunc(slices.Clone(status.Problems), func(problem string) bool { return strings.Contains(problem, "is not defined on node") })
		require.Len(f.t, problems, expectedCount)
		return status.Serving && len(status.Problems) == expectedCount
	})
	return problems
}

// waitForChecks waits until node a has finished a run of on_check that started after this call. It needs countChecks.
func (f fixture) waitForChecks() {
	countRuns := func() int { return len(pairtest.ReadText(f.GetPath(nodeA, "checks"))) }
	runCount := countRuns()
	f.WaitUntil("on_check has run", func() bool {
		_, _ = f.GetService(nodeA).RunVMCommand(f.t.Context(), admin.VMCommand{Action: admin.CheckVMs}) // It only hastens them.
		return countRuns() >= runCount+2
	})
}

func countChecks(settings *config.Node) {
	settings.OnCheck = prependToHook(settings.OnPromote, hideFeatures+"; echo >>checks")
}

func (f hookFixture) waitForNewProcess(name, previousPID string) {
	f.t.Helper()
	f.WaitUntil("VM "+name+" has a new process", func() bool { return !slices.Contains([]string{"", previousPID}, f.getVMPID(nodeA, name)) })
}

func TestCrashIsAProblemAndPowerOffIsNot(t *testing.T) {
	for index, name := range vmNames {
		t.Run(name, func(t *testing.T) {
			f := startHookFixture(t, "0", enableCheck)
			f.powerOff(vmNames[1-index])
			f.StopProcesses(syscall.SIGKILL, f.getPIDPath(nodeA, name))
			f.waitForProblem("VM " + name + " is defined but does not run")
			f.waitForPromotionHook(func() { f.restartPrimary(syscall.SIGTERM) })
			f.waitForProblem("VM " + name + " is defined but does not run")
			require.Empty(t, f.getVMPID(nodeA, name))
		})
	}
}

func TestVMsThatAnOperatorForcesOffAreNoProblem(t *testing.T) {
	f := startHookFixture(t, "0", countChecks)
	require.Contains(t, string(f.RunCommand(nodeA, 0, "vms", "stop")), "forced off")
	f.waitForChecks()
	f.waitForProblemCount(0)
}

// pressPowerButtonOnly makes a planned on_demote leave the VMs running, like guests that are slow to shut down, and end with script.
func pressPowerButtonOnly(script string) func(*config.Node) {
	return func(settings *config.Node) {
		settings.OnDemote = prependToHook(settings.OnDemote, `if [ "$TWINDISK_PLANNED" ] && [ ! -e hook.pid ]; then echo $$ >hook.pid; `+script+"; fi")
	}
}

func TestVMsStartAgainAfterARestartDuringASwitchover(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			f := startHookFixture(t, "0", pressPowerButtonOnly("exec sleep 600"))
			switchover := f.StartCommand(nodeA, "switchover")
			readHookPID := func() string { return strings.TrimSpace(pairtest.ReadText(f.GetPath(nodeA, "hook.pid"))) }
			f.WaitUntil("on_demote runs", func() bool { return readHookPID() != "" })
			f.waitForPromotionHook(func() { f.restartPrimary(signal) })
			require.NotZero(t, switchover.AwaitExitCode())
			require.Empty(t, pairtest.ReadText("/proc/"+readHookPID()+"/cmdline"), "the former daemon's hook would force the VMs off")
			for _, name := range vmNames {
				pid := f.getVMPID(nodeA, name)
				require.NoError(t, syscall.Kill(pairtest.ReadPID(t, f.getPIDPath(nodeA, name)), syscall.SIGTERM))
				f.waitForNewProcess(name, pid)
			}
		})
	}
}

func TestVMThatOutlastsAFailedSwitchoverStartsAgainUnlessAnOperatorStopsIt(t *testing.T) {
	f := startHookFixture(t, "0", countChecks, pressPowerButtonOnly("exit 1"))
	f.waitForPromotionHook(func() { f.RequireRefusal(nodeA, "stop the VMs", "switchover") })
	pid := f.getVMPID(nodeA, "vhost")
	f.waitForPromotionHook(func() {
		require.NoError(t, syscall.Kill(pairtest.ReadPID(t, f.getPIDPath(nodeA, "vhost")), syscall.SIGTERM))
	})
	f.waitForNewProcess("vhost", pid)
	f.RunCommand(nodeA, 0, "vms", "stop")
	f.waitForChecks()
	require.Empty(t, f.getVMPID(nodeA, "vhost")+f.getVMPID(nodeA, "nbd"))
}

func TestVMThatWaitsForAMissingSocketIsAProblem(t *testing.T) {
	var directory string
	f := startHookFixture(t, "0", enableCheck, func(settings *config.Node) { directory = settings.OnPromote[4] })
	f.powerOff("vhost")
	// The first disk attaches, but its queues never start.
	path := filepath.Join(directory, "vhost.args")
	require.NoError(t, os.WriteFile(path, []byte(pairtest.ReadText(path)+
		"\n-chardev\nsocket,id=missing,path=@VHOST_DIRECTORY@/missing.sock,@RECONNECT@\n-device\nvhost-user-blk-pci,chardev=missing"), 0o600))
	start := f.StartCommand(nodeA, "vms", "start", "vhost")
	f.waitForProblem("VM vhost has a process on node a, but has started no disk")
	f.StopProcesses(syscall.SIGKILL, f.getPIDPath(nodeA, "vhost"))
	require.NotZero(t, start.AwaitExitCode())
}

func TestForcedPromotionRestartsTheVMsThatItFences(t *testing.T) {
	f := startHookFixture(t, "0")
	pids := []string{f.getVMPID(nodeA, vmNames[0]), f.getVMPID(nodeA, vmNames[1])}
	f.StopNodes(syscall.SIGTERM, nodeB)
	f.AwaitDegraded(nodeA)
	f.StopNodes(syscall.SIGTERM, nodeA)
	paths, err := filepath.Glob(f.GetPath(nodeA, "metadata/volumes/*.checkpoint*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	f.StartNodes(nodeA)
	f.WaitUntil("node a advises a promotion", func() bool {
		return strings.Contains(strings.Join(f.GetStatus(nodeA).Problems, "\n"), "promote --force")
	})
	f.RunCommand(nodeA, 0, "promote", "--force", "--yes")
	for index, name := range vmNames {
		f.waitForNewProcess(name, pids[index])
	}
	f.StartNodes(nodeB) // The cleanup stops it.
}

func TestHookFailureOfTheSecondaryIsAProblemOnThePrimary(t *testing.T) {
	f := startFixture(t, func(settings *config.Node) {
		settings.OnCheck = prependToHook([]string{"true"}, `[ ! -e fault ] || { echo "libvirtd is down" >&2; exit 1; }`)
	})
	require.NoError(t, os.WriteFile(f.GetPath(nodeB, "fault"), nil, 0o600))
	f.waitForProblem("libvirtd is down")
	f.RunCommand(nodeA, 1, "status", "--check")
	require.NoError(t, os.Remove(f.GetPath(nodeB, "fault")))
	f.WaitUntil("the problem ends", func() bool { return !f.GetStatus(nodeA).HasVMProblem })
}

func TestSwitchoverWaitsForOnPromote(t *testing.T) {
	f := startFixture(t, func(settings *config.Node) {
		settings.OnPromote = prependToHook([]string{"true"}, "sleep 2; echo $TWINDISK_TERM >term")
	})
	for _, primary := range []block.NodeID{nodeB, nodeA} {
		require.NoError(t, os.RemoveAll(f.GetPath(primary, "term")))
		f.RunCommand(nodeA, 0, "switchover")
		require.FileExists(t, f.GetPath(primary, "term"))
	}
}

func TestVMWithoutHooksIsAWarning(t *testing.T) {
	f := startFixture(t)
	listWarnings := func() string { return strings.Join(f.GetStatus(nodeA).Warnings, "\n") }
	require.NotContains(t, listWarnings(), "on_promote")
	f.startNBDVM("vm00")
	f.WaitUntil("the status has a warning", func() bool { return strings.Contains(listWarnings(), "this node has no on_promote") })
}

func TestRejoinDoesNotBlameTheDisk(t *testing.T) {
	f := startFixture(t)
	f.StopNodes(syscall.SIGKILL, nodeB)
	f.AwaitDegraded(nodeA)
	f.WriteVolume(nodeA, "vm00", 0, pairtest.GenerateData(1, block.Size))
	f.StopNodes(syscall.SIGKILL, nodeA)
	f.StartNodes(nodeB)
	f.WaitUntil("node b accepts the promotion", func() bool { return f.StartCommand(nodeB, "promote", "--force", "--yes").AwaitExitCode() == 0 })
	f.StartNodes(nodeA)
	f.waitForProblem("rejoin --discard-local-writes")
	f.RunCommand(nodeA, 0, "rejoin", "--discard-local-writes", "--yes")
	f.AwaitInSync()
	require.NotContains(t, strings.Join(f.GetStatus(nodeA).Warnings, "\n"), "the right disk")
}
