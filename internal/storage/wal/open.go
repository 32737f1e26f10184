package wal

import (
	"cmp"
	"errors"
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// Condition is what Open has found.
type Condition uint8

// The values of Condition.
const (
	// Missing means that no file has a header of this owner.
	Missing Condition = iota
	// Damaged means that durable batches are or may be lost.
	Damaged
	// Intact means that the files show no loss. Only Log.Contains can show that the log is not an older version.
	Intact
)

func (c Condition) String() string { return [...]string{"missing", "damaged", "intact"}[c] }

// Summary describes a log at Open.
type Summary struct {
	Condition Condition
	// Cause explains the condition Damaged. It wraps the read error if a later Open may find more.
	Cause error
	// Start is the first unretired batch, and End follows the last valid one.
	Start Offset
	End   Position
}

// Entry is an unretired entry. Data and Payload are valid only during the call that receives it.
type Entry struct {
	// Offset is the result of the entry's Append.
	Offset        Offset
	Data, Payload []byte
}

// Open syncs and reads the log, and passes its entries to visit in order. It creates missing files, but writes nothing.
// visit precedes the summary, and also gets the entries of a Damaged log, including those after a gap.
func Open(t *task.Task, scheduler *task.Scheduler, options Options, visit func(Entry)) (*Log, Summary, error) {
	options.Stall = cmp.Or(options.Stall, &store.StallMeter{})
	if options.OnError == nil {
		options.OnError = func(error) {}
	}
	if options.OnPressure == nil {
		options.OnPressure = func() {}
	}
	l := &Log{Scheduler: scheduler, options: options}
	l.queue.pipeline = &l.pipeline
	l.pipeline.initialize(l)
	summary, err := l.load(t, visit)
	if err != nil {
		return nil, Summary{}, errors.Join(fmt.Errorf("open the log %s: %w", options.Path, err), l.closeFiles(t))
	}
	l.condition, l.isMirrorRequested, l.pipeline.payloadEnd = summary.Condition, l.header.isMirrored, summary.End.Offset
	l.queue.setHistory(l.header, summary.End.Offset, ErrNotStarted)
	return l, summary, nil
}

func (l *Log) load(t *task.Task, visit func(Entry)) (Summary, error) {
	if err := l.pipeline.volatile.open(t, l.options.Volatile); err != nil {
		return Summary{}, err
	}
	var headers [fileCount]header
	var readErrors [fileCount]error
	err := l.ring.forEachFile(t, func(t *task.Task, fileIndex int) error {
		if err := l.openFile(t, fileIndex); err != nil {
			return err
		}
		headers[fileIndex], readErrors[fileIndex] = l.readHeader(t, fileIndex)
		return nil
	})
	if err != nil {
		return Summary{}, err
	}
	l.header = headers[firstFile]
	if headers[secondFile].generation > l.header.generation {
		l.header = headers[secondFile]
	}
	if l.header.generation == 0 {
		return Summary{Condition: Missing}, errors.Join(readErrors[:]...)
	}
	l.ring.size = l.header.size
	known := l.pipeline.volatile.get()
	s := newScanner(&l.ring, l.header, headers, known)
	end := s.scanBatches(t, visit)
	l.defects = s.defects
	summary := Summary{
		Condition: Intact, Cause: s.damage, Start: l.header.start,
		End: Position{Run: l.header.runs.getLastID(), Offset: end},
	}
	if s.damage == nil && known != (Position{}) && !l.header.runs.contains(known, end) {
		summary.Cause = fmt.Errorf("the log ends at %+v, and lacks the position %+v of this boot", summary.End, known)
	}
	if summary.Cause != nil {
		summary.Condition, summary.Cause = Damaged, errors.Join(summary.Cause, errors.Join(readErrors[:]...))
	}
	return summary, nil
}

// openFile syncs the file, because a crashed process may have left batches that are readable but not durable.
func (l *Log) openFile(t *task.Task, fileIndex int) error {
	err := t.Offload(func() (err error) {
		path := l.options.Path + [fileCount]string{secondFile: MirrorSuffix}[fileIndex]
		l.ring.files[fileIndex], err = l.options.Files.Open(path, true, l.Executor)
		return err
	})
	if err != nil || faultpoint.IsActive("log-open-skips-sync") {
		return err
	}
	return l.ring.runOp(t, fileIndex, &store.Op{Kind: store.Sync})
}

// readHeader returns the newer copy of a file's header, or the zero value. It also returns the copies' read errors.
func (l *Log) readHeader(t *task.Task, fileIndex int) (newest header, readErr error) {
	content := bufferpool.AllocateAligned(block.Size)
	for slot := range int64(slotCount) {
		read := &store.Op{Kind: store.Read, Offset: slot * block.Size, Data: content}
		if err := l.ring.runOp(t, fileIndex, read); err != nil {
			readErr = err
			continue
		}
		found, isValid := decodeHeader(content, l.options.Owner)
		if isValid && found.generation >= newest.generation {
			newest = found
			if !faultpoint.IsActive("log-overwrites-only-valid-header") {
				l.firstSlots[fileIndex] = 1 - slot
			}
		}
	}
	return newest, readErr
}
