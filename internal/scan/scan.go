// Package scan walks a volume and reconciles its blocks. Verify, resync and repair
// differ only in their Spec.
package scan

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/divergence"
	"twindisk/internal/rangeset"
	"twindisk/internal/replication"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

const (
	// mapBlocks bounds the range of one search for data.
	mapBlocks = 32 << 30 / block.Size
	// longRunBlocks is the length from which a run that awaits resync is searched for holes.
	longRunBlocks = 256
	// backlogPollInterval is how often a deferred scan checks whether guests still queue.
	backlogPollInterval = 50 * time.Millisecond
)

// ErrCancelled ends a scan whose Spec.IsCancelled returned true.
var ErrCancelled = errors.New("the scan was cancelled")

// Selection says which blocks a scan reads. It never reads holes that both nodes have.
type Selection uint8

// The kinds of Selection.
const (
	AllBlocks Selection = iota
	// UnsyncedBlocks are those that Volume.FindUnsynced returns.
	UnsyncedBlocks
	// DeferredBlocks are those that Volume.FindDeferred returns.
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
	// the scan runs at full speed.
	CoverRate, ReadRate float64
	// MaxDeferral is the total time for which a scan with a CoverRate may pause while guest
	// requests queue. The scan then ends that much later.
	MaxDeferral time.Duration
	// Throttle bounds the chunks in flight, and slows a scan without either rate while guests are active.
	Throttle *Throttle
	// IsUrgent exempts a scan that guests wait for from Throttle.
	IsUrgent bool
	// IsCancelled runs on the volume's loop.
	IsCancelled func() bool
}

// Statistics sums up scans, which may run on different loops.
type Statistics struct {
	CoveredBytes, ReadBytes, CopiedBytes atomic.Int64
	// DeferredTime is the time.Duration for which the scans paused under Spec.MaxDeferral.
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
}

// Run scans volume on its own loop. When it returns nil, every selected block was compared.
func Run(t *task.Task, volume *replication.Volume, spec Spec, statistics *Statistics) error {
	s := &scanner{Spec: spec, volume: volume, statistics: statistics, nextDueAt: volume.Now()}
	s.Throttle.addScans(1)
	defer s.Throttle.addScans(-1)
	s.Blocks = spec.Blocks.Intersect(volume.GetBlocks())
	// A later link belongs to a session with a plan of its own.
	linkCount := volume.CountLinks()
	s.IsCancelled = func() bool { return volume.CountLinks() != linkCount || spec.IsCancelled() }
	var err error
	switch spec.Selection {
	case UnsyncedBlocks:
		err = s.scanRuns(t, volume.FindUnsynced)
	case DeferredBlocks:
		err = s.scanRuns(t, volume.FindDeferred)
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
	err := Run(t, s.volume, Spec{Blocks: blocks, Job: s.Job, Throttle: s.Throttle, IsCancelled: s.IsCancelled}, &statistics)
	reports := statistics.ListReports()
	if err == nil && !slices.ContainsFunc(reports, func(report divergence.Report) bool { return !report.Repaired }) {
		reports = append(reports, s.volume.ReportRepair(truncation))
	}
	s.statistics.AddReports(reports)
	return err
}

func (s *scanner) scanRuns(t *task.Task, findRun func(from, limit int64) rangeset.Range) (err error) {
	for position := s.Blocks.First; err == nil; {
		run := findRun(position, mapBlocks)
		switch {
		case run.Count == 0:
			return nil
		case run.Count >= longRunBlocks:
			err = s.scanData(t, run)
		default:
			run = gatherChunk(run.First, findRun)
			err = s.startChunk(t, run)
		}
		position = run.End()
	}
	return err
}

// gatherChunk returns the range from first to the last selected block within one chunk.
func gatherChunk(first int64, findRun func(from, limit int64) rangeset.Range) rangeset.Range {
	end, limit := first, first+wire.MaxBlockCount
	for run := findRun(end, wire.MaxBlockCount); run.Count > 0 && run.First < limit && end < limit; run = findRun(end, wire.MaxBlockCount) {
		end = min(run.End(), limit)
	}
	return rangeset.Between(first, end)
}

func (s *scanner) scanData(t *task.Task, blocks rangeset.Range) error {
	for position := blocks.First; position < blocks.End(); {
		if s.IsCancelled() {
			return ErrCancelled
		}
		layout, err := s.volume.MapData(t, rangeset.Range{First: position, Count: min(blocks.End()-position, mapBlocks)}, s.Job.LocalOnly)
		if err != nil {
			return err
		}
		s.statistics.AddReports(layout.Reports)
		s.truncations = append(s.truncations, layout.Reports...)
		for run := layout.Data.FindRun(position, 1); run.Count > 0; run = layout.Data.FindRun(position, 1) {
			chunk := gatherChunk(run.First, layout.Data.FindRun)
			if s.ReadRate > 0 {
				chunk.Count = min(wire.MaxBlockCount, layout.Covered.End()-chunk.First)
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
	if delay := s.schedule(chunk) - s.volume.Now(); delay > 0 {
		t.Sleep(delay)
	} else if s.volume.HasActiveGuests() {
		t.Yield() // One turn of the loop starts at most one chunk.
	}
	s.deferToGuests(t)
	depth := urgentDepth
	if !s.IsUrgent {
		depth = s.Throttle.getDepth()
	}
	if !s.chunks.Go(t, depth, func(t *task.Task) error { return s.reconcile(t, chunk) }) {
		return ErrCancelled
	}
	return nil
}

// deferToGuests pauses while guest requests queue, within MaxDeferral. It postpones the
// later chunks too, which would otherwise all be due at once.
func (s *scanner) deferToGuests(t *task.Task) {
	for s.MaxDeferral > 0 && s.volume.HasGuestBacklog() && !s.IsCancelled() {
		startedAt := s.volume.Now()
		t.Sleep(min(backlogPollInterval, s.MaxDeferral))
		elapsed := s.volume.Now() - startedAt
		s.MaxDeferral -= elapsed
		s.nextDueAt += elapsed
		s.statistics.DeferredTime.Add(int64(elapsed))
	}
}

// schedule returns the time at which chunk may start.
func (s *scanner) schedule(chunk rangeset.Range) time.Duration {
	now, dueAt := s.volume.Now(), s.nextDueAt
	switch {
	case s.CoverRate > 0:
		dueAt += toDuration((chunk.First-s.Blocks.First)*block.Size, s.CoverRate)
	case s.ReadRate > 0:
		s.nextDueAt += toDuration(block.MaxChunkSize, s.ReadRate)
	case !s.IsUrgent && s.volume.HasActiveGuests():
		dueAt = s.Throttle.reserve(chunk.Count*block.Size, now)
	}
	return dueAt
}

func (s *scanner) reconcile(t *task.Task, chunk rangeset.Range) error {
	if s.IsCancelled() {
		return ErrCancelled
	}
	buffer := buffers.Get().(*chunkBuffer)
	job := s.Job
	job.Blocks, job.Buffer = chunk, buffer[:chunk.Count*block.Size]
	cost := computeCost(chunk.Count * block.Size)
	s.Throttle.addBacklog(cost)
	outcome, err := s.volume.Reconcile(t, job)
	s.Throttle.addBacklog(-cost)
	buffers.Put(buffer)
	s.statistics.ReadBytes.Add(chunk.Count * block.Size)
	s.statistics.CopiedBytes.Add(outcome.CopiedBlocks * block.Size)
	s.statistics.AddReports(outcome.Reports)
	if outcome.HasUnsynced {
		s.statistics.HasUnsynced.Store(true)
	}
	return err
}
