package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/scan"
)

const (
	// retryDelay precedes the second attempt on a range. A connection that caused the failure has ended by then.
	retryDelay = 250 * time.Millisecond
	// A failing range is bisected until maxFailedScans scans have failed, or failed scans have taken maxFailedTime.
	maxFailedScans, maxFailedTime = 64, 10 * time.Second
	// A scan has stalled when stallCheckCount consecutive checks find no progress. One
	// check is not enough, because this process may have been paused.
	stallCheckInterval, stallCheckCount = 30 * time.Second, 2
	// failureLogInterval is the minimum time between two logged failures of a volume.
	failureLogInterval = time.Minute
)

var (
	errStalled       = fmt.Errorf("a scan of the volume has made no progress for at least %v", stallCheckCount*stallCheckInterval)
	errVolumeDeleted = errors.New("the volume was deleted")
	errVolumeOffline = errors.New("the volume has gone offline: see `twindisk status`")
	errNotServing    = errors.New("this node has stopped serving")
	errPeerConnected = errors.New("the peer has connected")
)

// comparison is one scan of a range.
type comparison struct {
	volume Volume
	// connection is nil for a check of the local copy.
	connection *peer.Connection
	spec       scan.Spec
	// hasFailedBefore means that a failure needs no second attempt.
	hasFailedBefore bool
	// total receives the reports, the bytes read and the time deferred. Its CoveredBytes counts only what was compared.
	total *scan.Statistics
	// onAttempt, unless it is nil, receives the statistics of each scan as it starts, and nil as it ends.
	onAttempt func(*scan.Statistics)
}

// comparer runs scans, and turns their outcomes into resolutions and reports.
type comparer struct {
	Options
	lifetime *task.Scope
	// stalledCounts has the number of abandoned scans that still run, by volume ID.
	stalledCounts map[uint64]int
	loggedAt      map[uint64]time.Duration
}

// failure is a range whose own scan has failed.
type failure struct {
	blocks rangeset.Range
	err    error
}

// compareOrReport compares what it can, and reports the rest as unverifiable. It returns the
// number of such blocks. An error means that the comparison was interrupted by a change of the
// node's state, which says nothing about the range.
func (c *comparer) compareOrReport(t *task.Task, job comparison) (failedBlockCount int64, err error) {
	scanErr := c.compareRange(t, job)
	if scanErr != nil && !job.hasFailedBefore && !errors.Is(scanErr, errStalled) && c.findInterruption(job) == nil {
		_ = c.lifetime.Sleep(t, retryDelay) // compareRange notices a stop.
		scanErr = c.compareRange(t, job)
	}
	if scanErr == nil {
		return 0, nil
	}
	var failedTime time.Duration
	failures := c.bisectFailure(t, job, failure{job.spec.Blocks, scanErr}, &failedTime)
	if len(failures) > 0 {
		// Bisection alone would end with the same ranges each time, however many good blocks they contain.
		index := c.Random.IntN(len(failures))
		failures = slices.Replace(failures, index, index+1, c.bisectFailure(t, job, failures[index], &failedTime)...)
	}
	if err := c.findInterruption(job); err != nil {
		return 0, err
	}
	var reports []divergence.Report
	for _, failed := range failures {
		failedBlockCount += failed.blocks.Count
		reports = append(reports, c.newUnverifiableReport(job.volume, failed.blocks))
	}
	if len(failures) > 0 {
		job.total.AddReports(reports)
		c.Reporter.AddReports(reports)
		c.logFailure(job.volume, failures[0], failedBlockCount)
	}
	return failedBlockCount, nil
}

func (c *comparer) newUnverifiableReport(volume Volume, blocks rangeset.Range) divergence.Report {
	return divergence.Report{Volume: volume.Name, Offset: blocks.First * block.Size, Length: blocks.Count * block.Size, Time: c.WallClock(), Cause: divergence.Unverifiable}
}

// bisectFailure scans the halves of the largest failed range, repeatedly, and returns the failures
// that remain. The order keeps one bad region from using up the attempts of the others. It
// adds the duration of the failed scans to failedTime.
func (c *comparer) bisectFailure(t *task.Task, job comparison, first failure, failedTime *time.Duration) []failure {
	failures := []failure{first}
	for failedCount := 0; len(failures) > 0 && failedCount < maxFailedScans && *failedTime < maxFailedTime; {
		largest := failures[0].blocks
		if largest.Count == 1 || c.stalledCounts[job.volume.ID] > 0 || c.findInterruption(job) != nil {
			break
		}
		failures = failures[1:]
		middle := largest.First + largest.Count/2
		for _, half := range []rangeset.Range{rangeset.Between(largest.First, middle), rangeset.Between(middle, largest.End())} {
			startedAt := c.Tasks.Now()
			job.spec.Blocks = half
			if err := c.compareRange(t, job); err != nil {
				failures = append(failures, failure{half, err})
				failedCount, *failedTime = failedCount+1, *failedTime+c.Tasks.Now()-startedAt
			}
		}
		slices.SortStableFunc(failures, func(a, b failure) int { return cmp.Compare(b.blocks.Count, a.blocks.Count) })
	}
	return failures
}

func (c *comparer) logFailure(volume Volume, first failure, blockCount int64) {
	if loggedAt, exists := c.loggedAt[volume.ID]; exists && c.Tasks.Now() < loggedAt+failureLogInterval {
		return
	}
	c.loggedAt[volume.ID] = c.Tasks.Now()
	c.Logger.Error("blocks cannot be verified", "volume", volume.Name, "first_block", first.blocks.First, "block_count", blockCount, "error", first.err)
}

