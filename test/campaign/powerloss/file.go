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

	"twindisk/internal/eventloop"
	"twindisk/internal/store"
)

const (
	// maxSavedLength is the longest change that is saved. Longer ones are durable at once.
	maxSavedLength = 4 << 20
	// maxSyncDelay makes a sync slow enough for other operations to overtake it.
	maxSyncDelay = 4 * time.Millisecond
	// A saved range is its offset and length, and then its bytes.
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
		f.saveRange(op.Offset, int64(len(op.Data)))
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
	record := make([]byte, headerLength+length)
	binary.LittleEndian.PutUint64(record, uint64(offset))
	binary.LittleEndian.PutUint64(record[8:], uint64(length))
	_, err := f.reader.ReadAt(record[headerLength:], offset)
	if !errors.Is(err, io.EOF) {
		requireSuccess(err)
	}
	if f.current == nil {
		f.current, err = os.Create(fmt.Sprintf("%s%020d", f.prefix, time.Now().UnixNano()))
		requireSuccess(err)
		f.segments = append(f.segments, f.current.Name())
	}
	_, err = f.current.Write(record)
	requireSuccess(err)
}

// submitSync covers every change submitted before it, which is more than a disk promises.
func (f *file) submitSync(op *store.Op) {
	f.closeSegment()
	covered, inner := slices.Clone(f.segments), &store.Op{Kind: store.Sync}
	lossCount := f.lossCount
	inner.OnDone = func() {
		if op.Err = inner.Err; f.lossCount != lossCount {
			op.Err = newInjectedError(f.reader.Name(), unix.EIO)
		} else if op.Err == nil && f.disk.getFaultKind(f.reader.Name()) != IgnoredSyncs {
			f.segments = slices.DeleteFunc(f.segments, func(segment string) bool {
				return slices.Contains(covered, segment) && os.RemoveAll(segment) == nil
			})
		}
		op.OnDone()
	}
	delay := rand.N(maxSyncDelay)
	if f.disk.getFaultKind(f.reader.Name()) == SlowSyncs {
		delay += slowSyncDelay
	}
	f.executor.After(delay, func() { f.File.Submit(inner) })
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
