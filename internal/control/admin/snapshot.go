package admin

import "time"

// SnapshotSeparator joins the names of a volume and its snapshot to the name of an NBD export.
const SnapshotSeparator = "@"

// DeltaSeparator joins the names of a snapshot's export and of a bitmap to the name of a delta export.
const DeltaSeparator = ":since="

// SnapshotSpec selects the snapshots called Name of Volumes.
type SnapshotSpec struct {
	Volumes []string `json:"volumes"`
	Name    string   `json:"name"`
	// SpaceBytes bounds the scratch space of each volume's snapshot, and MaxDelay the time for which
	// it may delay a guest's request. They apply to a creation, and 0 selects the default.
	SpaceBytes int64         `json:"space_bytes,omitzero"`
	MaxDelay   time.Duration `json:"max_delay,omitzero"`
	// Track makes a creation also start a Bitmap called Name on each volume.
	Track bool `json:"track,omitzero"`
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
	// Bitmaps has the volume's earlier bitmaps, as they were at CreationTime.
	Bitmaps []Bitmap `json:"bitmaps,omitempty"`
}

// Bitmap describes the extents of a volume that have changed since the snapshot called Name. It outlives that snapshot.
type Bitmap struct {
	Volume       string    `json:"volume"`
	Name         string    `json:"name"`
	CreationTime time.Time `json:"creation_time"`
	ChangedBytes int64     `json:"changed_bytes"`
}

// GetExportName returns the name of the snapshot's NBD export.
func (s Snapshot) GetExportName() string { return s.Volume + SnapshotSeparator + s.Name }

// GetDeltaExportName returns the name of the NBD export that allocates only the extents in the bitmap called since.
func (s Snapshot) GetDeltaExportName(since string) string {
	return s.GetExportName() + DeltaSeparator + since
}
