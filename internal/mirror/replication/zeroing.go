package replication

import (
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/recovery"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/datamap"
)

// After a crash, the next flush waits until every block of an open record is decided, and one zeroing can name 1 GiB.
// This file bounds the zeroings in flight, and decides their holes without a read.

const (
	// zeroingBudget bounds the blocks of a volume's started zeroings.
	zeroingBudget = block.MaxZeroSize / block.Size
	// maxStartedZeroingCount bounds their number, since each has a task on both nodes.
	maxStartedZeroingCount = 32
	// A run of up to minHoleBlockCount blocks is read as fast as it is mapped. A job locks at most maxHoleJobBlockCount blocks.
	minHoleBlockCount, maxHoleJobBlockCount = wire.MaxBlockCount, 256 << 20 / block.Size
)

// getZeroingCost returns the share of zeroingBudget that op takes.
func (op *operation) getZeroingCost() int64 {
	if op.header.Type != wire.Zero {
		return 0
	}
	return min(max(op.header.Blocks.Count, zeroingBudget/maxStartedZeroingCount), zeroingBudget)
}

// exceedsZeroingBudget reports that op must wait for the end of a started zeroing.
func (p *primary) exceedsZeroingBudget(op *operation) bool {
	return p.startedZeroingCost+op.getZeroingCost() > zeroingBudget && !faultpoint.IsActive("zeroings-without-budget")
}

// promoteNextWrite lets a write pass the waiting zeroings, unless a flush precedes it. Each of them holds its lock, so none overlaps it.
func (p *primary) promoteNextWrite() bool {
	waiting := p.waiting.Items()
	index := slices.IndexFunc(waiting, func(op *operation) bool { return op.header.Type != wire.Zero })
	if index < 0 || waiting[index].isFlush() && !faultpoint.IsActive("flush-passes-queued-zeroings") {
		return false
	}
	p.moveToFront(index)
	return true
}

// moveToFront makes the waiting operation at index the first, and keeps the order of the others.
func (p *primary) moveToFront(index int) {
	waiting := p.waiting.Items()
	op := waiting[index]
	copy(waiting[1:], waiting[:index])
	waiting[0] = op
}

// SettleZeroedHoles precedes the jobs like template for blocks. It spares them the long holes under open zeroings.
func (v *Volume) SettleZeroedHoles(t *task.Task, blocks rangeset.Range, template Job) error {
	return v.runHoleJobs(t, blocks, template, v.Reconcile)
}

// runHoleJobs fails only if the link has changed. Any other error leaves the blocks to the ordinary jobs, which meet and handle it.
func (v *Volume) runHoleJobs(t *task.Task, blocks rangeset.Range, template Job, reconcile func(*task.Task, Job) (Outcome, error)) error {
	if template.DryRun || template.Origin != nil || faultpoint.IsActive("zeroed-holes-are-read") {
		return nil
	}
	zeroings, peerZeroings := v.collectOpenZeroings(blocks)
	zeroings.AddSet(peerZeroings)
	for run := zeroings.FindRun(0, maxHoleJobBlockCount); run.Count > 0; run = zeroings.FindRun(run.End(), maxHoleJobBlockCount) {
		if run.Count <= minHoleBlockCount {
			continue
		}
		job := template
		job.Blocks, job.settlesHoles = run, true
		if _, err := reconcile(t, job); isLinkError(err) {
			return err
		}
	}
	return nil
}

// collectOpenZeroings returns those of blocks that have an open zeroing on this node, and those that have one only on the peer.
func (v *Volume) collectOpenZeroings(blocks rangeset.Range) (own, peer *rangeset.Set) {
	own, peer = v.Replica.CollectOpenZeroings(blocks), &rangeset.Set{}
	for run := range v.comparison.peerZeroings.Runs(blocks.Intersect(v.GetBlocks())) {
		peer.Add(run)
	}
	peer.RemoveSet(own)
	return own, peer
}

// settleHoles runs a job with settlesHoles. It settles only blocks that every reachable node durably has as a hole, and
// expects to be zeros. Tables B and C choose those zeros too, without a copy or a report.
func (r *reconciliation) settleHoles(t *task.Task) error {
	if r.roles[local] != recovery.PeerListed {
		return nil
	}
	own, peer := r.volume.collectOpenZeroings(r.job.Blocks)
	if own.IsEmpty() && peer.IsEmpty() {
		return nil
	}
	return datamap.Walk(t, r.job.Blocks, r.mapZeroedHoles, func(part rangeset.Range, data *rangeset.Set) error {
		var runs []plannedRun
		for hole := range datamap.ListHoles(part, data) {
			for _, zeroings := range []*rangeset.Set{own, peer} {
				p := plan{verdict: useSource, needsSettlement: [2]bool{local: true, remote: r.caller != nil}, isUnsynced: true}
				p.isOpen = zeroings == own || r.roles[remote] == recovery.PeerListed
				for blocks := range zeroings.Runs(hole) {
					if blocks.Count > minHoleBlockCount {
						runs = append(runs, plannedRun{plan: p, blocks: blocks})
					}
				}
			}
		}
		return task.ForEach(t, runs, decisionParallelism, func(t *task.Task, run plannedRun) error {
			_, _, err := r.applyPlan(t, run)
			if err == nil {
				r.finishComparison(run)
			}
			return err
		})
	})
}

// mapZeroedHoles is Replica.MapZeroedHoles for both nodes together.
func (r *reconciliation) mapZeroedHoles(t *task.Task, blocks rangeset.Range) (datamap.Map, error) {
	dataMap, err := r.volume.Replica.MapZeroedHoles(t, blocks)
	if err != nil || r.caller == nil || faultpoint.IsActive("own-hole-ends-zeroing") {
		return dataMap, err
	}
	payload, err := r.caller.run(t, wire.Header{Type: wire.Map, Flags: wire.Hole, Blocks: blocks}, nil, nil)
	if err != nil {
		return datamap.Map{}, err
	}
	peer, err := wire.DecodeDataMap(payload, blocks)
	return datamap.Map{Ranges: append(dataMap.Ranges, peer.Ranges...), End: min(dataMap.End, peer.End)}, err
}
