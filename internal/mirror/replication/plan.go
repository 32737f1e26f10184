package replication

import (
	"fmt"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/recovery"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
)

// This file passes the examined copies of each block to table B or C, and turns the result into a plan. It performs no I/O.

// verdict is what a plan does about its blocks.
type verdict uint8

const (
	// useSource serves the source's content, and gives it to a node that has other content.
	useSource verdict = iota
	// reject makes the blocks bad.
	reject
	// postpone changes nothing, and fails reads until a later job decides.
	postpone
	// refer changes nothing, and leaves the choice to an operator.
	refer
)

// plan is what is done about a block. Adjacent blocks with equal plans are handled together.
type plan struct {
	verdict verdict
	source  side
	// needsCopy means that the other side gets the source's content, and keepsOverwritten that its own goes to the quarantine.
	needsCopy, keepsOverwritten bool
	// replacesUnreadable means that the other side cannot read its copy, so the new one is read back.
	replacesUnreadable bool
	// hasVolatileSource means that the source can read its copy but cannot sync it, so its own record stays open.
	hasVolatileSource bool
	// needsSettlement marks the sides whose record, checksum or set of bad blocks must change.
	needsSettlement [2]bool
	// cause is that of the report, if any.
	cause     divergence.Cause
	isDamaged [2]bool
	// hasMismatch means that the cause is a read error, and that the other copy fails its own checksum.
	hasMismatch bool
	// isUnsynced means that the block awaits a comparison.
	isUnsynced bool
	// isOpen means that a listed node has an open record of the block.
	isOpen bool
	// isOfForeignImage means that the target's bytes have never had a checksum.
	isOfForeignImage bool
	// forgetsSum means that a rejection leaves both nodes without a checksum.
	forgetsSum bool
	// acceptsLoss means that an operator has chosen a copy that is not good.
	acceptsLoss bool
}

// plannedRun is adjacent blocks with one plan.
type plannedRun struct {
	plan
	blocks rangeset.Range
	// keepErr is why the peer could not read the bytes that must be kept before they are overwritten.
	keepErr error
}

func (r *reconciliation) getSide(node block.NodeID) side { return side(node ^ r.volume.shared.Self) }

// getRoles returns what each side counts for in this job.
func (v *Volume) getRoles(job *Job) (roles [2]recovery.PeerRole) {
	switch {
	case v.caller == nil:
		roles = [2]recovery.PeerRole{local: recovery.PeerListed, remote: recovery.PeerAbsent}
	case job.Origin != nil:
		// An adoption is one write of the origin's whole image to a node that has never held the volume.
		origin := side(*job.Origin ^ v.shared.Self)
		roles[origin], roles[origin.getOpposite()] = recovery.PeerListed, recovery.PeerNoSource
	default:
		roles = v.comparison.roles
	}
	return roles
}

// getAuthority returns the side that stands for the primary in the tables. That is the peer while this replica is a resync's target.
func (r *reconciliation) getAuthority() side {
	if r.roles[local] == recovery.PeerListed {
		return local
	}
	return remote
}

func (r *reconciliation) planRuns() (runs []plannedRun) {
	for index := range r.job.Blocks.Count {
		next := r.planBlock(int(index))
		if last := len(runs) - 1; last >= 0 && runs[last].plan == next {
			runs[last].blocks.Count++
		} else {
			runs = append(runs, plannedRun{plan: next, blocks: rangeset.Range{First: r.job.Blocks.First + index, Count: 1}})
		}
	}
	return runs
}

// examinedBlock is one block of a job.
type examinedBlock struct {
	copies [2]replica.Copy
	// sides holds the examined ones, the authority first.
	sides []side
}

var sideOrders = [2][]side{local: {local, remote}, remote: {remote, local}}

