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

// One image fails first, and again after most repairs. So nearly every other fault meets an outdated replica.
func TestRandomFaultsBesideOutdatedReplica(t *testing.T) {
	forEachSeed(t, 60, func(s *simulation) {
		r, steps := drawOutdatedRun(s)
		r.runSteps(steps)
	})
}

func drawOutdatedRun(s *simulation) (*checkedRun, []fault) {
	return drawOutdatedRunWithStorageFaults(s, *minStorageFaultCount)
}

func drawOutdatedRunWithStorageFaults(s *simulation, minFaultCount int) (*checkedRun, []fault) {
	logSize := drawElement(s, []int64{smallLogSize, payloadLogSize, 0})
	s.configure = func(options *pair.Options) { options.LogSize, options.VerifyPeriod = logSize, 24*time.Hour }
	r := startCheckedRun(s, volumeNames[:s.Random.IntN(len(volumeNames)+1)]...)
	faults := slices.DeleteFunc(r.listProcessFaults(), func(fault) bool { return s.DrawBool(0.7) })
	steps := r.drawSteps(append(faults, r.outdateRandomReplica, r.outdateRandomReplica, r.endImageFaults,
		r.flapLink, r.crashAndRestart, r.switchOver, r.restart, r.restart))
	for range max(s.Random.IntN(2), minFaultCount) {
		steps = slices.Insert(steps, s.Random.IntN(len(steps)), drawElement(s, r.listStorageFaults()))
	}
	return r, slices.Insert(steps, 0, r.outdateRandomReplica)
}

// outdateRandomReplica fails an image of id, and gives the guests some time to write to it.
func (r *checkedRun) outdateRandomReplica(id block.NodeID) {
	r.restartAll(id)
	r.RunUntil(r.drawDuration(10*time.Second), func() bool { return r.getStatus(id).State == admin.InSync })
	r.failRandomImage(id)
	for attemptCount := 0; attemptCount < 5 && !r.hasOutdatedReplica(); attemptCount++ {
		r.burst(8)
		r.RunFor(30 * time.Millisecond)
	}
}

// endImageFaults lets the copy to an outdated replica of id begin, so that the next fault may interrupt it.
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
