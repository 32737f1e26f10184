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
	"twindisk/internal/mirror/recovery"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
)

// decisionParallelism bounds the concurrent decisions that precede writes.
const decisionParallelism = 16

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
	// IsLastAttempt rejects or defers the blocks that get no verdict, so that a resync can finish. Their reads fail on both nodes meanwhile.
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
	// ExpectsMissedWrites spares the peer its read, where that could only show a copy to be needless.
	ExpectsMissedWrites bool
	// DryRun changes and stores nothing.
	DryRun bool
	// isForGuest means that a guest waits for the content.
	isForGuest bool
	// precedesWrite means that a write will replace the blocks, so none may keep an open record.
	precedesWrite bool
	// settlesHoles restricts the job to the holes under open zeroings. It reads no block, so it needs no Buffer, and may have any size.
	settlesHoles bool
}

// ErrSlowBlocks ends a Job with MayDecline before it has changed anything. Each of its blocks then needs a Job of its own.
var ErrSlowBlocks = errors.New("a node has declined to examine slow blocks together")

// Outcome is the result of a Job.
type Outcome struct {
	Reports []divergence.Report
	// CopiedBlocks counts the blocks written to either node.
	CopiedBlocks int64
	// HasSkippedPeerRead means that the blocks were copied even if the peer had them.
	HasSkippedPeerRead bool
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
	roles  [2]recovery.PeerRole
	// copies and sums are indexed by side, and from the job's first block. sums holds the checksums of the settlements.
	copies  [2][]replica.Copy
	sums    [2][]checksum.Sum
	outcome Outcome
	// missedDiscards is the result of findMissedDiscards.
	missedDiscards rangeset.Set
	// hasAcceptedLoss means that an operator has accepted the loss of one of the blocks.
	hasAcceptedLoss bool
}

// errNoSource ends a job on a volume of which neither replica is known to be current.
var errNoSource = errors.New("no node is known to hold the volume's latest writes")

func (v *Volume) reconcileLocked(t *task.Task, job Job) (Outcome, error) {
	r := &reconciliation{volume: v, job: job, caller: v.caller, roles: v.getRoles(&job)}
	if job.settlesHoles {
		return Outcome{}, r.settleHoles(t)
	}
	memory := scanMemories.Get().(*scanMemory)
	defer scanMemories.Put(memory)
	r.sums = [2][]checksum.Sum{memory.sums[local][:job.Blocks.Count], memory.sums[remote][:job.Blocks.Count]}
	if job.ChecksumsOrigin {
		return r.storeOriginSums(t, memory)
	}
	if r.roles[r.getAuthority()] != recovery.PeerListed {
		return Outcome{}, errNoSource
	}
	if err := r.eraseUninitialized(t); err != nil {
		return Outcome{}, err
	}
	if err := r.examine(t, memory); err != nil {
		return Outcome{}, err
	}
	if err := r.checkOrigin(); err != nil {
		return Outcome{}, err
	}
	r.missedDiscards = r.findMissedDiscards(t)
	if v.caller != r.caller && !faultpoint.IsActive("plan-after-end-of-link") {
		return Outcome{}, errLinkLost // The plans need the link's set of unsynced blocks.
	}
	r.hasAcceptedLoss = r.caller != nil && r.overlapsAcceptedLoss()
	runs := r.planRuns()
	if !slices.ContainsFunc(runs, func(run plannedRun) bool { return run.hasVolatileSource }) { // Such a run fails its source itself.
		if err := r.excludeUnsyncedImage(); err != nil {
			return Outcome{}, err
		}
	}
	if err := cmp.Or(r.checkVolatileCopies(runs), r.checkUnreadableTargets(runs)); err != nil {
		return Outcome{}, err
	}
	if err := r.markUnrecordedChanges(t, runs); err != nil {
		return Outcome{}, err
	}
	if err := r.keepOverwritten(t, runs); err != nil {
		return Outcome{}, err
	}
	r.boundFragmentReports(t, runs)
	r.storeProvisionalReports(t, runs)
	err := r.executeRuns(t, runs)
	if !job.DryRun {
		v.report(r.outcome.Reports)
	}
	return r.outcome, err
}

