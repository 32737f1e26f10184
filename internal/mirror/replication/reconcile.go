package replication

import (
	"cmp"
	"errors"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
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
	// IsLastAttempt defers the blocks that get no verdict, so that a resync can finish. Their reads fail on both nodes meanwhile.
	IsLastAttempt bool
	// Origin, if set, is the source of every block, because only it holds the image that is being adopted.
	Origin *block.NodeID
	// ChecksumsOrigin reads only the copy of Origin, which must be this node, and stores the checksums that it lacks.
	ChecksumsOrigin bool
	// Chosen is the operator's source for the blocks that checksums cannot decide.
	Chosen *block.NodeID
	// AcceptsLoss extends Chosen to the blocks without a good copy, whose content is then old or damaged.
	AcceptsLoss bool
	// OverwritesUnreadable lets AcceptsLoss replace a copy that cannot be read. Otherwise the job fails, and changes nothing.
	OverwritesUnreadable bool
	// ReadsBack has every copied block read back, and not only those of a report.
	ReadsBack bool
	// MayDecline ends the job with ErrSlowBlocks rather than keep Blocks locked during a series of slow reads.
	MayDecline bool
	// DryRun changes and stores nothing.
	DryRun bool
	// isForGuest means that a guest waits for the content.
	isForGuest bool
}

// ErrSlowBlocks ends a Job with MayDecline before it has changed anything. Each of its blocks then needs a Job of its own.
var ErrSlowBlocks = errors.New("a node has declined to examine slow blocks together")

// Outcome is the result of a Job.
type Outcome struct {
	Reports []divergence.Report
	// CopiedBlocks counts the blocks written to either node.
	CopiedBlocks int64
	// Unsettled holds the blocks that got no verdict, have no good copy, or were not repaired. Neither an error nor a report need say so.
	Unsettled []rangeset.Range
	// isReadable means that the job's buffer holds good content for every block.
	isReadable bool
	// hasFailedFetch means that the peer could not read a copy again, so another decision may choose the local one.
	hasFailedFetch bool
}

// Reconcile runs job.
func (v *Volume) Reconcile(t *task.Task, job Job) (Outcome, error) {
	v.activeCount++
	defer v.endActivity()
	c := v.caller
	defer v.locks.Unlock(v.lockForJob(t, job.Blocks))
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
	// missedDiscards is the result of findMissedDiscards.
	missedDiscards rangeset.Set
}

// plan is what is done about a block. Adjacent blocks with equal plans are handled together.
type plan struct {
	recovery.Decision
	// awaitsMerge means that the block is unsynced or deferred.
	awaitsMerge bool
	// acceptsLoss means that an operator has chosen a copy that is not good.
	acceptsLoss bool
	// needsSums marks the sides whose tables must change.
	needsSums [2]bool
	// keepErr is why the peer could not read the bytes that must be kept before they are overwritten.
	keepErr error
	// requiresKeeping is the result of recovery.Block.RequiresKeeping, and isPostponed means that the quarantine has refused those bytes.
	requiresKeeping, isPostponed bool
	isOfAcceptedImage            bool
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
	if job.ChecksumsOrigin {
		return r.storeOriginSums(t, memory)
	}
	if err := r.examine(t, memory); err != nil {
		return Outcome{}, err
	}
	if err := r.checkOrigin(); err != nil {
		return Outcome{}, err
	}
	r.missedDiscards = r.findMissedDiscards(t)
	runs := r.planRuns()
	if err := r.checkUnreadableTargets(runs); err != nil {
		return Outcome{}, err
	}
	if err := r.keepOverwritten(t, runs); err != nil {
		return Outcome{}, err
	}
	r.boundFragmentReports(t, runs)
	r.storeProvisionalReports(t, runs)
	var err error
	isReadable := true
	executeRun := func(t *task.Task, run plannedRun) error {
		hasContent, isSettled, runErr := r.executePlan(t, run.plan, run.blocks)
		if !isSettled {
			r.outcome.Unsettled = append(r.outcome.Unsettled, run.blocks)
		}
		isReadable, err = isReadable && hasContent, errors.Join(err, runErr)
		return nil
	}
	var copies task.Group
	for _, run := range runs {
		if len(runs) > 1 && run.isResyncCopy() && v.shared.tryAddExtraCopy() { // Each waits for the commit of its record, which they then share.
			copies.Go(t, len(runs), func(t *task.Task) error {
				defer v.shared.extraCopyCount.Add(-1)
				return executeRun(t, run)
			})
		} else {
			_ = executeRun(t, run)
		}
		if isLinkError(err) {
			break
		}
	}
	_ = copies.Wait(t) // err has their errors.
	if !job.DryRun {
		v.report(r.outcome.Reports)
	}
	r.outcome.isReadable = isReadable && !isLinkError(err)
	return r.outcome, err
}

