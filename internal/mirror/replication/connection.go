package replication

import (
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/recovery"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
)

// This file starts and ends a volume's part of a connection:
//
//	BeginMerge     each node finishes its disk operations, and describes its replica
//	JoinPeer       each checks its position, adopts the peer's records, and starts a new series of positions
//	AttachPrimary  guests write to both, while the primary compares the blocks that may differ
//	SaveProgress   the compared blocks leave the dirty set
//	FinishMerge    both replicas are current

// BeginMerge waits for the disk operations of the previous link, and returns the replica's summary. A node that serves alone carries on.
func (v *Volume) BeginMerge(t *task.Task) (replica.Summary, error) {
	v.Detach()
	v.awaitPreviousLink(t)
	v.failure = nil
	summary, err := v.Replica.GetSummary(t)
	return summary, v.handleDiskError(err)
}

// Join is what a node knows about both replicas of a volume once it has both summaries.
type Join struct {
	Own, Peer *replica.Summary
	// IsListed and IsPeerListed mean that the witness lists that node, and that it knows of no write that its store lacks.
	IsListed, IsPeerListed bool
	// IsUnused means that no guest has used the volume, so no replica lacks a write.
	IsUnused         bool
	followsPromotion bool
	// discardedPosition is the PeerPosition that AfterPromotion has removed.
	discardedPosition replica.Position
}

// getRole returns what the replica of own counts for.
func getRole(own, peer *replica.Summary, isListed bool) recovery.PeerRole {
	switch {
	case replica.NeedsFullComparison(own.Condition) || own.IsRolledBack(peer):
		return recovery.PeerNoSource
	case isListed && own.Condition == volumestate.Current:
		return recovery.PeerListed
	}
	return recovery.PeerUnlisted
}

func (j Join) getRoles() [2]recovery.PeerRole {
	roles := [2]recovery.PeerRole{local: getRole(j.Own, j.Peer, j.IsListed), remote: getRole(j.Peer, j.Own, j.IsPeerListed)}
	if j.IsListed && isSourceOfOutdated(j.Peer, j.Own) {
		roles[remote] = recovery.PeerListed
	}
	if j.IsPeerListed && isSourceOfOutdated(j.Own, j.Peer) {
		roles[local] = recovery.PeerListed
	}
	if roles[local] == recovery.PeerListed || roles[remote] == recovery.PeerListed {
		return roles
	}
	// The checksums of a replaced image still say what each block must contain, so table C takes only matching bytes.
	hasValidSums := func(own, peer *replica.Summary) bool {
		return j.IsUnused || own.Condition == volumestate.ImageReplaced && !own.IsRolledBack(peer)
	}
	if j.IsListed && hasValidSums(j.Own, j.Peer) {
		roles[local] = recovery.PeerListed
	}
	if j.IsPeerListed && hasValidSums(j.Peer, j.Own) {
		roles[remote] = recovery.PeerListed
	}
	return roles
}

// isSourceOfOutdated reports that source has every acknowledged write even if its node is excluded, provided that the node
// of target is listed. No write was acknowledged without source since target became outdated.
func isSourceOfOutdated(source, target *replica.Summary) bool {
	hasConditions := source.Condition == volumestate.Current && target.Condition == volumestate.Outdated
	return hasConditions && !source.IsRolledBack(target) && !target.IsRolledBack(source)
}

// HasSource reports that a replica is known to hold every acknowledged write.
func (j Join) HasSource() bool {
	roles := j.getRoles()
	return roles[local] == recovery.PeerListed || roles[remote] == recovery.PeerListed
}

// AreBothCurrent reports that both replicas are known to hold every acknowledged write.
func (j Join) AreBothCurrent() bool {
	return getRole(j.Own, j.Peer, j.IsListed) == recovery.PeerListed && getRole(j.Peer, j.Own, j.IsPeerListed) == recovery.PeerListed
}

// haveBothCurrentLogs reports that both logs count in table B. One image may have been replaced, since only its
// log may show a write that a restore of the other node has undone.
func (j Join) haveBothCurrentLogs() bool {
	hasLostOnlyImage := func(own, peer *replica.Summary) bool {
		hasConditions := own.Condition == volumestate.ImageReplaced && peer.Condition == volumestate.Current
		return hasConditions && j.IsListed && j.IsPeerListed && !own.IsRolledBack(peer) && !peer.IsRolledBack(own) &&
			!faultpoint.IsActive("replaced-image-hides-log")
	}
	return j.AreBothCurrent() || hasLostOnlyImage(j.Own, j.Peer) || hasLostOnlyImage(j.Peer, j.Own)
}

