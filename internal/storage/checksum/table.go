package checksum

import (
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"twindisk/internal/base/fifo"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// Table holds the sums of one volume. Only its executor may use it, and its
// callbacks run there, never inside the call that registers them. Ranges are in
// blocks, and a range outside [0, 1<<32) panics.
type Table struct {
	// BeforeWriteBack, unless it is nil, precedes each write-back of runs, which fails if it does.
	BeforeWriteBack func(current *task.Task, segmentIndex int64) error

	batch batch
	// usesBatch is false if the cache is too small for batches.
	usesBatch bool

	files     [fileCount]store.File
	scheduler *task.Scheduler
	cache     *Cache
	// intentOffset is 0 if write-backs store no intents.
	intentOffset int64
	// tableID is in every page. cacheID distinguishes the tables within cache.
	tableID uint64
	cacheID uint32

	// segments is indexed by segment index. Those past its end are zeroSegment.
	segments []*segment
	// generation is the highest page generation that was assigned or read.
	generation uint64
	// dirty queues the segments with runs, oldest first, and urgent those with more
	// than urgentRunCount. Both may contain segments that no longer qualify.
	dirty   fifo.Queue[*segment]
	urgent  []*segment
	scratch []run
	changes changes
	// runLimit is the size of the run arrays above which the table writes back without a request of the cache.
	runLimit int64
	// runBytes is the size of all run arrays, and arrayCount their number. The cache reads runBytes.
	runBytes   atomic.Int64
	arrayCount int64

	// requestNumber is that of the cache's latest request to this table, and belongs to the cache's mutex.
	requestNumber int64
	// isRequested belongs to the cache's mutex. It holds from the post of onRequest
	// until finishRequest, and hasRequest from the call of onRequest.
	isRequested, hasRequest bool
	onRequest               func()
	// isWriteBackBusy holds during a write-back, and for retryDelay after one has failed with writeBackErr.
	isWriteBackBusy bool
	writeBackErr    error
	// writeBackCount counts the write-backs that have become durable.
	writeBackCount uint64

	// rewrite is the write-back or repair that holds rewriteLock.
	rewrite        *rewrite
	rewriteLock    task.Mutex
	hasSyncedFiles bool
	nextRepairAt   time.Duration

	// operationCount counts the reads, rewrites and listings that Close waits for. The end of each notifies changed.
	operationCount                  int
	changed                         task.Condition
	isClosing                       bool
	hasLoggedLoss, hasLoggedIOError bool
}

// Open returns the table that summary, a result of AppendSummary, describes. With a nil
// summary every block is Zero, and newTableID becomes the ID that distinguishes the
// table's pages from those of any other. Each of files holds every page, and either
// may be empty or damaged. Open performs no I/O, and does not retain summary.
func Open(files [2]store.File, scheduler *task.Scheduler, cache *Cache, newTableID uint64, summary []byte) (*Table, error) {
	table := &Table{files: files, scheduler: scheduler, cache: cache, tableID: newTableID, usesBatch: cache.getSoftLimit() >= minBatchBudget}
	table.onRequest, table.runLimit = table.handleRequest, math.MaxInt32
	if summary != nil {
		if err := table.decodeSummary(summary); err != nil {
			table.releaseMemory()
			return nil, fmt.Errorf("decode the checksum summary: %w", err)
		}
	}
	cache.addTable(table)
	return table, nil
}

// Set stores the sums of the blocks from first: results of Compute, or Unknown.
func (t *Table) Set(first int64, sums []Sum) {
	checkRange(first, int64(len(sums)))
	if t.usesBatch && len(sums) <= maxBatchedBlockCount {
		t.addToBatch(first, sums)
		return
	}
	t.applyOverlappingBatch(first, int64(len(sums)))
	t.insertSums(first, sums)
}

func (t *Table) insertSums(first int64, sums []Sum) {
	for part := range splitRange(first, int64(len(sums))) {
		t.scratch = t.scratch[:0]
		for index, sum := range sums[:part.end-part.first] {
			if sum == zeroIfUnknown {
				sum = Unknown
			}
			offset := uint16(part.first + index)
			t.scratch = appendRun(t.scratch, run{offset, offset + 1, sum})
		}
		t.replaceRuns(part, t.scratch)
		sums = sums[part.end-part.first:]
	}
}

// Fill sets count blocks from first to sum, which is Zero or Unknown.
func (t *Table) Fill(first, count int64, sum Sum) {
	checkRange(first, count)
	t.applyOverlappingBatch(first, count)
	if sum != Zero && sum != Unknown {
		panic(fmt.Sprintf("checksum: Fill requires Zero or Unknown, got sum %#x", sum))
	}
	for part := range splitRange(first, count) {
		t.fillSegment(part, sum)
	}
}

func (t *Table) fillSegment(part segmentRange, sum Sum) {
	target := t.getSegment(part.index)
	isWhole := part.end-part.first == blocksPerSegment
	switch {
	case target.isShared() && target.background == sum:
		return
	case target.isShared() && isWhole && sum == Zero:
		t.setSegment(part.index, zeroSegment)
	case target.isShared() && isWhole:
		t.setSegment(part.index, unknownSegment)
	case isWhole && target.reads == nil && !t.isRewriting(target):
		target.runs, target.pages, target.background = target.runs[:0], nil, sum
		t.resizeRuns(target, 0)
	default:
		t.replaceRuns(part, []run{{uint16(part.first), uint16(part.end), sum}})
		return
	}
	t.recordSegment(part.index)
}

// FillUnknown sets the Unknown and Lost entries among count blocks from first to Zero. The
// caller knows that those blocks are zeros now. Entries stay so if a page of
// their segment is found to be damaged before the update is merged.
func (t *Table) FillUnknown(first, count int64) {
	checkRange(first, count)
	t.applyOverlappingBatch(first, count)
	for part := range splitRange(first, count) {
		target := t.getSegment(part.index)
		if target.isShared() {
			t.fillSegment(part, Zero)
			continue
		}
		if !target.hasUnknown(part.first, part.end) {
			continue
		}
		t.scratch = t.scratch[:0]
		for update, isRun := range target.iterateParts(part.first, part.end) {
			if target.mayBeUnknown(update, isRun) {
				update.sum = Zero
				if !isRun && target.getPageState(int(update.first/sumsPerPage)).isStored() {
					update.sum = zeroIfUnknown
				}
			} else if !isRun {
				continue
			}
			t.scratch = appendRun(t.scratch, update)
		}
		t.replaceRuns(part, t.scratch)
	}
}

// HasUnknown reports, without I/O, whether any of count blocks from first may be
// Unknown or Lost. It errs towards true only for a range of less than a page (1,016 blocks)
// or a partly updated page. A page that is damaged in both files counts once it has been read.
func (t *Table) HasUnknown(first, count int64) bool {
	checkRange(first, count)
	t.applyOverlappingBatch(first, count)
	for part := range splitRange(first, count) {
		if t.getSegment(part.index).hasUnknown(part.first, part.end) {
			return true
		}
	}
	return false
}

// IsUnwritten reports, without I/O, that count blocks from first are Zero, and have neither a run nor a stored page.
func (t *Table) IsUnwritten(first, count int64) bool {
	checkRange(first, count)
	t.applyOverlappingBatch(first, count)
	for part := range splitRange(first, count) {
		target := t.getSegment(part.index)
		for gap, isRun := range target.iterateParts(part.first, part.end) {
			if state := target.getPageState(int(gap.first / sumsPerPage)); isRun || state.isStored() || state.getUniformSum() != Zero {
				return false
			}
		}
	}
	return true
}

// CollectStoredSegments returns the indexes of the segments that have been written back.
func (t *Table) CollectStoredSegments() *rangeset.Set {
	var indexes rangeset.Set
	for index, candidate := range t.segments {
		if candidate.pages != nil {
			indexes.Add(rangeset.Range{First: int64(index), Count: 1})
		}
	}
	return &indexes
}

// Close waits for the lookups, listings, repairs and write-back in progress, and frees the table's memory.
// It stores nothing, and does not close the files. The table must not be used after the call.
func (t *Table) Close(current *task.Task) {
	t.isClosing = true
	t.cache.removeTable(t)
	current.Yield() // A request of the cache may be posted.
	t.finishRequest()
	current.WaitUntil(&t.changed, func() bool { return t.operationCount == 0 })
	t.releaseMemory()
}

func (t *Table) startOperation(body func(current *task.Task)) {
	t.operationCount++
	t.scheduler.Go(func(current *task.Task) {
		body(current)
		t.finishOperation()
	})
}

func (t *Table) finishOperation() {
	t.operationCount--
	t.changed.Notify()
}

func (t *Table) releaseMemory() {
	t.cache.runBytes.Add(-t.runBytes.Swap(0))
	t.segments, t.dirty, t.urgent, t.scratch = nil, fifo.Queue[*segment]{}, nil, nil
}

func checkRange(first, count int64) {
	if first < 0 || count < 0 || count > maxBlockCount-first {
		panic(fmt.Sprintf("checksum: first %d and count %d are outside [0, 1<<32)", first, count))
	}
}

// getSegment returns a segment, which may be shared.
func (t *Table) getSegment(index int) *segment {
	if index >= len(t.segments) {
		return zeroSegment
	}
	return t.segments[index]
}

func (t *Table) setSegment(index int, value *segment) {
	for len(t.segments) <= index {
		t.segments = append(t.segments, zeroSegment)
	}
	t.segments[index] = value
}

// getOwnSegment returns a segment that may be modified.
func (t *Table) getOwnSegment(index int) *segment {
	if shared := t.getSegment(index); shared.isShared() {
		t.setSegment(index, &segment{index: int32(index), background: shared.background})
	}
	return t.segments[index]
}

// replaceRuns replaces the runs within part by updates, and starts any write-back that is due.
func (t *Table) replaceRuns(part segmentRange, updates []run) {
	hasGrown := t.spliceRuns(part, updates)
	t.recordUpdates(part.index, updates)
	if target := t.segments[part.index]; len(target.runs) > urgentRunCount && !target.isUrgent {
		target.isUrgent = true
		t.urgent = append(t.urgent, target)
		t.StartWriteBack()
	}
	if hasGrown {
		t.cache.requestWriteBack()
	}
	if hasGrown && t.exceedsRunLimit() {
		t.StartWriteBack()
	}
}

// spliceRuns replaces the runs within part by updates, and reports whether the segment needed a larger array.
func (t *Table) spliceRuns(part segmentRange, updates []run) (isGrowing bool) {
	target := t.getOwnSegment(part.index)
	low, high := findRuns(target.runs, part.first, part.end)
	var before, after []run
	if low < high {
		if old := target.runs[low]; int(old.first) < part.first {
			before = []run{{old.first, uint16(part.first), old.sum}}
		}
		if old := target.runs[high-1]; int(old.end) > part.end {
			after = []run{{uint16(part.end), old.end, old.sum}}
		}
	}
	newHigh := low + len(before) + len(updates) + len(after)
	length := len(target.runs) + newHigh - high
	isGrowing = length > cap(target.runs)
	if isGrowing {
		t.resizeRuns(target, length)
	}
	if newHigh != high {
		copy(target.runs[newHigh:length], target.runs[high:])
	}
	target.runs = append(append(append(target.runs[:low], before...), updates...), after...)[:length]
	return isGrowing
}

// resizeRuns gives target an array for capacity runs, and accounts for it.
func (t *Table) resizeRuns(target *segment, capacity int) {
	oldCapacity := cap(target.runs)
	target.runs = t.cache.resizeRuns(target.runs, capacity)
	t.runBytes.Add(int64(cap(target.runs)-oldCapacity) * runSize)
	t.arrayCount += int64(min(capacity, 1) - min(oldCapacity, 1))
	if capacity > 0 && !target.isQueued {
		target.isQueued = true
		t.dirty.Push(target)
	}
}

// GetRunCapacity returns the number of runs for which the table has memory.
func (t *Table) GetRunCapacity() int64 { return t.runBytes.Load() / runSize }

// getMeanRunBytes returns the mean size of the run arrays.
func (t *Table) getMeanRunBytes() int64 { return t.runBytes.Load() / max(1, t.arrayCount) }

// discardPage makes the entries of a page Lost. Its runs still apply.
func (t *Table) discardPage(target *segment, pageInSegment int, cause error) {
	target.setPageState(pageInSegment, makeUniformState(Lost))
	target.dropConditionalRuns()
	t.recordSegment(int(target.index))
	t.logLoss(cause)
}

// logLoss reports only the first loss, because a failed disk loses every page.
func (t *Table) logLoss(cause error) {
	if !t.hasLoggedLoss {
		t.hasLoggedLoss = true
		slog.Warn("stored checksums were lost, and are unknown until their blocks are verified or written",
			"table_id", t.tableID, "error", cause)
	}
}
