package convert

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/volumestate"
)

// oldVolume is what the metadata of any earlier format says about a volume.
type oldVolume struct {
	entry             metadata.CatalogEntry
	prefix, imagePath string
	// state is nil for an unfinished volume without metadata, which is not converted.
	state *stateFile

	blocks     rangeset.Range
	condition  volumestate.Condition
	dirty, bad rangeset.Set
	// legacy holds the blocks whose checksum may be a CRC32C.
	legacy rangeset.Set
	// doubtful holds the blocks that may have changed after their checksum was stored. writes holds the known changes.
	doubtful rangeset.Set
	writes   []logEntry
	// hasUncertainWrites means that the image may lack a write that the node has acknowledged.
	hasUncertainWrites bool
	// hasRecentWrites means that no checkpoint of both nodes covers some write.
	hasRecentWrites bool
	unchecked       rangeset.Range
	// corrections holds the checksums of the doubtful blocks that a write in writes has reached.
	corrections map[int64]checksum.Sum
}

func (c *converter) inspectVolume(t *task.Task, v *oldVolume, group groupLog) error {
	if !v.entry.IsFinished() {
		if err := c.refuseUnresolved("its creation or import is unfinished"); err != nil {
			return err
		}
	}
	if err := c.loadVolume(t, v, group); err != nil || v.state == nil {
		return err
	}
	if reason := v.findOpenQuestion(c.superblock); reason != "" {
		if err := c.refuseUnresolved("%s", reason); err != nil {
			return err
		}
	}
	if c.superblock.Membership.IsRolledBack && v.condition != volumestate.NeverCopied {
		v.condition = volumestate.RolledBack
	}
	if !v.legacy.IsEmpty() || v.doubtful.IsEmpty() || !c.superblock.isListed() || v.condition != volumestate.Current {
		return nil
	}
	v.corrections = map[int64]checksum.Sum{}
	return c.compareImage(t, v, &v.doubtful, func(first int64, old, converted []checksum.Sum) error {
		for offset, sum := range converted {
			if sum != old[offset] {
				v.corrections[first+int64(offset)] = sum
			}
		}
		return nil
	})
}

func (c *converter) loadVolume(t *task.Task, v *oldVolume, group groupLog) error {
	var state *stateFile
	err := t.Offload(func() (err error) {
		state, err = c.readStateFile(v)
		return err
	})
	switch {
	case errors.Is(err, fs.ErrNotExist) && !v.entry.IsFinished():
		return nil
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, envelope.ErrDamaged):
		return refuseCrashed("its metadata is lost (%v)", err)
	case err != nil:
		return err
	case len(state.SavedBlocks)+len(state.UnkeptBlocks) > 0:
		return refuseCrashed("its state file holds data that belongs in the image or in the quarantine")
	case faultpoint.IsActive("convert-accepts-crash"):
	case state.format == 1 && (state.IsConnected || c.superblock.format > 1):
		return refuseCrashed("the node was not stopped cleanly")
	case state.format > 1:
		if err := c.checkLogEnd(t, v, state, group); err != nil {
			return err
		}
	}
	if err := v.applyState(state); err != nil {
		return refuseCrashed("its state file is invalid (%v)", err)
	}
	return nil
}

