package simulation

import (
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/test/simulation/world"
)

// Different images fail on both nodes, beside faults of the processes, the network and the witness.
func TestRandomImageFailures(t *testing.T) {
	forEachSeed(t, 60, func(s *simulation) {
		r := startCheckedRun(s, volumeNames[:s.Random.IntN(len(volumeNames)+1)]...)
		r.runSteps(r.drawSteps([]fault{
			r.failRandomImage, r.failRandomImage, r.failRandomImage, r.healAll, r.restart, r.restart, r.restartAll,
			r.crashAndRestart, r.crash, r.cutPower, r.failBothNodes, r.switchOver, r.isolate, r.damageRandomBlocks,
		}))
	})
}

func (r *checkedRun) failRandomImage(id block.NodeID) {
	rate := drawElement(r.simulation, []float64{0.05, 1})
	faults := drawElement(r.simulation, []world.DiskFaults{{WriteErrorRate: rate}, {SyncErrorRate: rate}, {IsFull: true}})
	faults.PathSuffix = getImagePath(drawElement(r.simulation, volumeNames))
	r.Hosts[id].Disk.Faults = faults
	r.Tracef("%s: the disk has the faults %+v", id, faults)
}

// One image fails first, and again after most repairs. So nearly every other fault meets its exclusion, or its resync.
func TestRandomFaultsBesideFailedImage(t *testing.T) {
	forEachSeed(t, 60, func(s *simulation) {
		r, steps := drawFailedImageRun(s)
		r.runSteps(steps)
	})
}

func drawFailedImageRun(s *simulation) (*checkedRun, []fault) {
	logSize := drawElement(s, []int64{smallLogSize, payloadLogSize, 0})
	s.configure = func(options *pair.Options) { options.LogSize, options.VerifyPeriod = logSize, 24*time.Hour }
	r := startCheckedRun(s, volumeNames[:s.Random.IntN(len(volumeNames)+1)]...)
	faults := slices.DeleteFunc(r.listProcessFaults(), func(fault) bool { return s.DrawBool(0.7) })
	steps := r.drawSteps(append(faults, r.failImageUnderLoad, r.failImageUnderLoad, r.endImageFaults,
		r.flapLink, r.crashAndRestart, r.switchOver, r.restart, r.restart))
	for range max(s.Random.IntN(2), *minStorageFaultCount) {
		steps = slices.Insert(steps, s.Random.IntN(len(steps)), drawElement(s, r.listStorageFaults()))
	}
	return r, slices.Insert(steps, 0, r.failImageUnderLoad)
}

// failImageUnderLoad fails an image of id, and gives the guests some time to write to it.
func (r *checkedRun) failImageUnderLoad(id block.NodeID) {
	r.restartAll(id)
	r.RunUntil(r.drawDuration(10*time.Second), func() bool { return r.getStatus(id).State == admin.InSync })
	r.failRandomImage(id)
	for attemptCount := 0; attemptCount < 5 && !r.record.Degraded; attemptCount++ {
		r.burst(8)
		r.RunFor(30 * time.Millisecond)
	}
}

// endImageFaults lets the resync of id begin, so that the next fault may interrupt it.
func (r *checkedRun) endImageFaults(id block.NodeID) {
	r.oracle.observeHosts()
	r.Hosts[id].Disk.Faults = world.DiskFaults{}
}

// flapLink resets connections under load, each before or just after the previous one was replaced.
func (r *checkedRun) flapLink(block.NodeID) {
	for range 1 + r.Random.IntN(8) {
		r.burst(4)
		r.RunFor(r.drawDuration(drawElement(r.simulation, []time.Duration{time.Millisecond, 30 * time.Millisecond})))
		r.Network.ResetRandomConnection()
	}
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.Random.Int64N(int64(limit)))
}
