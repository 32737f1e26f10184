package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/recovery"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
)

// This file keeps the failure of one image within its volume. That replica becomes outdated, and stays on the link as
// the target of a resync whose writes may fail. Its node stays listed, but never serves the volume without the other.
//
//	outdateReplica   both nodes record it, before a write is acknowledged with one copy
//	closeWithOneCopy a write that it misses leaves its blocks unsynced, so that reads take the other copy
//	ReadmitReplica   once a scan has copied those blocks, both nodes record that it is current

var (
	// ErrOutdated ends a scan at a copy that the outdated replica cannot take.
	ErrOutdated = errors.New("the image of the outdated replica cannot be written")
	// errPeerImage marks a replica.ImageError of the peer.
	errPeerImage = errors.New("the peer's image cannot be written")
)

// outdating is a Volume's part of this file. It describes the latest link.
type outdating struct {
	// isOutdated marks the side whose replica both nodes have recorded as outdated, if any.
	isOutdated [2]bool
	// During either change no attempt starts, and during isOutdating the failed ones wait.
	isOutdating, isReadmitting bool
	// conditionLock orders storeOutdated and FinishMerge, which the secondary receives on different connections.
	conditionLock task.Mutex
}

func (v *Volume) hasOutdatedReplica() bool { return v.isOutdated[local] || v.isOutdated[remote] }

func (v *Volume) hasTwoListedCopies() bool {
	return !v.policy.IsSoleAuthority && !v.hasOutdatedReplica()
}

func (v *Volume) isChangingCondition() bool { return v.isOutdating || v.isReadmitting }

// getOutdatedSide requires hasOutdatedReplica.
func (v *Volume) getOutdatedSide() side { return side(slices.Index(v.isOutdated[:], true)) }

// IsOutdated reports that this node's replica is. Any goroutine may call it.
func (v *Volume) IsOutdated() bool { return v.Replica.GetCondition() == volumestate.Outdated }

// IsMirroringOutdated reports that one replica is outdated, and that a link connects it to the current one.
func (v *Volume) IsMirroringOutdated() bool { return v.link != nil && v.hasOutdatedReplica() }

// isImageFailure reports that err, of either node, concerns only this volume.
func isImageFailure(err error) bool {
	return replica.IsImageError(err) || errors.Is(err, errPeerImage) || IsNoSpace(err)
}

// mayOutdate reports that the other side has every acknowledged write, and that dirty sets describe what s lacks.
func (v *Volume) mayOutdate(s side) bool {
	roles := v.comparison.roles
	hasRoles := roles[s.getOpposite()] == recovery.PeerListed && roles[s] != recovery.PeerNoSource
	return v.caller != nil && hasRoles && v.Replica.IsFinished() && !v.hasOutdatedReplica()
}

// beginOutdating precedes outdateReplica. Even if the link ends, the volume neither serves alone nor connects until that returns.
func (v *Volume) beginOutdating() {
	v.isOutdating = true
	v.peerRequestCount++
}

// outdateReplica makes the replica of s outdated, or ends the link c.
func (v *Volume) outdateReplica(t *task.Task, c *caller, s side) {
	isOutdated := [2]bool{s == local, s == remote}
	if err := v.storeCurrentPosition(t, c, s); err != nil {
		c.fail(err)
	} else if v.storeOnBothNodes(t, c, isOutdated, s) == nil {
		v.shared.Logger.Error("an image has failed, so its volume has one copy", "volume", v.name, "failed_node", v.getNode(s))
		v.isOutdated, v.comparison.roles[s] = isOutdated, recovery.PeerUnlisted
		v.comparison.unsynced.AddSet(&v.comparison.deferred)
		v.comparison.deferred.Clear()
		if s == local {
			v.comparison.peerOpen.AddSet(v.Replica.GetSets().Open)
		} else {
			v.comparison.peerOpen.Clear()
		}
	}
	v.isOutdating = false
	v.peerRequestCount--
	v.resume()
}

// storeOnBothNodes stores isOutdated on the side first, and then on the other. An error ends the link c.
func (v *Volume) storeOnBothNodes(t *task.Task, c *caller, isOutdated [2]bool, first side) (err error) {
	for _, s := range sideOrders[first] {
		switch {
		case c.isDetached():
			return errLinkLost
		case faultpoint.IsActive("outdate-only-in-memory"):
		case s == local:
			v.conditionLock.Lock(t)
			err = v.handleDiskError(v.storeOutdated(t, isOutdated))
			v.conditionLock.Unlock()
		default:
			_, err = v.advancePeer(t, c, wire.EncodeOutdated(isOutdated[local], isOutdated[remote]))
		}
		if err != nil {
			c.fail(err)
			return err
		}
	}
	if c.isDetached() {
		return errLinkLost
	}
	return nil
}