// planBlock returns the plan for the block at index within the job, and sets its checksums in r.sums.
func (r *reconciliation) planBlock(index int) plan {
	b := examinedBlock{sides: sideOrders[r.getAuthority()]}
	if r.caller == nil {
		b.sides = b.sides[:1]
	}
	isOpen := false
	for _, s := range b.sides {
		b.copies[s] = r.copies[s][index]
		isOpen = isOpen || b.copies[s].OpenPosition != 0 && r.roles[s] == recovery.PeerListed
	}
	blockIndex, c := r.job.Blocks.First+int64(index), &r.volume.comparison
	isUnsynced := isOpen || c.unsynced.Contains(blockIndex) || c.deferred.Contains(blockIndex) || r.job.Origin != nil
	var p plan
	var sum checksum.Sum
	if isOpen {
		p, sum = r.planOpenBlock(&b)
	} else {
		p, sum = r.planClosedBlock(&b, isUnsynced)
	}
	if r.job.Chosen != nil && (p.verdict == refer || p.verdict != useSource && r.job.AcceptsLoss) {
		p, sum = r.planChosenCopy(&b, p, sum)
	}
	if p.verdict == useSource && sum == checksum.Zero && r.missedDiscards.Contains(blockIndex) {
		p.needsCopy = true // It changes only the peer's allocation.
	}
	p.isUnsynced, p.isOpen = isUnsynced, isOpen
	for _, s := range b.sides {
		r.sums[s][index], p.needsSettlement[s] = r.planSettlement(&b, s, p, sum)
	}
	return p
}

// planOpenBlock applies table B.
func (r *reconciliation) planOpenBlock(b *examinedBlock) (plan, checksum.Sum) {
	listed := b.sides
	if len(listed) > 1 && (r.roles[listed[1]] != recovery.PeerListed && !r.wasListedFor(b) || r.volume.policy.IsSoleAuthority) {
		listed = listed[:1]
	}
	var input recovery.OpenBlock
	var newest replica.Position
	for _, s := range listed {
		if found := &b.copies[s]; found.OpenPosition > newest {
			newest, input.New = found.OpenPosition, found.OpenSum
		}
	}
	// An unlisted peer lacks the record, and perhaps earlier writes. So that must not stay open beyond the resync.
	isPeerUnlisted := len(listed) < len(b.sides) || r.roles[b.sides[0].getOpposite()] == recovery.PeerNoSource
	precedesReadmission, isClosed := r.job.IsLastAttempt && isPeerUnlisted, false
	for _, s := range listed {
		found := &b.copies[s]
		added := recovery.OpenCopy{Content: found.Content, IsUnreadable: found.IsUnreadable, IsBad: found.IsBad, Expected: found.Stored}
		added.IsReplaced = r.roles[s] == recovery.PeerNoSource
		if found.OpenPosition != newest {
			added.Record, isClosed = recovery.Closed, true
		} else if found.IsAdopted {
			added.Record = recovery.Adopted
		}
		// Before a readmission, only a known failure lets the peer's older copy replace an unreadable one, which may hold the whole write.
		isInterrupted := found.IsOfOwnSeries && !precedesReadmission && !faultpoint.IsActive("restart-forgets-unacknowledged-write")
		added.IsUnacknowledged = isInterrupted || found.HasFailed && !faultpoint.IsActive("failed-write-replaces-checksum")
		input.Copies = append(input.Copies, added)
	}
	decision := recovery.DecideOpenBlock(input)
	// No result may rest on a volatile copy. But it may be the only whole one, and its node may soon be excluded.
	isVolatile := func(s side) bool { return b.copies[s].MayBeVolatile }
	hasVolatileSource := false
	if slices.ContainsFunc(listed, isVolatile) && (!precedesReadmission || faultpoint.IsActive("readmit-without-volatile-block")) {
		isProven := decision.Action == recovery.ChooseNew || decision.Action == recovery.ChoosePrevious
		hasVolatileSource = isProven && len(listed) > 1 && !isVolatile(listed[1-decision.Source]) && planCopy(b, listed[decision.Source]).needsCopy
		if !hasVolatileSource || faultpoint.IsActive("unsynced-copy-is-no-source") {
			return plan{verdict: postpone}, input.New
		}
	}
	if decision.Action == recovery.LeaveOpen && (r.job.precedesWrite || precedesReadmission) {
		decision = recovery.AbandonOpenBlock(input)
	}
	switch decision.Action {
	case recovery.LeaveOpen:
		return planFailure(b, postpone, input.New), input.New
	case recovery.MarkBad:
		return planFailure(b, reject, decision.Sum), decision.Sum
	case recovery.ChooseNew, recovery.ChoosePrevious, recovery.AcceptTorn:
	}
	p := planCopy(b, listed[decision.Source])
	target := p.source.getOpposite()
	p.hasVolatileSource = hasVolatileSource
	if decision.Action == recovery.AcceptTorn && b.copies[p.source].Stored == checksum.Unknown {
		return plan{verdict: useSource, source: p.source}, checksum.Unknown // No guest has seen the block, whose first zeroing was interrupted.
	}
	if decision.Action == recovery.AcceptTorn {
		p.cause, p.keepsOverwritten = divergence.Unverified, p.needsCopy && len(listed) > 1 && !b.copies[target].IsUnreadable
	} else if p.needsCopy && len(listed) > 1 && (isClosed || b.copies[target].IsUnreadable) {
		p.noteDamage(b, target) // A record is closed only once both nodes have the write.
	} else if p.needsCopy && r.roles[target] == recovery.PeerNoSource && !r.doesRecordExplain(&b.copies[p.source], &b.copies[target]) {
		p.noteDamage(b, target)
	} else if found := &b.copies[target]; p.needsCopy && len(listed) > 1 {
		p.keepsOverwritten = found.Content != found.Stored && found.Content != input.New // Under restored metadata, it may be a later write.
	}
	return p, decision.Sum
}

