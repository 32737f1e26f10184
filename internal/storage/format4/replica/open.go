package replica

import (
	"errors"
	"fmt"
	"io/fs"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/statefile"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/storage/imagecheck"
	"twindisk/internal/storage/metadata"
)

// loadResult is what Load passes to Recover.
type loadResult struct {
	hasTail, needsSnapshot, isFormat1 bool
	// missedGrowth holds the blocks that the volume has gained since the snapshot.
	missedGrowth rangeset.Range
	// loss is why the metadata is unusable, and minOffset then bounds the offsets of the lost log.
	loss      error
	minOffset writelog.Offset
	// position is the highest one of the earlier processes.
	position writelog.Position
	// hasUnusableState means that loss concerns the state files, and shows no rollback of a log.
	hasUnusableState bool
	// isFirstSnapshot is the result of the function of that name.
	isFirstSnapshot bool
	// image and lostStateCheckpoint are those of the snapshot.
	image               statefile.ImageLocation
	lostStateCheckpoint uint64
}

// Load reads the metadata of an existing volume of sizeBytes, whose log has reached minOffset.
// It changes no state, so the caller may still refuse the image.
func (r *Replica) Load(t *task.Task, sizeBytes int64, minOffset writelog.Offset) error {
	r.blockCount = sizeBytes / block.Size
	r.state = logstate.State{Bounds: r.GetBlocks(), IsReplaying: true}
	r.loaded = loadResult{minOffset: minOffset}
	var stored *statefile.Snapshot
	var readErrors metadata.ReadErrors
	decode := func(content []byte) (*statefile.Snapshot, uint64, error) {
		return statefile.Decode(content, r.volumeID, r.options.DiskID)
	}
	err := t.Offload(func() (err error) {
		stored, r.loaded.needsSnapshot, err = metadata.ReadMirrored(r.options.Files, &readErrors, r.options.Logger, r.paths.MetadataPrefix+stateSuffix, decode)
		return err
	})
	if stored != nil {
		r.loaded.image = stored.Image
		r.image.LoadUnkept(stored.UnkeptBlocks)
	}
	if err == nil && stored.Format1 != nil && minOffset == 0 {
		r.loaded.isFormat1 = true
		err = r.loadFormat1(t, stored.Format1)
	} else if err == nil {
		err = r.loadSnapshot(t, stored)
	}
	if errors.Is(err, envelope.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		if err := readErrors.CheckLoss(fmt.Sprintf("one state file is unusable (%s)", err.Error())); err != nil {
			return err
		}
		r.loaded.loss, r.loaded.hasUnusableState = err, stored == nil
		r.ImageCheck.NoteLoaded(imagecheck.CleanStop{}, r.state.Position)
		r.image.Load(t, r.volumeID, r.GetBlocks(), nil)
		if r.loaded.hasUnusableState {
			r.image.NoteLostState()
		}
		return r.offlineCause
	} else if err != nil {
		return err
	}
	r.loaded.position, r.loaded.lostStateCheckpoint = r.state.Position, stored.LostStateCheckpoint
	r.loaded.needsSnapshot = r.loaded.needsSnapshot || !r.loaded.isFormat1 && stored.Image != r.getImageLocation()
	r.ImageCheck.NoteLoaded(imagecheck.CleanStop{ChangeToken: stored.ChangeToken, Position: stored.Position, UncheckedBlocks: stored.UncheckedBlocks}, r.state.Position)
	if r.offlineCause != nil && r.loaded.isFormat1 {
		return r.offlineCause // The upgrade needs the image.
	}
	r.image.Load(t, r.volumeID, r.GetBlocks(), r.lookUpRequiredSums)
	r.image.LoadSaved(stored.SavedBlocks)
	return nil
}

func (r *Replica) loadSnapshot(t *task.Task, s *statefile.Snapshot) error {
	r.state.Progress, r.state.Bounds.Count, r.snapshots.sizeBytes = s.Progress, max(r.blockCount, s.BlockCount), int64(len(s.Summary))
	r.loaded.missedGrowth = rangeset.Between(s.BlockCount, r.state.Bounds.Count)
	if s.Format1 != nil {
		return fmt.Errorf("%w: the state file has format 1, although the volume was upgraded", envelope.ErrDamaged)
	}
	if err := r.openTable(s.Summary); err != nil {
		return fmt.Errorf("%w: %w", envelope.ErrDamaged, err)
	}
	var recovered writelog.Recovered
	r.log, recovered = writelog.Open(t, r.getLogStorage(), s.Log, r.loaded.minOffset)
	r.loaded.hasTail, r.loaded.minOffset = recovered.HasTail, max(r.loaded.minOffset, recovered.End, s.Log.Start)
	r.loaded.isFirstSnapshot = isFirstSnapshot(s, r.loaded.minOffset)
	if recovered.IsRolledBack {
		// The tail has repaired the log. An image that was restored with it is unchecked.
		r.options.Logger.Error("the write log's file was rolled back", "path", r.paths.Image)
	}
	if recovered.ReadErr != nil {
		return fmt.Errorf("read %s: %w", r.paths.MetadataPrefix+logSuffix, recovered.ReadErr)
	}
	if recovered.HasGap {
		return fmt.Errorf("%w: the write log lacks entries that it had stored", envelope.ErrDamaged)
	}
	if err := errors.Join(r.state.Sets.Decode(s.Sets), s.LoadLegacySums(&r.state), s.LoadUninitialized(&r.state),
		r.state.ApplyAll(s.Entries), r.state.ApplyAll(recovered.Entries)); err != nil {
		return fmt.Errorf("%w: %w", envelope.ErrDamaged, err)
	}
	if r.state.Generation > s.Generation {
		return fmt.Errorf("%w: the state file has generation %d, and the write log mentions %d", envelope.ErrDamaged, s.Generation, r.state.Generation)
	}
	return nil
}

