package replica

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"twindisk/internal/envelope"
	"twindisk/internal/logstate"
	"twindisk/internal/metadata"
	"twindisk/internal/task"
	"twindisk/internal/writelog"
)

const (
	stateMagic = "TWDSTATE"
	// The log is trimmed once it has minTrimBytes and trimRatio times the size of a snapshot,
	// or is half full. That bounds both the replay after a crash and the share of snapshots in the writes.
	minTrimBytes, trimRatio = 512 << 10, 4
	snapshotRetryDelay      = time.Second
	// maxRecordCount makes a checkpoint due. It bounds the size of a snapshot, and the loop's work for one and for a sync.
	maxRecordCount = 4096
)

// snapshot is the content of a state file: a line of JSON, and then the checksum table's summary.
type snapshot struct {
	logstate.Progress
	VolumeID   uint64          `json:"volume_id"`
	DiskID     string          `json:"disk"`
	BlockCount int64           `json:"block_count"`
	Log        writelog.Layout `json:"log"`
	Sets       [][]byte        `json:"sets"`
	// Entries precedes the log's entries.
	Entries []byte `json:"entries"`
	// ChangeToken is the store.Info.ChangeToken of a checked image at a clean stop, and otherwise empty.
	ChangeToken string `json:"change_token,omitempty"`

	summary []byte
	// state is what encode turns into Sets and Entries.
	state *logstate.Copy
	// format1 is the only field of a state file of format 1.
	format1 *format1State
}

func (s *snapshot) encode() []byte {
	if s.state != nil {
		s.Sets, s.Entries = s.state.Encode()
		s.state = nil
	}
	header, err := json.Marshal(s)
	if err != nil {
		panic(err) // A snapshot holds only encodable types.
	}
	return envelope.Encode(stateMagic, append(append(header, '\n'), s.summary...))
}

// decodeSnapshot accepts only a state file of this replica, and returns it with its generation.
func (r *Replica) decodeSnapshot(content []byte) (*snapshot, uint64, error) {
	payload, version, err := envelope.Decode(stateMagic, content)
	if err != nil {
		return nil, 0, err
	}
	s := &snapshot{}
	if version == 1 {
		s.format1 = &format1State{}
		err = json.Unmarshal(payload, s.format1)
		s.VolumeID, s.DiskID = s.format1.VolumeID, r.options.DiskID
	} else {
		header, summary, _ := bytes.Cut(payload, []byte{'\n'})
		s.summary = summary
		if err = json.Unmarshal(header, s); err == nil && (!s.Log.IsValid() || s.BlockCount > logstate.MaxBlocks.Count) {
			err = fmt.Errorf("it has the invalid log layout %+v or block count %d", s.Log, s.BlockCount)
		}
	}
	if err == nil && (s.VolumeID != r.volumeID || s.DiskID != r.options.DiskID) {
		err = fmt.Errorf("it belongs to volume %x on disk %s, expected volume %x on disk %s", s.VolumeID, s.DiskID, r.volumeID, r.options.DiskID)
	}
	return s, s.Generation, err
}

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
func (r *Replica) StoreProgress(t *task.Task, clearsIntent bool) error {
	if clearsIntent && r.clearIdleIntent() {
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
func (r *Replica) captureSnapshot(t *task.Task, layout writelog.Layout) *snapshot {
	// A snapshot whose write fails may still reach the disk, so each attempt has a generation of its own.
	r.state.Generation++
	s := &snapshot{
		Progress: r.state.Progress, VolumeID: r.volumeID, DiskID: r.options.DiskID, BlockCount: r.state.Bounds.Count,
		Log: layout, state: &r.snapshots.state, ChangeToken: r.check.getChangeToken(r.state.Position),
	}
	s.state.CopyFrom(&r.state)
	t.Await(func(resume func()) {
		r.state.Table.Flush(func(summary []byte) {
			s.summary = summary
			resume()
		})
	})
	return s
}

func (r *Replica) writeSnapshot(t *task.Task, s *snapshot) error {
	defer r.Stall.End(r.Stall.Begin())
	var sizeBytes int
	err := t.Offload(func() error {
		content := s.encode()
		sizeBytes = len(content)
		return metadata.WriteMirrored(r.options.Files, r.paths.MetadataPrefix+stateSuffix, content)
	})
	if r.snapshots.sizeBytes = int64(sizeBytes); err != nil {
		return errors.Join(fmt.Errorf("store the snapshot of %s", r.paths.Image), r.countDiskError(err))
	}
	return nil
}
