// Package scan walks a volume and reconciles its blocks. Verify, resync and repair
// differ only in their Spec.
package scan

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/divergence"
	"twindisk/internal/rangeset"
	"twindisk/internal/replica"
	"twindisk/internal/replication"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

const (
	// mapBlocks bounds the range of one search for data.
	mapBlocks = 32 << 30 / block.Size
	// Selected blocks are searched for holes if they form a run of longRunBlocks, or as many lie within densitySpan.
	longRunBlocks, densitySpan = 256, 1024
	// maxGapBlocks bounds the unselected blocks that a chunk reads between two selected ones, to save a request.
	maxGapBlocks = 8
	// maxScanWeight bounds the chunks that one scan has in flight. With it, continuous verify keeps its pace on a disk that guests saturate.
	maxScanWeight = 64
	// A scan with a rate reads at least once in maxReadInterval, unless that makes its chunks smaller than a request.
	maxReadInterval = 20 * time.Millisecond
	// After a screen that has spared no chunk a second read, unscreenedChunkCount chunks skip it.
	unscreenedChunkCount = 64
)

// ErrCancelled ends a scan whose Spec.IsCancelled returned true.
var ErrCancelled = errors.New("the scan was cancelled")

// Selection says which blocks a scan reads. It never reads holes that both nodes have.
type Selection uint8

// The kinds of Selection.
const (
	AllBlocks Selection = iota
	// UnsyncedBlocks are those that Volume.GetUnsynced returns.
	UnsyncedBlocks
	// DeferredBlocks are those that Volume.GetDeferred returns.
	DeferredBlocks
)

// Spec describes a scan of one volume.
type Spec struct {
	Blocks    rangeset.Range
	Selection Selection
	// Job is the template for each chunk.
	Job replication.Job
	// CoverRate paces the scan by its position, and ReadRate by the bytes read, in
	// whole chunks. Both are in bytes per second. Without either,
	// the scan runs as fast as Pacer allows.
	CoverRate, ReadRate float64
	// MaxDeferral is the time by which Pacer may delay a scan with a rate. Beyond it, the scan no longer yields to guests.
	MaxDeferral time.Duration
	Pacer       *Pacer
	// IsCancelled runs on the volume's loop.
	IsCancelled func() bool
}

// Statistics sums up scans, which may run on different loops.
type Statistics struct {
	CoveredBytes, ReadBytes, CopiedBytes atomic.Int64
	// DeferredTime is the time.Duration by which the latest chunk was late, up to Spec.MaxDeferral.
	DeferredTime atomic.Int64
	// HasUnsynced means that some scanned blocks still await a merge, possibly without a report.
	HasUnsynced atomic.Bool

	mutex   sync.Mutex
	reports divergence.Set
}

// ListReports returns the divergences found so far.
func (s *Statistics) ListReports() []divergence.Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reports.List()
}

// AddReports merges reports into the statistics.
func (s *Statistics) AddReports(reports []divergence.Report) {
	if len(reports) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, report := range reports {
		s.reports.Add(report)
	}
}

type chunkBuffer [block.MaxChunkSize]byte

var buffers = sync.Pool{New: func() any { return (*chunkBuffer)(bufferpool.AllocateAligned(block.MaxChunkSize)) }}

type scanner struct {
	Spec
	volume     *replication.Volume
	statistics *Statistics
	chunks     task.Group

	// truncations holds the reports of images that were found too short.
	truncations []divergence.Report

	nextDueAt time.Duration
	// weight is that of the chunks in flight, and finished announces the end of one.
	weight   float64
	finished task.Condition
	// progressAt dates the end of the latest chunk, or the start of the first one after it.
	progressAt time.Duration
	// unscreenedCount is the number of further chunks that skip Volume.Screen.
	unscreenedCount int
}

// Run scans volume on its own loop. When it returns nil, every selected block was compared.
func Run(t *task.Task, volume *replication.Volume, spec Spec, statistics *Statistics) error {
	s := &scanner{Spec: spec, volume: volume, statistics: statistics, nextDueAt: volume.Now()}
	if spec.CoverRate == 0 && spec.ReadRate == 0 {
		s.MaxDeferral = math.MaxInt64
	}
	s.Blocks = spec.Blocks.Intersect(volume.GetBlocks())
	// A later link belongs to a session with a plan of its own.
	linkCount := volume.CountLinks()
	s.IsCancelled = func() bool { return volume.CountLinks() != linkCount || spec.IsCancelled() }
	var err error
	switch spec.Selection {
	case UnsyncedBlocks:
		err = s.scanRuns(t, volume.GetUnsynced)
	case DeferredBlocks:
		err = s.scanRuns(t, volume.GetDeferred)
	default:
		err = s.scanData(t, s.Blocks)
	}
	if chunkErr := s.chunks.Wait(t); chunkErr != nil {
		return chunkErr
	}
	for _, report := range s.truncations {
		if err == nil && !s.Job.LocalOnly && !s.Job.DryRun {
			err = s.repairTruncation(t, report)
		}
	}
	return err
}

