// Package scan walks a volume and reconciles its blocks. Verify, resync and repair
// differ only in their Spec.
package scan

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/replication"
)

const (
	// mapBlocks bounds the range of one search for data.
	mapBlocks = 32 << 30 / block.Size
	// A search reads the checksums of its range. So that of a resync, which may soon be interrupted, doubles from firstMapBlocks.
	firstMapBlocks = 32 << 20 / block.Size
	// maxScanWeight bounds the chunks that one scan has in flight. With it, continuous verify keeps its pace on a disk that guests saturate.
	maxScanWeight = 64
	// pauseCheckInterval is how often a scan of a paused volume checks for the pause's end and for its own cancellation.
	pauseCheckInterval = 10 * time.Millisecond
)

// ErrCancelled ends a scan whose Spec.IsCancelled returned true.
var ErrCancelled = errors.New("the scan was cancelled")

// UnsettledError ends a scan that has visited all its blocks, and has left some without a verdict, a good copy or a successful repair.
type UnsettledError struct{ Blocks *rangeset.Set }

func (e *UnsettledError) Error() string {
	return fmt.Sprintf("%d blocks, starting with block %d, could not be read, compared or copied", e.Blocks.Count(), e.Blocks.FindRun(0, 1).First)
}

// IgnoreUnsettled returns err unless it is an UnsettledError. It is for a caller that finds those blocks again in its next Selection.
func IgnoreUnsettled(err error) error {
	if _, isUnsettled := errors.AsType[*UnsettledError](err); isUnsettled {
		return nil
	}
	return err
}

// Selection says which blocks a scan reads. It never reads holes that both nodes have.
type Selection uint8

// The kinds of Selection.
const (
	AllBlocks Selection = iota
	// UnsyncedBlocks are those that Volume.GetUnsynced returns.
	UnsyncedBlocks
	// UnsyncedHoles are those of them that are holes on this node, whose copies need no space on the peer.
	UnsyncedHoles
	// SharedHoles are the holes that both nodes have, which a scan settles without a read.
	SharedHoles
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
	// IsUrgent means that some blocks may have one good copy until the scan ends, so Pacer gives it a minimum rate.
	IsUrgent bool
	Pacer    *Pacer
	// IsCancelled runs on the volume's loop.
	IsCancelled func() bool
}