// findInterruption returns why job cannot go on, or nil.
func (c *comparer) findInterruption(job comparison) error {
	state := c.Node.GetState()
	_, isListed := volumeList(c.Node.ListVolumes()).searchID(job.volume.ID)
	switch {
	case c.lifetime.Err() != nil:
		return c.lifetime.Err()
	case job.spec.IsCancelled != nil && job.spec.IsCancelled():
		return scan.ErrCancelled
	case job.connection != nil && job.connection.Err() != nil:
		return job.connection.Err()
	case job.connection == nil && state.Connection != nil:
		return errPeerConnected
	case !state.IsServing:
		return errNotServing
	case isListed:
		return nil
	}
	if _, isOffline := volumeList(c.Node.ListOfflineVolumes()).searchID(job.volume.ID); isOffline {
		return errVolumeOffline
	}
	return errVolumeDeleted
}

// compareRange runs one scan, and marks the earlier reports as repaired where it finds the copies good.
// In sync, it returns nil only if each block is settled or has an unrepaired report.
func (c *comparer) compareRange(t *task.Task, job comparison) error {
	if err := c.findInterruption(job); err != nil {
		return err
	}
	startedAt, statistics := c.Reporter.assignTime(c.WallClock()), &scan.Statistics{}
	if job.onAttempt != nil {
		job.onAttempt(statistics)
		defer job.onAttempt(nil)
	}
	err := c.scanUnlessStalled(t, job, statistics)
	reports := statistics.ListReports()
	job.total.AddReports(reports)
	job.total.ReadBytes.Add(statistics.ReadBytes.Load())
	job.total.DeferredTime.Add(statistics.DeferredTime.Load())
	unreported := &rangeset.Set{}
	if unsettled, isUnsettled := errors.AsType[*scan.UnsettledError](err); isUnsettled {
		unreported = removeReported(unsettled.Blocks, reports)
	} else if err != nil {
		return err
	}
	mayResolve := job.connection != nil && !job.spec.Job.DryRun
	// A resync compares such blocks again, and so does a sole node when a guest reads them.
	if mayResolve && !unreported.IsEmpty() && c.Node.GetState().IsInSync {
		return &scan.UnsettledError{Blocks: unreported}
	}
	job.total.CoveredBytes.Add(statistics.CoveredBytes.Load())
	if mayResolve && unreported.IsEmpty() {
		c.resolveGoodRanges(job, reports, startedAt)
	}
	return nil
}

// removeReported returns blocks without those of the reports that are not settled.
func removeReported(blocks *rangeset.Set, reports []divergence.Report) *rangeset.Set {
	for _, report := range reports {
		if !report.IsSettled() {
			blocks.Remove(rangeset.Range{First: report.FirstBlock, Count: report.BlockCount})
		}
	}
	return blocks
}

func (c *comparer) resolveGoodRanges(job comparison, reports []divergence.Report, startedAt time.Time) {
	first, end := job.spec.Blocks.First, job.spec.Blocks.End()
	for _, report := range reports { // They are sorted by offset.
		if !report.IsSettled() {
			c.Reporter.resolveRange(job.volume.Name, rangeset.Between(first, min(max(first, report.FirstBlock), end)), startedAt)
			first = min(max(first, report.FirstBlock+report.BlockCount), end)
		}
	}
	c.Reporter.resolveRange(job.volume.Name, rangeset.Between(first, end), startedAt)
}

// getMaxPause returns the longest time for which its rate can keep a scan from making progress.
func getMaxPause(spec scan.Spec) time.Duration {
	var seconds float64
	if spec.CoverRate > 0 {
		seconds = float64(spec.Blocks.Count*block.Size) / spec.CoverRate
	} else if spec.ReadRate > 0 {
		seconds = block.MaxChunkSize / spec.ReadRate
	}
	return time.Duration(seconds * float64(time.Second))
}

// scanUnlessStalled abandons a scan that makes no progress. Until that scan ends, the volume's other scans fail at once.
func (c *comparer) scanUnlessStalled(t *task.Task, job comparison, statistics *scan.Statistics) error {
	id, spec := job.volume.ID, job.spec
	if c.stalledCounts[id] > 0 {
		return errStalled
	}
	var isAbandoned atomic.Bool
	var isDone bool
	var ended task.Condition
	var scanErr error
	spec.IsCancelled = func() bool { return isAbandoned.Load() || job.spec.IsCancelled != nil && job.spec.IsCancelled() }
	c.Tasks.Go(func(t *task.Task) {
		scanErr, isDone = c.Node.ScanVolume(t, job.connection, id, spec, statistics), true
		if isAbandoned.Load() {
			c.stalledCounts[id]--
		}
		ended.Notify()
	})
	var lastProgress int64
	var idleCount int
	var checkProgress func()
	interval := stallCheckInterval + getMaxPause(spec)
	checkProgress = func() {
		progress := statistics.CoveredBytes.Load() + statistics.ReadBytes.Load() + statistics.DeferredTime.Load()
		if idleCount++; progress != lastProgress {
			lastProgress, idleCount = progress, 0
		}
		switch {
		case isDone:
		case idleCount < stallCheckCount:
			c.Tasks.After(interval, checkProgress)
		default:
			isAbandoned.Store(true)
			c.stalledCounts[id]++
			ended.Notify()
		}
	}
	c.Tasks.After(interval, checkProgress)
	t.WaitUntil(&ended, func() bool { return isDone || isAbandoned.Load() })
	if isAbandoned.Load() {
		return errStalled
	}
	return scanErr
}
