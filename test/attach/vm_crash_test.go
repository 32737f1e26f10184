package attach_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

func TestVMsThatAnOperatorStopsWithoutADaemonAreNoProblem(t *testing.T) {
	f := startHookFixture(t, "0", countChecks)
	f.StopNodes(syscall.SIGTERM, nodeB)
	f.AwaitDegraded(nodeA)
	f.StopNodes(syscall.SIGTERM, nodeA)
	require.Contains(t, string(f.RunCommand(nodeA, 0, "vms", "stop")), "forced off")
	f.waitForPromotionHook(func() { f.StartNodes(nodeA, nodeB) })
	f.AwaitInSync()
	f.waitForChecks()
	f.waitForProblemCount(0)
	require.Empty(t, f.getVMPID(nodeA, "vhost")+f.getVMPID(nodeA, "nbd"))
}

func TestCrashAfterAnUnfinishedStopIsAProblem(t *testing.T) {
	for name, script := range map[string]string{"failed hook": "exit 1", "killed command": "kill -s KILL $PPID; exit 1"} {
		t.Run(name, func(t *testing.T) {
			f := startHookFixture(t, "0", enableCheck, pressPowerButtonOnly(script))
			require.NotZero(t, f.StartCommand(nodeA, "vms", "stop").AwaitExitCode())
			f.StopProcesses(syscall.SIGKILL, f.getPIDPath(nodeA, "vhost"))
			f.waitForProblem("VM vhost is defined but does not run")
		})
	}
}

func TestToolDoesNotClearACrash(t *testing.T) {
	f := startHookFixture(t, "0", countChecks)
	for _, name := range vmNames {
		f.StopProcesses(syscall.SIGKILL, f.getPIDPath(nodeA, name))
	}
	f.waitForChecks()
	expected := f.waitForProblemCount(1)
	require.Regexp(t, "nbd.*vhost.* not run", expected)
	for _, volume := range f.GetStatus(nodeA).Volumes {
		output, err := exec.Command("qemu-img", "info", "nbd+unix:///"+volume.QualifiedName+"?socket="+f.GetPath(nodeA, "nbd.sock")).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	f.waitForChecks()
	require.Equal(t, expected, f.waitForProblemCount(1))
}

// startFixtureWithNBDDefinition stops the VM nbd, and appends arguments to its definition.
func startFixtureWithNBDDefinition(t *testing.T, arguments string) hookFixture {
	var directory string
	f := startHookFixture(t, "0", enableCheck, func(settings *config.Node) { directory = settings.OnPromote[4] })
	f.powerOff("nbd")
	path := filepath.Join(directory, "nbd.args")
	require.NoError(t, os.WriteFile(path, []byte(pairtest.ReadText(path)+arguments), 0o600))
	return f
}

func TestUnpluggedDiskDoesNotHideACrash(t *testing.T) {
	f := startFixtureWithNBDDefinition(t, "\n-drive\nif=none,id=data,format=raw,file=nbd+unix:///data?socket=@NBD_SOCKET@")
	f.RunCommand(nodeA, 0, "volume", "create", "data", "--size=1M")
	f.RunCommand(nodeA, 0, "vms", "start", "nbd")
	require.NoError(t, os.WriteFile(f.GetPath(nodeA, "vms/nbd.monitor.in"), []byte("drive_del data\n"), 0o600))
	f.WaitUntil("the disk is unplugged", func() bool {
		for _, volume := range f.GetStatus(nodeA).Volumes {
			if volume.Name == "data" {
				return !volume.Attached
			}
		}
		return false
	})
	f.StopProcesses(syscall.SIGKILL, f.getPIDPath(nodeA, "nbd"))
	f.waitForProblem("VM nbd is defined but does not run")
}

func TestNBDDiskDoesNotHideAMissingSocket(t *testing.T) {
	f := startFixtureWithNBDDefinition(t, "\n-chardev\nsocket,id=missing,path=@VHOST_DIRECTORY@/missing.sock,@RECONNECT@\n-device\nvhost-user-blk-pci,chardev=missing")
	start := f.StartCommand(nodeA, "vms", "start", "nbd")
	f.waitForProblem("VM nbd has a process on node a, but has started no disk")
	f.StopProcesses(syscall.SIGKILL, f.getPIDPath(nodeA, "nbd"))
	require.NotZero(t, start.AwaitExitCode())
}
