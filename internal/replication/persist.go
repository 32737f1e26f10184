package replication

import (
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/checksum"
	"twindisk/internal/envelope"
	"twindisk/internal/metadata"
	"twindisk/internal/rangeset"
	"twindisk/internal/task"
)

// This file loads and stores a volume's block sets, checksum summary and intent bits.

func (v *Volume) loadState(t *task.Task) error {
	var state metadata.VolumeState
	var summary []byte
	err := t.Offload(func() (err error) {
		if state, err = metadata.ReadVolumeState(v.shared.Files, v.paths.State, v.id); err == nil {
			summary, err = v.shared.Files.ReadFile(v.paths.Summary)
		}
		if err == nil {
			summary, err = checksum.DecodeFormat1Summary(summary, v.id)
		}
		return err
	})
	if err != nil {
		return err
	}
	for set, encoded := range map[*rangeset.Set][]byte{&v.dirty: state.Dirty, &v.suspect: state.Suspect, &v.lost: state.Lost} {
		decoded, err := rangeset.Decode(encoded)
		if err != nil {
			return fmt.Errorf("%w: %w", envelope.ErrDamaged, err)
		}
		set.AddSet(decoded)
	}
	if v.table, err = checksum.Open(v.tableFiles, v.Executor, v.shared.Checksums, v.id, summary); err != nil && !errors.Is(err, envelope.ErrNewerFormat) {
		return fmt.Errorf("%w: %w", envelope.ErrDamaged, err)
	}
	v.savedUnsynced = v.CountUnsynced()
	v.ImportLastWrites(slices.Concat(state.RecentBlocks, state.LastWrites))
	return err
}

// saveState stores the volume's block sets. The in-doubt set is stored as dirty.
func (v *Volume) saveState(t *task.Task) error {
	v.savingState.Lock(t)
	defer v.savingState.Unlock()
	defer v.DiskStall.End(v.DiskStall.Begin())
	var dirty rangeset.Set
	dirty.AddSet(&v.dirty)
	addRanges(&dirty, v.listInDoubt()...)
	state := metadata.VolumeState{VolumeID: v.id, Dirty: dirty.Encode(), Suspect: v.suspect.Encode(), Lost: v.lost.Encode()}
	if v.HasNamedImage {
		state.LastWrites = v.ExportLastWrites()
	}
	v.savedUnsynced = dirty.CountUnion(&v.suspect)
	return t.Offload(func() error { return state.Write(v.shared.Files, v.paths.State) })
}

// SaveResyncProgress stores the block sets if they have shrunk, so that a restart does not compare those blocks again.
func (v *Volume) SaveResyncProgress(t *task.Task) error {
	if v.CountUnsynced() >= v.savedUnsynced {
		return nil
	}
	err := v.saveState(t)
	v.savedUnsynced = v.CountUnsynced() // Without the in-doubt set, which is never empty under load.
	return err
}

// flushMetadata makes the block sets and the checksums durable.
func (v *Volume) flushMetadata(t *task.Task) error {
	err := v.saveState(t)
	if err != nil {
		return err
	}
	v.savingSummary.Lock(t)
	defer v.savingSummary.Unlock()
	var summary []byte
	t.Await(func(resume func()) {
		v.table.Flush(func(content []byte) {
			summary = content
			resume()
		})
	})
	err = t.Offload(func() error { return v.shared.Files.WriteFile(v.paths.Summary, envelope.Encode("TWDKSUMS", summary)) })
	if err != nil {
		return fmt.Errorf("write the checksum table of volume %s: %w", v.name, err)
	}
	return nil
}

// ClearIdleIntent clears the intent bits of the regions that have had no write
// since its previous call. With isFinal, the volume is drained and all are cleared.
func (v *Volume) ClearIdleIntent(t *task.Task, isFinal bool) error {
	// A concurrent FindIdle would reset the record of the writes that follow this call's
	// flushMetadata, and Clear would then unmark their regions.
	v.clearingIntent.Lock(t)
	defer v.clearingIntent.Unlock()
	if isFinal {
		v.intent.FindIdle()
	} else {
		// On the secondary, a write in doubt may still be on its way to the disk.
		for _, blocks := range slices.Concat(v.listInDoubt()...) {
			v.intent.Retain(blocks)
		}
	}
	for _, op := range v.unfinished {
		if op.changesData() {
			v.intent.Mark(op.header.Blocks)
		}
	}
	idle := v.intent.FindIdle()
	if idle.IsEmpty() && !isFinal {
		return nil
	}
	if err := v.syncImage(t); err != nil {
		return fmt.Errorf("sync volume %s: %w", v.name, err)
	}
	if err := v.flushMetadata(t); err != nil {
		return err
	}
	return v.intent.Clear(t, idle)
}

func (v *Volume) markLost(t *task.Task, blocks rangeset.Range) error {
	v.lost.Add(blocks)
	return v.saveState(t)
}

// unmarkLost follows a write over lost blocks. The new content is durable before
// the mark is removed, or a power loss could expose the old one.
func (v *Volume) unmarkLost(t *task.Task, blocks rangeset.Range) error {
	if err := v.syncImage(t); err != nil {
		return err
	}
	v.lost.Remove(blocks)
	return v.saveState(t)
}
