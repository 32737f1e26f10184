package replica

import (
	"errors"
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/format4/statefile"
)

// This file replaces the metadata of format 1.

func (r *Replica) loadFormat1(t *task.Task, stored *statefile.Format1) error {
	var summary []byte
	err := t.Offload(func() (err error) {
		summary, err = stored.ReadFiles(r.options.Files, r.paths.MetadataPrefix)
		return err
	})
	if err != nil {
		return err
	}
	err = r.openTable(summary)
	if err == nil {
		err = stored.Convert(&r.state, r.options.HasKeptFormat1Writes)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", envelope.ErrDamaged, err)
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
		return errors.Join(r.options.Files.Remove(r.paths.MetadataPrefix+statefile.Format1SummarySuffix), r.options.Files.Remove(r.paths.MetadataPrefix+statefile.Format1IntentSuffix))
	})
}

// fillTableMirror copies the checksum pages in the background. Verify does the same for what a stop leaves out.
func (r *Replica) fillTableMirror(t *task.Task) {
	const stepBlocks = 1 << 30 / block.Size
	for first := int64(0); first < r.blockCount && !r.isClosing; first += stepBlocks {
		r.ScrubTable(t, rangeset.Range{First: first, Count: stepBlocks}.Intersect(r.GetBlocks()))
	}
}