// wasListedFor reports that the replica with a replaced image had a current log at the connection that has inherited the
// record of b. That and its payloads then count in table B, since only they may show that the other node was restored.
func (r *reconciliation) wasListedFor(b *examinedBlock) bool {
	c := &r.volume.comparison
	return c.hasReplacedImage[b.sides[1]] && b.copies[b.sides[0]].OpenPosition < c.listedPosition
}

// doesRecordExplain reports whether target, whose replica is no source, may differ from source because of a write.
func (r *reconciliation) doesRecordExplain(source, target *replica.Copy) bool {
	isVersionOfRecord := !target.IsUnreadable && (target.Content == source.Stored || target.Content == source.OpenSum)
	return isVersionOfRecord || source.IsDirty || r.isFullCopyExpected(target) || faultpoint.IsActive("record-explains-restore")
}

// planClosedBlock applies table C.
func (r *reconciliation) planClosedBlock(b *examinedBlock, isUnsynced bool) (plan, checksum.Sum) {
	authority := b.sides[0]
	own, other := &b.copies[authority], &b.copies[authority.getOpposite()]
	input := recovery.ClosedBlock{
		Primary:  recovery.ClosedCopy{Expected: own.Stored, Content: own.Content, IsUnreadable: own.IsUnreadable},
		Peer:     recovery.ClosedCopy{Expected: other.Stored, Content: other.Content, IsUnreadable: other.IsUnreadable},
		PeerRole: r.roles[authority.getOpposite()], DoDigestsDiffer: len(b.sides) > 1 && b.doReadableCopiesDiffer(),
	}
	// The dirty sets keep a compared block until the next SaveProgress.
	isNoSource, followsPromotion := input.PeerRole == recovery.PeerNoSource, r.volume.comparison.followsPromotion
	isExplained := other.OpenPosition != 0 && !faultpoint.IsActive("open-record-not-dirty")
	if isNoSource { // Its own dirty set has every block, and explains none.
		isExplained = r.isFullCopyExpected(other)
	}
	input.IsDirty = isUnsynced && (own.IsDirty || isExplained || other.IsDirty && !isNoSource)
	hasExactDirtySet := !r.volume.comparison.hasReplacedImage[authority] || faultpoint.IsActive("replaced-image-explains-damage")
	input.IsWritten = isExplained || own.IsDirty && hasExactDirtySet
	decision := recovery.DecideClosedBlock(input)
	switch decision.Action {
	case recovery.ReportUndecided:
		return plan{verdict: refer, cause: divergence.Undecided}, decision.Sum
	case recovery.FailRead:
		// A read error may pass, and a rejection would replace the target's checksum or an adopted block's lack of one.
		mayRetry := own.IsUnreadable && (isUnsynced && !r.job.IsLastAttempt || decision.Sum == checksum.Unknown)
		if mayRetry {
			return planFailure(b, postpone, decision.Sum), decision.Sum
		}
		p := planFailure(b, reject, decision.Sum)
		// With the checksum, bytes that an operator has discarded would be a good copy once their node is listed.
		mayMatch := other.IsUnreadable || other.Content == decision.Sum
		if followsPromotion && isNoSource && mayMatch && !faultpoint.IsActive("discarded-copy-keeps-checksum") {
			p.forgetsSum = true
		}
		return p, decision.Sum
	case recovery.RepairPrimary:
		authority = authority.getOpposite()
	case recovery.Serve, recovery.ServeAndCopy:
	}
	p := planCopy(b, authority)
	if decision.NeedsReport {
		p.noteDamage(b, p.source.getOpposite())
	}
	p.isOfForeignImage = isNoSource && p.cause != "" && other.Stored == checksum.Unknown
	// No guest has replaced the bytes that an operator's decision overwrites.
	isDiscarded := isNoSource && followsPromotion || p.needsCopy && r.hasAcceptedLoss
	p.keepsOverwritten = p.keepsOverwritten || p.needsCopy && !p.replacesUnreadable && isDiscarded
	if target := &b.copies[p.source.getOpposite()]; p.cause == divergence.ChecksumMismatch && target.IsBad && b.copies[p.source].IsBad {
		p.cause, p.isDamaged = "", [2]bool{} // The rejection is reported. The target may merely have missed the write.
	}
	return p, decision.Sum
}

