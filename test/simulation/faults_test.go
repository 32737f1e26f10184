package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twindisk/internal/admin"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
	"twindisk/internal/pair"
	"twindisk/internal/task"
	"twindisk/test/simulation/world"
)

// injector draws faults that the promises cover.
type injector struct {
	*guests
	snapshots     [2]*world.DiskSnapshot
	witnessBackup membership.Snapshot
	// holdsOnlyCopy marks the peer of a node whose disk was replaced, until they are in sync again.
	holdsOnlyCopy [2]bool
	hadBadDisk    bool
	inSyncSince   time.Duration
}

func TestRandomFaults(t *testing.T) { forEachSeed(t, 400, runRandomFaults) }

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(10) {
		first, firstErr := runSeed(seed, runRandomFaults)
		second, secondErr := runSeed(seed, runRandomFaults)
		if first != second || first == 0 {
			t.Errorf("seed %d: trace hashes %x and %x, errors %v and %v", seed, first, second, firstErr, secondErr)
		}
	}
}

// The witness loses its data repeatedly, while swaps time out and take effect later.
func TestRandomWitnessLosses(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		f := &injector{guests: startGuests(s)}
		var backup membership.Snapshot
		wipe := func(membership.Node) {
			if snapshot := f.Witness.GetSnapshot(); snapshot.Record.Term > 0 {
				backup = snapshot
			}
			f.Witness.Wipe()
		}
		undoWipe := func(membership.Node) { f.Witness.Restore(backup) }
		f.Witness.Faults = world.WitnessFaults{LostReplyRate: 0.3, LateCommitRate: 0.4}
		f.injectAndRecover([]func(membership.Node){
			wipe, wipe, undoWipe, undoWipe, f.switchOver, f.cutPower, f.stopCleanly, f.restart, f.restart,
			func(membership.Node) { f.Network.Cut() },
			func(membership.Node) { f.Network.Heal() },
		})
	})
}

func runRandomFaults(s *simulation) {
	requiresPeer := s.DrawBool(0.1)
	// Short intervals make intent bits clear and dirty sets get stored amid the faults.
	interval := []time.Duration{0, time.Millisecond, time.Second}[s.Random.IntN(3)]
	s.configure = func(options *pair.Options) {
		options.RequiresPeer, options.StateInterval, options.IntentInterval = requiresPeer, interval, interval
	}
	f := &injector{guests: startGuests(s)}
	// Each run uses a random subset of the faults, so that rare combinations occur often.
	faults := slices.DeleteFunc(f.listFaults(), func(func(membership.Node)) bool { return s.DrawBool(0.5) })
	faults = append(faults, f.restart, f.restart, f.heal)
	if s.DrawBool(0.2) {
		f.backUpWitness(nodeA)
		faults = append(faults, f.backUpWitness, f.restoreWitness, f.isolate)
	}
	f.injectAndRecover(faults)
}

// injectAndRecover injects a random sequence of faults, and ends the run.
func (f *injector) injectAndRecover(faults []func(membership.Node)) {
	s := f.simulation
	for range 14 {
		// Delays from microseconds to seconds hit every step of recovery, and both sides of each timeout.
		delays := []time.Duration{time.Millisecond, 10 * time.Millisecond, 100 * time.Millisecond, time.Second, 5 * time.Second}
		s.RunFor(time.Duration(s.Random.Int64N(int64(delays[s.Random.IntN(len(delays))]))))
		if s.DrawBool(0.01) {
			s.RunFor(16 * time.Second) // Outlasts the I/O hold timeout.
		}
		f.burst(4)
		s.RunFor(time.Duration(s.Random.Int64N(int64(time.Millisecond))))
		f.noteRecovery()
		faults[s.Random.IntN(len(faults))](membership.Node(s.Random.IntN(2)))
	}
	causes := []divergence.Cause{divergence.UncleanRestart, divergence.OldDisk}
	if f.hadBadDisk {
		causes = append(causes, divergence.ChecksumMismatch) // A failed sync really loses writes.
	}
	f.requireRecovery(causes...)
}