// AfterPromotion returns j for a pair in which this node, or else its peer, was forcibly promoted.
// The operator has accepted that the promoted node lacks writes, and the other is no source.
func (j Join) AfterPromotion(isPromoted bool) Join {
	own, peer := *j.Own, *j.Peer
	j.discardedPosition = max(own.PeerPosition, peer.PeerPosition)
	if isPromoted {
		peer.PeerPosition = 0
	} else {
		own.PeerPosition = 0
	}
	j.Own, j.Peer, j.followsPromotion = &own, &peer, true
	return j
}

// GetSeriesStart returns the position from which both replicas continue.
func (j Join) GetSeriesStart() replica.Position {
	return max(j.Own.Position, j.Peer.Position, j.Own.PeerPosition, j.Peer.PeerPosition, j.discardedPosition).GetNextSeries()
}

// JoinPeer follows BeginMerge on both nodes. From then on, the write-back may change the image.
func (v *Volume) JoinPeer(t *task.Task, join Join) (err error) {
	switch {
	case join.Own.IsRolledBack(join.Peer):
		if v.IsCurrent() {
			v.shared.Logger.Error("the volume was rolled back, so every block will be compared with the peer's", "volume", v.name)
		}
		err = v.SetCondition(t, volumestate.RolledBack)
	case join.haveBothCurrentLogs():
		err = v.Replica.Adopt(t, join.Peer)
	default:
		err = v.Replica.CloseUnprovenRecords(t)
	}
	if err == nil {
		v.resolvePayloads(t, join)
		v.Replica.NotePeerPosition(join.Peer.SharedPosition)
		v.hasOwnSeries = false
		if join.takesPeerAttachment() {
			v.Replica.SetAttachment(join.GetSeriesStart(), join.Peer.Attachment.Value)
		}
		if !join.IsListed { // It may have missed records. FinishMerge copies the bitmaps of the primary.
			v.Replica.ForgetBitmaps()
		}
		v.Replica.StartSharedSeries(join.GetSeriesStart())
		err = t.AwaitError(v.Replica.Sync)
	}
	return v.handleDiskError(err)
}

// SetCondition durably changes the condition of a detached volume's replica.
func (v *Volume) SetCondition(t *task.Task, condition volumestate.Condition) error {
	v.primary.restart()
	v.awaitPreviousLink(t)
	err := v.Replica.SetCondition(t, condition)
	v.resume()
	return err
}

// Resize is Replica.Resize. Linked replicas grow together and both get each later write, so the added blocks need no comparison.
func (v *Volume) Resize(t *task.Task, sizeBytes int64, erase bool) error {
	link, previous := v.link, v.GetBlocks()
	err := v.Replica.Resize(t, sizeBytes, erase)
	if link != nil && v.link == link && v.GetBlocks().Count > previous.Count && !faultpoint.IsActive("linked-growth-stays-dirty") {
		v.Replica.ClearDirty(rangeset.Between(previous.End(), v.GetBlocks().End()))
	}
	return err
}

func (v *Volume) awaitPreviousLink(t *task.Task) {
	t.WaitUntil(&v.changed, func() bool { return !v.primary.isRestarting && v.peerRequestCount == 0 })
}

// AttachPrimary mirrors the guests' writes over link, until Detach or the end of the link. It follows JoinPeer on both nodes.
func (v *Volume) AttachPrimary(link *Link, join Join) {
	v.Detach()
	v.link = link.openChannel(v)
	if v.link == nil {
		return
	}
	v.caller = newCaller(v.link)
	if !faultpoint.IsActive("connection-stores-no-peer-position") {
		v.Replica.NotePeerPosition(join.GetSeriesStart())
	}
	if v.hasOwnSeries { // The node has served alone since JoinPeer.
		v.hasOwnSeries = false
		v.Replica.StartSharedSeries(join.GetSeriesStart())
	}
	v.comparison, v.hasInheritedRecords = newComparison(v.Replica, join), true
	v.linkCount++
	v.primary.restart()
	v.resume()
}

// Detach takes the volume off its link. A secondary still finishes the requests that it has started.
func (v *Volume) Detach() {
	if v.link == nil {
		return
	}
	l, c, s := v.link, v.caller, v.secondary
	v.wasTarget = c != nil && v.comparison.roles[local] != recovery.PeerListed
	v.link, v.caller, v.secondary, v.comparison = nil, nil, nil, comparison{}
	l.close(c != nil && c.hasWrites())
	if c != nil {
		v.peerExpectedUntil = v.Now() + peerReturnPeriod
		v.primary.restart()
		c.detach()
	} else {
		s.detach()
	}
	v.resume()
}

