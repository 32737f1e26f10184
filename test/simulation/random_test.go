package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

const (
	randomStepCount = 14
	// maxStorageFaultCount bounds the faults of a run that destroy data, so that most blocks keep an intact copy.
	maxStorageFaultCount = 3
)

var minStorageFaultCount = flag.Int("min-storage-faults", 0, "the least number of storage faults in a run of TestRandomFaults")

type fault = func(id block.NodeID)

func TestRandomFaults(t *testing.T) { forEachSeed(t, 400, runRandomFaults) }

// The witness loses its data repeatedly, while swaps time out and take effect later.
func TestRandomWitnessLosses(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		r := startCheckedRun(s)
		wipe := func(id block.NodeID) {
			if r.Witness.GetSnapshot().Record.Term > 0 {
				r.backUpWitness(id)
			}
			r.Witness.Wipe()
		}
		r.Witness.Faults = world.WitnessFaults{LostReplyRate: 0.3, LateCommitRate: 0.4}
		r.runSteps(r.drawSteps([]fault{
			wipe, wipe, r.restoreWitness, r.restoreWitness, r.switchOver, r.cutPower, r.stop, r.restart, r.restart,
			func(block.NodeID) { r.Network.Cut() },
			func(block.NodeID) { r.Network.Heal() },
		}))
	})
}

func runRandomFaults(s *simulation) {
	r, steps := drawRandomRun(s)
	r.runSteps(steps)
}

func drawRandomRun(s *simulation) (*checkedRun, []fault) {
	requiresPeer := s.DrawBool(0.1)
	logSize := drawElement(s, []int64{smallLogSize, smallLogSize, 0})
	s.hasSmallVolumes = s.DrawBool(0.1)
	// With a long period, damage stays until a read or the final verify finds it.
	verifyPeriod := drawElement(s, []time.Duration{20 * time.Second, 24 * time.Hour, 24 * time.Hour})
	s.configure = func(options *pair.Options) {
		options.RequiresPeer, options.LogSize, options.VerifyPeriod = requiresPeer, logSize, verifyPeriod
		if s.seed%10 == 0 {
			options.Checksums = checksum.NewCache(0) // With a cache, a run neither writes nor reads a page of the checksum files.
		}
	}
	for _, host := range s.Hosts {
		host.Disk.HasSeparateImages = s.DrawBool(0.3)
	}
	var r *checkedRun
	if !requiresPeer && s.DrawBool(0.05) {
		r = startDegradedAdoption(s)
	} else {
		r = startCheckedRun(s, volumeNames[:s.Random.IntN(len(volumeNames)+1)]...)
	}
	if s.DrawBool(0.5) {
		r.RunFor(settleTime / 2) // Otherwise the cold data is recent.
	}
	// Each run uses a random subset of the faults, so that rare combinations occur often.
	faults := slices.DeleteFunc(r.listProcessFaults(), func(fault) bool { return s.DrawBool(0.5) })
	steps := r.drawSteps(append(faults, r.restart, r.restart, r.healAll))
	// The storage faults are close together, so that each meets the others' damage.
	storageFaults, first := r.listStorageFaults(), s.Random.IntN(randomStepCount)
	for range max(s.Random.IntN(maxStorageFaultCount+1), *minStorageFaultCount) {
		steps = slices.Insert(steps, min(first+s.Random.IntN(4), len(steps)), drawElement(s, storageFaults))
	}
	return r, steps
}

func (r *checkedRun) drawSteps(faults []fault) []fault {
	steps := make([]fault, randomStepCount)
	for index := range steps {
		steps[index] = drawElement(r.simulation, faults)
	}
	return steps
}

// runSteps injects each fault into a random node while requests are in flight, and ends the run.
func (r *checkedRun) runSteps(steps []fault) {
	stepRandom := r.Random
	for _, step := range steps {
		r.Random = world.NewRandom(stepRandom.Uint64()) // How often one step draws changes no later step.
		r.runRandomDelay()
		r.burst(4)
		r.RunFor(time.Duration(r.Random.Int64N(int64(time.Millisecond))))
		r.noteRecovery()
		r.inject(step, drawElement(r.simulation, bothNodes))
	}
	r.requireCorrectOutcome()
}

// runRandomDelay runs from microseconds to seconds, which hits every step of recovery and both sides of each timeout.
func (f *injector) runRandomDelay() {
	limit := drawElement(f.simulation, []time.Duration{time.Millisecond, 10 * time.Millisecond, 100 * time.Millisecond, time.Second, 5 * time.Second})
	f.RunFor(time.Duration(f.Random.Int64N(int64(limit))))
	if f.DrawBool(0.01) {
		f.RunFor(16 * time.Second) // Outlasts the I/O hold timeout.
	}
}
