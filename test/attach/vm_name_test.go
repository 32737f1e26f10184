package attach_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

func TestLaterUserOfAVolumeDoesNotHideACrash(t *testing.T) {
	f := startDefinitionFixture(t, "0")
	f.restartWithArguments("nbd", "-drive", dataDrive)
	f.StopProcesses(syscall.SIGKILL, f.getPIDPath(nodeA, "nbd"))
	f.restartWithArguments("vhost", "-drive", dataDrive)
	f.powerOff("vhost")
	f.waitForChecks()
	f.waitForProblem("VM nbd is defined but does not run")
}

// startRescueFixture powers off the VM nbd, and then plugs its volume into the VM vhost and unplugs it.
func startRescueFixture(t *testing.T, plannedExitStatus string) definitionFixture {
	f := startDefinitionFixture(t, plannedExitStatus)
	f.powerOff("nbd")
	f.runMonitorCommand("vhost", "drive_add 0 if=none,id=rescued,format=raw,file=nbd+unix:///vm01?socket="+f.GetPath(nodeA, "nbd.sock")+"\ndrive_del rescued")
	f.waitForChecks()
	return f
}

func TestRestartOfARescueVMLeavesTheRescuedVMOff(t *testing.T) {
	startRescueFixture(t, "1").requireFailedSwitchoverStartsOnlyTheRescueVM()
}

func (f definitionFixture) requireFailedSwitchoverStartsOnlyTheRescueVM() {
	pid := f.getVMPID(nodeA, "vhost")
	require.NotZero(f.t, f.StartCommand(nodeA, "switchover").AwaitExitCode())
	f.WaitUntil("the VM runs again", func() bool { current := f.getVMPID(nodeA, "vhost"); return current != "" && current != pid })
	f.waitForChecks()
	require.Empty(f.t, f.getVMPID(nodeA, "nbd"))
}

func TestCrashOfARescueVMLeavesTheRescuedVMOff(t *testing.T) {
	f := startRescueFixture(t, "0")
	f.StopProcesses(syscall.SIGKILL, f.getPIDPath(nodeA, "vhost"))
	f.waitForProblem("VM vhost is defined but does not run")
	f.RunCommand(nodeA, 0, "vms", "start", "vhost")
	f.waitForChecks()
	f.waitForProblemCount(0)
}

func TestReaderThatWaitsForASocketInAnotherDirectoryIsAProblem(t *testing.T) {
	f := startDefinitionFixture(t, "0")
	f.restartWithArguments("nbd", "-drive", dataDrive)
	f.powerOff("vhost")
	path := f.directory + "/vhost.args"
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(pairtest.ReadText(path), "@VHOST_DIRECTORY@/", "@VHOST_DIRECTORY@-mistyped-")), 0o600))
	f.appendArguments("vhost", "-drive", dataDrive)
	start := f.StartCommand(nodeA, "vms", "start", "vhost")
	f.WaitUntil("QEMU has started", func() bool { return f.getVMPID(nodeA, "vhost") != "" })
	f.waitForChecks()
	f.waitForProblem("VM vhost has a process on node a, but has started no disk")
	f.StopProcesses(syscall.SIGKILL, f.getPIDPath(nodeA, "vhost"))
	require.NotZero(t, start.AwaitExitCode())
}