// isResyncCopy reports that p only gives the peer a write that it has missed.
func (p plan) isResyncCopy() bool {
	return p.Action == recovery.Overwrite && p.Source == recovery.Local && p.Cause == "" && p.awaitsMerge && !p.isPostponed
}

// maxExtraCopies bounds Shared.extraCopyCount. The pacer counts each job as one write, and a guest's write queues behind these too.
const maxExtraCopies = wire.MaxBlockCount / 2

// tryAddExtraCopy increments extraCopyCount, unless that has reached maxExtraCopies.
func (s *Shared) tryAddExtraCopy() bool {
	if s.extraCopyCount.Add(1) <= maxExtraCopies {
		return true
	}
	s.extraCopyCount.Add(-1)
	return false
}

func isLinkError(err error) bool { return errors.Is(err, ErrNoLink) }

// checkLink returns an error once the job may change nothing any more. A replica learns of its rollback before the policy changes.
func (r *reconciliation) checkLink() error {
	if v := r.volume; v.caller != r.caller || r.caller == nil && (!v.isStandalone() || v.Replica.GetHealth().IsOutdated) {
		return errLinkLost
	}
	return nil
}

func (r *reconciliation) examine(t *task.Task, memory *scanMemory) (err error) {
	header := wire.Header{Type: wire.Examine, Blocks: r.job.Blocks, Argument: r.job.Seed}
	if r.job.MayDecline {
		header.Flags = wire.MayDecline
	}
	call := &peerCall{}
	if r.caller != nil {
		r.caller.beginCall(call, &header, nil, nil)
	}
	r.copies[recovery.Local] = r.volume.Replica.Examine(t, r.job.Blocks, r.job.Buffer, r.job.Seed, r.job.MayDecline, &memory.local)
	isDeclined := r.copies[recovery.Local] == nil
	if r.caller != nil {
		var payload []byte
		payload, err = r.caller.awaitCall(t, call, &header)
		if isDeclined = isDeclined || r.job.MayDecline && len(payload) == 0; err == nil && !isDeclined {
			r.copies[recovery.Peer], err = wire.DecodeCopies(memory.peer[:], payload, r.job.Blocks.Count)
		}
	}
	if err = errors.Join(err, r.checkLink()); err == nil && isDeclined {
		return ErrSlowBlocks
	}
	return err
}

