package attach_test

import (
	"syscall"
	"testing"
)

func TestCrashOfAnEarlierProcessDoesNotMakeARescuedVMRequired(t *testing.T) {
	f := startDefinitionFixture(t, "0")
	driveOptions := "drive_add 0 if=none,id=added,format=raw,file=nbd+unix:///"
	socketOption := "?socket=" + f.GetPath(nodeA, "nbd.sock")
	f.RunCommand(nodeA, 0, "volume", "create", "plugged", "--size", "16M")
	f.runMonitorCommand("nbd", driveOptions+"plugged"+socketOption)
	f.waitForChecks()
	f.StopProcesses(syscall.SIGKILL, f.getPIDPath(nodeA, "nbd"))
	f.waitForProblem("VM nbd is defined but does not run")
	f.RunCommand(nodeA, 0, "vms", "start", "nbd")
	f.waitForChecks()
	f.powerOff("nbd")
	f.runMonitorCommand("vhost", driveOptions+"vm01"+socketOption+"\ndrive_del added")
	f.waitForChecks()
	f.waitForProblemCount(0)
}
