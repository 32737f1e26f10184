package replication

import (
	"errors"

	"twindisk/internal/divergence"
	"twindisk/internal/rangeset"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// This file tracks which blocks may differ between the nodes. A mirrored write is
// in doubt until a checkpoint has made it durable on both. When mirroring stops,
// the in-doubt set joins the dirty set. Resync moves blocks back from the dirty set
// to the in-doubt set, so they too are forgotten only after a checkpoint.

func (v *Volume) recordInDoubt(blocks rangeset.Range) { v.extendGeneration(&v.inDoubt[1], blocks) }

func (v *Volume) extendGeneration(generation *[]rangeset.Range, blocks rangeset.Range) {
	current := *generation
	if last := len(current) - 1; last >= 0 && current[last].End() == blocks.First {
		current[last].Count += blocks.Count
	} else {
		*generation = append(current, blocks)
	}
	v.scheduleRotations()
}

// listInDoubt returns the lists that form the in-doubt set.
func (v *Volume) listInDoubt() [][]rangeset.Range {
	return [][]rangeset.Range{v.inDoubt[0], v.inDoubt[1], v.resynced[0], v.resynced[1]}
}

func (v *Volume) scheduleRotations() {
	if v.pendingRotations.Load() != int32(len(v.inDoubt)) {
		v.pendingRotations.Store(int32(len(v.inDoubt)))
	}
}

// NeedsCheckpoint reports whether the volume has recent writes. Any goroutine may call it.
func (v *Volume) NeedsCheckpoint() bool { return v.pendingRotations.Load() > 0 }

// SyncOlderGeneration makes the older generation of the in-doubt set durable on
// both nodes. It closes no epoch, so it delays no write.
func (v *Volume) SyncOlderGeneration(t *task.Task) error {
	link := v.link
	if link != nil && v.flushedFrom > v.rotationCount && v.unorderedUntil <= v.rotationCount {
		return nil // A guest's flush has done it.
	}
	t.WaitUntil(&v.changed, func() bool { return v.link != link || !v.hasOlderWrite() })
	if v.link != link {
		return errLinkLost
	}
	_, err := v.runScanRequest(t, onLocal|onPeer, wire.Header{Type: wire.Sync}, nil)
	return err
}

func (v *Volume) hasOlderWrite() bool {
	for _, op := range v.unfinished {
		if op.changesData() && op.link != nil && op.generation != v.rotationCount {
			return true
		}
	}
	return false
}

// Rotate drops the older generation on both nodes, after SyncOlderGeneration on the
// same link. Without a link it drops nothing.
func (v *Volume) Rotate() {
	v.hasFailedMirroredWrite = v.hasFailedMirroredWrite && !v.dirty.IsEmpty()
	flags := wire.KeepDirty
	if v.link != nil {
		v.link.send(wire.Header{Type: wire.Rotate, Flags: v.choosePeerRotation()}, nil)
		flags = 0
	}
	v.rotate(flags)
}

// choosePeerRotation makes the secondary remember failed writes, which stay dirty on
// the primary, for as long as they are not reconciled. That includes a resynced
// secondary that the witness record still excludes, since no further resync follows.
func (v *Volume) choosePeerRotation() wire.Flags {
	switch {
	case !v.policy.Serve || v.policy.RequiresSyncBeforeAck && !v.hasFailedMirroredWrite:
		return 0
	case v.dirty.IsEmpty():
		return wire.ClearDirty
	}
	return wire.KeepDirty
}

func (v *Volume) rotate(flags wire.Flags) {
	if flags&wire.KeepDirty != 0 {
		addRanges(&v.dirty, v.inDoubt[0], v.resynced[0])
	}
	if flags&wire.ClearDirty != 0 {
		v.dirty.Clear()
	}
	v.rememberWrites()
	v.inDoubt[0], v.inDoubt[1] = v.inDoubt[1], v.inDoubt[0][:0]
	v.resynced[0], v.resynced[1] = v.resynced[1], v.resynced[0][:0]
	v.rotationCount++
	v.pendingRotations.Store(max(v.pendingRotations.Load()-1, 0))
}

func addRanges(set *rangeset.Set, lists ...[]rangeset.Range) {
	for _, list := range lists {
		for _, blocks := range list {
			set.Add(blocks)
		}
	}
}

// Seal makes every write that the detached volume has received durable, or
// covered by a durable intent bit.
func (v *Volume) Seal(t *task.Task, isPrimary bool) error {
	if !isPrimary {
		v.Drain(t)
	}
	err := v.syncImage(t)
	return errors.Join(err, v.intent.Persist(t))
}

// BeginResync turns the in-doubt set into dirty blocks. It also forgets a disk
// failure, since the resync compares everything that the failure could have lost.
func (v *Volume) BeginResync() {
	addRanges(&v.dirty, v.listInDoubt()...)
	v.forgetFailure()
}

// MarkAllDirty durably makes the whole volume await resync.
func (v *Volume) MarkAllDirty(t *task.Task) error {
	v.dirty.Add(v.GetBlocks())
	return v.saveState(t)
}

// MarkSuspectsDirty durably makes every block that this node may have written await resync.
func (v *Volume) MarkSuspectsDirty(t *task.Task) error {
	v.dirty.AddSet(&v.suspect)
	return v.saveState(t)
}

// ForgetSuspects empties the suspect set, because the peer knows the exact differences.
func (v *Volume) ForgetSuspects() { v.suspect.Clear() }

// ReportUnsynced reports every block that the peer may lack, with cause.
func (v *Volume) ReportUnsynced(cause divergence.Cause) {
	addRanges(&v.dirty, v.listInDoubt()...)
	var reports divergence.Set
	for run := v.FindUnsynced(0, v.blockCount); run.Count > 0; run = v.FindUnsynced(run.End(), v.blockCount) {
		reports.Add(v.newReport(run, cause, nil, false))
	}
	v.report(reports.List())
}

// ExportDifferences returns the encoded dirty and suspect sets.
func (v *Volume) ExportDifferences() (dirty, suspect []byte) {
	return v.dirty.Encode(), v.suspect.Encode()
}

// ImportDifferences adds the peer's sets. If that adds a block, it stores the
// result, after which the peer may forget its own.
func (v *Volume) ImportDifferences(t *task.Task, dirty, suspect *rangeset.Set) error {
	before := v.dirty.Count() + v.suspect.Count()
	v.dirty.AddSet(dirty)
	v.suspect.AddSet(suspect)
	if v.dirty.Count()+v.suspect.Count() == before {
		return nil
	}
	return v.saveState(t)
}

// ForgetDifferences empties the dirty and suspect sets, because the peer has taken them over or resolved them.
func (v *Volume) ForgetDifferences(t *task.Task) error {
	if v.dirty.IsEmpty() && v.suspect.IsEmpty() {
		return nil
	}
	v.dirty.Clear()
	v.suspect.Clear()
	return v.saveState(t)
}

// CountUnsynced returns the number of blocks that await resync.
func (v *Volume) CountUnsynced() int64 { return v.dirty.CountUnion(&v.suspect) }

// FindUnsynced returns the first run of at most limit blocks, at or after from,
// that await resync. Its Count is 0 if there is none.
func (v *Volume) FindUnsynced(from, limit int64) rangeset.Range {
	run := v.dirty.FindRun(from, limit)
	if other := v.suspect.FindRun(from, limit); other.Count > 0 &&
		(run.Count == 0 || other.First < run.First || other.First == run.First && other.Count > run.Count) {
		run = other
	}
	return run.Intersect(v.GetBlocks())
}

// markResynced records that blocks are equal on both nodes, though not yet durable.
func (v *Volume) markResynced(blocks rangeset.Range) {
	if v.dirty.Overlaps(blocks) || v.suspect.Overlaps(blocks) {
		v.dirty.Remove(blocks)
		v.suspect.Remove(blocks)
		v.extendGeneration(&v.resynced[1], blocks)
		v.requireCheckpointSync()
	}
}

// requireCheckpointSync marks the current generation as holding something that no guest's flush covers.
func (v *Volume) requireCheckpointSync() { v.unorderedUntil = v.rotationCount + uint64(len(v.inDoubt)) }
