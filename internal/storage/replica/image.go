package replica

import (
	"errors"
	"fmt"
	"sync/atomic"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/datamap"
)

// allocationStepBytes bounds one operation that allocates space, so that it does not count as a stall.
const allocationStepBytes = 64 << 20

var errSyncFailedMeanwhile = errors.New("a sync of the image failed while the change was in flight")

// Image is the raw file or block device of a replica. Only the replica's executor may use it.
type Image struct {
	Path string
	// IsThick keeps the image allocated through discards, resyncs and repairs. It is set before use.
	IsThick bool
	// Stall measures the replica's operations that wait for a disk. Any goroutine may read it.
	Stall, ReadStall store.StallMeter

	store     *Store
	scheduler *task.Scheduler
	file      store.File
	// offlineCause is why file is an offlineFile.
	offlineCause error
	latestError  atomic.Pointer[ImageError]
	// needsSync means that a read may return content that is not durable, which an earlier process or a failed write has left.
	needsSync bool
	// syncLock orders the syncs, so that each sees the failures of the earlier ones in syncFailureCount.
	syncLock task.Mutex
	// syncCount counts the started syncs, and syncErr is the result of the latest finished one.
	syncCount, syncFailureCount int
	syncErr                     error
	slowReads                   slowReads
	payloads                    payloadSet
	allocation                  allocation
}

// Open opens the image, which may be offline. Only with create may it be missing.
func (i *Image) Open(t *task.Task, create bool) error {
	var file store.File
	err := t.Offload(func() (err error) {
		file, err = i.store.options.Files.Open(i.Path, create, i.scheduler.Executor)
		return err
	})
	if err != nil {
		return err
	}
	if i.payloads.nodeUsedCount == nil { // They have taken no share while the image was offline.
		i.payloads.nodeUsedCount = &i.store.payloadCount
		i.payloads.nodeUsedCount.Add(i.payloads.usedCount)
	}
	i.file, i.offlineCause = file, nil
	i.needsSync = !faultpoint.IsActive("no-sync-at-start")
	store.SetScanErrorHandler(i.file, func(offset int64, err error) {
		i.store.ReadErrors.Add(1)
		i.store.options.Logger.Error("disk error in a range that is being discarded", "path", i.Path, "offset", offset, "error", err)
	})
	return nil
}

// SetOffline replaces Open for an image that is missing or not the recorded one. Every operation then fails with cause.
func (i *Image) SetOffline(cause error) { i.file, i.offlineCause = offlineFile{i}, cause }

type offlineFile struct{ image *Image }

func (f offlineFile) Submit(op *store.Op) {
	op.Err = f.image.offlineCause
	f.image.scheduler.Post(op.OnDone)
}

func (offlineFile) Close() error { return nil }

func (i *Image) close(t *task.Task) error {
	if i.file == nil {
		return nil
	}
	i.allocation.lock.Lock(t)
	defer i.allocation.lock.Unlock()
	return t.Offload(i.file.Close)
}

// Run runs op. Outside this package, op must not change the content.
func (i *Image) Run(t *task.Task, op *store.Op) error {
	meter := &i.Stall
	if op.Kind == store.Read {
		meter = &i.ReadStall
	}
	token := meter.Begin()
	defer meter.End(token)
	if op.Kind == store.Discard || op.Kind == store.WriteZeros {
		op.OnProgress = func() { meter.RecordProgress(token) }
	}
	return store.RunOp(t, i.file, op)
}

// GetSize returns the size in bytes.
func (i *Image) GetSize(t *task.Task) (int64, error) {
	op := store.Op{Kind: store.GetSize}
	err := i.Run(t, &op)
	return op.Offset, err
}

// prepareWrite makes op a durable write of data to blocks.
func (i *Image) prepareWrite(op *store.Op, blocks rangeset.Range, data []byte) {
	i.slowReads.forgetFailures(blocks)
	op.Kind, op.Offset, op.Length, op.Data = store.Write, blocks.First*block.Size, blocks.Count*block.Size, data
	op.IsDurable = !faultpoint.IsActive("image-write-not-durable")
}

// noteFailure returns err as an ImageError, unless it is nil.
func (i *Image) noteFailure(err error) error {
	if err == nil {
		return nil
	}
	failure := &ImageError{Cause: i.store.countDiskError(i.Path, err), Time: i.scheduler.Now()}
	i.needsSync = true
	i.latestError.Store(failure)
	return failure
}

func (i *Image) zeroDurably(t *task.Task, blocks rangeset.Range, keepAllocated bool) error {
	i.slowReads.forgetFailures(blocks)
	op := store.Op{Kind: store.Discard, Offset: blocks.First * block.Size, Length: blocks.Count * block.Size, KeepAllocated: i.IsThick}
	if keepAllocated {
		op.Kind = store.WriteZeros
	}
	defer i.allocation.noteZeroed(blocks)
	return i.changeDurably(t, func() error { return i.Run(t, &op) })
}