// Recover follows Load. It records what the end of the previous process has left uncertain, and with isReplaced that the image is another one.
// A disk error that leaves the replica able to wait for its peer is stored as its failure.
func (r *Replica) Recover(t *task.Task, isReplaced bool) error {
	r.NotePeerSync(max(writelog.LoadPeerSync(r.tail), r.state.Checkpoint, r.state.PeerPosition)) // Unusable metadata may still have yielded a checkpoint.
	if r.loaded.loss != nil {
		if isReplaced || r.isImageShort(t) {
			r.image.RetainPayloads()
		}
		return r.replaceMetadata(t)
	}
	if r.loaded.isFormat1 {
		if err := r.upgradeFormat1(t); err != nil {
			return err
		}
	} else if err := r.recordRestart(t); err != nil {
		return err
	}
	r.applyMissedGrowth(t)
	if r.isImageShort(t) || isReplaced {
		r.options.Logger.Error("the image is missing, truncated or replaced, so every block will be compared with the peer's", "path", r.paths.Image)
		r.mark(blockset.Restored, r.GetBlocks())
	} else if r.GetHealth().IsOutdated {
		r.image.ResumeAfterLostState(r.loaded.lostStateCheckpoint)
	}
	r.loaded.needsSnapshot = r.loaded.needsSnapshot || r.loaded.lostStateCheckpoint != r.image.GetLostStateCheckpoint()
	r.snapshots.isRequested = r.loaded.needsSnapshot
	if err := r.commit(t); err != nil {
		r.failure = err
	}
	if r.GetHealth().IsRestored && r.image.GetLostStateCheckpoint() == 0 { // A loss of the state files also sets IsRestored.
		r.image.RetainPayloads()
	}
	if r.savePayloadsForOriginal() {
		_ = r.storeReplayState(t)
	}
	r.replayPayloads(t, r.GetHealth().IsOutdated && !r.IsIncomplete())
	if r.loaded.needsSnapshot && r.failure == nil {
		// Until then, damage to the other copy would lose the metadata. After an error, StoreProgress tries again.
		_ = r.StoreSnapshot(t)
	}
	return nil
}

func (r *Replica) isImageShort(t *task.Task) bool {
	size, err := r.getImageSize(t)
	return err == nil && size < r.blockCount*block.Size
}

// applyMissedGrowth extends an image that is short only because the volume grew while the replica was closed. After an error it stays short.
func (r *Replica) applyMissedGrowth(t *task.Task) {
	added := r.loaded.missedGrowth
	if added.Count == 0 {
		return
	}
	if size, err := r.getImageSize(t); err == nil && size >= added.First*block.Size && size < added.End()*block.Size {
		r.mark(blockset.Dirty, added)
		_, _ = r.restoreSize(t)
	}
}

func (r *Replica) recordRestart(t *task.Task) error {
	if err := r.endLoggedWrites(t); err != nil {
		return err
	}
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
	if r.state.HasStartedSync() && !imagecheck.HoldsUnsynced(t, r.getImageSource()) {
		// The other writes count as dropped too. A power loss must not tear them afterwards, which would look like damage.
		_ = r.runOnImage(t, &store.Op{Kind: store.Sync})
		_ = r.handleSyncFailure(errLostWrite)
	}
	_ = t.AwaitError(r.SyncImage) // It stores its own failure.
	r.state.IsReplaying = false
	return nil
}

// replaceMetadata starts again without checksums. The replica is outdated until it is compared in full.
func (r *Replica) replaceMetadata(t *task.Task) error {
	kinds := blockset.Outdated
	if r.wasNeverCreated(t) {
		_, _ = r.restoreSize(t) // The volume may have grown since. After an error, a scan extends the image.
	} else {
		kinds |= blockset.Restored
		r.options.Logger.Error("both copies of a volume's metadata are unusable, so every block will be compared with the peer's",
			"path", r.paths.Image, "error", r.loaded.loss)
	}
	if r.state.Table != nil {
		t.Await(r.state.Table.Close)
	}
	progress := logstate.Progress{Generation: r.state.Generation, PeerPosition: r.GetPeerSync(), HasLostWrites: true, HasLostRecords: true}
	r.log, r.state = nil, logstate.State{Bounds: r.state.Bounds, IsReplaying: true, Progress: progress}
	if err := r.openTable(nil); err != nil {
		return err
	}
	r.state.Table.Fill(0, r.state.Bounds.Count, checksum.Unknown)
	r.state.Sets.Add(kinds, r.state.Bounds)
	return r.startLog(t, r.loaded.minOffset)
}

// wasNeverCreated reports that a crash came between OpenFiles and the first snapshot, so the image has lost nothing.
// The superblock bounds a new log only after a while, so only an image without data proves that.
func (r *Replica) wasNeverCreated(t *task.Task) bool { return r.hasNoLog(t) && r.hasNoExtents(t) }

func (r *Replica) hasNoExtents(t *task.Task) bool {
	op := store.Op{Kind: store.ListExtents, Length: r.blockCount * block.Size}
	return r.runOnImage(t, &op) == nil && len(op.Extents) == 0
}

// HasLoadedLog follows Load, and reports that the state file and the write log were usable.
func (r *Replica) HasLoadedLog() bool { return r.loaded.loss == nil && r.log != nil }
