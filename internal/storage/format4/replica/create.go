package replica

import (
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/storage/metadata"
)

// This file creates and grows a replica.

// Content says what Create may assume about an image.
type Content uint8

// The kinds of Content.
const (
	// Zeroed discards whatever the image holds.
	Zeroed Content = iota
	// Unverified keeps the image's bytes, whose checksums are unknown.
	Unverified
	// NeedsResync is Unverified, and the peer has the volume's content.
	NeedsResync
	// Forgotten is NeedsResync for an image that may hold the volume's writes, whose metadata the node has lost.
	Forgotten
	// Overwritable is NeedsResync for an image that an operator has accepted. It is never served, but the resync keeps and reports its differing bytes.
	Overwritable
)

// Create initializes the metadata of a volume of sizeBytes, with a log that starts after minOffset.
func (r *Replica) Create(t *task.Task, sizeBytes int64, content Content, minOffset writelog.Offset) error {
	// The snapshot of an earlier attempt must not outrank this one.
	if err := t.Offload(func() error { return metadata.RemoveMirrored(r.options.Files, r.paths.MetadataPrefix+stateSuffix) }); err != nil {
		return err
	}
	if err := r.openTable(nil); err != nil {
		return err
	}
	if _, err := r.grow(t, sizeBytes/block.Size, content == Zeroed); err != nil {
		return err
	}
	r.state.Stage = r.InitialStage
	switch content {
	case NeedsResync, Overwritable:
		r.state.Sets.Add(blockset.Outdated, r.GetBlocks())
		r.state.IsOverwritePermitted = content == Overwritable
	case Forgotten:
		r.state.Sets.Add(blockset.Defects, r.GetBlocks())
	}
	r.image.Load(t, r.volumeID, r.GetBlocks(), nil) // The volume may have lost only its own metadata.
	return r.startLog(t, minOffset)
}

// startLog stores the state with a new, empty log whose offsets exceed minOffset and those in the tail.
// So the new tail exposes a backup of any earlier log.
func (r *Replica) startLog(t *task.Task, minOffset writelog.Offset) (err error) {
	logID := r.random.Uint64()
	layout := writelog.PlanLayout(logID, r.blockCount*block.Size, max(minOffset, writelog.FindEndOfOtherLogs(r.tail, logID)))
	r.savePayloadsForOriginal()
	// The snapshot comes first, because the old tail may be the only evidence of a rollback.
	if err := r.writeSnapshot(t, r.captureSnapshot(t, layout)); err != nil {
		return err
	}
	if r.log, err = writelog.Create(t, r.getLogStorage(), layout); err != nil {
		return fmt.Errorf("create the write log of %s: %w", r.paths.Image, err)
	}
	r.log.MarkTailComplete()
	// A file without a commit could not be told from one that was lost.
	r.appendMark(writelog.Reached, r.state.Position)
	if err := r.commit(t); err != nil {
		return fmt.Errorf("create the write log of %s: %w", r.paths.Image, err)
	}
	r.state.IsReplaying = false
	r.replayPayloads(t, r.GetHealth().IsOutdated)
	return nil
}

// Resize sets the volume's size. With erase, a range that the volume never had reads as zeros; otherwise
// it is uninitialized, and its checksums are unknown, until it is written or compared. It shrinks a volume only to undo a growth that guests never saw.
func (r *Replica) Resize(t *task.Task, sizeBytes int64, erase bool) error {
	if sizeBytes/block.Size <= r.blockCount {
		r.blockCount = sizeBytes / block.Size
		return nil
	}
	firstAdded := r.state.Bounds.Count
	imageSize, err := r.grow(t, sizeBytes/block.Size, erase)
	if err != nil {
		return err
	}
	// Restored metadata may have forgotten an earlier growth and its writes. A file that only this node extends shows that by its size.
	mayHoldWrites := r.state.Sets.GetDefects().Has(blockset.Restored) || r.ownsImageFile && imageSize > firstAdded*block.Size
	if !erase && !mayHoldWrites {
		r.state.Uninitialized.Add(rangeset.Between(firstAdded, r.state.Bounds.Count))
	}
	return r.StoreSnapshot(t)
}

func (r *Replica) grow(t *task.Task, blockCount int64, erase bool) (previousImageSize int64, err error) {
	added := rangeset.Between(r.state.Bounds.Count, max(blockCount, r.state.Bounds.Count))
	extend := store.Op{Kind: store.Extend, Length: blockCount * block.Size}
	err = r.runOnImage(t, &extend)
	if err == nil && erase && added.Count > 0 && extend.Offset > added.First*block.Size {
		err = r.runOnImage(t, &store.Op{Kind: store.Discard, Offset: added.First * block.Size, Length: added.Count * block.Size})
	}
	if err == nil {
		err = r.syncUnrecorded(t)
	}
	if err != nil {
		return 0, fmt.Errorf("extend %s to %d bytes: %w", r.paths.Image, blockCount*block.Size, err)
	}
	r.blockCount, r.state.Bounds.Count = blockCount, added.End()
	if !erase {
		r.state.Table.Fill(added.First, added.Count, checksum.Unknown)
	}
	return extend.Offset, nil
}

// Allocate turns the holes of a new, unserved image into written zeros. It leaves the remaining ones once isCancelled is true.
func (r *Replica) Allocate(t *task.Task, isCancelled func() bool) error {
	const stepBytes = 64 << 20
	for offset, size := int64(0), r.blockCount*block.Size; offset < size && !isCancelled(); offset += stepBytes {
		if err := r.runOnImage(t, &store.Op{Kind: store.WriteZeros, Offset: offset, Length: min(stepBytes, size-offset)}); err != nil {
			return fmt.Errorf("allocate %s: %w", r.paths.Image, err)
		}
	}
	return nil
}