// executePlan handles blocks, and reports whether the buffer then holds their good content, and whether every reachable copy does.
func (r *reconciliation) executePlan(t *task.Task, p plan, blocks rangeset.Range) (hasContent, isSettled bool, err error) {
	v := r.volume
	var readBackFailure divergence.Cause
	switch {
	case r.job.DryRun:
		r.addReport(p.Decision, blocks, false)
		return false, p.Action == recovery.Keep, nil
	case r.postponesAcceptance(p):
		v.unsynced.Remove(blocks)
		return false, false, nil
	case p.Action == recovery.Retry && r.caller != nil && v.unsynced.Overlaps(blocks) && !r.job.isForGuest && !r.job.IsLastAttempt:
		return false, false, nil // The resync tries again, and reports nothing yet.
	case p.isPostponed:
		hasContent, err = r.postponeRepair(t, p, blocks)
	case p.Action == recovery.Overwrite:
		hasContent, err = r.overwrite(t, p, blocks)
		if err == nil && (p.Cause != "" || r.job.ReadsBack) {
			readBackFailure, err = r.readBack(t, p.Source, blocks)
		}
	default:
		hasContent = p.Action == recovery.Keep || p.Action == recovery.Refer && r.matchesLocalTable(blocks)
		err = r.storeSums(t, p, blocks)
	}
	if err == nil {
		err = r.checkLink()
	}
	if isLinkError(err) {
		return false, false, err
	}
	r.outcome.hasFailedFetch = r.outcome.hasFailedFetch || errors.Is(err, errRetry)
	if errors.Is(err, errRetry) && p.awaitsMerge && r.job.Chosen == nil {
		return false, false, nil
	}
	if err == nil && p.acceptsLoss {
		p.Cause = divergence.AcceptedLoss
	}
	isSettled = err == nil && readBackFailure == "" && !p.isPostponed && (p.Action == recovery.Overwrite || p.Action == recovery.Keep)
	r.addReport(p.Decision, blocks, isSettled && !p.Cause.IsAcceptance())
	// The record of a failed repair explains the difference at the next attempt, whose plan then has no cause.
	if p.Action == recovery.Overwrite && (p.Cause == "" || p.Cause.IsAcceptance()) && (readBackFailure != "" || err != nil && !p.awaitsMerge) {
		failure := recovery.Decision{Cause: cmp.Or(readBackFailure, divergence.ChecksumMismatch)}
		failure.IsDamaged[p.Source.GetOpposite()] = true
		r.addReport(failure, blocks, false)
	}
	switch {
	case err != nil && !p.awaitsMerge && r.job.Chosen == nil:
		// The divergence is reported as unrepaired, and the scan goes on to the blocks after it.
		v.shared.Logger.Error("cannot repair a divergence", "volume", v.name, "first_block", blocks.First, "error", err)
		if r.caller != nil && r.hasMarked(blocks) {
			v.deferred.Add(blocks) // The failed write has voided the comparison that awaited a checkpoint.
		}
		return hasContent, false, nil
	case errors.Is(err, errLocalWrite) && r.mayFinishWithoutLocalCopy():
		return false, false, r.rejectUnwritable(t, p, blocks)
	case err != nil:
		// After a failover to a listed peer, the block might be decided otherwise, unless both copies are equal and good.
		isFinal := p.Action == recovery.Keep && p.Cause == "" || r.caller == nil || !v.evidence[recovery.Peer].IsListed && !r.mayReturnToLocalWrite(p, blocks)
		return hasContent && isFinal, false, err
	case p.awaitsMerge:
		r.finishComparison(p, blocks)
	}
	return hasContent, isSettled, nil
}

// mayReturnToLocalWrite reports that p takes the peer's content, and that this node would serve what an interrupted write has left once that peer is gone.
func (r *reconciliation) mayReturnToLocalWrite(p plan, blocks rangeset.Range) bool {
	isInterrupted := func(version recovery.Version) bool { return version.Outcome != recovery.Applied }
	return p.Source == recovery.Peer && slices.ContainsFunc(r.getCopies(recovery.Local, blocks), func(found recovery.Copy) bool {
		return slices.ContainsFunc(found.Versions, isInterrupted)
	})
}

// postponesAcceptance reports that a sole node leaves a torn write until a guest reads it. A peer that returns earlier may supply a known version.
func (r *reconciliation) postponesAcceptance(p plan) bool {
	return r.caller == nil && p.Cause == divergence.Unverified && !r.job.isForGuest
}

// finishComparison follows the execution of p for blocks that await a merge.
func (r *reconciliation) finishComparison(p plan, blocks rangeset.Range) {
	switch v := r.volume; {
	case p.Action != recovery.Retry && r.caller != nil:
		v.markCompared(blocks, 0)
	case p.Action != recovery.Retry:
		v.markCertain(blocks, v.Replica.GetPosition())
	case r.caller == nil:
		v.unsynced.Remove(blocks) // Each read decides the block again, unless it matches the table.
	case r.job.IsLastAttempt:
		v.unsynced.Remove(blocks)
		v.deferred.Add(blocks)
	}
}

