// Package wal is a node's log: a preallocated ring of checksummed batches, which all volumes share.
// It stores opaque entries in one order, and knows nothing about volumes, replicas or the peer.
//
//	format.go    the bytes of a batch and of the header
//	writer.go    appending, on each volume's executor
//	queue.go     the batches that are not yet submitted, which all executors share
//	pipeline.go  the batches in flight, on the log's executor
//	open.go      reading the header and payloads
//	scanner.go   reading the batches, and telling a torn end from a gap
//	log.go       start, checkpoint, reset and close
//	mirror.go    the second file
//	erase.go     zeroing retired payloads
//	ring.go      the files' I/O
//	runs.go      the history of runs
//	volatile.go  the position in the run directory
//
// Invariants:
//   - At most maxInFlightCount batches are in flight, and they become durable in order.
//   - A run gives each offset one set of entries, and all copies of the header name the run before its first batch.
//   - Space is reused only after all copies of the header have a later start.
//   - While the header says isMirrored, both files have every durable batch from the start on.
//
// The methods that take a task must run on the log's scheduler. Any goroutine may call the others.
package wal

import (
	"cmp"
	"errors"
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

const (
	// MirrorSuffix follows Options.Path in the name of the second file.
	MirrorSuffix = ".mirror"
	// MinSize and MaxSize bound the size of the ring.
	MinSize, MaxSize = 256 << 10, 64 << 30
)

var (
	// ErrNotStarted is the result of using a log before Start or Reset has returned.
	ErrNotStarted = errors.New("the log is not started")
	// ErrClosed is the result of using a log after Close.
	ErrClosed = errors.New("the log is closed")
)

// Offset counts the bytes of all batches since the log's creation. It does not wrap with the ring.
type Offset uint64

// Position is the end of a durable batch. The zero value precedes every log.
type Position struct {
	// Run is the random ID of the Start or Reset after which the log has reached Offset.
	Run    uint64
	Offset Offset
}

// Options configures a Log.
type Options struct {
	Files store.FileSystem
	// Volatile, unless it is nil, keeps the durable position until a reboot. A log that lacks it is Damaged.
	Volatile store.VolatileStore
	// Path names the first file.
	Path string
	// Owner identifies the store. The log of another owner is Missing.
	Owner string
	// Random returns the secret and the run IDs. Guests must not be able to predict it.
	Random func() uint64
	// Stall, unless it is nil, measures the batches in flight.
	Stall *store.StallMeter
	// OnError, unless it is nil, runs on the log's executor when a write error fails the log.
	// All operations then report that error until Retry.
	OnError func(error)
	// OnPressure, unless it is nil, runs on the log's executor when a batch is submitted while
	// over half of the ring is unretired. It runs at most once between two checkpoints.
	OnPressure func()
}

// Log is a node's log. Open returns one, and Start or Reset makes it writable.
type Log struct {
	*task.Scheduler
	options  Options
	ring     ring
	queue    queue
	pipeline pipeline

	// header is the one that all copies hold, or after Open the newest one.
	header header
	// firstSlots holds, for each file, the copy of the header that may be overwritten first.
	firstSlots [fileCount]int64
	// condition and defects are results of Open.
	condition Condition
	defects   [fileCount]fileDefects
	// maintenance excludes header writes, and the steps of copying and erasing, from each other.
	maintenance       task.Mutex
	isMirrorRequested bool
	// The free space holds no payload from before erasedEnd.
	erasedEnd Offset
}

// Start makes an Intact log writable. It repairs each file from the other, and begins a new run.
func (l *Log) Start(t *task.Task) error {
	if l.condition != Intact {
		return fmt.Errorf("start the log %s: its condition is %s", l.options.Path, l.condition)
	}
	return l.restart(t, func() (header, error) {
		next := l.header
		next.durable = l.queue.getDurable()
		if err := l.ring.allocateFiles(t); err != nil {
			return next, err
		}
		return next, l.repairFiles(t)
	})
}

// Reset erases or creates both files, and makes the log writable. The new log has a ring of size bytes, and
// contains no earlier position. It keeps the setting of SetMirrored. An
// interruption leaves the old log or a Missing one. Writers must be idle: appends fail until Reset returns.
func (l *Log) Reset(t *task.Task, size int64) error {
	if size < MinSize || size > MaxSize || size%block.Size != 0 {
		return fmt.Errorf("the log size %d is not a multiple of %d from %d to %d", size, block.Size, MinSize, MaxSize)
	}
	return l.restart(t, func() (header, error) {
		start := l.queue.getDurable() + block.Size
		next := header{secret: l.options.Random(), size: size, start: start, durable: start, isMirrored: l.isMirrorRequested}
		l.ring.size, l.condition, l.defects, l.erasedEnd = size, Missing, [fileCount]fileDefects{}, start
		return next, l.ring.zeroFiles(t)
	})
}

// restart stops the appends, lets prepare change the files, and begins a run with the header that prepare returns.
func (l *Log) restart(t *task.Task, prepare func() (header, error)) error {
	refusal := l.queue.getRefusal()
	if errors.Is(refusal, ErrClosed) {
		return refusal
	}
	if err := l.pipeline.drain(t, ErrNotStarted); err != nil {
		l.queue.setRefusal(refusal)
		return err
	}
	l.maintenance.Lock(t)
	defer l.maintenance.Unlock()
	next, err := prepare()
	if err == nil {
		next.isStopped, next.runs = false, next.runs.appendRun(l.options.Random(), next.durable)
		err = l.storeHeader(t, next)
	}
	if err == nil {
		err = l.zeroUnreadableBlocks(t)
	}
	if err != nil {
		return fmt.Errorf("start the log %s: %w", l.options.Path, err)
	}
	l.condition = Intact
	l.pipeline.beginRun(next)
	return nil
}

// Retry ends a write error. A failed log keeps all entries, including those whose callbacks got the error and those
// appended since. Retry writes them at their offsets, and returns once all are durable that fit into the ring.
func (l *Log) Retry(t *task.Task) error {
	if err := l.resumeAfterError(t); err != nil {
		return err
	}
	return l.pipeline.waitForFittingBatches(t)
}

func (l *Log) resumeAfterError(t *task.Task) error {
	p := &l.pipeline
	l.maintenance.Lock(t)
	defer l.maintenance.Unlock()
	t.WaitUntil(&p.progress, func() bool { return p.err == nil || p.isIdle() })
	if err := l.queue.getRefusal(); err != nil || p.err == nil {
		return err
	}
	if err := l.storeHeader(t, l.header); err != nil { // The error may have been that of a header.
		return fmt.Errorf("write the log %s: %w", l.options.Path, err)
	}
	if err := l.queue.getRefusal(); err != nil { // A Close may have begun.
		return err
	}
	p.resume()
	return nil
}

// Flush returns once the entries of all writers so far are durable. They precede the result.
func (l *Log) Flush(t *task.Task) (Position, error) {
	if err := l.checkWritable(); err != nil {
		return Position{}, err
	}
	end := l.queue.sealOpenBatch()
	l.pipeline.submitBatches()
	if err := l.pipeline.waitUntilDurable(t, end); err != nil {
		return Position{}, err
	}
	return l.GetDurable(), nil
}

// Checkpoint durably retires the durable batches before start, and frees their space. It needs no space
// in the ring. start is 0, or a result of Append, GetDurable, Flush or Open.
func (l *Log) Checkpoint(t *task.Task, start Offset) error {
	return l.runMaintenance(t, func() error {
		next := l.header
		next.start = max(next.start, min(start, l.queue.getDurable()))
		if faultpoint.IsActive("log-reuses-space-before-header") {
			l.pipeline.setStart(next.start)
		}
		if err := l.storeHeader(t, next); err != nil {
			return l.pipeline.fail(err)
		}
		l.pipeline.setStart(next.start)
		return nil
	})
}

// Close writes the entries that fit into the ring, records a clean stop and closes the files.
// It does not report an error that has failed the log before.
func (l *Log) Close(t *task.Task) error {
	wasWritable := l.checkWritable() == nil
	err := l.pipeline.drain(t, ErrClosed)
	l.pipeline.stop(cmp.Or(err, ErrClosed))
	l.maintenance.Lock(t)
	defer l.maintenance.Unlock()
	if !wasWritable {
		return l.closeFiles(t)
	}
	if err == nil {
		next := l.header
		next.isStopped = true
		err = l.storeHeader(t, next)
	}
	return errors.Join(err, l.closeFiles(t))
}

func (l *Log) checkWritable() error { return cmp.Or(l.queue.getRefusal(), l.pipeline.err) }

func (l *Log) closeFiles(t *task.Task) error {
	return errors.Join(l.ring.closeFiles(t), l.pipeline.volatile.close(t))
}

// runMaintenance runs step with the maintenance mutex, unless the log is not writable.
func (l *Log) runMaintenance(t *task.Task, step func() error) error {
	l.maintenance.Lock(t)
	defer l.maintenance.Unlock()
	if err := l.checkWritable(); err != nil {
		return err
	}
	return step()
}

// storeHeader writes one copy in each file and then the other, so that a power loss leaves a valid one in both.
func (l *Log) storeHeader(t *task.Task, next header) error {
	l.header.generation++ // A failed write may still reach the disk.
	next.generation, next.durable = l.header.generation, max(next.durable, l.queue.getDurable())
	content := next.encode(l.options.Owner)
	err := l.ring.forEachFile(t, func(t *task.Task, fileIndex int) error {
		slot := &l.firstSlots[fileIndex]
		for range slotCount {
			if err := l.ring.writeHeader(t, fileIndex, *slot, content); err != nil {
				return err
			}
			*slot = 1 - *slot
		}
		return nil
	})
	if err == nil {
		l.header = next
	}
	return err
}

// GetDurable returns the end of the durable batches.
func (l *Log) GetDurable() Position {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	return Position{Run: l.queue.runs.getLastID(), Offset: l.queue.getDurable()}
}

// Contains reports whether the log's durable history includes position, retired or not.
// A log that lacks a position that was once durable is rolled back.
func (l *Log) Contains(position Position) bool {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	return position == Position{} || l.queue.runs.contains(position, l.queue.getDurable())
}

// GetStart returns the offset of the first unretired batch.
func (l *Log) GetStart() Offset {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	return l.queue.start
}

// GetFreeBytes returns the space for further batches. It is negative while batches wait for a checkpoint.
func (l *Log) GetFreeBytes() int64 {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	return l.queue.getFreeBytes()
}

// GetSize returns the size of the ring, or 0 for a Missing log.
func (l *Log) GetSize() int64 { return l.queue.size.Load() }
