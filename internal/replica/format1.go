package replica

import (
	"errors"
	"fmt"

	"twindisk/internal/block"
	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/envelope"
	"twindisk/internal/logstate"
	"twindisk/internal/rangeset"
	"twindisk/internal/task"
)

// This file upgrades the metadata of format 1, which had no log. A crash there lost the checksums of every intent region.

const (
	format1SummarySuffix = ".summary"
	format1IntentSuffix  = ".intent"
	format1IntentMagic   = "TWDINTNT"
	// format1LostSum replaces the mark of a block without a good copy. Content matches it as rarely as any other wrong checksum.
	format1LostSum checksum.Sum = 0x74736f6c
)

type format1State struct {
	VolumeID uint64 `json:"volume_id"`
	Dirty    []byte `json:"dirty"`
	Suspect  []byte `json:"suspect"`
	Lost     []byte `json:"lost"`
}

func (r *Replica) loadFormat1(t *task.Task, stored *format1State) error {
	var summary, intent []byte
	err := t.Offload(func() (err error) {
		if content, err := r.options.Files.ReadFile(r.paths.MetadataPrefix + format1IntentSuffix); err == nil {
			intent, _, _ = envelope.Decode(format1IntentMagic, content)
		}
		if summary, err = r.options.Files.ReadFile(r.paths.MetadataPrefix + format1SummarySuffix); err == nil {
			summary, err = checksum.DecodeFormat1Summary(summary, r.volumeID)
		}
		return err
	})
	if err != nil {
		return err
	}
	dirty, dirtyErr := rangeset.Decode(stored.Dirty)
	suspect, suspectErr := rangeset.Decode(stored.Suspect)
	lost, lostErr := rangeset.Decode(stored.Lost)
	if err := errors.Join(dirtyErr, suspectErr, lostErr, r.openTable(summary)); err != nil {
		return fmt.Errorf("%w: %w", envelope.ErrDamaged, err)
	}
	var marked logstate.Regions
	if copy(marked[:], intent) != len(marked) {
		marked.Add(r.GetBlocks())
	}
	for run := range marked.ListRanges(r.GetBlocks()) {
		suspect.Add(run)
		r.state.Table.Fill(run.First, run.Count, checksum.Unknown)
	}
	for run := range dirty.Runs(r.GetBlocks()) {
		r.state.Sets.Add(blockset.Dirty, run)
	}
	for run := range suspect.Runs(r.GetBlocks()) {
		// No log names these writes, and no checksum would expose a copy that lacks one. So the resync must compare them.
		r.state.Sets.Add(blockset.Unresolved|blockset.Dirty, run)
		r.state.HasLostWrites, r.state.HasLostRecords = !r.options.HasKeptFormat1Writes, true
	}
	for run := range lost.Runs(r.GetBlocks()) {
		r.state.Sets.Remove(blockset.Unresolved, run)
		r.state.Sets.Add(blockset.Dirty|blockset.Rejected, run)
		for index := run.First; index < run.End(); index++ {
			r.state.Table.Set(index, []checksum.Sum{format1LostSum})
		}
	}
	return nil
}

func (r *Replica) upgradeFormat1(t *task.Task) error {
	// The old process may have left unsynced writes, which no intent mark will cover any more.
	syncErr := t.AwaitError(r.SyncImage)
	if syncErr != nil {
		r.state.HasLostWrites = r.state.HasLostRecords // The next process's sync would not report the loss again.
	}
	if err := errors.Join(syncErr, r.startLog(t, 0)); err != nil {
		return err
	}
	r.startTask(r.fillTableMirror)
	return t.Offload(func() error {
		return errors.Join(r.options.Files.Remove(r.paths.MetadataPrefix+format1SummarySuffix), r.options.Files.Remove(r.paths.MetadataPrefix+format1IntentSuffix))
	})
}

// fillTableMirror copies the checksum pages in the background. Verify does the same for what a stop leaves out.
func (r *Replica) fillTableMirror(t *task.Task) {
	const stepBlocks = 1 << 30 / block.Size
	for first := int64(0); first < r.blockCount && !r.isClosing; first += stepBlocks {
		r.ScrubTable(t, rangeset.Range{First: first, Count: stepBlocks}.Intersect(r.GetBlocks()))
	}
}
