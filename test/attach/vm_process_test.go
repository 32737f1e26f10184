package attach_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

// definitionFixture is a hookFixture with a third volume, data, whose definitions a test edits.
type definitionFixture struct {
	hookFixture
	directory string
}

func startDefinitionFixture(t *testing.T, plannedExitStatus string) (f definitionFixture) {
	f.hookFixture = startHookFixture(t, plannedExitStatus, countChecks, func(settings *config.Node) { f.directory = settings.OnPromote[4] })
	f.RunCommand(nodeA, 0, "volume", "create", "data", "--size=1M")
	return f
}

// appendArguments returns a function that restores the definition.
func (f definitionFixture) appendArguments(name string, arguments ...string) (restore func()) {
	path := filepath.Join(f.directory, name+".args")
	original := pairtest.ReadText(path)
	require.NoError(f.t, os.WriteFile(path, []byte(original+"\n"+strings.Join(arguments, "\n")), 0o600))
	return func() { require.NoError(f.t, os.WriteFile(path, []byte(original), 0o600)) }
}

// restartWithArguments waits until the firmware has read the disk.
func (f definitionFixture) restartWithArguments(name string, arguments ...string) {
	f.powerOff(name)
	f.appendArguments(name, arguments...)
	f.RunCommand(nodeA, 0, "vms", "start", name)
	f.WaitUntil("the firmware has read the disk", func() bool {
		return strings.Contains(pairtest.ReadText(f.GetPath(nodeA, "vhost/"+name+".log")), "not a bootable disk")
	})
}

// runMonitorCommand returns once QEMU has finished command. It works once for each process.
func (f definitionFixture) runMonitorCommand(name, command string) {
	path := filepath.Join(f.t.TempDir(), "done")
	commands := command + "\nchardev-add file,id=done,path=" + path + "\n"
	require.NoError(f.t, os.WriteFile(f.GetPath(nodeA, "vms/"+name+".monitor.in"), []byte(commands), 0o600))
	f.WaitUntil("QEMU has run "+command, func() bool { return unix.Access(path, unix.F_OK) == nil })
}

const dataDrive = "if=none,id=data,format=raw,readonly=on,file=nbd+unix:///data?socket=@NBD_SOCKET@"

func TestUnpluggedDiskDoesNotPreventARestart(t *testing.T) {
	f := startDefinitionFixture(t, "1")
	f.restartWithArguments("nbd", "-drive", dataDrive)
	f.runMonitorCommand("nbd", "drive_del data")
	f.waitForChecks()
	pid := f.getVMPID(nodeA, "nbd")
	require.NotZero(t, f.StartCommand(nodeA, "switchover").AwaitExitCode())
	f.WaitUntil("the VM runs again", func() bool { current := f.getVMPID(nodeA, "nbd"); return current != "" && current != pid })
}

func TestSharedVolumeDoesNotHideACrash(t *testing.T) {
	for poweredOff, crashed := range map[string]string{"vhost": "nbd", "nbd": "vhost"} {
		t.Run(crashed, func(t *testing.T) {
			f := startDefinitionFixture(t, "0")
			for _, name := range vmNames {
				f.restartWithArguments(name, "-drive", dataDrive)
			}
			f.powerOff(poweredOff)
			f.StopProcesses(syscall.SIGKILL, f.getPIDPath(nodeA, crashed))
			f.waitForChecks()
			f.waitForProblem("VM " + crashed + " is defined but does not run")
		})
	}
}

func TestEditedDefinitionDoesNotHideAWaitingVM(t *testing.T) {
	f := startDefinitionFixture(t, "0")
	f.powerOff("nbd")
	restore := f.appendArguments("nbd", "-chardev", "socket,id=missing,path=@VHOST_DIRECTORY@/missing.sock,@RECONNECT@", "-device", "vhost-user-blk-pci,chardev=missing")
	start := f.StartCommand(nodeA, "vms", "start", "nbd")
	f.WaitUntil("QEMU has started", func() bool { return f.getVMPID(nodeA, "nbd") != "" })
	restore()
	f.waitForChecks()
	f.waitForProblem("VM nbd has a process on node a, but has started no disk")
	f.StopProcesses(syscall.SIGKILL, f.getPIDPath(nodeA, "nbd"))
	require.NotZero(t, start.AwaitExitCode())
}