func (v *oldVolume) applyState(state *stateFile) error {
	sets, setsErr := state.decodeSets()
	legacy, legacyErr := decodeSet(state.LegacySums)
	unconfirmed, unconfirmedErr := decodeSet(state.UnconfirmedSums)
	unchecked, uncheckedErr := decodeSet(state.UncheckedBlocks)
	entries, entriesErr := decodeEntries(state.Entries)
	if err := errors.Join(setsErr, legacyErr, unconfirmedErr, uncheckedErr, entriesErr); err != nil {
		return err
	}
	v.state, v.blocks.Count, v.hasUncertainWrites = state, state.BlockCount, state.HasLostWrites
	if state.format == 1 {
		v.blocks.Count = v.entry.Size / block.Size
	}
	if state.format < 4 {
		legacy.Add(v.blocks)
	}
	v.legacy.AddSet(legacy)
	v.bad.AddSet(sets[setRejected])
	v.doubtful.AddSet(unconfirmed)
	v.doubtful.AddSet(sets[setUnresolved])
	v.hasUncertainWrites = v.hasUncertainWrites || !v.doubtful.IsEmpty()
	switch isOutdated, isRestored := !sets[defectOutdated].IsEmpty(), !sets[defectRestored].IsEmpty(); {
	case isOutdated && isRestored:
		v.condition = volumestate.RolledBack
	case isOutdated:
		v.condition = volumestate.NeverCopied
	case isRestored:
		v.condition = volumestate.ImageReplaced
	}
	v.applyEntries(entries)
	for _, set := range []*rangeset.Set{sets[setDirty], sets[setPrecaution], sets[setAccepted], &v.doubtful} {
		v.dirty.AddSet(set)
	}
	for run := range unchecked.Runs(v.blocks) {
		v.unchecked = rangeset.Between(unchecked.FindRun(0, 1).First, run.End())
	}
	var bounds rangeset.Set
	bounds.Add(v.blocks)
	for _, set := range []*rangeset.Set{&v.legacy, &v.bad, &v.doubtful, &v.dirty} {
		set.RetainSet(&bounds)
	}
	return nil
}

// applyEntries takes the writes that no checkpoint of both nodes has covered, and those that await a comparison.
func (v *oldVolume) applyEntries(entries []logEntry) {
	isInTable := map[uint64]bool{}
	for _, e := range entries {
		if e.kind == kindDone && e.flags&flagInSnapshot != 0 {
			isInTable[e.position] = true
		}
	}
	for _, e := range entries {
		if e.kind != kindWrite && e.kind != kindVersion {
			continue
		}
		e.blocks, v.hasRecentWrites = e.blocks.Intersect(rangeset.Range{Count: math.MaxUint32}), true
		if !faultpoint.IsActive("convert-forgets-recent-writes") {
			v.dirty.Add(e.blocks)
		}
		if e.kind == kindWrite && isInTable[e.position] || e.kind == kindVersion && e.flags == outcomeApplied {
			continue
		}
		v.doubtful.Add(e.blocks)
		v.writes = append(v.writes, e)
		v.hasUncertainWrites = v.hasUncertainWrites || e.kind == kindVersion && e.flags != outcomeUnacknowledged
	}
}

// findOpenQuestion returns what the earlier release could still resolve on a listed node, or "".
func (v *oldVolume) findOpenQuestion(superblock *oldSuperblock) string {
	switch {
	case v.condition != volumestate.Current:
		return fmt.Sprintf("its copy is %s", v.condition)
	case !v.bad.IsEmpty() && (!v.legacy.IsEmpty() || v.bad.CountShared(&v.dirty) > 0): // The peer may have one.
		return fmt.Sprintf("%d blocks have no good copy", v.bad.Count())
	case v.state.StaleTablePosition == math.MaxUint64:
		return "its checksums may precede a forced promotion"
	case superblock.isListedAlone():
		return ""
	case v.hasUncertainWrites:
		return "it has not been compared with the peer's copy since a crash"
	case v.hasRecentWrites && superblock.isPrimary(): // Between listed nodes, a dirty set selects no copy.
		return "the peer may lack its last writes, and is not excluded"
	}
	return ""
}

// isWrittenBy reports whether one of the known changes gives the block at index a checksum in sums.
func (v *oldVolume) isWrittenBy(index int64, sums []checksum.Sum) bool {
	return slices.ContainsFunc(v.writes, func(e logEntry) bool {
		return e.blocks.Contains(index) && slices.Contains(sums, e.getSum(index))
	})
}
