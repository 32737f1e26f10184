package replication

import (
	"fmt"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
)

// This file turns the examined copies of a reconciliation into plans. It performs no I/O.

func (r *reconciliation) getSide(node block.NodeID) recovery.Side {
	return recovery.Side(node ^ r.volume.shared.Self)
}

// collectEvidence returns the input of recovery.Decide for the block at index within the job.
func (r *reconciliation) collectEvidence(index int) (b recovery.Block, awaitsMerge bool) {
	v, blockIndex := r.volume, r.job.Blocks.First+int64(index)
	b = recovery.Block{IsAlone: r.caller == nil, EraStart: v.Replica.GetPosition().GetEraStart(), IsLastAttempt: r.job.IsLastAttempt}
	b.IsAboveGuestSize = v.Size() > 0 && blockIndex*block.Size >= v.Size() // The size is 0 until the volume is exported.
	isUnsynced := v.unsynced.Contains(blockIndex)
	if b.IsAlone {
		b.Sides[recovery.Local] = recovery.Evidence{Copy: r.copies[recovery.Local][index], VolumeEvidence: recovery.VolumeEvidence{IsListed: true}}
		return b, isUnsynced
	}
	awaitsMerge = isUnsynced || v.deferred.Contains(blockIndex) || r.job.Origin != nil
	for side := range b.Sides {
		e := &b.Sides[side]
		e.Copy, e.VolumeEvidence = r.copies[side][index], v.evidence[side]
		e.HasKnownHistory = v.shared.HasKnownHistory[int(v.shared.Self)^side].Load()
		switch {
		case r.job.Origin != nil:
			// An adoption is one write of the origin's whole image to a node that has never held the volume.
			e.IsListed, e.Sets = recovery.Side(side) == r.getSide(*r.job.Origin), e.Sets&blockset.Rejected
			if !e.IsListed {
				e.Sets |= blockset.Outdated
			}
		case !isUnsynced || !e.IsDiverged && r.hasOnlyChecksum(recovery.Side(side), index):
			e.IsListed, e.IsDiverged = true, false // An excluded node is in sync wherever it has missed no write.
		}
		// The record lists this node alone until the readmission, which follows the end of the resync.
		e.HasServedAlone = e.HasServedAlone && v.policy.RequiresSyncBeforeAck
		if !awaitsMerge {
			// A comparison has settled the sets and the earlier connections' records, which a node keeps until the next checkpoint.
			e.Sets &^= blockset.AwaitingMerge | blockset.Defects
			e.Versions = slices.DeleteFunc(e.Versions, func(version recovery.Version) bool { return version.Position < b.EraStart })
		}
	}
	return b, awaitsMerge
}

// hasOnlyChecksum reports that side has a checksum of the block at index, that the other is an authority which has lost its own, and that neither log lists a write to it.
func (r *reconciliation) hasOnlyChecksum(side recovery.Side, index int) bool {
	own, other := &r.copies[side][index], recovery.Evidence{Copy: r.copies[side.GetOpposite()][index], VolumeEvidence: r.volume.evidence[side.GetOpposite()]}
	return own.Stored != checksum.Unknown && other.IsAuthority() && other.Sets.Has(blockset.LostSum) && !(own.Sets | other.Sets).Has(blockset.Dirty)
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

// checkUnreadableTargets refuses to accept a loss over an unreadable copy, which may be good and cannot be kept in the quarantine.
func (r *reconciliation) checkUnreadableTargets(runs []plannedRun) error {
	for _, run := range runs {
		if !run.acceptsLoss || run.Action != recovery.Overwrite || r.job.OverwritesUnreadable || r.job.DryRun {
			continue
		}
		index := slices.IndexFunc(r.getCopies(run.Source.GetOpposite(), run.blocks), func(found recovery.Copy) bool { return found.IsUnreadable })
		if index >= 0 {
			return fmt.Errorf("node %s cannot read block %d, and its copy may be the only good one: check that disk, "+
				"or add --overwrite-unreadable if the error lasts", r.job.Chosen.Peer(), run.blocks.First+int64(index))
		}
	}
	return nil
}

func (r *reconciliation) planBlock(index int) plan {
	b, awaitsMerge := r.collectEvidence(index)
	isRejected := [2]bool{b.Sides[recovery.Local].Sets.Has(blockset.Rejected), b.Sides[recovery.Peer].Sets.Has(blockset.Rejected)} // Decide changes b.
	decision, sum := recovery.Decide(&b)
	if r.isOriginUnconfirmed(index) && (decision.Action == recovery.Overwrite || decision.Action == recovery.Keep) {
		decision = recovery.Decision{Action: recovery.Retry}
	}
	blocks := rangeset.Range{First: r.job.Blocks.First + int64(index), Count: 1}
	hasUndecidedReport := decision.Action == recovery.Overwrite && r.volume.hasUndecidedReport(blocks)
	if hasUndecidedReport {
		decision, sum = b.ReviseForUndecidedReport(decision, sum)
	}
	isRefused := decision.Action == recovery.Reject || decision.Action == recovery.Retry
	if r.job.Chosen != nil && (decision.Action == recovery.Refer || isRefused && r.job.AcceptsLoss) {
		source := r.getSide(*r.job.Chosen)
		switch {
		case !b.IsAlone:
			decision, sum = recovery.Decision{Action: recovery.Overwrite, Source: source, Cause: decision.Cause, KeepsOverwritten: !b.Sides[source.GetOpposite()].IsUnreadable}, b.Sides[source].Actual
		case source == recovery.Local && !b.Sides[source].IsUnreadable:
			decision, sum = recovery.Decision{Action: recovery.Keep, Cause: decision.Cause}, b.Sides[source].Actual
		}
	}
	if decision == (recovery.Decision{}) && sum == checksum.Zero && r.missedDiscards.Contains(blocks.First) {
		decision = recovery.Decision{Action: recovery.Overwrite, Source: recovery.Local} // It changes only the peer's allocation.
	}
	r.sums[index] = sum
	result := plan{Decision: decision, awaitsMerge: awaitsMerge, requiresKeeping: b.RequiresKeeping(decision), isOfAcceptedImage: isOfAcceptedImage(&b, decision)}
	result.requiresKeeping = result.requiresKeeping || hasUndecidedReport && b.RequiresKeepingUndecided(decision)
	result.acceptsLoss = isRefused && (decision.Action == recovery.Overwrite || decision.Action == recovery.Keep)
	for side := range b.Sides {
		switch e := &b.Sides[side]; {
		case r.copies[side] == nil || decision.Action == recovery.Refer:
		case decision.Action == recovery.Retry:
			// Once the resync has finished, this node counts as in sync, and must not serve an old copy after a failover.
			result.needsSums[side] = r.job.IsLastAttempt && needsRejection(&b, recovery.Side(side), decision, sum)
		default:
			result.needsSums[side] = r.copies[side][index].Stored != sum || e.IsStoredLegacy && !b.IsAlone || isRejected[side] != (decision.Action == recovery.Reject)
		}
	}
	return result
}

// needsRejection reports that side, once it is in sync and alone, might serve an old version of a block without a verdict.
func needsRejection(b *recovery.Block, side recovery.Side, decision recovery.Decision, sum checksum.Sum) bool {
	return decision.MayLackWrite[side] || !b.Sides[side].IsAuthority() && !b.HasOnlyLegacyProof(side, sum)
}