// storeProvisionalReports precedes the repairs, which erase the evidence. If one is interrupted, its range is checked again.
func (r *reconciliation) storeProvisionalReports(t *task.Task, runs []plannedRun) {
	var reports []divergence.Report
	for _, run := range runs {
		if run.Cause != "" && (run.Action == recovery.Overwrite || run.Action == recovery.Keep) && !r.postponesAcceptance(run.plan) {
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
	if decision.HasMismatch {
		isDamaged := [2]bool{!decision.IsDamaged[recovery.Local], !decision.IsDamaged[recovery.Peer]}
		r.addReport(recovery.Decision{Cause: divergence.ChecksumMismatch, IsDamaged: isDamaged}, blocks, isRepaired)
	}
}

func (r *reconciliation) newReport(decision recovery.Decision, blocks rangeset.Range, isRepaired bool) divergence.Report {
	var damaged *block.NodeID
	if side := slices.Index(decision.IsDamaged[:], true); side >= 0 && !decision.IsDamaged[1-side] {
		damaged = new(r.volume.shared.Self ^ block.NodeID(side))
	}
	return r.volume.newReport(blocks, decision.Cause, damaged, isRepaired)
}

func (r *reconciliation) getCopies(side recovery.Side, blocks rangeset.Range) []recovery.Copy {
	return r.copies[side][blocks.First-r.job.Blocks.First:][:blocks.Count]
}

func (r *reconciliation) getSums(blocks rangeset.Range) []checksum.Sum {
	return r.sums[blocks.First-r.job.Blocks.First:][:blocks.Count]
}

// hasMarked reports that either node had one of blocks in a marked region when it examined them.
func (r *reconciliation) hasMarked(blocks rangeset.Range) bool {
	copies := slices.Concat(r.getCopies(recovery.Local, blocks), r.getCopies(recovery.Peer, blocks))
	return slices.ContainsFunc(copies, func(found recovery.Copy) bool { return found.Sets.Has(blockset.Unresolved) })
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
func (r *reconciliation) storeSums(t *task.Task, p plan, blocks rangeset.Range) error {
	header, flags := wire.Header{Type: wire.SetSums, Blocks: blocks}, uint8(0)
	if p.Action == recovery.Reject || p.Action == recovery.Retry {
		header.Flags = wire.Rejects | wire.FUA
	} else if p.Cause == divergence.Unverified || p.acceptsLoss {
		header.Flags = wire.FUA // A guest may read the content at once, and a later recovery might not accept it again.
		if r.caller == nil {
			flags = writelog.Assumes
		}
	}
	for side, isNeeded := range p.needsSums {
		if isNeeded && (p.Action != recovery.Reject || !faultpoint.IsActive("keep-checksum-of-rejected-block")) {
			sideHeader := header
			if p.HasMissedWrite[side] {
				sideHeader.Flags |= wire.Postpones
			}
			if p.MayLackWrite[side] && r.volume.lostBlocks != nil && r.volume.hasSurvivingCopy {
				sideHeader.Flags |= wire.LacksAcknowledged
			}
			if err := r.write(t, recovery.Side(side), sideHeader, flags, nil); err != nil {
				return err
			}
		}
	}
	return r.storeFallbacks(t, p, blocks)
}

// storeFallbacks follows the rejection of good copies, and records their checksums. It changes r.sums.
func (r *reconciliation) storeFallbacks(t *task.Task, p plan, blocks rangeset.Range) error {
	side := slices.Index(p.NeedsFallback[:], true)
	if side < 0 || !p.needsSums[side] {
		return nil
	}
	for index, found := range r.getCopies(recovery.Side(side), blocks) {
		if p.HasAwaitedFallback {
			r.getSums(blocks)[index] = r.getCopies(recovery.Side(side).GetOpposite(), blocks)[index].GetNewestSum()
		} else if !p.HasTornFallback {
			r.getSums(blocks)[index] = found.Actual
		}
	}
	return r.write(t, recovery.Side(side), wire.Header{Type: wire.SetSums, Blocks: blocks, Flags: wire.Postpones | wire.FUA}, 0, nil)
}

// sliceBlocks returns the part of buffer, which starts at block first, that holds blocks.
func sliceBlocks(buffer []byte, first int64, blocks rangeset.Range) []byte {
	return buffer[(blocks.First-first)*block.Size : (blocks.End()-first)*block.Size]
}