// endFaults ends every fault, and waits until the pair is in sync without an operator.
func (f *injector) endFaults() {
	f.heal(nodeA)
	f.restart(nodeA)
	f.restart(nodeB)
	f.RunFor(time.Second) // Resets that a cut or a pause has delayed arrive.
	f.waitUntil(recoveryTimeout, "recovered", func() bool {
		f.restart(nodeA)
		f.restart(nodeB)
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

func (f *injector) listFaults() []func(membership.Node) {
	return []func(membership.Node){
		f.crash, f.crashAndRestart, f.cutPower, f.stopCleanly, f.pause, f.switchOver, f.changeVolumes,
		func(membership.Node) { f.Network.Cut() },
		f.Network.CutFrom,
		func(membership.Node) { f.Network.ResetRandomConnection() },
		func(membership.Node) { f.Network.BitFlipRate = 0.02 },
		func(membership.Node) { f.Witness.SetDown(true) },
		func(id membership.Node) { f.Witness.SetReachable(id, false) },
		func(membership.Node) {
			f.Witness.Faults = world.WitnessFaults{LostRequestRate: 0.1, LostReplyRate: 0.1, LateCommitRate: 0.3}
		},
		func(membership.Node) { f.Witness.Wipe() },
		func(membership.Node) { f.Witness.Restart() },
		func(membership.Node) { f.isIdle = !f.isIdle },
		f.damageDisk, f.takeSnapshot, f.replaceDisk,
	}
}

// noteRecovery forgets earlier losses once both disks hold every acknowledged write again.
func (f *injector) noteRecovery() {
	for _, id := range []membership.Node{nodeA, nodeB} {
		if f.hasBadDisk[id] {
			f.noteLostCache(id)
		}
	}
	if !f.isInSync() || f.hasBadDisk != [2]bool{} {
		f.inSyncSince = 0
		return
	}
	f.lostCacheAt, f.holdsOnlyCopy = [2]time.Duration{}, [2]bool{}
	if f.inSyncSince == 0 {
		f.inSyncSince = f.Now()
	}
}

func (f *injector) restart(id membership.Node) {
	if process := f.Hosts[id].Process(); process != nil && process.IsPaused() {
		process.Resume()
	}
	f.start(id)
}

func (f *injector) heal(membership.Node) {
	f.noteRecovery()
	f.Network.Heal()
	f.Network.BitFlipRate, f.Witness.Faults, f.hasBadDisk = 0, world.WitnessFaults{}, [2]bool{}
	f.Witness.SetDown(false)
	for _, host := range f.Hosts {
		f.Witness.SetReachable(host.Node, true)
		host.Disk.Faults = world.DiskFaults{}
		host.Disk.SetHung(false)
	}
}

func (f *injector) crash(id membership.Node) {
	if f.isRunning(id) && !f.holdsOnlyCopy[id] {
		f.Hosts[id].Process().Crash()
	}
}

func (f *injector) crashAndRestart(id membership.Node) {
	f.crash(id)
	f.start(id)
}

func (f *injector) cutPower(id membership.Node) {
	if !f.holdsOnlyCopy[id] {
		f.Hosts[id].PowerOff()
		f.noteLostCache(id)
	}
}

func (f *injector) stopCleanly(id membership.Node) {
	if !f.holdsOnlyCopy[id] {
		f.stop(id)
	}
}

func (f *injector) pause(id membership.Node) {
	if process := f.Hosts[id].Process(); process != nil && !process.IsPaused() {
		process.Pause()
	}
}

func (f *injector) switchOver(id membership.Node) {
	if f.isUp(id) {
		f.nodes[id].run(f.nodes[id].pair.Switchover, func(error) {})
	}
}

func (f *injector) changeVolumes(membership.Node) {
	id, name, choice := f.record.Primary, fmt.Sprintf("extra%d", f.Random.IntN(2)), f.Random.IntN(4)
	if !f.isUp(id) {
		return
	}
	p, size := f.nodes[id].pair, int64(1+f.Random.IntN(8))<<16
	f.nodes[id].run(func(t *task.Task) error {
		switch choice {
		case 0:
			return p.DeleteVolume(t, name)
		case 1:
			return p.ResizeVolume(t, name, size, pair.Operation{})
		}
		provisioning := []admin.Provisioning{admin.Sparse, admin.Thick}[choice-2]
		return p.CreateVolume(t, admin.VolumeSpec{Name: name, Size: 1 << 16, Provisioning: provisioning}, pair.Operation{})
	}, func(error) {})
}

// damageDisk makes a disk fail, fill up, hang or slow down. Errors hit only a disk whose peer is intact.
func (f *injector) damageDisk(id membership.Node) {
	disk := f.Hosts[id].Disk
	switch choice := f.Random.IntN(5); {
	case choice == 0:
		disk.SetHung(true)
	case choice == 1:
		disk.Faults.ExtraDelay = world.Delay{Min: time.Millisecond, Max: 100 * time.Millisecond}
	case choice == 2:
		disk.Faults.IsFull = true
	case f.inSyncSince == 0:
	default:
		disk.Faults.WriteErrorRate, disk.Faults.SyncErrorRate = 0.05*float64(choice-3), 0.05*float64(4-choice)
		f.hasBadDisk[id], f.hadBadDisk = true, true
		f.noteLostCache(id)
	}
}

func (f *injector) takeSnapshot(id membership.Node) {
	f.snapshots[id] = new(f.Hosts[id].Disk.TakeSnapshot())
}

// replaceDisk gives a node of a healthy pair an empty disk or an earlier state of its own.
func (f *injector) replaceDisk(id membership.Node) {
	if f.inSyncSince == 0 || f.Now() < f.inSyncSince+time.Second || !f.getStatus(nodeA).CanFailOver || !f.getStatus(nodeB).CanFailOver {
		return
	}
	f.cutPower(id)
	f.holdsOnlyCopy[id.Peer()] = true
	if f.snapshots[id] != nil && f.DrawBool(0.7) {
		f.Hosts[id].Disk.Restore(*f.snapshots[id])
	} else {
		f.Hosts[id].Disk.Wipe()
	}
}

func (f *injector) backUpWitness(membership.Node) { f.witnessBackup = f.Witness.GetSnapshot() }

func (f *injector) restoreWitness(membership.Node) { f.Witness.Restore(f.witnessBackup) }

// isolate cuts a node off from its peer and from the witness.
func (f *injector) isolate(id membership.Node) {
	f.Witness.SetReachable(id, false)
	f.Network.Cut()
}
