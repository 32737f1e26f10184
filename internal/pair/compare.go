package pair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"twindisk/internal/admin"
	"twindisk/internal/block"
	"twindisk/internal/divergence"
	"twindisk/internal/metadata"
	"twindisk/internal/rangeset"
	"twindisk/internal/replication"
	"twindisk/internal/scan"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// This file implements the commands `verify run` and `repair`.

const (
	// verifyParallelism is the number of volumes that `verify run` scans at once.
	verifyParallelism = 8
	// A secondary forwards `verify run` in slices, whose size adapts so that each takes
	// about sliceDuration. That is how it shows progress, and how soon it can cancel.
	sliceDuration              = 500 * time.Millisecond
	minSliceSize, maxSliceSize = 16 << 20, 4 << 30
)

// comparedPrefix states that `verify run` has compared a volume's blocks below end since a time.
type comparedPrefix struct {
	end   int64
	since time.Time
}

// compareRange scans a range, and marks earlier reports there as repaired if the copies now match.
func (p *Pair) compareRange(t *task.Task, s *session, v *volume, spec scan.Spec, statistics *scan.Statistics) error {
	startedAt := p.stampReport(p.options.WallClock())
	if err := p.scanVolume(t, s, v, spec, statistics); err != nil || s == nil || spec.Job.DryRun {
		return err
	}
	if _, unrepaired := p.log.Count(); unrepaired == 0 {
		return nil
	}
	resolve := func(first, end int64) {
		if first < end {
			resolution := wire.Resolution{Scope: admin.Scope{Volume: v.entry.Name, Offset: first * block.Size, Length: (end - first) * block.Size}, Before: startedAt}
			p.queueResolution(resolution)
			resolutionNotification.Send(s.Connection, resolution)
		}
	}
	open := slices.DeleteFunc(statistics.ListReports(), func(report divergence.Report) bool { return report.Repaired || report.Volume != v.entry.Name })
	slices.SortFunc(open, func(a, b divergence.Report) int { return int(a.FirstBlock - b.FirstBlock) })
	first := spec.Blocks.First
	for _, report := range open {
		resolve(first, min(report.FirstBlock, spec.Blocks.End()))
		first = max(first, report.FirstBlock+report.BlockCount)
	}
	resolve(first, spec.Blocks.End())
	return nil
}

// RunVerify compares the copies within scope at full speed. A secondary asks its primary.
func (p *Pair) RunVerify(t *task.Task, scope admin.Scope, operation Operation) (admin.ScanResult, error) {
	if s := p.session; !p.machine.IsPrimary() && s != nil && s.IsReady() {
		return p.scanScope(t, scope, operation, func(t *task.Task, part volumeRange, isCancelled func() bool, statistics *scan.Statistics) error {
			return p.forwardVerify(t, s, part, isCancelled, statistics)
		})
	}
	s, err := p.awaitComparable(t)
	if err != nil {
		return admin.ScanResult{}, err
	}
	job := replication.Job{Seed: p.options.Random.Uint64()}
	result, err := p.scanScope(t, scope, operation, func(t *task.Task, part volumeRange, isCancelled func() bool, statistics *scan.Statistics) error {
		startedAt := p.options.WallClock().UTC().Round(0)
		err := p.compareRange(t, s, part.volume, scan.Spec{Blocks: part.blocks, Job: job, IsCancelled: isCancelled}, statistics)
		if compared := &part.volume.compared; err == nil && part.blocks.First == 0 {
			*compared = comparedPrefix{part.blocks.End(), startedAt}
		} else if err == nil && part.blocks.First <= compared.end {
			compared.end = max(compared.end, part.blocks.End())
		}
		return err
	})
	if err == nil {
		p.restartCycleIfCovered(t, s)
	}
	return result, err
}

// forwardVerify has the primary compare part.
func (p *Pair) forwardVerify(t *task.Task, s *session, part volumeRange, isCancelled func() bool, statistics *scan.Statistics) error {
	offset, end := part.blocks.First*block.Size, part.blocks.End()*block.Size
	for size := int64(minSliceSize); offset < end; {
		if isCancelled() {
			return scan.ErrCancelled
		}
		startedAt, scope := p.Now(), admin.Scope{Volume: part.volume.entry.Name, Offset: offset, Length: min(size, end-offset)}
		reply, err := runVerifyProcedure.Call(t, s.Connection, scope)
		if err != nil {
			return err
		}
		statistics.CoveredBytes.Add(reply.CoveredBytes)
		statistics.ReadBytes.Add(reply.ReadBytes)
		statistics.AddReports(reply.Divergences)
		if offset += scope.Length; p.Now()-startedAt < sliceDuration {
			size = min(2*size, maxSliceSize)
		} else {
			size = max(size/2, minSliceSize)
		}
	}
	return nil
}

