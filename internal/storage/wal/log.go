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
//   - A run writes each offset once, and all copies of the header name the run before its first batch.
//   - Space is reused only after all copies of the header have a later start.
//   - While the header says isMirrored, both files have every durable batch from the start on.
//
// The methods that take a task must run on the log's scheduler. Any goroutine may call the others.
package wal

import (
	"errors"
	"fmt"
	"slices"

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
	// MaxStateSize bounds the state that a checkpoint stores.
	MaxStateSize = 1 << 10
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
	// OnError, unless it is nil, receives the first write error on the log's executor.
	// All later operations fail with that error, and only a new Open recovers.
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
	// condition and missingRanges are results of Open. missingRanges holds the batches that only the other file has.
	condition     Condition
	missingRanges [fileCount][]offsetRange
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

// Reset erases or creates both files, and makes the log writable. The new log has a ring of size bytes, holds state,
// starts after the offset above, and contains no earlier position. It keeps the setting of SetMirrored. An
// interruption leaves the old log or a Missing one. Writers must be idle: appends fail until Reset returns.
func (l *Log) Reset(t *task.Task, size int64, above Offset, state []byte) error {
	if size < MinSize || size > MaxSize || size%block.Size != 0 {
		return fmt.Errorf("the log size %d is not a multiple of %d from %d to %d", size, block.Size, MinSize, MaxSize)
	}
	if err := checkStateSize(state); err != nil {
		return err
	}
	return l.restart(t, func() (header, error) {
		start := (max(above, l.queue.getDurable())/block.Size + 1) * block.Size
		next := header{
			generation: l.header.generation, secret: l.options.Random(), size: size, start: start, durable: start,
			isMirrored: l.isMirrorRequested, state: slices.Clone(state),
		}
		l.ring.size, l.condition, l.missingRanges, l.erasedEnd = size, Intact, [fileCount][]offsetRange{}, start
		return next, l.ring.zeroFiles(t)
	})
}

// restart stops the appends, lets prepare change the files, and begins a run with the header that prepare returns.
func (l *Log) restart(t *task.Task, prepare func() (header, error)) error {
	l.pipeline.drain(t, ErrNotStarted)
	l.maintenance.Lock(t)
	defer l.maintenance.Unlock()
	if l.pipeline.err != nil {
		return l.pipeline.err
	}
	next, err := prepare()
	if err != nil {
		return l.pipeline.fail(err)
	}
	next.isStopped = false
	next.runs = next.runs.appendRun(l.options.Random(), next.durable)
	if err := l.storeHeader(t, next); err != nil {
		return err
	}
	l.pipeline.beginRun(next)
	return nil
}

// Flush returns once the entries of all writers so far are durable. They precede the result.
func (l *Log) Flush(t *task.Task) (Position, error) {
	end, err := l.queue.sealOpenBatch()
	if err != nil {
		return Position{}, err
	}
	l.pipeline.submitBatches()
	if err := l.pipeline.waitUntilDurable(t, end); err != nil {
		return Position{}, err
	}
	return l.GetDurable(), nil
}

// Checkpoint durably stores state, retires the durable batches before start, and frees their space. It needs no space
// in the ring. start is 0, or a result of Append, GetEnd, GetDurable, Flush or Open.
func (l *Log) Checkpoint(t *task.Task, start Offset, state []byte) error {
	if err := checkStateSize(state); err != nil {
		return err
	}
	return l.runMaintenance(t, func() error {
		next := l.header
		next.start, next.state = max(next.start, min(start, l.queue.getDurable())), slices.Clone(state)
		if faultpoint.IsActive("log-reuses-space-before-header") {
			l.pipeline.setStart(next.start)
		}
		if err := l.storeHeader(t, next); err != nil {
			return err
		}
		l.pipeline.setStart(next.start)
		return nil
	})
}

func checkStateSize(state []byte) error {
	if len(state) > MaxStateSize {
		return fmt.Errorf("the checkpoint's state has %d bytes, more than the limit of %d", len(state), MaxStateSize)
	}
	return nil
}

// Close writes the entries that fit into the ring, records a clean stop and closes the files.
// It reports only new errors.
func (l *Log) Close(t *task.Task) error {
	wasWritable := l.queue.getRefusal() == nil
	l.pipeline.drain(t, ErrClosed)
	l.maintenance.Lock(t)
	defer l.maintenance.Unlock()
	var err error
	if wasWritable {
		next := l.header
		next.isStopped = true
		err = l.storeHeader(t, next)
	}
	l.pipeline.stop(ErrClosed)
	return errors.Join(err, l.closeFiles(t))
}

func (l *Log) closeFiles(t *task.Task) error {
	return errors.Join(l.ring.closeFiles(t), l.pipeline.volatile.close(t))
}

// runMaintenance runs step with the maintenance mutex, unless the log is not writable.
func (l *Log) runMaintenance(t *task.Task, step func() error) error {
	l.maintenance.Lock(t)
	defer l.maintenance.Unlock()
	if err := l.queue.getRefusal(); err != nil {
		return err
	}
	return step()
}

// storeHeader writes one copy in each file and then the other, so that a power loss leaves a valid one in both.
func (l *Log) storeHeader(t *task.Task, next header) error {
	if l.pipeline.err != nil {
		return l.pipeline.err
	}
	next.generation++
	next.durable = max(next.durable, l.queue.getDurable())
	content := next.encode(l.options.Owner)
	err := l.ring.forEachFile(t, func(t *task.Task, fileIndex int) error {
		first := l.firstSlots[fileIndex]
		if err := l.ring.writeHeader(t, fileIndex, first, content); err != nil {
			return err
		}
		return l.ring.writeHeader(t, fileIndex, 1-first, content)
	})
	if err != nil {
		return l.pipeline.fail(err)
	}
	l.header = next
	return nil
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

// GetEnd returns a lower bound for the results of later calls of Append.
func (l *Log) GetEnd() Offset {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	return l.queue.end
}

// GetFreeBytes returns the space for further batches. It is negative while batches wait for a checkpoint.
func (l *Log) GetFreeBytes() int64 {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	return l.queue.getFreeBytes()
}

// GetMaxEntrySize returns the limit for the total length of an entry's data and payload.
func (l *Log) GetMaxEntrySize() int {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	return getMaxEntrySize(l.queue.size)
}
