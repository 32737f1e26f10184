package replica

import (
	"cmp"
	"maps"
	"slices"

	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/faultpoint"
	"twindisk/internal/metadata"
	"twindisk/internal/rangeset"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

// This file gives the image the payloads that an earlier process has left in the group log.

// replayParallelism bounds the reads of a replay.
const replayParallelism = 32

// loadPayloads makes reads see those payloads. With hasChecksums it skips each block for which the log requires
// other content, as after a failed commit or a rollback of the group log.
func (r *Replica) loadPayloads(t *task.Task, hasChecksums bool) {
	if faultpoint.IsActive("no-payload-replay") {
		return
	}
	var payloads []*payload
	for _, stored := range r.options.GroupLog.LoadPayloads(t, r.volumeID) {
		p := &payload{Payload: stored}
		p.Data = bufferpool.AllocateAligned(len(stored.Data))
		copy(p.Data, stored.Data)
		p.lookup.Sums = slices.Repeat([]checksum.Sum{checksum.Unknown}, int(p.Blocks.Count))
		payloads = append(payloads, p)
	}
	_ = task.ForEach(t, payloads, replayParallelism, func(t *task.Task, p *payload) error {
		if hasChecksums && !r.state.IsInFlight(p.Position, p.Blocks) && p.Blocks.End() <= r.state.Bounds.End() {
			r.lookUpSums(t, p.Blocks.First, p.lookup.Sums)
		}
		return nil
	})
	for _, p := range payloads {
		r.payloads.add(p, func(index int64) bool {
			required := p.lookup.Sums[index-p.Blocks.First]
			isRequired := !isKnown(required) || required == checksum.Compute(p.getBlock(index))
			return r.GetBlocks().Contains(index) && (isRequired || faultpoint.IsActive("replay-outdated-payload"))
		})
	}
}

func isKnown(sum checksum.Sum) bool { return sum != checksum.Unknown && sum != checksum.Lost }

// endLoggedWrites precedes the entry of a restart. A write whose payload is durable may have been acknowledged.
func (r *Replica) endLoggedWrites(t *task.Task) error {
	for _, p := range r.payloads.queue.Items() {
		if !r.state.IsInFlight(p.Position, p.Blocks) {
			continue
		}
		if err := r.requireSpareRoom(t); err != nil {
			return err
		}
		r.appendDurableEnd(p.Position)
	}
	return nil
}

// replayPayloads writes the payloads to the image, or leaves them to a later write-back. Content that no payload explains is a torn
// write, or a later one if the metadata was rolled back. With hasChecksums it is saved and replaced, and otherwise it stays.
func (r *Replica) replayPayloads(t *task.Task, hasChecksums bool) {
	q := &r.payloads
	if q.queue.Len() == 0 {
		return
	}
	r.options.Logger.Info("replaying the logged writes", "path", r.paths.Image, "write_count", q.queue.Len())
	unexplained := r.findUnexplainedContent(t)
	if !hasChecksums {
		for _, content := range unexplained {
			delete(q.newest, content.Offset/block.Size)
		}
	} else if len(unexplained) > 0 && !faultpoint.IsActive("replay-destroys-unexplained-content") {
		isKept, _ := r.KeepOverwritten(t, unexplained) // The quarantine reports its own failures.
		r.options.Logger.Warn("the replay replaces unknown content", "path", r.paths.Image, "block_count", len(unexplained), "is_quarantined", isKept)
	}
	_ = r.CompleteImage(t)
}

// findUnexplainedContent returns the blocks that the replay would overwrite, if they hold neither zeros, a payload nor what preceded one.
func (r *Replica) findUnexplainedContent(t *task.Task) (unexplained []divergence.Content) {
	q, explained := &r.payloads, map[int64][]checksum.Sum{}
	for _, p := range q.queue.Items() {
		for offset, previous := range p.PreviousSums {
			index := p.Blocks.First + int64(offset)
			explained[index] = append(explained[index], previous, checksum.Compute(p.getBlock(index)), checksum.Zero)
		}
	}
	var blocks rangeset.Set
	for _, index := range slices.Sorted(maps.Keys(q.newest)) {
		blocks.Add(rangeset.Range{First: index, Count: 1})
	}
	_ = task.ForEach(t, slices.Collect(blocks.Runs(r.GetBlocks())), replayParallelism, func(t *task.Task, run rangeset.Range) error {
		defer r.Stall.End(r.Stall.Begin())
		read := store.Op{Kind: store.Read, Offset: run.First * block.Size, Data: bufferpool.AllocateAligned(int(run.Count) * block.Size)}
		if metadata.RunOp(t, r.image.File, &read) != nil {
			return nil // An unreadable block has no bytes to keep.
		}
		for offset := range run.Count {
			content, sums := read.Data[offset*block.Size:][:block.Size], explained[run.First+offset]
			if isKnown(sums[0]) && !slices.Contains(sums, checksum.Compute(content)) {
				unexplained = append(unexplained, divergence.Content{Offset: read.Offset + offset*block.Size, Data: content})
			}
		}
		return nil
	})
	slices.SortFunc(unexplained, func(a, b divergence.Content) int { return cmp.Compare(a.Offset, b.Offset) })
	return unexplained
}