// storeOutdated is one node's part of storeOnBothNodes.
func (v *Volume) storeOutdated(t *task.Task, isOutdated [2]bool) error {
	switch {
	case isOutdated[local]:
		return v.Replica.SetCondition(t, volumestate.Outdated)
	case v.IsOutdated():
		return v.storeCondition(t, volumestate.Current)
	}
	return v.Replica.SetPeerOutdated(t, isOutdated[remote])
}

// storeCondition is Replica.SetCondition. isOutdated outlasts its link, and must not describe a replica that may serve alone.
func (v *Volume) storeCondition(t *task.Task, condition volumestate.Condition) error {
	err := v.Replica.SetCondition(t, condition)
	v.isOutdated[local] = v.isOutdated[local] && (v.IsOutdated() || faultpoint.IsActive("current-replica-counts-as-outdated"))
	return err
}

// handleOutdated is the secondary's part of storeOnBothNodes.
func (s *secondary) handleOutdated(t *task.Task, argument uint64) error {
	var isOutdated [2]bool
	isOutdated[remote], isOutdated[local] = wire.DecodeOutdated(argument)
	s.volume.conditionLock.Lock(t)
	defer s.volume.conditionLock.Unlock()
	err := s.volume.storeOutdated(t, isOutdated)
	if err == nil {
		s.volume.isOutdated = isOutdated
	}
	return err
}

// resolveImageFailure is resolveFailure for a write that has reached both logs. It reports whether it has handled op.
func (p *primary) resolveImageFailure(op *operation) bool {
	v, peerErr := p.volume, convertStatus(op.call.status)
	errs, failed := [2]error{op.localErr, peerErr}, remote
	if op.localErr != nil {
		failed = local
	}
	isNodeFailure := func(err error) bool { return err != nil && !isImageFailure(err) }
	hasOneCopy := errs[failed.getOpposite()] == nil
	switch {
	case op.step != stepWritten || !op.isMirrored || slices.ContainsFunc(errs[:], isNodeFailure):
		return false
	case v.isOutdating:
	case hasOneCopy && v.isOutdated[failed] && !v.policy.RequiresPeer:
		p.closeWithOneCopy(op, failed)
	case hasOneCopy && v.mayOutdate(failed) && !v.policy.RequiresPeer:
		c := v.caller
		v.beginOutdating()
		v.startActiveTask(func(t *task.Task) {
			t.Yield()
			v.outdateReplica(t, c, failed)
		})
	case hasOneCopy && !v.mayOutdate(failed) && !v.hasOutdatedReplica():
		return false
	default:
		if v.isOutdated[local] {
			failed = remote
			v.comparison.peerOpen.Add(op.header.Blocks)
		}
		v.abandonRecord(op)
		if errs[failed] == nil {
			failed = failed.getOpposite()
		}
		p.finishAttempt(op, convertError(errs[failed]))
	}
	return true
}

// closeWithOneCopy is closeRecord for a write that the outdated replica, on the side failed, has missed.
func (p *primary) closeWithOneCopy(op *operation, failed side) {
	v := p.volume
	if failed == local {
		v.Replica.NotePeerPosition(op.header.Position)
		v.Replica.CloseMissed(op.header.Position)
	} else {
		v.Replica.CloseRecord(op.header.Position, false)
	}
	v.caller.scheduleClose()
	p.unloggedCount++
	v.noteMissed(op.header.Blocks)
	op.localErr, op.call.status = nil, wire.StatusOK
	p.awaitClose(op)
}

// storeCurrentPosition has the replica of the side outdated store a new position of the other. That exposes any restore
// which undoes an earlier write, as the witness does for a sole node.
func (v *Volume) storeCurrentPosition(t *task.Task, c *caller, outdated side) error {
	if c.isDetached() {
		return errLinkLost
	}
	if outdated == local {
		return v.SaveProgress(t)
	}
	position := v.reservePosition()
	if err := v.Replica.Advance(t, position); err != nil {
		return v.handleDiskError(err)
	}
	_, err := c.run(t, wire.Header{Type: wire.Flush, Position: position}, nil, nil)
	return err
}

// readMissedBlocks serves the read of an outdated primary in one round trip, without its image, and reports whether it has.
// That is row 3 of table C for the current replica. The copy is left to the resync, and any other row to a Job.
func (v *Volume) readMissedBlocks(t *task.Task, c *caller, op *operation) bool {
	blocks := op.readBlocks
	if c == nil || !v.isOutdated[local] || !v.comparison.unsynced.Overlaps(blocks) || op.hasReadError || v.mergesUndecidedBlock(op) {
		return false
	}
	if fetchInto(t, c, blocks, wire.Checked, op.readBuffer) != nil {
		return false
	}
	isUnexplained := func(index int64) bool {
		sets := v.Replica.GetSets()
		return !v.comparison.unsynced.Contains(index) || !sets.Dirty.Contains(index) && !sets.Open.Contains(index)
	}
	hasDifference := slices.ContainsFunc(v.Replica.FindMismatches(t, blocks, op.readBuffer), isUnexplained)
	return !hasDifference && v.caller == c && !v.overlapsOpenRecord(blocks)
}

