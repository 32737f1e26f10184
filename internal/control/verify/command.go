package verify

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/mirror/scan"
)

// This file implements the commands `verify run` and `repair`.

const (
	// commandParallelism is the number of volumes that a command scans at once.
	commandParallelism = 8
	// A secondary forwards `verify run` in slices, whose size adapts so that each takes
	// about sliceDuration. That is how it shows progress, and how soon it can cancel.
	// The primary scans slices of maxSliceSize, which bounds what a failure repeats.
	sliceDuration              = 500 * time.Millisecond
	minSliceSize, maxSliceSize = 16 << 20, 4 << 30
	// stateTimeout is how long a command waits for the state that it needs.
	stateTimeout, statePollInterval = time.Second, 20 * time.Millisecond
)

var (
	runProcedure = peer.Procedure[admin.Scope, admin.ScanResult]{Name: "verify.run", IsLarge: true}

	errNotInSync    = errors.New("the copies can be compared only while the pair is in sync: see `twindisk status`")
	errNotConnected = errors.New("a repair without --accept-loss requires a connection to the peer: see `twindisk status`")
)

// comparedPrefix states that `verify run` has compared a volume's blocks below end since a time.
type comparedPrefix struct {
	end   int64
	since time.Time
}

// Run compares the copies within scope at full speed. A secondary asks its primary. A range
// that cannot be compared is reported as unverifiable, and is no error.
func (s *Scheduler) Run(t *task.Task, scope admin.Scope, operation admin.Operation) (admin.ScanResult, error) {
	if state := s.node.GetState(); !state.IsPrimary && state.Connection.IsReady() {
		return s.scanScope(t, scope, operation, func(t *task.Task, part comparison) error { return s.forwardRun(t, state.Connection, part) })
	}
	connection, err := s.awaitState(t, func(state State) bool { return state.IsInSync && state.Connection != nil }, errNotInSync)
	if err != nil {
		return admin.ScanResult{}, err
	}
	job := replication.Job{Seed: s.options.Random.Uint64()}
	result, err := s.scanScope(t, scope, operation, func(t *task.Task, part comparison) error {
		part.connection, part.spec.Job = connection, job
		return s.compareSlices(t, part)
	})
	if err == nil {
		s.restartCycleIfCovered(t, connection)
	}
	return result, err
}

func (s *Scheduler) handleRun(t *task.Task, c *peer.Connection, scope admin.Scope) (admin.ScanResult, error) {
	if !s.node.GetState().IsPrimary {
		return admin.ScanResult{}, errors.New("neither node is the primary")
	}
	result, err := s.Run(t, scope, admin.Operation{IsCancelled: func() bool { return c.Err() != nil }})
	s.commandCount.Add(1) // The command's next slice may follow.
	s.options.Tasks.After(sliceDuration, func() { s.commandCount.Add(-1) })
	return result, err
}

func (s *Scheduler) compareSlices(t *task.Task, part comparison) error {
	for remaining := part.spec.Blocks; remaining.Count > 0; remaining = rangeset.Between(part.spec.Blocks.End(), remaining.End()) {
		startedAt := s.options.getWallTime()
		part.spec.Blocks = rangeset.Range{First: remaining.First, Count: min(remaining.Count, maxSliceSize/block.Size)}
		failedBlockCount, err := s.comparer.compareOrReport(t, part)
		if errors.Is(err, errVolumeDeleted) {
			return nil
		}
		if err != nil {
			return err
		}
		switch prefix := s.compared[part.volume.ID]; {
		case failedBlockCount > 0:
		case remaining.First == 0:
			s.compared[part.volume.ID] = comparedPrefix{part.spec.Blocks.End(), startedAt}
		case remaining.First <= prefix.end:
			s.compared[part.volume.ID] = comparedPrefix{max(prefix.end, part.spec.Blocks.End()), prefix.since}
		}
	}
	return nil
}

// forwardRun has the primary compare part.
func (s *Scheduler) forwardRun(t *task.Task, c *peer.Connection, part comparison) error {
	offset, end := part.spec.Blocks.First*block.Size, part.spec.Blocks.End()*block.Size
	for size := int64(minSliceSize); offset < end; {
		if part.spec.IsCancelled() {
			return scan.ErrCancelled
		}
		startedAt, scope := s.options.Tasks.Now(), admin.Scope{Volume: part.volume.Name, Offset: offset, Length: min(size, end-offset)}
		reply, err := runProcedure.Call(t, c, scope)
		if err != nil {
			return err
		}
		part.total.CoveredBytes.Add(reply.CoveredBytes)
		part.total.ReadBytes.Add(reply.ReadBytes)
		part.total.AddReports(reply.Divergences)
		// A failure takes the same time for any size.
		if offset += scope.Length; s.options.Tasks.Now()-startedAt < sliceDuration || reply.CoveredBytes < scope.Length {
			size = min(2*size, maxSliceSize)
		} else {
			size = max(size/2, minSliceSize)
		}
	}
	return nil
}

// restartCycleIfCovered counts the runs of `verify run` as a cycle once they cover every volume.
func (s *Scheduler) restartCycleIfCovered(t *task.Task, c *peer.Connection) {
	if len(s.node.ListOfflineVolumes()) > 0 {
		return
	}
	since := s.options.getWallTime()
	for _, volume := range s.node.ListVolumes() {
		prefix := s.compared[volume.ID]
		if prefix.end < volume.BlockCount {
			return
		}
		if prefix.since.Before(since) {
			since = prefix.since
		}
	}
	if since.After(s.GetStatus().OldestUncompared) {
		s.SetCursor(metadata.VerifyCursor{CycleStart: since, PreviousStart: since})
		s.node.StoreCursor(t, c)
	}
}

