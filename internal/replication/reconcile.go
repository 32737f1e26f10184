package replication

import (
	"errors"

	"twindisk/internal/block"
	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/faultpoint"
	"twindisk/internal/membership"
	"twindisk/internal/rangeset"
	"twindisk/internal/recovery"
	"twindisk/internal/task"
	"twindisk/internal/wire"
	"twindisk/internal/writelog"
)

// Job asks the primary to compare up to wire.MaxBlockCount blocks on both nodes'
// media and to act on the differences. Verify, resync, repair and the recovery of a
// failed read are all jobs. The blocks are locked meanwhile, so no write can cause
// a false alarm or be overwritten with older data.
type Job struct {
	Blocks rangeset.Range
	// Buffer is aligned, and has room for the blocks.
	Buffer []byte
	Seed   uint64
	// LocalOnly checks the copy of a node that serves alone against its checksums and its log.
	LocalOnly bool
	// IsLastAttempt lets a resync pass the blocks that are unreadable, whose reads then fail on both nodes until they are repaired.
	IsLastAttempt bool
	// Origin, if set, is the source of every block, because only it holds the image that is being adopted.
	Origin *membership.Node
	// Chosen is the operator's source for the blocks that checksums cannot decide.
	Chosen *membership.Node
	// AcceptsLoss extends Chosen to the blocks without a good copy, whose content is then old or damaged.
	AcceptsLoss bool
	// DryRun changes and stores nothing.
	DryRun bool
	// isForGuest means that a guest waits for the content.
	isForGuest bool
}

// Outcome is the result of a Job.
type Outcome struct {
	Reports []divergence.Report
	// CopiedBlocks counts the blocks written to either node.
	CopiedBlocks int64
	// HasUnsynced means that some of the blocks still await a merge, possibly without a report.
	HasUnsynced bool
	// isReadable means that the job's buffer holds good content for every block.
	isReadable bool
}

// Reconcile runs job.
func (v *Volume) Reconcile(t *task.Task, job Job) (Outcome, error) {
	v.activeCount++
	defer v.endActivity()
	c, lock := v.caller, &lockOwner{}
	t.Await(func(resume func()) {
		lock.onGrant = resume
		v.locks.Lock(lock, job.Blocks)
	})
	defer v.locks.Unlock(lock)
	t.WaitUntil(&v.changed, func() bool { return !v.primary.isRestarting })
	if v.caller != c || job.LocalOnly != (c == nil) {
		return Outcome{}, errLinkLost
	}
	return v.reconcileLocked(t, job)
}

// reconciliation is the state of one running Job.
type reconciliation struct {
	volume *Volume
	job    Job
	// caller is nil on a node that serves alone.
	caller *caller
	// copies and sums are indexed from the job's first block. sums holds what both tables must contain.
	copies  [2][]recovery.Copy
	sums    []checksum.Sum
	outcome Outcome
}

// plan is what is done about a block. Adjacent blocks with equal plans are handled together.
type plan struct {
	recovery.Decision
	awaitsMerge, hasSum bool
	// isAssumption means that a sole node accepts content which fails its stored checksum, and so a guest's read.
	isAssumption bool
	// needsSums marks the sides whose tables must change.
	needsSums [2]bool
}

// plannedRun is adjacent blocks with one plan.
type plannedRun struct {
	plan
	blocks rangeset.Range
}

func (v *Volume) reconcileLocked(t *task.Task, job Job) (Outcome, error) {
	memory := scanMemories.Get().(*scanMemory)
	defer scanMemories.Put(memory)
	r := &reconciliation{volume: v, job: job, caller: v.caller, sums: memory.sums[:job.Blocks.Count]}
	if err := r.examine(t, memory); err != nil {
		return Outcome{}, err
	}
	runs := r.planRuns()
	if err := v.escalateMerge(t); err != nil {
		return Outcome{}, err
	}
	if err := r.keepOverwritten(t, runs); err != nil {
		return Outcome{}, err
	}
	r.storeProvisionalReports(t, runs)
	var err error
	isReadable := true
	for _, run := range runs {
		hasContent, runErr := r.executePlan(t, run.plan, run.blocks)
		if isReadable, err = isReadable && hasContent, errors.Join(err, runErr); isLinkError(err) {
			break
		}
	}
	if !job.DryRun {
		v.report(r.outcome.Reports)
	}
	r.outcome.HasUnsynced = v.unsynced.Overlaps(job.Blocks)
	r.outcome.isReadable = isReadable && !isLinkError(err)
	return r.outcome, err
}

func isLinkError(err error) bool { return errors.Is(err, ErrNoLink) }