func (r *reconciliation) executeRuns(t *task.Task, runs []plannedRun) (err error) {
	isReadable, shared := true, r.volume.shared
	executeRun := func(t *task.Task, run plannedRun) {
		hasContent, isSettled, runErr := r.executePlan(t, run)
		if !isSettled {
			r.outcome.Unsettled = append(r.outcome.Unsettled, run.blocks)
		}
		isReadable, err = isReadable && hasContent, errors.Join(err, runErr)
	}
	var copies task.Group
	for _, run := range runs {
		if len(runs) > 1 && run.isMissedWrite() && run.source == local && shared.tryAddExtraCopy() { // Their settlements then share a batch.
			copies.Go(t, len(runs), func(t *task.Task) error {
				defer shared.extraCopyCount.Add(-1)
				executeRun(t, run)
				return nil
			})
		} else {
			executeRun(t, run)
		}
		if isLinkError(err) {
			break
		}
	}
	_ = copies.Wait(t) // err has their errors.
	r.outcome.isReadable = isReadable && !isLinkError(err)
	return err
}

// isMissedWrite reports that p only gives one side a write that it has missed.
func (p plan) isMissedWrite() bool { return p.needsCopy && p.cause == "" && p.isUnsynced }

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

// checkLink returns an error once the job may change nothing any more.
func (r *reconciliation) checkLink() error {
	if v := r.volume; v.caller != r.caller || r.caller == nil && !v.isStandalone() {
		return errLinkLost
	}
	return nil
}

// examine is Replica.Examine, whose mismatches start a check of the whole image.
func (v *Volume) examine(t *task.Task, blocks rangeset.Range, buffer []byte, seed uint64, mayDecline bool, memory *scanMemory) []replica.Copy {
	copies := v.Replica.Examine(t, blocks, buffer, seed, mayDecline, &memory.local)
	if v.IsCurrent() { // Otherwise the resync reads all of it.
		v.ImageCheck.NoteExamined(blocks, copies)
	}
	return copies
}

func (r *reconciliation) examine(t *task.Task, memory *scanMemory) (err error) {
	header := wire.Header{Type: wire.Examine, Blocks: r.job.Blocks, Argument: r.job.Seed}
	if r.job.MayDecline {
		header.Flags = wire.MayDecline
	}
	call, defersPeerRead := &peerCall{}, r.maySkipPeerRead()
	if r.caller != nil && !defersPeerRead {
		r.caller.beginCall(call, &header, nil, nil)
	}
	r.copies[local] = r.volume.examine(t, r.job.Blocks, r.job.Buffer, r.job.Seed, r.job.MayDecline, memory)
	isDeclined := r.copies[local] == nil
	if defersPeerRead && !isDeclined && r.trySkipPeerRead(memory) {
		return r.checkLink()
	} else if defersPeerRead {
		r.caller.beginCall(call, &header, nil, nil)
	}
	if r.caller != nil {
		var payload []byte
		payload, err = r.caller.awaitCall(t, call, &header)
		if isDeclined = isDeclined || r.job.MayDecline && len(payload) == 0; err == nil && !isDeclined {
			r.copies[remote], err = wire.DecodeCopies(memory.peer[:], payload, r.job.Blocks.Count)
		}
	}
	if err = errors.Join(err, r.checkLink()); err == nil && isDeclined {
		return ErrSlowBlocks
	}
	return err
}

// executePlan reports whether the buffer then holds the good content of the blocks of run, and whether every reachable copy does.
func (r *reconciliation) executePlan(t *task.Task, run plannedRun) (hasContent, isSettled bool, err error) {
	switch {
	case r.job.DryRun:
		r.addReport(run, false)
		return false, run.verdict == useSource && !run.needsCopy, nil
	case run.verdict == postpone && r.volume.comparison.unsynced.Overlaps(run.blocks) && !r.job.isForGuest && !r.job.IsLastAttempt:
		return false, false, nil // The resync tries again, and reports nothing yet.
	}
	hasContent, readBackFailure, err := r.applyPlan(t, run)
	if err == nil {
		err = r.checkLink()
	}
	if isLinkError(err) {
		return false, false, err
	}
	r.outcome.hasFailedFetch = r.outcome.hasFailedFetch || errors.Is(err, errRetry)
	if errors.Is(err, errRetry) && run.isUnsynced && r.job.Chosen == nil {
		return false, false, nil
	}
	if err == nil && run.acceptsLoss {
		run.cause = divergence.AcceptedLoss
	}
	isSettled = err == nil && readBackFailure == "" && run.verdict == useSource
	r.addReport(run, isSettled && !run.cause.IsAcceptance())
	if readBackFailure != "" && (run.cause == "" || run.cause.IsAcceptance()) {
		failure := plannedRun{plan: plan{cause: readBackFailure}, blocks: run.blocks}
		failure.isDamaged[run.source.getOpposite()] = true
		r.addReport(failure, false)
	}
	if err != nil {
		return hasContent && !run.isOpen, false, r.handleFailedPlan(t, run, err)
	}
	r.finishComparison(run)
	return hasContent, isSettled, nil
}

