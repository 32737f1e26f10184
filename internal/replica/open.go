package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/envelope"
	"twindisk/internal/faultpoint"
	"twindisk/internal/metadata"
	"twindisk/internal/rangeset"
	"twindisk/internal/store"
	"twindisk/internal/task"
	"twindisk/internal/writelog"
)

// pollInterval separates the checks of a rare wait that no callback ends.
const pollInterval = time.Millisecond

// OpenFiles opens the replica's files, and returns the size of its image. Only with createImage may that be missing.
func (r *Replica) OpenFiles(t *task.Task, createImage bool) (imageSize int64, err error) {
	err = t.Offload(func() (err error) {
		open := func(path string, create bool) (file store.File) {
			if err == nil {
				file, err = r.options.Files.Open(path, create, r.Executor)
			}
			return file
		}
		r.image = open(r.paths.Image, createImage)
		for index, mirror := range []string{"", metadata.MirrorSuffix} {
			r.tableFiles[index] = open(r.paths.MetadataPrefix+checksumsSuffix+mirror, true)
			r.logFiles[index] = open(r.paths.MetadataPrefix+logSuffix+mirror, true)
		}
		if err == nil {
			r.tail, err = r.options.Volatile.Map(GetTailName(r.volumeID), writelog.TailSize)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	return r.getImageSize(t)
}

func (r *Replica) getImageSize(t *task.Task) (int64, error) {
	op := store.Op{Kind: store.GetSize}
	err := r.runOnImage(t, &op)
	return op.Offset, err
}

func (r *Replica) getLogStorage() writelog.Storage {
	return writelog.Storage{Files: r.logFiles, Tail: r.tail, Stall: &r.Stall}
}

func (r *Replica) openTable(summary []byte) (err error) {
	files := [2]store.File{tableFile{r.tableFiles[0], r}, tableFile{r.tableFiles[1], r}}
	r.state.table, err = checksum.Open(files, r.Executor, r.options.Checksums, r.random.Uint64(), summary)
	return err
}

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
)

// Create initializes the metadata of a volume of sizeBytes, with a log that starts after minOffset.
// With allocatesLog, a full disk will not fail that log.
func (r *Replica) Create(t *task.Task, sizeBytes int64, content Content, minOffset writelog.Offset, allocatesLog bool) error {
	// The snapshot of an earlier attempt must not outrank this one.
	if err := t.Offload(func() error { return metadata.RemoveMirrored(r.options.Files, r.paths.MetadataPrefix+stateSuffix) }); err != nil {
		return err
	}
	if err := r.openTable(nil); err != nil {
		return err
	}
	if err := r.grow(t, sizeBytes/block.Size, content == Zeroed); err != nil {
		return err
	}
	if content == NeedsResync {
		r.state.sets.Add(blockset.Outdated, r.GetBlocks())
	}
	return r.startLog(t, minOffset, allocatesLog)
}

// startLog stores the state with a new, empty log whose offsets exceed minOffset.
func (r *Replica) startLog(t *task.Task, minOffset writelog.Offset, allocates bool) (err error) {
	layout := writelog.PlanLayout(r.random.Uint64(), r.blockCount*block.Size, minOffset)
	// The snapshot comes first, because the old tail may be the only evidence of a rollback.
	if err := r.writeSnapshot(t, r.captureSnapshot(t, layout)); err != nil {
		return err
	}
	if r.log, err = writelog.Create(t, r.getLogStorage(), layout); err == nil && allocates {
		err = r.log.Allocate(t)
	}
	if err != nil {
		return fmt.Errorf("create the write log of %s: %w", r.paths.Image, err)
	}
	r.log.MarkTailComplete()
	r.state.isReplaying = false
	return nil
}

// loadResult is what Load passes to Recover.
type loadResult struct {
	hasTail, needsSnapshot, isFormat1 bool
	// loss is why the metadata is unusable, and minOffset then bounds the offsets of the lost log.
	loss      error
	minOffset writelog.Offset
}

// Load reads the metadata of an existing volume of sizeBytes, whose log has reached minOffset,
// and checks the image against it. It changes no state, so the caller may still refuse the image.
func (r *Replica) Load(t *task.Task, sizeBytes int64, minOffset writelog.Offset) (ImageMatch, error) {
	r.blockCount = sizeBytes / block.Size
	r.state = logState{bounds: r.GetBlocks(), isReplaying: true}
	if faultpoint.IsActive("ignore-log-offset-bound") {
		minOffset = 0
	}
	r.loaded = loadResult{minOffset: minOffset}
	var stored *snapshot
	err := t.Offload(func() (err error) {
		stored, r.loaded.needsSnapshot, err = metadata.ReadMirrored(r.options.Files, r.options.Logger, r.paths.MetadataPrefix+stateSuffix, r.decodeSnapshot)
		return err
	})
	if err == nil && stored.format1 != nil && minOffset == 0 {
		r.loaded.isFormat1 = true
		err = r.loadFormat1(t, stored.format1)
	} else if err == nil {
		err = r.loadSnapshot(t, stored)
	}
	if errors.Is(err, envelope.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		r.loaded.loss = err
		return ImageUnproven, nil
	} else if err != nil {
		return 0, err
	}
	return r.probeImage(t), nil
}

func (r *Replica) loadSnapshot(t *task.Task, s *snapshot) error {
	r.state.progress, r.state.bounds.Count, r.snapshots.sizeBytes = s.progress, max(r.blockCount, s.BlockCount), int64(len(s.summary))
	if s.format1 != nil {
		return fmt.Errorf("%w: the state file has format 1, although the volume was upgraded", envelope.ErrDamaged)
	}
	if err := r.openTable(s.summary); err != nil {
		return fmt.Errorf("%w: %w", envelope.ErrDamaged, err)
	}
	var recovered writelog.Recovered
	r.log, recovered = writelog.Open(t, r.getLogStorage(), s.Log, r.loaded.minOffset)
	r.loaded.hasTail, r.loaded.minOffset = recovered.HasTail, max(r.loaded.minOffset, recovered.End, s.Log.Start)
	if recovered.HasGap {
		return fmt.Errorf("%w: the write log lacks entries that it had stored", envelope.ErrDamaged)
	}
	// The snapshot's entries rebuild its records. Its sets already hold their effect, and that of later marks.
	err := errors.Join(r.state.sets.Decode(s.Sets), r.state.applyAll(s.Entries))
	if !faultpoint.IsActive("snapshot-records-clear-sets") {
		err = errors.Join(err, r.state.sets.Decode(s.Sets))
	}
	if err = errors.Join(err, r.state.applyAll(recovered.Entries)); err != nil {
		return fmt.Errorf("%w: %w", envelope.ErrDamaged, err)
	}
	if r.state.Generation > s.Generation && !faultpoint.IsActive("ignore-stale-snapshot") {
		return fmt.Errorf("%w: the state file has generation %d, and the write log mentions %d", envelope.ErrDamaged, s.Generation, r.state.Generation)
	}
	return nil
}

// Recover follows Load. It records what the end of the previous process has left uncertain, and with isReplaced that the image is another one.
// A disk error that leaves the replica able to wait for its peer is stored as its failure.
func (r *Replica) Recover(t *task.Task, isReplaced bool) error {
	if r.loaded.loss != nil {
		return r.replaceMetadata(t)
	}
	if r.loaded.isFormat1 {
		if err := r.upgradeFormat1(t); err != nil {
			return err
		}
	} else if err := r.recordRestart(t); err != nil {
		return err
	}
	r.markMismatches()
	if size, err := r.getImageSize(t); isReplaced || err == nil && size < r.blockCount*block.Size && !faultpoint.IsActive("trust-truncated-image") {
		r.options.Logger.Error("the image is missing, truncated or replaced, so every block will be compared with the peer's", "path", r.paths.Image)
		r.mark(blockset.Restored, r.GetBlocks())
	}
	r.snapshots.isRequested = r.loaded.needsSnapshot
	if err := r.commit(t); err != nil {
		r.failure = err
	}
	return nil
}

func (r *Replica) recordRestart(t *task.Task) error {
	if err := r.requireSpareRoom(t); err != nil {
		return err
	}
	kind := writelog.Rebooted
	if r.loaded.hasTail {
		kind = writelog.Restarted
	}
	r.appendMark(kind, 0)
	r.log.MarkTailComplete()
	// The previous process may have died before it saw its sync fail.
	if r.state.hasStartedSync && !faultpoint.IsActive("trust-unconfirmed-sync") && !r.holdsUnsynced(t) {
		_ = r.handleSyncFailure(errLostWrite)
	}
	_ = await(t, r.SyncImage) // It stores its own failure.
	r.state.isReplaying = false
	return nil
}

// replaceMetadata starts again without checksums. The replica is outdated until it is compared in full.
func (r *Replica) replaceMetadata(t *task.Task) error {
	r.options.Logger.Error("both copies of a volume's metadata are unusable, so every block will be compared with the peer's",
		"path", r.paths.Image, "error", r.loaded.loss)
	if r.state.table != nil {
		t.Await(r.state.table.Close)
	}
	r.log, r.state = nil, logState{bounds: r.state.bounds, isReplaying: true, progress: progress{Generation: r.state.Generation, HasLostWrites: true}}
	if err := r.openTable(nil); err != nil {
		return err
	}
	r.state.table.Fill(0, r.state.bounds.Count, checksum.Unknown)
	r.state.sets.Add(blockset.Outdated|blockset.Restored, r.state.bounds)
	return r.startLog(t, r.loaded.minOffset, false)
}

// Resize sets the volume's size. With erase, a range that the volume never had reads as zeros; otherwise
// its checksums are unknown until it is written or compared. It shrinks a volume only to undo a growth that guests never saw.
func (r *Replica) Resize(t *task.Task, sizeBytes int64, erase bool) error {
	if sizeBytes/block.Size <= r.blockCount {
		r.blockCount = sizeBytes / block.Size
		return nil
	}
	if err := r.grow(t, sizeBytes/block.Size, erase); err != nil {
		return err
	}
	return r.StoreSnapshot(t)
}

func (r *Replica) grow(t *task.Task, blockCount int64, erase bool) error {
	added := rangeset.Between(r.state.bounds.Count, max(blockCount, r.state.bounds.Count))
	extend := store.Op{Kind: store.Extend, Length: blockCount * block.Size}
	err := r.runOnImage(t, &extend)
	if err == nil && erase && added.Count > 0 && extend.Offset > added.First*block.Size {
		err = r.runOnImage(t, &store.Op{Kind: store.Discard, Offset: added.First * block.Size, Length: added.Count * block.Size})
	}
	if err == nil {
		err = r.syncUnrecorded(t)
	}
	if err != nil {
		return fmt.Errorf("extend %s to %d bytes: %w", r.paths.Image, blockCount*block.Size, err)
	}
	if r.blockCount, r.state.bounds.Count = blockCount, added.End(); !erase {
		r.state.table.Fill(added.First, added.Count, checksum.Unknown)
	}
	return nil
}

// Allocate turns the holes of a new, unserved image into written zeros.
func (r *Replica) Allocate(t *task.Task) error {
	const stepBytes = 64 << 20
	for offset, size := int64(0), r.blockCount*block.Size; offset < size; offset += stepBytes {
		if err := r.runOnImage(t, &store.Op{Kind: store.WriteZeros, Offset: offset, Length: min(stepBytes, size-offset)}); err != nil {
			return fmt.Errorf("allocate %s: %w", r.paths.Image, err)
		}
	}
	return nil
}

// Close closes the files of a replica without writes in flight. It stores nothing.
func (r *Replica) Close(t *task.Task) error {
	if r.isClosing = true; r.state.table != nil {
		for r.taskCount > 0 {
			t.Sleep(pollInterval)
		}
		t.Await(r.state.table.Close)
	}
	for r.syncer.isRunning || r.log != nil && r.log.IsBusy() {
		t.Sleep(pollInterval)
	}
	return t.Offload(func() (err error) {
		for _, file := range []store.File{r.image, r.tableFiles[0], r.tableFiles[1], r.logFiles[0], r.logFiles[1]} {
			if file != nil {
				err = errors.Join(err, file.Close())
			}
		}
		if r.tail != nil {
			err = errors.Join(err, r.options.Volatile.Unmap(r.tail))
		}
		return err
	})
}