// repairTruncation reconciles all that a truncation has removed, also outside the scan's range.
func (s *scanner) repairTruncation(t *task.Task, truncation divergence.Report) error {
	var statistics Statistics
	blocks := rangeset.Range{First: truncation.FirstBlock, Count: truncation.BlockCount}
	err := Run(t, s.volume, Spec{Blocks: blocks, Job: s.Job, Pacer: s.Pacer, IsCancelled: s.IsCancelled}, &statistics)
	reports := statistics.ListReports()
	if err == nil && !slices.ContainsFunc(reports, func(report divergence.Report) bool { return !report.Repaired }) {
		reports = append(reports, s.volume.ReportRepair(truncation))
	}
	s.statistics.AddReports(reports)
	return err
}

// scanRuns scans the blocks of a set that changes meanwhile.
func (s *scanner) scanRuns(t *task.Task, getSelected func() *rangeset.Set) (err error) {
	for position := s.Blocks.First; err == nil; {
		selected := getSelected()
		run := selected.FindRun(position, mapBlocks).Intersect(s.Blocks)
		if run.Count == 0 {
			return nil
		}
		if run.Count < longRunBlocks {
			run = findDenseRange(selected, run.First).Intersect(s.Blocks)
		}
		if run.Count > 0 {
			err = s.scanData(t, run)
		} else {
			run = gatherChunk(selected, run.First, wire.MaxBlockCount).Intersect(s.Blocks)
			err = s.startChunk(t, run)
		}
		position = run.End()
	}
	return err
}

// findDenseRange returns the spans from first in each of which so many blocks are selected that chunks would read nearly all.
func findDenseRange(selected *rangeset.Set, first int64) rangeset.Range {
	dense := rangeset.Range{First: first}
	for dense.Count < mapBlocks && selected.CountRange(rangeset.Range{First: dense.End(), Count: densitySpan}) >= longRunBlocks {
		dense.Count += densitySpan
	}
	return dense
}

// gatherChunk returns the range from first, which is selected, to the last selected block that one read of up to maxCount blocks is worth including.
func gatherChunk(selected *rangeset.Set, first, maxCount int64) rangeset.Range {
	bounds, end := rangeset.Range{First: first, Count: maxCount}, first
	for run := range selected.Runs(bounds) {
		if run.First > end+maxGapBlocks {
			break
		}
		end = run.End()
	}
	return rangeset.Between(first, end)
}

func (s *scanner) scanData(t *task.Task, blocks rangeset.Range) error {
	for position := blocks.First; position < blocks.End(); {
		if s.IsCancelled() {
			return ErrCancelled
		}
		grant := s.acquireGrant(t, 0, s.getDueTime(position))
		layout, err := s.volume.MapData(t, rangeset.Range{First: position, Count: min(blocks.End()-position, mapBlocks)}, s.Job.LocalOnly)
		s.Pacer.Release(grant)
		if err != nil {
			return err
		}
		s.statistics.AddReports(layout.Reports)
		s.truncations = append(s.truncations, layout.Reports...)
		for run := layout.Data.FindRun(position, 1); run.Count > 0; run = layout.Data.FindRun(position, 1) {
			maxCount := s.chooseChunkBlocks()
			chunk := gatherChunk(layout.Data, run.First, maxCount)
			if s.ReadRate > 0 {
				chunk.Count = min(maxCount, layout.Covered.End()-chunk.First)
			}
			if err := s.startChunk(t, chunk); err != nil {
				return err
			}
			s.statistics.CoveredBytes.Add((chunk.End() - position) * block.Size)
			position = chunk.End()
		}
		s.statistics.CoveredBytes.Add((layout.Covered.End() - position) * block.Size)
		position = layout.Covered.End()
	}
	return nil
}

