package simulation

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// injector has the faults of processes, the network and the witness.
type injector struct {
	*guests
	snapshots     [2]*world.DiskSnapshot
	witnessBackup membership.Snapshot
}

// endFaults ends every fault, and waits until the pair is in sync. An operator acts only if the witness has lost data.
func (f *injector) endFaults() {
	f.heal(nodeA)
	f.restart(nodeA)
	f.restart(nodeB)
	f.Network.EndLinksOfUnusedResetLanes()
	f.RunFor(time.Second) // Resets that a cut or a pause has delayed arrive.
	f.waitUntil(recoveryTimeout, "recovered", func() bool {
		f.restart(nodeA)
		f.restart(nodeB)
		f.confirmLostRecord()
		return f.isInSync() && f.nodes[nodeA].commandCount+f.nodes[nodeB].commandCount == 0
	})
	f.noteRecovery()
}

// requireRecovery ends a run. The copies must become identical, with reports of no other causes.
func (f *injector) requireRecovery(causes ...divergence.Cause) {
	f.endFaults()
	f.checkFinalState()
	f.requireCauses(causes...)
	a, b := f.getStatus(nodeA).Volumes, f.getStatus(nodeB).Volumes
	require(slices.Equal(a, b), "the catalogs differ: %+v and %+v", a, b)
}

// noteRecovery lets the oracle forget the faults from which the pair has recovered.
func (f *injector) noteRecovery() {
	if f.oracle != nil && f.isInSync() {
		f.oracle.noteInSync()
	}
}

func (f *injector) restart(id block.NodeID) {
	if process := f.Hosts[id].Process(); process != nil && process.IsPaused() {
		f.oracle.observeHosts()
		process.Resume()
	}
	f.start(id)
}

func (f *injector) heal(block.NodeID) {
	f.noteRecovery()
	f.oracle.observeHosts()
	f.Network.Heal()
	f.Network.BitFlipRate, f.Witness.Faults, f.isExempt = 0, world.WitnessFaults{}, [2]bool{}
	f.Witness.SetDown(false)
	for _, host := range f.Hosts {
		f.Witness.SetReachable(host.Node, true)
		host.Disk.Faults = world.DiskFaults{}
		host.Disk.SetHung(false)
	}
}

func (f *injector) crash(id block.NodeID) {
	if f.isRunning(id) {
		f.Hosts[id].Process().Crash()
	}
}

func (f *injector) crashAndRestart(id block.NodeID) {
	f.crash(id)
	f.start(id)
}

func (f *injector) cutPower(id block.NodeID) { f.Hosts[id].PowerOff() }

func (f *injector) pause(id block.NodeID) {
	if process := f.Hosts[id].Process(); process != nil && !process.IsPaused() {
		process.Pause()
	}
}

func (f *injector) switchOver(id block.NodeID) {
	if n := f.nodes[id]; f.isUp(id) {
		n.run(func(t *task.Task) error { return n.pair.ExchangeRoles(t, admin.KeepVMsIfPossible, admin.Operation{}) }, func(error) {})
	}
}

func (f *injector) takeSnapshot(id block.NodeID) {
	f.snapshots[id] = new(f.Hosts[id].Disk.TakeSnapshot())
}

func (f *injector) backUpWitness(block.NodeID) { f.witnessBackup = f.Witness.GetSnapshot() }

func (f *injector) restoreWitness(block.NodeID) { f.Witness.Restore(f.witnessBackup) }

// isolate cuts a node off from its peer and from the witness.
func (f *injector) isolate(id block.NodeID) {
	f.Witness.SetReachable(id, false)
	f.Network.Cut()
}