// Repair overwrites the other node's copy of the blocks that checksums cannot decide. It includes the
// blocks without a good copy only with spec.AcceptsLoss. It also runs during a resync, which such blocks can hold up.
// A node that serves alone can only accept the loss of its own blocks.
func (s *Scheduler) Repair(t *task.Task, spec admin.RepairSpec, operation admin.Operation) (admin.ScanResult, error) {
	connection, err := s.awaitState(t, func(state State) bool {
		if state.Connection == nil {
			return spec.AcceptsLoss
		}
		return state.Connection.IsReady()
	}, errNotConnected)
	if err != nil {
		return admin.ScanResult{}, err
	}
	job := replication.Job{Seed: s.options.Random.Uint64(), Chosen: &spec.Source, AcceptsLoss: spec.AcceptsLoss, DryRun: spec.DryRun}
	job.LocalOnly, job.OverwritesUnreadable = connection == nil, spec.OverwritesUnreadable
	return s.scanScope(t, spec.Scope, operation, func(t *task.Task, part comparison) error {
		part.connection, part.spec.Job = connection, job
		return s.comparer.compareRange(t, part)
	})
}

// awaitState returns the connection, or nil, of a serving primary whose state is accepted, or else timeoutErr.
func (s *Scheduler) awaitState(t *task.Task, accepts func(State) bool, timeoutErr error) (*peer.Connection, error) {
	if err := s.node.AwaitServing(t); err != nil {
		return nil, err
	}
	for deadline := s.options.Tasks.Now() + stateTimeout; s.options.Tasks.Now() < deadline; t.Sleep(statePollInterval) {
		if state := s.node.GetState(); accepts(state) {
			return state.Connection, nil
		}
	}
	return nil, timeoutErr
}

// scanScope runs scanPart on each volume's part of scope, also after one has failed, and returns once the reports are stored.
func (s *Scheduler) scanScope(t *task.Task, scope admin.Scope, operation admin.Operation, scanPart func(*task.Task, comparison) error) (admin.ScanResult, error) {
	offlineVolumes := s.node.ListOfflineVolumes()
	parts, totalBytes, err := resolveScope(slices.Concat(s.node.ListVolumes(), offlineVolumes), scope)
	if err != nil {
		return admin.ScanResult{}, err
	}
	startedAt, total, attempts := s.options.Tasks.Now(), &scan.Statistics{}, map[uint64]*scan.Statistics{}
	isCancelled, stop := operation.Watch(s.options.Tasks, func() admin.Progress {
		progress := admin.Progress{Done: total.CoveredBytes.Load(), Total: totalBytes}
		for _, attempt := range attempts {
			if attempt != nil {
				progress.Done += attempt.CoveredBytes.Load()
			}
		}
		return progress
	})
	defer stop()
	s.commandCount.Add(1)
	defer s.commandCount.Add(-1)
	_ = task.ForEach(t, parts, commandParallelism, func(t *task.Task, part comparison) error {
		if slices.Contains(offlineVolumes, part.volume) {
			// The status names the volume, so no report is stored.
			total.AddReports([]divergence.Report{s.comparer.newUnverifiableReport(part.volume, part.spec.Blocks)})
			return nil
		}
		part.total, part.spec.IsCancelled = total, isCancelled
		part.onAttempt = func(attempt *scan.Statistics) { attempts[part.volume.ID] = attempt }
		if partErr := scanPart(t, part); partErr != nil && err == nil {
			err = fmt.Errorf("the scan of volume %s stopped early, and `twindisk verify report` lists what it found: %w", part.volume.Name, partErr)
		}
		return nil
	})
	s.options.Reporter.AwaitStored(t)
	if err != nil {
		return admin.ScanResult{}, err
	}
	return admin.ScanResult{
		Divergences: total.ListReports(), CoveredBytes: total.CoveredBytes.Load(),
		ReadBytes: total.ReadBytes.Load(), Seconds: (s.options.Tasks.Now() - startedAt).Seconds(),
	}, nil
}

// resolveScope returns comparisons with only a volume and blocks.
func resolveScope(volumes []Volume, scope admin.Scope) (parts []comparison, totalBytes int64, err error) {
	if scope.Volume == "" && scope != (admin.Scope{}) {
		return nil, 0, errors.New("an offset or a length needs a volume")
	}
	for _, volume := range volumes {
		size := volume.BlockCount * block.Size
		if scope.Volume != "" && scope.Volume != volume.Name {
			continue
		}
		if scope.Offset < 0 || scope.Length < 0 || scope.Offset >= size || scope.Length > size-scope.Offset {
			return nil, 0, fmt.Errorf("%d bytes at offset %d are outside volume %s, which has %d bytes", scope.Length, scope.Offset, volume.Name, size)
		}
		if scope.Length > 0 {
			size = scope.Offset + scope.Length
		}
		blocks := rangeset.Between(scope.Offset/block.Size, (size+block.Size-1)/block.Size)
		parts, totalBytes = append(parts, comparison{volume: volume, spec: scan.Spec{Blocks: blocks}}), totalBytes+blocks.Count*block.Size
	}
	if scope.Volume != "" && len(parts) == 0 {
		return nil, 0, admin.Errorf(admin.NotFound, "volume %q does not exist, or is not ready", scope.Volume)
	}
	return parts, totalBytes, nil
}
