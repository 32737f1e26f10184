package admin

import "time"

// SnapshotSeparator joins the names of a volume and its snapshot to the name of an NBD export.
const SnapshotSeparator = "@"

// SnapshotSpec selects the snapshots called Name of Volumes.
type SnapshotSpec struct {
	Volumes []string `json:"volumes"`
	Name    string   `json:"name"`
	// SpaceBytes bounds the scratch space of each volume's snapshot, and MaxDelay the time for which
	// it may delay a guest's request. They apply to a creation, and 0 selects the default.
	SpaceBytes int64         `json:"space_bytes,omitzero"`
	MaxDelay   time.Duration `json:"max_delay,omitzero"`
}

// SnapshotState says whether a snapshot can be read.
type SnapshotState string

// The states of a Snapshot.
const (
	SnapshotReady  SnapshotState = "ready"
	SnapshotFailed SnapshotState = "failed"
)

// Snapshot describes the snapshot of one volume.
type Snapshot struct {
	Volume string `json:"volume"`
	Name   string `json:"name"`
	// ID differs between snapshots that have had the same Name.
	ID    string        `json:"id"`
	State SnapshotState `json:"state"`
	// Failure is the reason for SnapshotFailed.
	Failure      string    `json:"failure,omitzero"`
	CreationTime time.Time `json:"creation_time"`
	// Size is the size that the volume had at CreationTime.
	Size       int64 `json:"size"`
	UsedBytes  int64 `json:"used_bytes"`
	SpaceBytes int64 `json:"space_bytes"`
}

// GetExportName returns the name of the snapshot's NBD export.
func (s Snapshot) GetExportName() string { return s.Volume + SnapshotSeparator + s.Name }