// checkLink returns an error once the job may change nothing any more.
func (r *reconciliation) checkLink() error {
	if v := r.volume; v.caller != r.caller || r.caller == nil && !v.isStandalone() {
		return errLinkLost
	}
	return nil
}

func (r *reconciliation) examine(t *task.Task, memory *scanMemory) error {
	var group task.Group
	if r.caller != nil {
		group.Go(t, 1, func(t *task.Task) error {
			payload, err := r.caller.runCall(t, &peerCall{reply: memory.payload[:0]}, wire.Header{Type: wire.Examine, Blocks: r.job.Blocks, Argument: r.job.Seed}, nil, nil)
			if err == nil {
				r.copies[recovery.Peer], err = wire.DecodeCopies(memory.peer[:], payload, r.job.Blocks.Count)
			}
			return err
		})
	}
	r.copies[recovery.Local] = r.volume.Replica.Examine(t, r.job.Blocks, r.job.Buffer, r.job.Seed, &memory.local)
	err := group.Wait(t)
	if r.job.Blocks.Count*block.Size > block.BackgroundStepSize {
		t.AwaitIdle()
	}
	return errors.Join(err, r.checkLink())
}

func (r *reconciliation) getSide(node membership.Node) recovery.Side {
	return recovery.Side(node ^ r.volume.shared.Self)
}

func (r *reconciliation) collectEvidence(index int) recovery.Block {
	v := r.volume
	b := recovery.Block{
		IsAlone: r.caller == nil, AwaitsMerge: v.unsynced.Contains(r.job.Blocks.First + int64(index)),
		EraStart: v.Replica.GetPosition().GetEraStart(), IsLastAttempt: r.job.IsLastAttempt,
	}
	if r.job.Origin != nil {
		b.Origin = new(r.getSide(*r.job.Origin))
	}
	for side, copies := range r.copies {
		if copies != nil {
			b.Sides[side] = recovery.Evidence{Copy: copies[index], VolumeEvidence: v.evidence[side]}
		}
	}
	return b
}

func (r *reconciliation) planRuns() (runs []plannedRun) {
	for index := range r.job.Blocks.Count {
		next := r.planBlock(int(index))
		if last := len(runs) - 1; last >= 0 && runs[last].plan == next {
			runs[last].blocks.Count++
		} else {
			runs = append(runs, plannedRun{next, rangeset.Range{First: r.job.Blocks.First + index, Count: 1}})
		}
	}
	return runs
}

func (r *reconciliation) planBlock(index int) plan {
	b := r.collectEvidence(index)
	decision, sum := recovery.Decide(b)
	r.volume.damage.countDamage(&b, decision)
	isRefused := decision.Action == recovery.Reject || decision.Action == recovery.Retry
	if r.job.Chosen != nil && (decision.Action == recovery.Refer || isRefused && r.job.AcceptsLoss) {
		decision.Action, decision.Source, decision.KeepsOverwritten, decision.NamesOpposite = recovery.Overwrite, r.getSide(*r.job.Chosen), true, false
		sum = b.Sides[decision.Source].Actual
	}
	result := plan{Decision: decision, awaitsMerge: b.AwaitsMerge || b.Origin != nil, hasSum: sum != checksum.Unknown}
	stored := b.Sides[recovery.Local].Stored
	result.isAssumption = b.IsAlone && decision.Action == recovery.Keep && decision.Cause == divergence.UncleanRestart &&
		(stored != sum && stored != checksum.Unknown || faultpoint.IsActive("defer-report-of-readable-block"))
	for side, copies := range r.copies {
		if copies != nil && result.hasSum && decision.Action != recovery.Retry {
			isRejected := copies[index].Sets.Has(blockset.Rejected)
			result.needsSums[side] = copies[index].Stored != sum || isRejected != (decision.Action == recovery.Reject)
		}
	}
	r.sums[index] = sum
	return result
}

