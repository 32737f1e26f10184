package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// wideHoles is wider than the 256 unsynced blocks from which a resync looks for holes. It has no cold or warm block.
var wideHoles = rangeset.Range{First: 8*regionBlocks + 1500, Count: 384}

// Different images fail on both nodes, beside faults of the processes, the network and the witness. A failover precedes
// the final verify, which would repair a listed node that lacks a write.
func TestRandomImageFailures(t *testing.T) {
	forEachSeed(t, 2000, func(s *simulation) {
		r := startCheckedRun(s, volumeNames[:s.Random.IntN(len(volumeNames)+1)]...)
		faults := []fault{r.restart, r.restart, r.restartAll, r.crashAndRestart, r.crash, r.cutPower, r.failBothNodes, r.switchOver, r.isolate}
		if s.DrawBool(0.5) {
			faults = append(faults, r.failRandomImage, r.failRandomImage, r.failRandomImage, r.healAll, r.damageRandomBlocks)
		} else {
			faults = append(faults, r.listLastingImageFaults()...)
		}
		if s.DrawBool(0.25) {
			for index := range wideHoles.Count {
				r.oracle.trackVolumeBlocks(failedVolume, []int64{wideHoles.First + index})
			}
			faults = append(faults, r.writeWideHoles, r.writeWideHoles, r.writeWideHoles)
		}
		if s.DrawBool(0.3) {
			r.delayCheckpoints(drawElement(s, bothNodes))
		}
		r.runSteps(append(r.drawSteps(faults), r.readAfterFailover))
	})
}

// listLastingImageFaults returns faults that outlast most other steps, and the resync's timeout for unreadable blocks.
func (r *checkedRun) listLastingImageFaults() []fault {
	faultyNode, isOneNode := drawElement(r.simulation, bothNodes), r.DrawBool(0.6)
	fail := func(id block.NodeID) {
		if isOneNode {
			id = faultyNode
		}
		faults := drawElement(r.simulation, []world.DiskFaults{
			{WriteErrorRate: 1}, {SyncErrorRate: 1}, {WriteErrorRate: 1, SyncErrorRate: 1}, {WriteErrorRate: 0.3}, {SyncErrorRate: 0.3},
			{IsFull: true}, {WriteErrorRate: 1, SyncErrorRate: 1, ReadErrorRate: 1},
		})
		faults.PathSuffix = drawElement(r.simulation, []string{".img", ".img", getImagePath(failedVolume), getImagePath(healthyVolume)})
		if r.DrawBool(0.3) {
			faults.ExtraDelay = world.Delay{Min: time.Millisecond, Max: 20 * time.Millisecond}
		}
		r.Hosts[id].Disk.Faults = faults
		r.Tracef("%s: the disk has the faults %+v", id, faults)
	}
	wait, healNetwork := func(block.NodeID) { r.RunFor(12 * time.Second) }, func(block.NodeID) { r.Network.Heal() }
	return []fault{fail, fail, fail, r.endImageFaults, r.endImageFaults, wait, healNetwork, r.restartAll, r.stop}
}

// writeWideHoles starts writes to most of wideHoles, and leaves holes between them.
func (r *checkedRun) writeWideHoles(block.NodeID) {
	const strideBlockCount = 32
	id := r.record.Primary
	if !r.isRunning(id) || r.nodes[id].attachments[failedVolume] == nil {
		return
	}
	a := r.nodes[id].attachments[failedVolume]
	for index := wideHoles.First; index < wideHoles.End(); index += strideBlockCount {
		request := &block.Request{Op: block.OpWrite, Offset: index * block.Size, Length: (strideBlockCount - r.Random.Int64N(12)) * block.Size}
		a.Executor.Post(func() { r.submit(a, request, func() {}) })
	}
}

// delayCheckpoints widens the time between a change of a replica's state and its store.
func (r *checkedRun) delayCheckpoints(id block.NodeID) {
	r.Hosts[id].Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
		if op.Kind == store.Write && strings.Contains(path, ".checkpoint") {
			return 100 * time.Millisecond
		}
		return 0
	}
}

// readAfterFailover ends the faults, and reads every block from the secondary alone. The oracle checks each result.
func (r *checkedRun) readAfterFailover(block.NodeID) {
	if r.recoverPair(); len(r.keptVolumes) > 0 {
		return
	}
	survivor := r.record.Primary.Peer()
	r.inject(r.cutPower, survivor.Peer())
	r.awaitSoleRole(survivor, recoveryTimeout)
	r.waitUntil(time.Second, "exported", func() bool { return len(r.nodes[survivor].attachments) == len(volumeNames) })
	r.executeAll(block.OpRead, r.oracle.allBlocks, func(*blockState, error) {})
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