// handleFailedPlan returns err, unless the job can go on without the repair of run, whose report stays unrepaired.
func (r *reconciliation) handleFailedPlan(t *task.Task, run plannedRun, err error) error {
	v := r.volume
	switch isLocalFailure := errors.Is(err, errLocalWrite); {
	case r.job.Chosen != nil:
		return err
	case run.isOpen && isImageFailure(err) && r.mayKeepRecordsOpen(IsNoSpace(err)):
		r.deferBlocks(run.blocks)
		return nil
	case !run.isUnsynced:
		v.shared.Logger.Error("cannot repair a divergence", "volume", v.name, "first_block", run.blocks.First, "error", err)
		return nil
	case isLocalFailure && !v.policy.IsSoleAuthority:
		v.failDisk(err)
	case isLocalFailure && run.needsCopy && !run.isOpen && r.getAuthority() == local:
		// This node cannot be excluded until the peer is listed, so the resync must finish. The local table rejects the local copy.
		if run.needsSettlement[remote] {
			if err := r.settle(t, remote, run, nil); err != nil {
				return err
			}
		}
		r.finishComparison(run)
		return nil
	}
	return err
}

// finishComparison follows the execution of run.
func (r *reconciliation) finishComparison(run plannedRun) {
	if r.checkLink() != nil || r.caller == nil || !run.isUnsynced {
		return
	}
	if run.verdict != postpone || !run.isOpen {
		r.volume.comparison.peerOpen.Remove(run.blocks)
	}
	// A rejection gives both nodes the same checksum. The block must not stay dirty, which shows service alone.
	if run.verdict != postpone {
		r.volume.markCompared(run.blocks, false)
	}
	awaitsSource := run.verdict == reject && run.cause == divergence.ReadError && run.isDamaged[r.getAuthority()]
	if awaitsSource || run.verdict == postpone && r.job.IsLastAttempt && run.isOpen {
		r.deferBlocks(run.blocks)
	}
}

// deferBlocks lets the resync finish while blocks keep their open records.
func (r *reconciliation) deferBlocks(blocks rangeset.Range) {
	if c := &r.volume.comparison; r.checkLink() == nil {
		c.unsynced.Remove(blocks)
		c.deferred.Add(blocks)
	}
}

// IsNoSpace reports that err, of either node, means a full disk.
func IsNoSpace(err error) bool {
	return store.IsNoSpace(err) || errors.Is(err, block.ErrNoSpace)
}

// storeProvisionalReports precedes the repairs, which erase the evidence. If one is interrupted, its range is checked again.
func (r *reconciliation) storeProvisionalReports(t *task.Task, runs []plannedRun) {
	var reports []divergence.Report
	for _, run := range runs {
		if run.cause != "" && run.verdict == useSource {
			reports = append(reports, r.newReport(run, false))
		}
	}
	if store := r.volume.shared.BeforeRepair; len(reports) > 0 && store != nil && !r.job.DryRun && !faultpoint.IsActive("repair-before-report") {
		store(t, reports)
	}
}

func (r *reconciliation) addReport(run plannedRun, isRepaired bool) {
	if run.cause != "" {
		r.outcome.Reports = append(r.outcome.Reports, r.newReport(run, isRepaired))
	}
	if run.hasMismatch {
		run.cause, run.isDamaged = divergence.ChecksumMismatch, [2]bool{!run.isDamaged[local], !run.isDamaged[remote]}
		r.outcome.Reports = append(r.outcome.Reports, r.newReport(run, false))
	}
}

func (r *reconciliation) newReport(run plannedRun, isRepaired bool) divergence.Report {
	var damaged *block.NodeID
	if index := slices.Index(run.isDamaged[:], true); index >= 0 && !run.isDamaged[1-index] {
		damaged = new(r.volume.shared.Self ^ block.NodeID(index))
	}
	return r.volume.newReport(run.blocks, run.cause, damaged, isRepaired)
}

func (r *reconciliation) getCopies(s side, blocks rangeset.Range) []replica.Copy {
	return r.copies[s][blocks.First-r.job.Blocks.First:][:blocks.Count]
}

// sliceBlocks returns the part of buffer, which starts at block first, that holds blocks.
func sliceBlocks(buffer []byte, first int64, blocks rangeset.Range) []byte {
	return buffer[(blocks.First-first)*block.Size : (blocks.End()-first)*block.Size]
}