// noteMissed follows a write of blocks that the outdated replica lacks.
func (v *Volume) noteMissed(blocks rangeset.Range) {
	if !faultpoint.IsActive("missed-write-stays-synced") {
		v.comparison.unsynced.Add(blocks)
		v.comparison.compared.Remove(blocks)
	}
}

// tryOutdate follows the failure of the image of s in a job, and reports whether that replica is now outdated.
func (r *reconciliation) tryOutdate(t *task.Task, s side) bool {
	v := r.volume
	t.WaitUntil(&v.changed, func() bool { return !v.isOutdating })
	if r.checkLink() == nil && r.job.Origin == nil && v.mayOutdate(s) {
		v.beginOutdating()
		v.outdateReplica(t, r.caller, s)
	}
	isOutdated := r.caller != nil && r.checkLink() == nil && v.isOutdated[s]
	if isOutdated {
		r.roles = v.getRoles(&r.job)
	}
	return isOutdated
}

// skipFailedImage follows the examination. What an outdated image cannot sync counts as unreadable and missed.
func (r *reconciliation) skipFailedImage(t *task.Task) error {
	v := r.volume
	isVolatile := func(s side) bool {
		return slices.ContainsFunc(r.copies[s], func(found replica.Copy) bool { return found.MayBeVolatile })
	}
	for _, s := range sideOrders[local] {
		if isVolatile(s) && !isVolatile(s.getOpposite()) {
			r.tryOutdate(t, s)
		}
		for index := range r.copies[s] {
			found, single := &r.copies[s][index], rangeset.Range{First: r.job.Blocks.First + int64(index), Count: 1}
			switch {
			case !v.isOutdated[s] || r.checkLink() != nil:
			case !found.IsDirty && found.OpenPosition == 0 && !v.comparison.isListed(single) &&
				!faultpoint.IsActive("bad-sector-counts-as-missed"):
				found.MayBeVolatile = false // Its last write is durable, so table C reports any damage.
			case found.IsUnreadable || found.MayBeVolatile:
				found.IsUnreadable, found.IsDirty, found.MayBeVolatile = true, true, !found.IsUnreadable
				v.noteMissed(single)
			}
		}
	}
	return r.checkLink()
}

// wasListedFor reports that the outdated or replaced replica had a current log at the connection that has inherited the
// record of b. That and its payloads then count in table B, since only they may show that the other node was restored.
func (r *reconciliation) wasListedFor(b *examinedBlock) bool {
	v := r.volume
	hasLog := v.isOutdated[b.sides[1]] || v.comparison.hasReplacedImage[b.sides[1]]
	return hasLog && b.copies[b.sides[0]].OpenPosition < v.comparison.listedPosition
}

// outdatesFailedImage reports that err, the result of run, is the failure of a replica that is outdated afterwards.
// The repair of mere damage is no reason for that.
func (r *reconciliation) outdatesFailedImage(t *task.Task, run plannedRun, err error) bool {
	failed := remote
	if errors.Is(err, errLocalWrite) {
		failed = local
	}
	isNeeded := r.volume.isOutdated[failed] || run.isUnsynced && !r.mayAwaitSpace(run, err)
	return isImageFailure(err) && isNeeded && r.job.Chosen == nil && r.tryOutdate(t, failed)
}

// settleCurrentReplica executes run without the outdated replica. The blocks stay unsynced.
func (r *reconciliation) settleCurrentReplica(t *task.Task, run plannedRun) error {
	v, current := r.volume, r.volume.getOutdatedSide().getOpposite()
	v.noteMissed(run.blocks)
	if run.needsSettlement[current] && current == remote { // A settlement marks only the primary's dirty set.
		if err := v.Replica.MarkDirty(t, run.blocks); err != nil {
			return v.handleDiskError(err)
		}
	}
	if run.needsSettlement[current] {
		if err := r.settle(t, current, run, nil); err != nil {
			return err
		}
	}
	if err := r.checkLink(); err != nil {
		return err
	}
	v.comparison.peerOpen.Remove(run.blocks)
	if !r.job.isForGuest {
		return ErrOutdated
	}
	return nil
}

