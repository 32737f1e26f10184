package attach_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

func (f definitionFixture) plugVolumeOfNBDVM() {
	f.runMonitorCommand("vhost", "drive_add 0 if=none,id=rescued,format=raw,file=nbd+unix:///vm01?socket="+f.GetPath(nodeA, "nbd.sock"))
	f.waitForChecks()
}

func TestVMStaysOffWhileARescueVMHasItsVolume(t *testing.T) {
	f := startDefinitionFixture(t, "1")
	f.powerOff("nbd")
	f.plugVolumeOfNBDVM()
	f.waitForProblemCount(0)
	f.requireFailedSwitchoverStartsOnlyTheRescueVM()
}

func TestRescueVMNeitherHidesNorRestartsACrashedVM(t *testing.T) {
	f := startDefinitionFixture(t, "0")
	f.StopProcesses(syscall.SIGKILL, f.getPIDPath(nodeA, "nbd"))
	f.plugVolumeOfNBDVM()
	f.powerOff("vhost")
	f.waitForPromotionHook(func() { f.restartPrimary(syscall.SIGTERM) })
	f.waitForChecks()
	require.Empty(t, f.getVMPID(nodeA, "nbd"))
	f.waitForProblem("VM nbd is defined but does not run")
	f.RunCommand(nodeA, 0, "vms", "start", "nbd")
	f.powerOff("nbd")
	f.waitForChecks()
	f.waitForProblemCount(0)
}

func TestSharedVolumeDoesNotHideAVMThatHasNeverRun(t *testing.T) {
	f := startDefinitionFixture(t, "0")
	f.restartWithArguments("nbd", "-drive", dataDrive)
	f.powerOff("nbd")
	definition := strings.ReplaceAll(pairtest.ReadText(f.directory+"/nbd.args"), "vm01", "vm02")
	require.NoError(t, os.WriteFile(f.directory+"/unstarted.args", []byte(definition), 0o600))
	f.waitForChecks()
	f.waitForProblem("VM unstarted is defined but does not run")
	require.Contains(t, f.waitForProblemCount(1)[0], "VM unstarted is defined but does not run")
}

// Every QEMU closes its disks some time before it exits.
func TestVMStaysOffIfARescueVMTakesItsVolumeBeforeItExits(t *testing.T) {
	f := startDefinitionFixture(t, "1")
	f.runMonitorCommand("nbd", "drive_del virtio0")
	f.waitForChecks()
	f.plugVolumeOfNBDVM()
	f.powerOff("nbd")
	f.waitForChecks()
	f.waitForProblemCount(0)
	f.requireFailedSwitchoverStartsOnlyTheRescueVM()
}