// restartCycleIfCovered counts the runs of `verify run` as a cycle once they cover every volume.
func (p *Pair) restartCycleIfCovered(t *task.Task, s *session) {
	since := p.options.WallClock().UTC().Round(0)
	for _, v := range p.volumes {
		if v.compared.end < v.entry.ReadySize/block.Size {
			return
		}
		if v.entry.ReadySize > 0 && v.compared.since.Before(since) {
			since = v.compared.since
		}
	}
	if !since.After(p.getVerifyStatus().OldestUncompared) {
		return
	}
	p.verify.cursor = metadata.VerifyCursor{CycleStart: since, PreviousStart: since}
	// The checkpoint stores the cursor on both nodes.
	if err := p.checkpoint(t, s, writtenVolumes); err != nil {
		s.Close(err)
	}
}

// Repair overwrites the other node's copy of the blocks that checksums cannot decide. It
// includes the blocks without a good copy only with spec.AcceptsLoss.
func (p *Pair) Repair(t *task.Task, spec admin.RepairSpec, operation Operation) (admin.ScanResult, error) {
	s, err := p.awaitComparable(t)
	if err != nil {
		return admin.ScanResult{}, err
	}
	job := replication.Job{Seed: p.options.Random.Uint64(), Chosen: &spec.Source, AcceptsLoss: spec.AcceptsLoss, DryRun: spec.DryRun}
	return p.scanScope(t, spec.Scope, operation, func(t *task.Task, part volumeRange, isCancelled func() bool, statistics *scan.Statistics) error {
		return p.compareRange(t, s, part.volume, scan.Spec{Blocks: part.blocks, Job: job, IsCancelled: isCancelled}, statistics)
	})
}

// awaitComparable returns the session of a serving primary that is in sync.
func (p *Pair) awaitComparable(t *task.Task) (*session, error) {
	if err := p.awaitServing(t); err != nil {
		return nil, err
	}
	if !p.waitFor(t, time.Second, p.machine.IsInSync) {
		return nil, errors.New("the copies can be compared only while the pair is in sync: see `twindisk status`")
	}
	return p.session, nil
}

// scanScope runs scanRange on each volume's part of scope, and returns once the reports are stored.
func (p *Pair) scanScope(t *task.Task, scope admin.Scope, operation Operation,
	scanRange func(t *task.Task, part volumeRange, isCancelled func() bool, statistics *scan.Statistics) error) (admin.ScanResult, error) {
	ranges, totalBytes, err := p.resolveScope(scope)
	if err != nil {
		return admin.ScanResult{}, err
	}
	startedAt, statistics := p.Now(), &scan.Statistics{}
	isCancelled, stop := p.watchOperation(operation, statistics, totalBytes)
	defer stop()
	err = task.ForEach(t, ranges, verifyParallelism, func(t *task.Task, part volumeRange) error {
		return scanRange(t, part, isCancelled, statistics)
	})
	p.awaitReports(t)
	if err != nil {
		return admin.ScanResult{}, fmt.Errorf("the scan stopped early, and `twindisk verify report` lists what it found: %w", err)
	}
	return admin.ScanResult{
		Divergences: statistics.ListReports(), CoveredBytes: statistics.CoveredBytes.Load(),
		ReadBytes: statistics.ReadBytes.Load(), Seconds: (p.Now() - startedAt).Seconds(),
	}, nil
}

type volumeRange struct {
	volume *volume
	blocks rangeset.Range
}

func (p *Pair) resolveScope(scope admin.Scope) (ranges []volumeRange, totalBytes int64, err error) {
	if scope.Volume == "" && scope != (admin.Scope{}) {
		return nil, 0, errors.New("an offset or a length needs a volume")
	}
	for _, v := range p.volumes {
		size := v.entry.ReadySize
		if size == 0 || scope.Volume != "" && scope.Volume != v.entry.Name {
			continue
		}
		if scope.Offset < 0 || scope.Length < 0 || scope.Offset >= size || scope.Length > size-scope.Offset {
			return nil, 0, fmt.Errorf("%d bytes at offset %d are outside volume %s, which has %d bytes", scope.Length, scope.Offset, v.entry.Name, size)
		}
		if scope.Length > 0 {
			size = scope.Offset + scope.Length
		}
		blocks := rangeset.Between(scope.Offset/block.Size, (size+block.Size-1)/block.Size)
		ranges, totalBytes = append(ranges, volumeRange{v, blocks}), totalBytes+blocks.Count*block.Size
	}
	if scope.Volume != "" && len(ranges) == 0 {
		return nil, 0, fmt.Errorf("volume %q does not exist, or is not ready", scope.Volume)
	}
	return ranges, totalBytes, nil
}