// changeDurably runs change, and syncs what that has written.
func (i *Image) changeDurably(t *task.Task, change func() error) error {
	failureCount := i.syncFailureCount
	err := change()
	if err == nil && !faultpoint.IsActive("zeroing-not-durable") {
		err = i.sync(t)
	}
	if err == nil && i.syncFailureCount != failureCount {
		err = errSyncFailedMeanwhile
	}
	return i.noteFailure(err)
}

// sync returns the result of a sync that has started after the call. Callers that wait together share one.
func (i *Image) sync(t *task.Task) error {
	earlierCount := i.syncCount
	i.syncLock.Lock(t)
	defer i.syncLock.Unlock()
	if i.syncCount > earlierCount {
		return i.syncErr
	}
	i.syncCount++
	i.needsSync = false
	if i.syncErr = i.Run(t, &store.Op{Kind: store.Sync}); i.syncErr != nil {
		i.needsSync = true
		i.syncFailureCount++
	}
	return i.syncErr
}

// SyncUnconfirmed makes the content durable that an earlier process or a failed write has left.
func (i *Image) SyncUnconfirmed(t *task.Task) error {
	i.syncLock.Lock(t) // A running sync has already cleared needsSync.
	i.syncLock.Unlock()
	if !i.needsSync {
		return nil
	}
	return i.noteFailure(i.sync(t))
}

// extend durably grows the image to blockCount blocks. With erase, the blocks from firstAdded read as zeros afterwards.
func (i *Image) extend(t *task.Task, firstAdded, blockCount int64, erase bool) (previousSize int64, err error) {
	op := store.Op{Kind: store.Extend, Length: blockCount * block.Size}
	err = i.Run(t, &op)
	if err == nil && erase && op.Offset > firstAdded*block.Size && blockCount > firstAdded {
		err = i.Run(t, &store.Op{Kind: store.Discard, Offset: firstAdded * block.Size, Length: (blockCount - firstAdded) * block.Size})
	}
	if err == nil {
		err = i.sync(t)
	}
	if err != nil {
		return 0, fmt.Errorf("extend %s to %d bytes: %w", i.Path, blockCount*block.Size, err)
	}
	return op.Offset, nil
}

// WriteZeros turns the first sizeBytes of a new, unserved image into written zeros. It leaves the rest once isCancelled is true.
func (i *Image) WriteZeros(t *task.Task, sizeBytes int64, isCancelled func() bool) error {
	for offset := int64(0); offset < sizeBytes && !isCancelled(); offset += allocationStepBytes {
		op := store.Op{Kind: store.WriteZeros, Offset: offset, Length: min(allocationStepBytes, sizeBytes-offset)}
		if err := i.Run(t, &op); err != nil {
			return fmt.Errorf("allocate %s: %w", i.Path, err)
		}
	}
	return i.sync(t)
}

// Reserve allocates the holes of an image file from offset to end. It changes no content, so guests may write meanwhile.
func (i *Image) Reserve(t *task.Task, offset, end int64) error {
	for ; offset < end; offset += allocationStepBytes {
		if err := i.Run(t, &store.Op{Kind: store.Allocate, Offset: offset, Length: min(allocationStepBytes, end-offset)}); err != nil {
			return err
		}
	}
	return nil
}

// MapAllocated lists the allocated blocks in a first part of blocks.
func (i *Image) MapAllocated(t *task.Task, blocks rangeset.Range) (datamap.Map, error) {
	op := store.Op{Kind: store.ListExtents, Offset: blocks.First * block.Size, Length: blocks.Count * block.Size}
	if err := i.Run(t, &op); err != nil {
		return datamap.Map{}, err
	}
	return datamap.New(blocks, op.Extents), nil
}

// FindHoles returns the holes from blocks.First up to end.
func (i *Image) FindHoles(t *task.Task, blocks rangeset.Range) (holes *rangeset.Set, end int64, err error) {
	dataMap, err := i.MapAllocated(t, blocks)
	if err != nil {
		return nil, 0, err
	}
	covered := rangeset.Between(blocks.First, dataMap.End)
	holes = &rangeset.Set{}
	holes.Add(covered)
	holes.RemoveSet(datamap.Merge(covered, dataMap))
	return holes, covered.End(), nil
}

// ReadUnchecked reads whole blocks from first into buffer.
func (i *Image) ReadUnchecked(t *task.Task, first int64, buffer []byte) error {
	return i.readForScan(t, &store.Op{Kind: store.Read, Offset: first * block.Size, Data: buffer}, true)
}

// maxInlineSize is the longest read whose processing costs the loop less than handing it to another thread.
const maxInlineSize = 16 << 10

// readAndProcess is ReadUnchecked, whose success process follows on any goroutine.
func (i *Image) readAndProcess(t *task.Task, first int64, buffer []byte, process func()) error {
	if len(buffer) > maxInlineSize {
		return i.readForScan(t, &store.Op{Kind: store.Read, Offset: first * block.Size, Data: buffer, Process: process}, true)
	}
	err := i.ReadUnchecked(t, first, buffer)
	if err == nil {
		process()
	}
	return err
}