// startChunk reconciles chunk in the background, once it is due and there is room.
func (s *scanner) startChunk(t *task.Task, chunk rangeset.Range) error {
	sizeBytes, dueAt := chunk.Count*block.Size, s.getDueTime(chunk.First)
	if s.ReadRate > 0 {
		s.nextDueAt += toDuration(max(sizeBytes, block.MaxChunkSize), s.ReadRate)
	}
	if delay := dueAt - s.volume.Now(); delay > 0 {
		t.Sleep(delay)
	}
	// A scan whose disk hangs takes no further part of the window.
	t.WaitUntil(&s.finished, func() bool {
		return s.weight == 0 || s.weight < maxScanWeight && s.volume.Now() < s.progressAt+stallTimeout
	})
	grant := s.acquireGrant(t, sizeBytes, dueAt)
	isStarted := s.chunks.Go(t, math.MaxInt, func(t *task.Task) error {
		if s.weight == 0 {
			s.progressAt = s.volume.Now()
		}
		s.weight += getWeight(sizeBytes)
		err := s.compare(t, chunk)
		s.Pacer.Release(grant)
		s.weight, s.progressAt = s.weight-getWeight(sizeBytes), s.volume.Now()
		s.finished.Notify()
		return err
	})
	if !isStarted {
		s.Pacer.Release(grant)
		return ErrCancelled
	}
	return nil
}

// acquireGrant returns the zero Grant if the scan is cancelled, or has a rate and is too late to yield.
func (s *scanner) acquireGrant(t *task.Task, sizeBytes int64, dueAt time.Duration) (grant Grant) {
	shouldGiveUp := func() bool {
		deferredTime := min(max(s.volume.Now()-dueAt, 0), s.MaxDeferral)
		s.statistics.DeferredTime.Store(int64(deferredTime))
		return deferredTime == s.MaxDeferral || s.IsCancelled()
	}
	if !shouldGiveUp() {
		grant = s.Pacer.Acquire(t, s.volume.Scheduler, sizeBytes, shouldGiveUp)
	}
	return grant
}

// getDueTime returns the time at which the next chunk may start, whose first block is at index.
func (s *scanner) getDueTime(index int64) time.Duration {
	if s.CoverRate > 0 {
		return s.nextDueAt + toDuration((index-s.Blocks.First)*block.Size, s.CoverRate)
	}
	return s.nextDueAt
}

// toDuration returns how long size bytes take at rate bytes per second.
func toDuration(size int64, rate float64) time.Duration {
	return time.Duration(float64(size) / rate * float64(time.Second))
}

// expectsEqualCopies reports that most blocks will need no decision.
func (s *scanner) expectsEqualCopies() bool {
	return s.Selection != UnsyncedBlocks && s.Job.Origin == nil && s.unscreenedCount == 0
}

// chooseChunkBlocks returns the size limit of the next chunk. Each chunk wakes a thread on both nodes.
func (s *scanner) chooseChunkBlocks() int64 {
	rate := max(s.CoverRate, s.ReadRate)
	switch {
	case !s.expectsEqualCopies():
		return wire.MaxBlockCount
	case rate == 0:
		return replica.MaxScreenBlocks
	}
	requestCount := max(int64(rate*maxReadInterval.Seconds())/block.MaxChunkSize, 1)
	return min(requestCount*wire.MaxBlockCount, replica.MaxScreenBlocks)
}

// compare reconciles the parts of chunk that a screen cannot show to be equal.
func (s *scanner) compare(t *task.Task, chunk rangeset.Range) error {
	if s.IsCancelled() {
		return ErrCancelled
	}
	defer s.statistics.ReadBytes.Add(chunk.Count * block.Size)
	if chunk.Count <= wire.MaxBlockCount && !s.expectsEqualCopies() {
		s.unscreenedCount = max(s.unscreenedCount-1, 0)
		return s.reconcile(t, chunk)
	}
	job := s.Job
	job.Blocks = chunk
	doubtful, err := s.volume.Screen(t, job)
	if err != nil {
		return err
	}
	if len(doubtful) > 1 && int64(len(doubtful))*replica.ScreenChunkBlocks >= chunk.Count {
		s.unscreenedCount = unscreenedChunkCount
	}
	return task.ForEach(t, doubtful, len(doubtful), s.reconcile)
}

func (s *scanner) reconcile(t *task.Task, chunk rangeset.Range) error {
	if s.IsCancelled() {
		return ErrCancelled
	}
	buffer := buffers.Get().(*chunkBuffer)
	job := s.Job
	job.Blocks, job.Buffer = chunk, buffer[:chunk.Count*block.Size]
	outcome, err := s.volume.Reconcile(t, job)
	buffers.Put(buffer)
	s.statistics.CopiedBytes.Add(outcome.CopiedBlocks * block.Size)
	s.statistics.AddReports(outcome.Reports)
	if outcome.HasUnsynced {
		s.statistics.HasUnsynced.Store(true)
	}
	return err
}
