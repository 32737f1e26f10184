package volumestate

import (
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
)

// Condition says whether a replica holds the volume's acknowledged writes, and if not, why.
type Condition uint8

const (
	// Current is a replica that has received every write, unless the witness has excluded its node.
	Current Condition = iota
	// Outdated is a replica whose image has missed writes under 0.5.0, while its node stayed listed. Its table lacks them
	// too, and its peer has all of them, even if that node has since been excluded.
	Outdated
	// NeverCopied is a replica whose first copy is unfinished.
	NeverCopied
	// RolledBack is a replica whose log or state is lost, or is older than it was.
	RolledBack
	// ImageReplaced is a replica whose image is not the one that its state describes.
	ImageReplaced
)

var conditionNames = [...]string{"current", "outdated", "never-copied", "rolled-back", "image-replaced"}

func (c Condition) String() string {
	if int(c) >= len(conditionNames) {
		return fmt.Sprintf("Condition(%d)", uint8(c))
	}
	return conditionNames[c]
}

// MaxBitmapCount is the number of backups since which a volume can track its changes.
const MaxBitmapCount = 4

// Bitmap describes one set of State.Changed. The zero value is none.
type Bitmap struct {
	Name string `json:"name,omitzero"`
	// CreationTime is in milliseconds since 1970.
	CreationTime int64 `json:"creation_time,omitzero"`
	// Size is that of the volume at CreationTime. Every later byte counts as changed.
	Size int64 `json:"size,omitzero"`
}

// Bitmaps describes State.Changed.
type Bitmaps [MaxBitmapCount]Bitmap

// Stage tells a copy of a volume from the files of an unfinished creation.
type Stage uint8

// The values of Stage.
const (
	UnknownStage Stage = iota
	// Unfinished means that the node has never shown the volume to guests, nor learned that its peer has.
	Unfinished
	Finished
)

// CleanStop is the evidence that an image was checked, apart from Unchecked, when its process stopped. The zero value is none.
type CleanStop struct {
	// ChangeToken is the image's store.Info.ChangeToken when the replica was at Position.
	ChangeToken string         `json:"change_token"`
	Position    uint64         `json:"position"`
	Unchecked   rangeset.Range `json:"unchecked,omitzero"`
}

// ImageFile identifies a file in the directory of the images.
type ImageFile struct {
	Name     string `json:"name"`
	Identity string `json:"identity"`
}

// Attachment is the latest block.AttachmentValue, with the write position at which the replica took it.
type Attachment struct {
	Value    block.AttachmentValue `json:"value"`
	Position uint64                `json:"position"`
}

// Header is the part of a state that has a constant size. It is stored as JSON, whole in every commit.
type Header struct {
	Condition Condition `json:"condition"`
	// UninitializedEnd is the block below which one without a checksum, unless it is bad, must be zeroed before any use.
	UninitializedEnd int64 `json:"uninitialized_end,omitzero"`
	// Position is the highest write position that the state covers, and PeerPosition the highest that the peer is
	// known to hold.
	Position     uint64 `json:"position"`
	PeerPosition uint64 `json:"peer_position"`
	// OwnSeriesStart is the position at which the replica has first served alone since its latest connection, or 0.
	OwnSeriesStart uint64 `json:"own_series_start,omitzero"`
	// ReplayOffset is the offset in the node's log from which records still apply to this state.
	ReplayOffset uint64 `json:"replay_offset"`
	// LogRun and LogOffset are a position that the node's log had durably reached.
	LogRun    uint64 `json:"log_run"`
	LogOffset uint64 `json:"log_offset"`
	// NewestWrites holds the first block plus 1 of each of some closed writes.
	NewestWrites [32]uint32 `json:"newest_writes"`
	// HasForeignContent means that the image of a NeverCopied replica was not blank.
	HasForeignContent bool `json:"has_foreign_content,omitzero"`
	// Image is the file for which the state was created, unless an operator has named that.
	Image      ImageFile  `json:"image,omitzero"`
	Stage      Stage      `json:"stage,omitzero"`
	CleanStop  CleanStop  `json:"clean_stop,omitzero"`
	Attachment Attachment `json:"attachment,omitzero"`
	Bitmaps    Bitmaps    `json:"bitmaps,omitzero"`
}