// Statistics sums up scans, which may run on different loops.
type Statistics struct {
	CoveredBytes, ReadBytes, CopiedBytes atomic.Int64
	// DeferredTime is the time.Duration by which the latest chunk was late, up to Spec.MaxDeferral.
	DeferredTime atomic.Int64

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

type scanner struct {
	Spec
	volume     *replication.Volume
	statistics *Statistics
	chunks     task.Group

	// truncations holds the reports of images that were found too short.
	truncations []divergence.Report
	// unsettled becomes UnsettledError.Blocks.
	unsettled rangeset.Set

	nextDueAt time.Duration
	// mapCount bounds the blocks of the next search for data.
	mapCount int64
	// weight is that of the chunks in flight, and finished announces the end of one.
	weight   float64
	finished task.Condition
	// progressAt dates the end of the latest chunk, or the start of the first one after it.
	progressAt time.Duration
	// unscreenedCount is the number of further chunks that skip Volume.Screen.
	unscreenedCount int
	// unreadCount is the number of further chunks with Job.ExpectsMissedWrites.
	unreadCount int
}

// Run scans volume on its own loop. When it returns nil, every selected block is settled: each
// reachable copy holds the content that stands. Any other block gives an UnsettledError, whether it is reported or not.
func Run(t *task.Task, volume *replication.Volume, spec Spec, statistics *Statistics) error {
	s := &scanner{Spec: spec, volume: volume, statistics: statistics, nextDueAt: volume.Now(), mapCount: mapBlocks}
	if spec.CoverRate == 0 && spec.ReadRate == 0 {
		s.MaxDeferral = math.MaxInt64
	}
	s.Blocks = spec.Blocks.Intersect(volume.GetBlocks())
	// A later link belongs to a session with a plan of its own.
	linkCount := volume.CountLinks()
	s.IsCancelled = func() bool { return volume.CountLinks() != linkCount || spec.IsCancelled() }
	var err error
	switch spec.Selection {
	case UnsyncedHoles:
		err = s.scanUnsyncedHoles(t)
	case UnsyncedBlocks:
		s.mapCount = firstMapBlocks
		err = s.scanSelected(t, volume.GetUnsynced)
	case DeferredBlocks:
		err = s.scanSelected(t, volume.GetDeferred)
	case AllBlocks, SharedHoles:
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
	if err != nil {
		return err
	}
	if spec.Selection != AllBlocks {
		// A hole may have stayed selected, and another scan may have deferred a block that this one has therefore skipped.
		s.addUnsettled(volume.GetUnsynced())
		s.addUnsettled(volume.GetDeferred())
	}
	if !s.unsettled.IsEmpty() {
		return &UnsettledError{Blocks: &s.unsettled}
	}
	return nil
}

func (s *scanner) addUnsettled(blocks *rangeset.Set) {
	var within rangeset.Set
	if blocks.Overlaps(s.Blocks) {
		within.Add(s.Blocks)
		within.RetainSet(blocks)
		s.unsettled.AddSet(&within)
	}
}

// repairTruncation reconciles all that a truncation has removed, also outside the scan's range.
func (s *scanner) repairTruncation(t *task.Task, truncation divergence.Report) error {
	var statistics Statistics
	blocks := rangeset.Range{First: truncation.FirstBlock, Count: truncation.BlockCount}
	err := Run(t, s.volume, Spec{Blocks: blocks, Job: s.Job, IsUrgent: s.IsUrgent, Pacer: s.Pacer, IsCancelled: s.IsCancelled}, &statistics)
	reports := statistics.ListReports()
	if err == nil && !slices.ContainsFunc(reports, func(report divergence.Report) bool { return !report.Repaired }) {
		reports = append(reports, s.volume.ReportRepair(truncation))
	}
	s.statistics.AddReports(reports)
	return IgnoreUnsettled(err) // The truncation's report stays unrepaired.
}

func (s *scanner) scanData(t *task.Task, blocks rangeset.Range) error {
	if err := s.volume.SettleZeroedHoles(t, blocks, s.Job); err != nil {
		return err
	}
	for position := blocks.First; position < blocks.End(); {
		if s.IsCancelled() {
			return ErrCancelled
		}
		grant := s.acquireGrant(t, 0, s.getDueTime(position))
		layout, err := s.volume.MapData(t, rangeset.Range{First: position, Count: min(blocks.End()-position, s.mapCount)}, s.Job.LocalOnly)
		s.mapCount = min(2*s.mapCount, mapBlocks)
		s.Pacer.Release(grant)
		if err != nil {
			return err
		}
		s.statistics.AddReports(layout.Reports)
		if origin := s.Job.Origin; origin != nil && slices.ContainsFunc(layout.Reports, func(report divergence.Report) bool { return *report.DamagedNode == *origin }) {
			return fmt.Errorf("%w: it was truncated", replication.ErrOriginChanged)
		}
		s.truncations = append(s.truncations, layout.Reports...)
		if s.Selection == SharedHoles {
			position = layout.Covered.End()
			continue
		}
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

// startChunk compares chunk in the background, once it is due and there is room.
func (s *scanner) startChunk(t *task.Task, chunk rangeset.Range) error {
	sizeBytes, dueAt := chunk.Count*block.Size, s.getDueTime(chunk.First)
	if s.ReadRate > 0 {
		s.nextDueAt += toDuration(max(sizeBytes, block.MaxChunkSize), s.ReadRate)
	}
	return s.startWork(t, sizeBytes, dueAt, func(t *task.Task) error { return s.compare(t, chunk) })
}

// startWork runs work on sizeBytes in the background, once it is due and there is room, unless earlier work has failed.
func (s *scanner) startWork(t *task.Task, sizeBytes int64, dueAt time.Duration, work func(t *task.Task) error) error {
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
		err := work(t)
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
	for s.volume.IsPaused() && !s.IsCancelled() { // The guests wait until the chunks in flight have ended.
		t.Sleep(pauseCheckInterval)
	}
	shouldGiveUp := func() bool {
		deferredTime := min(max(s.volume.Now()-dueAt, 0), s.MaxDeferral)
		s.statistics.DeferredTime.Store(int64(deferredTime))
		return deferredTime == s.MaxDeferral || s.IsCancelled()
	}
	if !shouldGiveUp() {
		grant = s.Pacer.Acquire(t, s.volume.Scheduler, sizeBytes, s.IsUrgent, shouldGiveUp)
		grant.plannedRate = max(s.CoverRate, s.ReadRate)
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
