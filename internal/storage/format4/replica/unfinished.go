package replica

import (
	"errors"
	"io/fs"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/statefile"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/storage/metadata"
)

// This file tells whether a replica has ever held its volume's content. That its files exist says nothing about that.

// GetStage follows Load.
func (r *Replica) GetStage() logstate.Stage {
	if r.loaded.loss != nil {
		return logstate.UnknownStage // The lost entries may have changed it.
	}
	return r.state.Stage
}

// MarkFinished precedes the first request of a guest, so it is durable with the record of any write.
func (r *Replica) MarkFinished() {
	if r.state.Stage != logstate.Finished && !r.isClosing {
		r.appendMark(writelog.Finished, 0)
	}
}

// isFirstSnapshot reports that Create has stored s, and that the log, which has reached end, holds at most the mark with which it starts.
func isFirstSnapshot(s *statefile.Snapshot, end writelog.Offset) bool {
	firstEntry := writelog.Entry{Kind: writelog.Reached}
	// A loss of the metadata, and the upgrade from format 1, also store a first snapshot. One of format 2 or 3 names no image, and always has LegacySums.
	hasEarlierHistory := s.HasLostRecords || len(s.LegacySums) > 0 && s.Image.Path != ""
	return s.Generation == 1 && s.Position == 0 && !hasEarlierHistory && end <= s.Log.Start+writelog.Offset(len(firstEntry.AppendTo(nil)))
}

// IsUnused follows Load, and reports that the metadata is the result of a whole or interrupted Create, and of nothing later.
func (r *Replica) IsUnused(t *task.Task) bool {
	if r.loaded.hasUnusableState {
		return r.hasNoLog(t) && r.GetPeerSync() == 0
	}
	return r.loaded.isFirstSnapshot && !r.GetHealth().IsRestored
}

// hasNoLog reports that no state file exists, and that nothing shows a log.
func (r *Replica) hasNoLog(t *task.Task) bool {
	op := store.Op{Kind: store.GetSize}
	return errors.Is(r.loaded.loss, fs.ErrNotExist) && r.loaded.minOffset == 0 && metadata.RunOp(t, r.logFiles[0], &op) == nil && op.Offset == 0
}
