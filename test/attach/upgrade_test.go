package attach_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

// upgradeRunningPair follows the runbook: the witness, the secondary, and then the primary, which is node a.
func (f fixture) upgradeRunningPair() {
	f.Executable = pairtest.GetExecutable()
	f.StopProcesses(syscall.SIGTERM, f.ListWitnessDirectories()[0]+"/witness.pid")
	f.StartWitness()
	f.StopNodes(syscall.SIGTERM, nodeB)
	f.AwaitDegraded(nodeA)
	f.SetSmallLog(true, pairtest.Nodes...)
	f.StartNodes(nodeB)
	f.StopNodes(syscall.SIGTERM, nodeA)
	f.StartNodes(nodeA)
	require.Equal(f.t, nodeA, f.AwaitInSync())
	require.True(f.t, f.IsConverted(nodeA))
}

// Both VMs have been restored under format 4, so they have -incoming and have never called Load.
func TestUpgradeKeepsRestoredVMsRunningAndStaleClientsFenced(t *testing.T) {
	t.Parallel()
	f := fixture{pairtest.StartRelease(t, pairtest.BuildRelease(t, 4)), t}
	for _, name := range []string{"vm00", "vm01", "vm02"} {
		f.RunCommand(nodeA, 0, "volume", "create", name, "--size=16M")
	}
	staleTool := f.startInterpreter("qemu-io> ", "qemu-io", "-f", "raw", f.formatURI(nodeA, "vm02"))
	require.Contains(t, staleTool.execute("write 0 4k"), writeSuccessText)
	f.MakePrimary(nodeB)
	f.MakePrimary(nodeA)

	options := qemuvm.Options{Socket: f.GetPath(nodeA, "vhost/vm00.sock"), IsMigratable: true}
	options.Script = "while sleep 1; do echo running; done &" + patternScript
	vhostVM := qemuvm.Start(t, options)
	vhostVM.WaitForLine("ready")
	options.SavePath = filepath.Join(t.TempDir(), "vhost")
	vhostVM.StartSave(options.SavePath)
	vhostVM.FinishSave()
	vhostVM = qemuvm.Start(t, options)
	vhostVM.WaitForLine("running")
	f.requireGuestWrites(vhostVM, 'x')

	arguments := append(f.listNBDVMArguments("vm01"), "-monitor", "stdio")
	savePath := f.saveVM(f.startInterpreter("(qemu) ", "qemu-system-x86_64", arguments...))
	nbdVM := f.startInterpreter("(qemu) ", "qemu-system-x86_64", append(arguments, "-incoming", "exec:cat "+savePath)...)
	f.continueRestoredVM(nbdVM)

	f.upgradeRunningPair()
	require.NoDirExists(t, f.GetPath(nodeA, "metadata/clients"))
	f.requireVMFailsToStart(f.listNBDVMArguments("vm01"), "read-only")
	for _, character := range "yz" {
		f.requireGuestWrites(vhostVM, character)
		require.True(t, nbdVM.tryCommand(`qemu-io disk "write 0 4k"`, writeSuccessText))
		require.False(t, staleTool.tryCommand("write 0 4k", writeSuccessText))
		require.NotContains(t, pairtest.ReadText(f.GetPath(nodeA, "node.log")), "has lost its attachment")
		f.restartPrimary(syscall.SIGTERM)
	}
}
