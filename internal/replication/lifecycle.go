package replication

import (
	"errors"
	"fmt"
	"io/fs"

	"twindisk/internal/block"
	"twindisk/internal/checksum"
	"twindisk/internal/envelope"
	"twindisk/internal/metadata"
	"twindisk/internal/rangeset"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

// Paths names the files of a volume.
type Paths struct{ Image, State, Checksums, Summary, Intent string }

// New returns a volume that holds every request, and is usable after Open or Create.
func New(shared *Shared, scheduler *task.Scheduler, id uint64, name string, paths Paths) *Volume {
	v := &Volume{Scheduler: scheduler, shared: shared, id: id, name: name, paths: paths, unfinished: map[uint64]*operation{}}
	v.account = shared.Pool.NewAccount(scheduler.Executor)
	if v.readAccount = v.account; shared.ReadPool != nil {
		v.readAccount = shared.ReadPool.NewAccount(scheduler.Executor)
	}
	v.sendOrder.Start, v.locks.Grant, v.diskOrder.Start = v.handleSendTurn, v.handleLock, v.handleDiskTurn
	// An earlier process may have left unsynced writes.
	v.syncer = syncer{volume: v, hasUnsynced: true, disk: store.Op{Kind: store.Sync, OnDone: v.syncer.handleDone}}
	return v
}

// OpenFiles opens the volume's files, and returns the size of its image. An image
// outside the data directory must exist.
func (v *Volume) OpenFiles(t *task.Task, createImage bool) (imageSize int64, err error) {
	err = t.Offload(func() (err error) {
		if v.image, err = v.shared.Files.Open(v.paths.Image, createImage, v.Executor); err != nil {
			return err
		}
		for index, suffix := range []string{"", metadata.MirrorSuffix} {
			if v.tableFiles[index], err = v.shared.Files.Open(v.paths.Checksums+suffix, true, v.Executor); err != nil {
				return err
			}
		}
		v.intentFile, err = v.shared.Files.Open(v.paths.Intent, true, v.Executor)
		return err
	})
	if err != nil {
		return 0, err
	}
	return v.extendImage(t, 0)
}

func (v *Volume) extendImage(t *task.Task, size int64) (previousSize int64, err error) {
	op := store.Op{Kind: store.Extend, Length: size}
	err = v.runOnImage(t, &op)
	return op.Offset, err
}

func (v *Volume) runOnImage(t *task.Task, op *store.Op) error {
	defer v.DiskStall.End(v.DiskStall.Begin())
	return metadata.RunOp(t, v.image, op)
}

// HasData reports whether the first size bytes of the image may hold data.
func (v *Volume) HasData(t *task.Task, size int64) (bool, error) {
	op := store.Op{Kind: store.ListExtents, Length: findBlocks(0, size).Count * block.Size}
	err := v.runOnImage(t, &op)
	return len(op.Extents) > 0, err
}

// Content says what Create may assume about an image.
type Content uint8

// The kinds of Content.
const (
	// Erased discards whatever the image holds.
	Erased Content = iota
	// Foreign keeps the image's bytes, whose checksums are unknown.
	Foreign
	// Outdated is Foreign, and all of it awaits resync.
	Outdated
)

// Create initializes the metadata of a volume of size bytes, after OpenFiles.
func (v *Volume) Create(t *task.Task, size int64, content Content) (err error) {
	if err := metadata.CreateIntent(t, v.intentFile); err != nil {
		return err
	}
	v.intent = metadata.OpenIntent(t, v.intentFile, v.Scheduler)
	if v.table, err = checksum.Open(v.tableFiles, v.Executor, v.shared.Checksums, v.id, nil); err != nil {
		return err
	}
	if err := v.Resize(t, size, content == Erased); err != nil {
		return err
	}
	if content == Outdated {
		v.dirty.Add(v.GetBlocks())
	}
	return v.flushMetadata(t)
}

// Resize sets the volume's size. With erase, an added range reads as zeros; otherwise
// its checksums are unknown until it is written or scanned. It shrinks a volume only
// to undo a growth that guests never saw.
func (v *Volume) Resize(t *task.Task, size int64, erase bool) error {
	if removed := rangeset.Between(size/block.Size, v.blockCount); removed.Count >= 0 {
		v.dirty.Remove(removed)
		v.suspect.Remove(removed)
		v.blockCount = removed.First
		return nil
	}
	added := rangeset.Between(v.blockCount, size/block.Size)
	previousSize, err := v.extendImage(t, size)
	if err == nil && erase && previousSize > added.First*block.Size {
		err = v.runOnImage(t, &store.Op{Kind: store.Discard, Offset: added.First * block.Size, Length: added.Count * block.Size})
		err = errors.Join(err, v.runOnImage(t, &store.Op{Kind: store.Sync}))
	}
	if err != nil {
		return fmt.Errorf("extend %s to %d bytes: %w", v.paths.Image, size, err)
	}
	v.blockCount = added.End()
	if erase {
		return nil
	}
	v.table.Fill(added.First, added.Count, checksum.Unknown)
	return v.flushMetadata(t)
}

// Allocate turns the holes of a detached, unserved image into written zeros.
func (v *Volume) Allocate(t *task.Task) error {
	const step = 64 << 20
	size := v.blockCount * block.Size
	for offset := int64(0); offset < size; offset += step {
		if err := v.runOnImage(t, &store.Op{Kind: store.WriteZeros, Offset: offset, Length: min(step, size-offset)}); err != nil {
			return fmt.Errorf("allocate %s: %w", v.paths.Image, err)
		}
	}
	return nil
}

// Open loads the metadata of an existing volume of size bytes, after OpenFiles.
// What an unclean stop or damaged metadata leaves uncertain becomes suspect, with
// unknown checksums.
func (v *Volume) Open(t *task.Task, size int64) error {
	v.blockCount = size / block.Size
	v.intent = metadata.OpenIntent(t, v.intentFile, v.Scheduler)
	uncertain := v.intent.ListMarked(v.blockCount)
	err := v.loadState(t)
	isDamaged := errors.Is(err, envelope.ErrDamaged) || errors.Is(err, fs.ErrNotExist)
	if isDamaged {
		v.shared.Logger.Error("volume metadata is unusable, so the whole volume will be compared with the peer's", "volume", v.name, "error", err)
		uncertain = []rangeset.Range{v.GetBlocks()}
		v.table, err = checksum.Open(v.tableFiles, v.Executor, v.shared.Checksums, v.id, nil)
	}
	if err != nil {
		return err
	}
	for _, blocks := range uncertain {
		v.suspect.Add(blocks)
		if v.HasNamedImage {
			v.lastWrites.record(blocks, true)
		}
		v.table.Fill(blocks.First, blocks.Count, checksum.Unknown)
	}
	if isDamaged {
		return v.flushMetadata(t)
	}
	return nil
}

// Close closes the files of a detached volume that refuses requests. It stores nothing.
func (v *Volume) Close(t *task.Task) error {
	v.Drain(t)
	for !v.account.IsIdle() || !v.readAccount.IsIdle() {
		t.Sleep(leasePollInterval) // A buffer that the pool is handing over must not be lost with the loop.
	}
	if v.table != nil {
		t.Await(v.table.Close)
	}
	return t.Offload(func() (err error) {
		for _, file := range []store.File{v.image, v.tableFiles[0], v.tableFiles[1], v.intentFile} {
			if file != nil {
				err = errors.Join(err, file.Close())
			}
		}
		return err
	})
}
