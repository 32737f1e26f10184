package divergence

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"twindisk/internal/platform/store"
)

const (
	logMagic     = "TWDKDIVG"
	snapshotName = "reports"
	// maxUpdateFiles is the number of update files after which a snapshot is written.
	maxUpdateFiles = 256
	// smallSpanCount is the size up to which every change is written as a snapshot.
	smallSpanCount = 256
	// maxPendingOperations is the number of unwritten operations beyond which a snapshot is written.
	maxPendingOperations = 16384
)

// operation is one change to a Set.
type operation struct {
	Report
	// IsResolve selects Resolve, with Time as its parameter before, in place of Add.
	IsResolve bool `json:"resolve,omitempty"`
}

// logFile is the content of the snapshot, which has Spans, or of an update file,
// which has Operations. Update files that are older than the snapshot are ignored.
type logFile struct {
	Sequence   uint64      `json:"sequence"`
	Spans      []Report    `json:"spans,omitempty"`
	Operations []operation `json:"operations,omitempty"`
	// Unannounced is the whole of Log.unannounced, in either kind of file.
	Unannounced []Report `json:"unannounced,omitempty"`
}

// Log is a durable Set. It is safe for concurrent use.
type Log struct {
	files     store.FileSystem
	directory string

	// writeMutex serializes changes, is held during I/O, and guards the fields below it.
	writeMutex      sync.Mutex
	sequence        uint64
	updateFileCount int
	pending         []operation
	// needsSnapshot means that pending is incomplete.
	needsSnapshot bool
	// isDirty means that a change other than a later Time is not durable.
	isDirty bool

	// setMutex is never held during I/O. Changing set requires both mutexes.
	setMutex sync.RWMutex
	set      Set
	// changeCount counts the operations on set that were more than a repeat.
	changeCount uint64
	// unannounced holds the new reports of AddProvisional that neither Add nor TakeUnannounced has returned. Changing it requires both mutexes.
	unannounced []Report
}