// isFullCopyExpected reports that target, whose replica is no source, is not supposed to hold the volume's content.
func (r *reconciliation) isFullCopyExpected(target *replica.Copy) bool {
	c, isBlank := &r.volume.comparison, target.Stored == checksum.Unknown && target.Content == checksum.Zero
	return c.isFirstCopy || c.followsPromotion || r.job.Origin != nil || isBlank
}

func (b *examinedBlock) doReadableCopiesDiffer() bool {
	return !b.copies[local].IsUnreadable && !b.copies[remote].IsUnreadable && b.copies[local].Digest != b.copies[remote].Digest
}

// planCopy returns a plan without a report.
func planCopy(b *examinedBlock, source side) plan {
	needsCopy := len(b.sides) > 1 && (b.copies[source.getOpposite()].IsUnreadable || b.copies[local].Digest != b.copies[remote].Digest)
	return plan{verdict: useSource, source: source, needsCopy: needsCopy, replacesUnreadable: needsCopy && b.copies[source.getOpposite()].IsUnreadable}
}

// noteDamage makes p report the copy of target, and keep its bytes.
func (p *plan) noteDamage(b *examinedBlock, target side) {
	p.isDamaged[target] = true
	if b.copies[target].IsUnreadable {
		p.cause = divergence.ReadError
	} else {
		p.cause, p.keepsOverwritten = divergence.ChecksumMismatch, true
	}
}

