package replica

import (
	"errors"
	"fmt"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/statefile"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/storage/metadata"
)

const (
	// The log is trimmed once it has minTrimBytes and trimRatio times the size of a snapshot,
	// or is half full. That bounds both the replay after a crash and the share of snapshots in the writes.
	minTrimBytes, trimRatio = 512 << 10, 4
	snapshotRetryDelay      = time.Second
	// maxRecordCount makes a checkpoint due. It bounds the size of a snapshot, and the loop's work for one and for a sync.
	maxRecordCount = 4096
)

type snapshotter struct {
	mutex task.Mutex
	// state belongs to the snapshot that is being stored.
	state logstate.Copy
	// sizeBytes is the size of the latest snapshot.
	sizeBytes int64
	// isStarted covers a background snapshot, and the delay after its failure.
	isStarted bool
	// isRequested means that the state has changed in a way that the log does not record.
	isRequested bool
}

func (r *Replica) isSnapshotDue() bool {
	usedBytes, capacityBytes := r.log.GetUsage()
	return usedBytes >= min(max(minTrimBytes, trimRatio*r.snapshots.sizeBytes), capacityBytes/2)
}

func (r *Replica) startSnapshotIfDue() {
	if r.state.CountRecords() >= maxRecordCount {
		r.OnCheckpointDue()
	}
	if r.snapshots.isStarted || !r.isSnapshotDue() {
		return
	}
	r.snapshots.isStarted = true
	r.Post(func() {
		if r.isClosing {
			return
		}
		r.startTask(func(t *task.Task) {
			if err := r.storeSnapshotIf(t, r.isSnapshotDue); err != nil {
				r.options.Logger.Warn("cannot trim a write log", "error", err)
				r.After(snapshotRetryDelay, func() { r.snapshots.isStarted = false })
			} else {
				r.snapshots.isStarted = false
			}
		})
	})
}

// StoreSnapshot stores the replica's state, and trims the log.
func (r *Replica) StoreSnapshot(t *task.Task) error {
	return r.storeSnapshotIf(t, func() bool { return true })
}

// StoreProgress stores a snapshot if comparisons have shrunk the block sets, so that a restart does
// not repeat them. With clearsIntent, it also unmarks the regions without a write since the last such call.
// It first moves to the quarantine what only the state file keeps of a replay.
func (r *Replica) StoreProgress(t *task.Task, clearsIntent bool) error {
	if clearsIntent && r.clearIdleIntent() {
		r.snapshots.isRequested = true
	}
	if r.image.QuarantineUnkept(t) {
		r.snapshots.isRequested = true
	}
	return r.storeSnapshotIf(t, func() bool { return r.snapshots.isRequested })
}

func (r *Replica) storeSnapshotIf(t *task.Task, isNeeded func() bool) error {
	r.snapshots.mutex.Lock(t)
	defer r.snapshots.mutex.Unlock()
	if !isNeeded() {
		return nil
	}
	layout, wasRequested := r.log.GetLayout(), r.snapshots.isRequested
	layout.Start, r.snapshots.isRequested = r.log.GetEnd(), false
	s := r.captureSnapshot(t, layout)
	// The summary may hold the checksum of any write that has completed by now.
	err := r.syncAll(t)
	if err == nil {
		err = r.writeSnapshot(t, s)
	}
	if err != nil {
		r.snapshots.isRequested = r.snapshots.isRequested || wasRequested
		return err
	}
	r.log.Trim(layout.Start)
	if err := r.commit(t); err != nil {
		return err
	}
	r.appendMark(writelog.Snapshot, writelog.Position(s.Generation))
	return nil
}

// captureSnapshot returns the state as of the call. Only the summary may include later writes.
func (r *Replica) captureSnapshot(t *task.Task, layout writelog.Layout) *statefile.Snapshot {
	// A snapshot whose write fails may still reach the disk, so each attempt has a generation of its own.
	r.state.Generation++
	s := &statefile.Snapshot{
		Progress: r.state.Progress, VolumeID: r.volumeID, DiskID: r.options.DiskID, BlockCount: r.state.Bounds.Count,
		Log: layout, State: &r.snapshots.state, ChangeToken: r.ImageCheck.GetChangeToken(r.state.Position),
		Image: r.getImageLocation(), SavedBlocks: r.image.ListSaved(), UncheckedBlocks: r.ImageCheck.GetUncheckedBlocks(),
		LostStateCheckpoint: r.image.GetLostStateCheckpoint(), UnkeptBlocks: r.image.ListUnkept(),
	}
	s.State.CopyFrom(&r.state)
	s.CaptureLegacySums(&r.state)
	s.CaptureUninitialized(&r.state)
	t.Await(func(resume func()) {
		r.state.Table.Flush(func(summary []byte) {
			s.Summary = summary
			resume()
		})
	})
	return s
}

func (r *Replica) writeSnapshot(t *task.Task, s *statefile.Snapshot) error {
	defer r.Stall.End(r.Stall.Begin())
	var sizeBytes int
	err := t.Offload(func() error {
		content := s.Encode()
		sizeBytes = len(content)
		return metadata.WriteMirrored(r.options.Files, r.paths.MetadataPrefix+stateSuffix, content)
	})
	r.snapshots.sizeBytes = int64(sizeBytes)
	if err != nil {
		return errors.Join(fmt.Errorf("store the snapshot of %s", r.paths.Image), r.countDiskError(err))
	}
	return nil
}