// Disconnect makes every entry of a detached volume durable, so that the node can serve alone or stop.
func (v *Volume) Disconnect(t *task.Task) error {
	v.awaitPreviousLink(t)
	if v.link != nil {
		return nil // A later connection has begun, and the caller's exclusion is void.
	}
	return t.AwaitError(v.Replica.Sync)
}

// HasProgress reports that SaveProgress would shrink the dirty set.
func (v *Volume) HasProgress() bool { return !v.comparison.compared.IsEmpty() }

// SaveProgress makes the peer's close entries durable, and removes the blocks compared so far from the dirty set.
//
// The peer first stores a new position. Any earlier state of its disk, which may lack a copy, then counts as rolled back.
func (v *Volume) SaveProgress(t *task.Task) error {
	c := v.caller
	v.activeCount++
	defer v.endActivity()
	t.WaitUntil(&v.changed, func() bool { return !v.primary.isRestarting })
	batch, runCount := new(rangeset.Set), 0
	for run := range v.comparison.compared.Clone().MergeRuns(v.GetBlocks(), v.Replica.GetSets().Dirty, maxMergedRunCount) {
		batch.Add(run)
		if runCount++; runCount%maxSavedRunCount == 0 {
			if err := v.saveCompared(t, c, batch); err != nil {
				return err
			}
			batch = new(rangeset.Set)
		}
	}
	return v.saveCompared(t, c, batch)
}

// maxSavedRunCount bounds the time for which saveCompared occupies the volume's loop. It costs a round trip, a log sync
// and a log entry for each run, so up to maxMergedRunCount runs without a dirty block between them count as one.
const maxSavedRunCount, maxMergedRunCount = 2048, 16

// saveCompared is SaveProgress for those blocks of compared that still count as compared. It changes compared.
func (v *Volume) saveCompared(t *task.Task, c *caller, compared *rangeset.Set) error {
	t.WaitUntil(&v.changed, func() bool { return !v.primary.isRestarting })
	if c == nil || c.isDetached() {
		return errLinkLost
	}
	compared.RetainSet(&v.comparison.compared)
	position, attachment := v.reservePosition(), v.Replica.GetAttachment() // A sole node may have changed it since its summary.
	if _, err := c.run(t, wire.Header{Type: wire.Advance, Position: position}, nil, attachment[:]); err != nil {
		return err
	}
	if c.isDetached() {
		return errLinkLost
	}
	if !faultpoint.IsActive("clean-without-peer-position") {
		v.Replica.NotePeerPosition(position)
	}
	compared.RetainSet(&v.comparison.compared) // MarkAllUnsynced may have run meanwhile.
	v.comparison.compared.RemoveSet(compared)
	compared.RetainSet(v.Replica.GetSets().Dirty)
	for run := range compared.MergeRuns(v.GetBlocks(), v.Replica.GetSets().Dirty, maxMergedRunCount) {
		v.Replica.ClearDirty(run)
	}
	return v.handleDiskError(v.Replica.Advance(t, position))
}

// reservePosition returns the position of a request that is sent or logged before the next write.
func (v *Volume) reservePosition() replica.Position {
	if v.link == nil && !v.hasOwnSeries {
		v.hasOwnSeries = true
		v.Replica.StartOwnSeries()
	}
	v.Replica.Reach(v.Replica.GetPosition() + 1)
	return v.Replica.GetPosition()
}

// FinishMerge follows a SaveProgress after the comparison of every unsynced block.
func (v *Volume) FinishMerge(t *task.Task) error {
	if v.link == nil {
		return ErrNoLink // The node may have written alone since.
	}
	if v.comparison.needsBitmaps && !faultpoint.IsActive("resync-omits-bitmaps") {
		if err := v.sendBitmaps(t, allExtents); err != nil {
			return err
		}
	}
	if v.caller != nil {
		v.comparison.roles, v.comparison.isFinished = [2]recovery.PeerRole{recovery.PeerListed, recovery.PeerListed}, true
	}
	if v.Replica.GetCondition() == volumestate.Current {
		return nil
	}
	return v.handleDiskError(v.Replica.SetCondition(t, volumestate.Current))
}

// handleDiskError returns err, and gives up the disk unless this node is the only authority.
func (v *Volume) handleDiskError(err error) error {
	if err != nil && !v.policy.IsSoleAuthority {
		v.failDisk(err)
	}
	return err
}
