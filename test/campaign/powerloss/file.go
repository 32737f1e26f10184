package powerloss

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/platform/store"
)

const (
	// maxSavedLength is the longest change that is saved. Longer ones are durable at once.
	maxSavedLength = 4 << 20
	// maxSyncDelay makes a sync slow enough for other operations to overtake it.
	maxSyncDelay = 4 * time.Millisecond
	// A saved range is its offset and length, and then its bytes. A negative length has no bytes: it marks
	// the range of a durable write, whose earlier content is never restored.
	headerLength = 16
)

type file struct {
	store.File
	disk     *disk
	executor eventloop.Executor
	reader   *os.File
	// prefix starts the paths of the segments, which are listed oldest first.
	prefix   string
	segments []string
	// current is the last segment, or nil once a sync has been submitted.
	current *os.File
	// lossCount counts the failed syncs that lost unsynced blocks.
	lossCount int
	// hasLostWrites means that the sync of a durable write has failed, which the next Sync reports.
	hasLostWrites bool
}

func requireSuccess(err error) {
	if err != nil {
		panic(fmt.Errorf("power loss simulation: %w", err))
	}
}

// submitVolatile submits op, and saves the content that it replaces.
func (f *file) submitVolatile(op *store.Op) {
	switch op.Kind {
	case store.Write:
		f.saveRange(op.Offset, op.GetDataLength())
		if op.IsDurable {
			f.submitDurableWrite(op)
			return
		}
	case store.Discard, store.WriteZeros:
		f.saveRange(op.Offset, op.Length)
	case store.Sync:
		f.submitSync(op)
		return
	}
	f.File.Submit(op)
}

func (f *file) saveRange(offset, length int64) {
	if length > maxSavedLength {
		return
	}
	record := newRecord(offset, length)
	_, err := f.reader.ReadAt(record[headerLength:], offset)
	if !errors.Is(err, io.EOF) {
		requireSuccess(err)
	}
	f.appendRecord(record)
}

func newRecord(offset, length int64) []byte {
	record := make([]byte, headerLength+max(length, 0))
	binary.LittleEndian.PutUint64(record, uint64(offset))
	binary.LittleEndian.PutUint64(record[8:], uint64(length))
	return record
}

func (f *file) appendRecord(record []byte) {
	var err error
	if f.current == nil {
		f.current, err = os.Create(fmt.Sprintf("%s%020d", f.prefix, time.Now().UnixNano()))
		requireSuccess(err)
		f.segments = append(f.segments, f.current.Name())
	}
	_, err = f.current.Write(record)
	requireSuccess(err)
}

// submitDurableWrite leaves op volatile for as long as a sync takes, and gives it the faults of a sync.
func (f *file) submitDurableWrite(op *store.Op) {
	inner, lossCount := *op, f.lossCount
	finishSync := func() {
		kind := f.disk.getFaultKind(f.reader.Name())
		if kind == FailingSyncs {
			f.loseUnsyncedBlocks()
			f.hasLostWrites = true
		}
		op.Err = inner.Err
		if f.lossCount != lossCount {
			op.Err = newInjectedError(f.reader.Name(), unix.EIO)
		} else if op.Err == nil && kind != IgnoredSyncs {
			f.appendRecord(newRecord(op.Offset, -op.GetDataLength()))
		}
		op.OnDone()
	}
	inner.OnDone = func() { f.executor.After(f.drawSyncDelay(), finishSync) }
	f.File.Submit(&inner)
}

// submitSync covers every change submitted before it, which is more than a disk promises.
func (f *file) submitSync(op *store.Op) {
	f.closeSegment()
	covered, inner := slices.Clone(f.segments), &store.Op{Kind: store.Sync}
	lossCount := f.lossCount
	inner.OnDone = func() {
		op.Err = inner.Err
		if f.lossCount != lossCount || f.hasLostWrites {
			f.hasLostWrites = false
			op.Err = newInjectedError(f.reader.Name(), unix.EIO)
		} else if op.Err == nil && f.disk.getFaultKind(f.reader.Name()) != IgnoredSyncs {
			f.segments = slices.DeleteFunc(f.segments, func(segment string) bool {
				return slices.Contains(covered, segment) && os.RemoveAll(segment) == nil
			})
		}
		op.OnDone()
	}
	f.executor.After(f.drawSyncDelay(), func() { f.File.Submit(inner) })
}

func (f *file) drawSyncDelay() time.Duration {
	delay := rand.N(maxSyncDelay)
	if f.disk.getFaultKind(f.reader.Name()) == SlowSyncs {
		delay += slowSyncDelay
	}
	return delay
}

func (f *file) closeSegment() {
	if f.current != nil {
		requireSuccess(f.current.Close())
		f.current = nil
	}
}

func (f *file) Close() error {
	f.closeSegment()
	return errors.Join(f.reader.Close(), f.File.Close())
}
