package simulation

import (
	"fmt"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
)

// This file gives a run as many volumes as a production pair has, which all share the node's log.

const (
	smallVolumeCount, smallVolumeBlocks = 38, 2
	// smallLogSize makes the log wrap many times in a run.
	smallLogSize = 256 << 10
)

// createSmallVolumes adds tracked volumes, whose guests write in bursts only.
func (r *checkedRun) createSmallVolumes() {
	for index := range smallVolumeCount {
		name := fmt.Sprintf("small%02d", index)
		r.createVolume(name, smallVolumeBlocks*block.Size)
		r.oracle.trackVolumeBlocks(name, []int64{0, 1})
		r.smallVolumes = append(r.smallVolumes, name)
	}
	r.noteStatePaths()
}

// burstSmallVolumes submits one request to each small volume that n offers.
func (g *guests) burstSmallVolumes(n *node) {
	ops := []block.Op{block.OpWrite, block.OpWrite, block.OpWrite, block.OpRead, block.OpFlush}
	for _, name := range g.smallVolumes {
		a := n.attachments[name]
		if a == nil || g.isIdle || g.isStopped {
			continue
		}
		request := &block.Request{Op: ops[g.requestRandom.IntN(len(ops))], Length: block.Size}
		request.Offset = g.requestRandom.Int64N(smallVolumeBlocks) * block.Size
		a.Executor.Post(func() {
			if !a.isClosed {
				g.submit(a, request, func() {})
			}
		})
	}
}

// stallImage delays the operations on one image of id for up to twice the disk timeout, while the other volumes go on.
func (r *checkedRun) stallImage(id block.NodeID) {
	stalledPath := r.getPath(id, drawElement(r.simulation, r.oracle.listVolumes()))
	endTime := r.Now() + time.Duration(r.Random.Int64N(int64(10*time.Second)))
	r.Tracef("%s: %s stalls until %v", id, stalledPath, endTime)
	r.stalledUntil = max(r.stalledUntil, endTime)
	r.oracle.nodes[id].impededAt = max(r.oracle.nodes[id].impededAt, endTime)
	r.Hosts[id].Disk.GetExtraDelay = func(path string, _ *store.Op) time.Duration {
		if path != stalledPath {
			return 0
		}
		return max(0, endTime-r.Now())
	}
	for range 20 { // The log wraps past the stalled records.
		r.burst(4)
		r.RunFor(5 * time.Millisecond)
	}
}