// executePlan handles blocks, and reports whether the buffer then holds their good content.
func (r *reconciliation) executePlan(t *task.Task, p plan, blocks rangeset.Range) (hasContent bool, err error) {
	v := r.volume
	isAccepted := p.Action == recovery.Keep && p.Cause == divergence.UncleanRestart
	switch {
	case r.job.DryRun:
		r.addReport(p.Decision, blocks, false)
		return false, nil
	case p.isAssumption && !r.job.isForGuest:
		// Until a guest reads it, a peer that returns may still supply a known version.
		v.unsynced.Remove(blocks)
		return false, nil
	case p.Action == recovery.Retry && p.awaitsMerge && !r.job.isForGuest:
		return false, nil
	case p.Action == recovery.Overwrite:
		hasContent, err = r.overwrite(t, p, blocks)
	default:
		hasContent = p.Action == recovery.Keep || p.Action == recovery.Refer && r.matchesLocalTable(blocks)
		err = r.storeSums(t, p, blocks, isAccepted && r.caller == nil)
		hasContent = hasContent && (err == nil || !p.awaitsMerge && !p.isAssumption)
	}
	if err == nil {
		err = r.checkLink()
	}
	if isLinkError(err) {
		return false, err
	}
	if errors.Is(err, errRetry) && p.awaitsMerge && r.job.Chosen == nil {
		return false, nil
	}
	r.addReport(p.Decision, blocks, err == nil && (p.Action == recovery.Overwrite || isAccepted))
	// Without a checksum, nothing would keep the peer from serving its copy after a failover.
	isOpen := p.Action == recovery.Retry || p.Action == recovery.Reject && !p.hasSum && !v.evidence[recovery.Peer].IsListed
	switch {
	case err != nil && !p.awaitsMerge && r.job.Chosen == nil:
		// The divergence is reported as unrepaired, and the scan goes on to the blocks after it.
		v.shared.Logger.Error("cannot repair a divergence", "volume", v.name, "first_block", blocks.First, "error", err)
		return hasContent, nil
	case err != nil || isOpen || !p.awaitsMerge:
	case r.caller == nil:
		v.markCertain(blocks, v.Replica.GetPosition())
	default:
		v.markCompared(blocks, 0)
	}
	return hasContent, err
}

// storeProvisionalReports precedes the repairs, which erase the evidence. If one is interrupted, its range is checked again.
func (r *reconciliation) storeProvisionalReports(t *task.Task, runs []plannedRun) {
	var reports []divergence.Report
	for _, run := range runs {
		isAccepted := run.Action == recovery.Keep && (!run.isAssumption || r.job.isForGuest)
		if run.Cause != "" && (run.Action == recovery.Overwrite || isAccepted) {
			reports = append(reports, r.newReport(run.Decision, run.blocks, false))
		}
	}
	if store := r.volume.shared.BeforeRepair; len(reports) > 0 && store != nil && !r.job.DryRun && !faultpoint.IsActive("repair-before-report") {
		store(t, reports)
	}
}

func (r *reconciliation) addReport(decision recovery.Decision, blocks rangeset.Range, isRepaired bool) {
	if decision.Cause != "" {
		r.outcome.Reports = append(r.outcome.Reports, r.newReport(decision, blocks, isRepaired))
	}
}

func (r *reconciliation) newReport(decision recovery.Decision, blocks rangeset.Range, isRepaired bool) divergence.Report {
	var damaged *membership.Node
	if decision.NamesOpposite {
		damaged = new(r.volume.shared.Self ^ membership.Node(decision.Source.GetOpposite()))
	}
	return r.volume.newReport(blocks, decision.Cause, damaged, isRepaired)
}

func (r *reconciliation) getCopies(side recovery.Side, blocks rangeset.Range) []recovery.Copy {
	return r.copies[side][blocks.First-r.job.Blocks.First:][:blocks.Count]
}

func (r *reconciliation) getSums(blocks rangeset.Range) []checksum.Sum {
	return r.sums[blocks.First-r.job.Blocks.First:][:blocks.Count]
}

func (r *reconciliation) matchesLocalTable(blocks rangeset.Range) bool {
	for _, found := range r.getCopies(recovery.Local, blocks) {
		if found.IsUnreadable || found.Actual != found.Stored {
			return false
		}
	}
	return true
}

// storeSums gives the decided checksums to each table that needs them.
func (r *reconciliation) storeSums(t *task.Task, p plan, blocks rangeset.Range, isAssumption bool) error {
	header, flags := wire.Header{Type: wire.SetSums, Blocks: blocks}, uint8(0)
	if p.Action == recovery.Reject {
		header.Flags = wire.Rejects | wire.FUA
	} else if isAssumption {
		flags = writelog.Assumes
	}
	for side, isNeeded := range p.needsSums {
		if isNeeded && (p.Action != recovery.Reject || !faultpoint.IsActive("keep-checksum-of-rejected-block")) {
			if err := r.write(t, recovery.Side(side), header, flags, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// sliceBlocks returns the part of buffer, which starts at block first, that holds blocks.
func sliceBlocks(buffer []byte, first int64, blocks rangeset.Range) []byte {
	return buffer[(blocks.First-first)*block.Size : (blocks.End()-first)*block.Size]
}