// OpenLog loads the log in directory, which need not exist. A damaged or unreadable
// file is logged and skipped. Only a newer format is an error.
func OpenLog(files store.FileSystem, directory string) (*Log, error) {
	log := &Log{files: files, directory: directory, needsSnapshot: true}
	snapshot, _, err := log.readFile(filepath.Join(directory, snapshotName))
	contents := []logFile{snapshot}
	for index, exists := 0, true; err == nil && exists && index < maxUpdateFiles; index++ {
		var update logFile
		if update, exists, err = log.readFile(log.getUpdatePath(index)); update.Sequence > snapshot.Sequence {
			contents = append(contents, update)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open divergence log: %w", err)
	}
	slices.SortFunc(contents, func(first, second logFile) int { return cmp.Compare(first.Sequence, second.Sequence) })
	for _, content := range contents {
		log.replayFile(content)
	}
	return log, nil
}

// readFile returns empty content for a file that is missing or damaged.
func (l *Log) readFile(path string) (content logFile, exists bool, err error) {
	err = readRecord(l.files, path, logMagic, &content)
	if errors.Is(err, errDamaged) {
		l.isDirty = true
		return logFile{}, true, nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		return logFile{}, false, nil
	}
	return content, true, err
}

func (l *Log) getUpdatePath(index int) string {
	return filepath.Join(l.directory, fmt.Sprintf("%s.%03d", snapshotName, index))
}

func (l *Log) replayFile(content logFile) {
	l.sequence, l.unannounced = content.Sequence, content.Unannounced
	for _, report := range content.Spans {
		if validateReport(report) == nil {
			l.set.insertSpan(splitReport(report))
		}
	}
	for _, change := range content.Operations {
		if validateReport(change.Report) == nil {
			l.applyToSet(change)
		}
	}
}

// Add stores reports durably, and returns those that are more than a repeat of stored ones other than their provisional
// report, with FirstBlock and BlockCount filled. It blocks. announce gets those before the write, so that a crash
// cannot leave a stored report unannounced. After a write error the reports stay in memory, and the next Add or Resolve
// writes them. An invalid report gives an error, and does not affect the others.
func (l *Log) Add(reports []Report, announce func([]Report)) (added []Report, err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	added, err = l.applyReports(reports)
	added = l.finalizeProvisional(reports, added)
	announce(added)
	return added, errors.Join(err, l.writeChanges())
}

// applyReports returns the valid reports that are more than a repeat.
func (l *Log) applyReports(reports []Report) (added []Report, err error) {
	// Unrepaired reports go first, so that a repair in the same list cannot make a repeat look new.
	for _, isSettled := range []bool{false, true} {
		for _, report := range reports {
			if report.IsSettled() != isSettled {
				continue
			}
			if invalidErr := validateReport(report); invalidErr != nil {
				err = cmp.Or(err, invalidErr)
			} else if report = makeReport(splitReport(report)); l.applyOperation(operation{Report: report}) {
				added = append(added, report)
			}
		}
	}
	return added, err
}

// Resolve durably marks as repaired the unrepaired bytes in a range whose latest
// report is older than before, the start of a scan that found the copies equal.
// It blocks only if there are any, or if an earlier write failed.
func (l *Log) Resolve(volume string, offset, length int64, before time.Time) error {
	change := operation{Report: Report{Volume: volume, Offset: offset, Length: length, Time: before.UTC()}, IsResolve: true}
	if err := validateReport(change.Report); err != nil {
		return err
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.applyOperation(change)
	return l.writeChanges()
}

// List returns the reports, sorted by volume and offset. It never waits for I/O.
func (l *Log) List() []Report {
	l.setMutex.RLock()
	defer l.setMutex.RUnlock()
	return l.set.List()
}

// ListSpans returns the reports for another Log. Unlike List, it does not merge adjacent
// ones whose times differ: a merged repair could supersede a report that this log has lost.
func (l *Log) ListSpans() []Report {
	l.setMutex.RLock()
	defer l.setMutex.RUnlock()
	return l.set.listSpans()
}

// ListUndecided returns the unrepaired reports of Undecided that overlap a range of bytes. It never waits for I/O.
func (l *Log) ListUndecided(volume string, offset, length int64) []Report {
	return l.listOverlapping(volume, offset, length, func(key groupKey) bool { return key.cause == Undecided && !key.isSettled })
}

// HasAcceptedLoss reports that a report of AcceptedLoss overlaps a range of bytes. Any goroutine may call it.
func (l *Log) HasAcceptedLoss(volume string, offset, length int64) bool {
	return len(l.listOverlapping(volume, offset, length, func(key groupKey) bool { return key.cause == AcceptedLoss })) > 0
}

func (l *Log) listOverlapping(volume string, offset, length int64, isSelected func(groupKey) bool) (reports []Report) {
	l.setMutex.RLock()
	defer l.setMutex.RUnlock()
	for _, source := range l.set.volumes[volume] {
		if !isSelected(source.groupKey) {
			continue
		}
		low, high := findSpans(source.spans, offset, offset+length)
		for index := low; index < high; index++ {
			reports = append(reports, makeReport(source.groupKey, source.spans[index]))
		}
	}
	return reports
}

// Count returns the number of reports, and of those that are not settled. It never waits for I/O.
func (l *Log) Count() (total, unrepaired int) {
	l.setMutex.RLock()
	defer l.setMutex.RUnlock()
	return l.set.reportCount, l.set.unrepairedCount
}

// CountChanges returns a number that grows whenever the reports change in more than their times.
func (l *Log) CountChanges() uint64 {
	l.setMutex.RLock()
	defer l.setMutex.RUnlock()
	return l.changeCount
}

func (l *Log) applyToSet(change operation) (isFresh bool) {
	l.setMutex.Lock()
	defer l.setMutex.Unlock()
	if change.IsResolve {
		isFresh = l.set.resolveRange(change.Volume, change.Offset, change.Length, change.Time)
	} else {
		isFresh = l.set.addReport(change.Report)
	}
	if isFresh {
		l.changeCount++
	}
	return isFresh
}

// applyOperation changes the set. A repeat only advances a time, so it is written with the next change.
func (l *Log) applyOperation(change operation) (isFresh bool) {
	isFresh = l.applyToSet(change)
	l.isDirty = l.isDirty || isFresh
	if l.needsSnapshot = l.needsSnapshot || len(l.pending) == maxPendingOperations; l.needsSnapshot {
		l.pending = nil
	} else if isFresh || !change.IsResolve {
		l.pending = append(l.pending, change)
	}
	return isFresh
}

func (l *Log) writeChanges() error {
	if !l.isDirty {
		return nil
	}
	l.sequence++
	path, content := l.getUpdatePath(l.updateFileCount), logFile{Sequence: l.sequence, Operations: l.pending, Unannounced: l.unannounced}
	l.updateFileCount++
	if l.needsSnapshot || l.updateFileCount > maxUpdateFiles || l.set.spanCount <= smallSpanCount {
		path, l.updateFileCount = filepath.Join(l.directory, snapshotName), 0
		content.Operations, content.Spans = nil, l.set.listSpans()
	}
	err := writeRecord(l.files, path, logMagic, content)
	l.pending, l.isDirty, l.needsSnapshot = nil, err != nil, err != nil
	return err
}