// confineImageFailure returns err, in a form that ends no link if it is a failure of the only current image.
func (v *Volume) confineImageFailure(err error) error {
	if !isImageFailure(err) || isLinkError(err) || !v.hasOutdatedReplica() {
		return err
	}
	return fmt.Errorf("%w, nor can the other: %w", ErrOutdated, convertError(err))
}

// ReadmitReplica makes the outdated replica current, unless it still lacks a block.
func (v *Volume) ReadmitReplica(t *task.Task) error {
	c := v.caller
	if _, err := v.MapData(t, rangeset.Range{Count: 1}, false); err != nil { // An offline image may have missed nothing.
		return err
	}
	v.activeCount++
	v.isReadmitting = true
	defer func() {
		v.isReadmitting = false
		v.resume()
		v.endActivity()
	}()
	for len(v.primary.started) > 0 && v.caller == c {
		t.Sleep(time.Millisecond)
	}
	if v.caller != c || !v.hasOutdatedReplica() || !v.comparison.unsynced.IsEmpty() && !faultpoint.IsActive("readmit-unsynced-replica") {
		return ErrOutdated
	}
	if err := v.SaveProgress(t); err != nil {
		return err
	}
	v.peerRequestCount++
	defer func() { v.peerRequestCount-- }()
	if err := v.storeOnBothNodes(t, c, [2]bool{}, v.getOutdatedSide().getOpposite()); err != nil {
		return err
	}
	v.isOutdated, v.comparison.roles = [2]bool{}, [2]recovery.PeerRole{recovery.PeerListed, recovery.PeerListed}
	return nil
}

// AcceptMissedWrites makes the outdated replica of a sole node current, on an operator's word. The report makes
// a later resync keep the peer's bytes.
func (v *Volume) AcceptMissedWrites(t *task.Task) error {
	report := v.newReport(v.GetBlocks(), divergence.AcceptedLoss, &v.shared.Self, false)
	report.Coarse = true
	v.peerRequestCount++
	defer func() {
		v.peerRequestCount--
		v.resume()
	}()
	if v.link != nil || !v.IsOutdated() {
		return errLinkLost
	}
	v.shared.BeforeRepair(t, []divergence.Report{report})
	v.report([]divergence.Report{report})
	v.Replica.ForgetBitmaps()
	return v.storeCondition(t, volumestate.Current)
}

// WithOfflineImages returns j with the condition Outdated for a replica whose image is offline, if the other can stand in.
func (j Join) WithOfflineImages() Join {
	roles, summaries := j.getRoles(), [2]replica.Summary{*j.Own, *j.Peer}
	for _, s := range sideOrders[local] {
		own, other := &summaries[s], &summaries[s.getOpposite()]
		hasSource := roles[s.getOpposite()] == recovery.PeerListed && !other.IsOffline && other.Condition == volumestate.Current
		if own.IsOffline && own.Condition == volumestate.Current && hasSource && !j.IsUnused {
			own.Condition = volumestate.Outdated
		}
	}
	j.wereBothCurrent = j.haveBothCurrentLogs()
	j.Own, j.Peer = &summaries[local], &summaries[remote]
	return j
}

// findOutdated marks the side whose replica is outdated, if the other one is current and can be its source.
func (j Join) findOutdated() [2]bool { return j.findBesideCurrent(volumestate.Outdated) }

// findBesideCurrent is findOutdated for condition, which implies that the replica is outdated.
func (j Join) findBesideCurrent(condition volumestate.Condition) [2]bool {
	isOutdated := func(own, peer *replica.Summary, isEitherListed bool) bool {
		hasConditions := own.Condition == condition && peer.Condition == volumestate.Current
		return hasConditions && isEitherListed && !own.IsRolledBack(peer) && !peer.IsRolledBack(own)
	}
	// No write is acknowledged without the current replica, so that lacks none even if its node was excluded.
	isEitherListed := j.IsListed || j.IsPeerListed
	return [2]bool{isOutdated(j.Own, j.Peer, isEitherListed), isOutdated(j.Peer, j.Own, isEitherListed)}
}

// IsOutdated reports that this node's replica will be.
func (j Join) IsOutdated() bool { return j.findOutdated()[local] }

// joinOutdated is a part of JoinPeer. An outdated replica takes the peer's differences, so none of its later states forgets them.
func (v *Volume) joinOutdated(t *task.Task, join Join) (err error) {
	v.isOutdated = join.findOutdated()
	if v.isOutdated[local] {
		err = v.Replica.MarkOutdated(t, join.Peer.CollectDifferences())
	}
	if err == nil && v.isOutdated[remote] != v.Replica.IsPeerOutdated() {
		err = v.Replica.SetPeerOutdated(t, v.isOutdated[remote])
	}
	return err
}

func (v *Volume) getNode(s side) block.NodeID { return v.shared.Self ^ block.NodeID(s) }