// planFailure returns a plan for a block without a copy that may be served.
func planFailure(b *examinedBlock, result verdict, expected checksum.Sum) plan {
	p := plan{verdict: result, cause: divergence.NoGoodCopy}
	mayHaveMissedWrite := len(b.sides) == 1 && b.copies[local].IsBad // The first report has named the damaged node.
	if slices.ContainsFunc(b.sides, func(s side) bool { return b.copies[s].IsUnreadable }) {
		p.cause = divergence.ReadError
	}
	for _, s := range b.sides {
		found := &b.copies[s]
		p.isDamaged[s] = found.IsUnreadable || p.cause == divergence.NoGoodCopy && found.Content != expected && !mayHaveMissedWrite
		p.hasMismatch = p.hasMismatch || p.cause == divergence.ReadError && !found.IsUnreadable && !found.IsBad &&
			found.OpenPosition == 0 && found.Stored < checksum.Lost && found.Content != found.Stored && found.Content != expected
	}
	return p
}

// planChosenCopy replaces undecided by the operator's choice, if that is reachable.
func (r *reconciliation) planChosenCopy(b *examinedBlock, undecided plan, sum checksum.Sum) (plan, checksum.Sum) {
	source := r.getSide(*r.job.Chosen)
	if r.caller == nil && (source != local || b.copies[local].IsUnreadable) {
		return undecided, sum
	}
	p := planCopy(b, source)
	p.cause, p.acceptsLoss = undecided.cause, undecided.verdict != refer
	p.needsCopy = p.needsCopy || b.copies[source].IsUnreadable // The copy fails, and says why.
	p.keepsOverwritten = p.needsCopy && !b.copies[source.getOpposite()].IsUnreadable
	return p, b.copies[source].Content
}

// planSettlement returns the checksum for the settlement on s, and whether s needs one although its content stays.
func (r *reconciliation) planSettlement(b *examinedBlock, s side, p plan, sum checksum.Sum) (checksum.Sum, bool) {
	found := &b.copies[s]
	switch {
	case p.verdict == postpone:
		return sum, false
	case p.verdict == refer: // An unlisted node's record must not outlast the resync.
		return found.Content, found.OpenPosition != 0
	case p.verdict == useSource:
		return sum, found.OpenPosition != 0 || found.Stored != sum || found.IsBad
	case p.forgetsSum:
		return checksum.Unknown, true
	case !p.isOpen && (r.roles[s] == recovery.PeerListed || faultpoint.IsActive("keep-checksum-of-rejected-block")):
		return checksum.Lost, !found.IsBad // The table keeps its checksum.
	case sum == checksum.Lost:
		return checksum.Unknown, found.OpenPosition != 0 || found.Stored != sum || !found.IsBad
	}
	return sum, found.OpenPosition != 0 || found.Stored != sum || !found.IsBad
}

// checkVolatileCopies refuses to accept a loss that table B has not found, because it awaits a successful sync.
func (r *reconciliation) checkVolatileCopies(runs []plannedRun) error {
	for _, run := range runs {
		if run.acceptsLoss && run.cause == "" && !faultpoint.IsActive("accepted-loss-overwrites-undecided-block") {
			return fmt.Errorf("a node cannot sync its image, so block %d is undecided, and may have an intact copy: "+
				"repair that disk, and repeat the command if reads still fail", run.blocks.First)
		}
	}
	return nil
}

// checkUnreadableTargets refuses to accept a loss over an unreadable copy, which may be good and cannot be kept in the quarantine.
func (r *reconciliation) checkUnreadableTargets(runs []plannedRun) error {
	for _, run := range runs {
		if !run.acceptsLoss || !run.needsCopy || r.job.OverwritesUnreadable || r.job.DryRun {
			continue
		}
		if index := slices.IndexFunc(r.getCopies(run.source.getOpposite(), run.blocks), isUnreadable); index >= 0 {
			return fmt.Errorf("node %s cannot read block %d, and its copy may be the only good one: check that disk, "+
				"or add --overwrite-unreadable if the error lasts", r.job.Chosen.Peer(), run.blocks.First+int64(index))
		}
	}
	return nil
}

func isUnreadable(found replica.Copy) bool { return found.IsUnreadable }
