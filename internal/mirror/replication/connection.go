package replication

import (
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/replica"
	"twindisk/internal/storage/format4/writelog"
)

// This file starts and ends a volume's part of a connection, and runs its checkpoints.

// Merge is what the primary knows about both replicas when it attaches a link.
type Merge struct {
	// Evidence is indexed by recovery.Side.
	Evidence [2]recovery.VolumeEvidence
	// PeerDifferences is the peer's set of blocks to compare. The peer keeps it until a checkpoint covers the comparison.
	PeerDifferences *rangeset.Set
	// PeerMarked is the peer's set of blocks to compare in the background.
	PeerMarked *rangeset.Set
	// PeerRecorded is the part of PeerDifferences for which the peer has records.
	PeerRecorded *rangeset.Set
}

// BeginMerge waits for the disk operations of the previous link, and returns the replica's summary. A node that serves alone carries on.
func (v *Volume) BeginMerge(t *task.Task) (replica.Summary, error) {
	v.Detach()
	v.awaitPreviousLink(t)
	summary, err := v.Replica.BeginMerge(t)
	return summary, v.handleDiskError(err)
}

// JoinPeer follows BeginMerge, and returns the replica's summary as it is after the peer's.
func (v *Volume) JoinPeer(t *task.Task, peer replica.Summary, eraStart writelog.Position) (replica.Summary, error) {
	err := v.Replica.JoinPeer(t, peer, eraStart)
	return v.Replica.GetSummary(), v.handleDiskError(err)
}

// AcceptOutdatedContent makes the replica the source of a volume that is outdated on both nodes, and returns the new summary.
func (v *Volume) AcceptOutdatedContent(t *task.Task) (replica.Summary, error) {
	err := v.acceptContent(t, false)
	return v.Replica.GetSummary(), v.handleDiskError(err)
}

// Resize sets the replica's size. The catalogs are merged before BeginMerge, so it ends a failure too.
func (v *Volume) Resize(t *task.Task, sizeBytes int64, erase bool) error {
	if v.link == nil && v.Replica.GetFailure() != nil && !faultpoint.IsActive("failure-prevents-resize") {
		v.awaitPreviousLink(t)
		v.Replica.ClearFailure()
	}
	return v.Replica.Resize(t, sizeBytes, erase)
}

func (v *Volume) awaitPreviousLink(t *task.Task) {
	t.WaitUntil(&v.changed, func() bool { return !v.primary.isRestarting && v.peerRequestCount == 0 })
}

// AttachPrimary mirrors the guests' writes over link, until Detach or the end of the link. It follows BeginMerge.
func (v *Volume) AttachPrimary(link *Link, merge Merge) {
	v.Detach()
	v.link = link.openChannel(v)
	if v.link == nil {
		return
	}
	v.caller, v.evidence, v.unsynced, v.hasUncertain = &caller{channel: v.link}, merge.Evidence, v.Replica.CollectDifferences(), false
	if !faultpoint.IsActive("ignore-peer-differences") {
		v.unsynced.AddSet(merge.PeerDifferences)
	}
	v.deferred = v.Replica.CollectMarked()
	v.deferred.AddSet(merge.PeerMarked)
	v.noteLostWrites(&merge)
	v.linkCount++
	v.updateWorkingSet()
	v.primary.restart()
	v.resume()
}

// Detach takes the volume off its link. A secondary still applies the requests that it has received.
func (v *Volume) Detach() {
	if v.link == nil {
		return
	}
	l, c, s := v.link, v.caller, v.secondary
	v.link, v.caller, v.secondary, v.hasUncertain, v.deferred = nil, nil, nil, false, &rangeset.Set{}
	v.updateWorkingSet()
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

// Disconnect makes every write and record of a detached volume durable, so that the node can serve alone or stop.
func (v *Volume) Disconnect(t *task.Task) error {
	v.awaitPreviousLink(t)
	if v.link != nil {
		return nil // A later connection has begun, and the caller's exclusion is void.
	}
	return v.Replica.Disconnect(t)
}

// FinishMerge reports that every unsynced block was compared or deferred before the latest checkpoint of the current link.
func (v *Volume) FinishMerge(t *task.Task) error {
	// A sole authority whose disk fails or is full needs a listed peer to take over. SetPolicy keeps it from serving beside that peer.
	if err := v.Replica.StopPayloads(t); err != nil && !v.policy.RequiresSyncBeforeAck {
		return v.handleDiskError(err)
	}
	if err := v.Replica.MakeRoom(t); err != nil {
		return v.handleDiskError(err)
	}
	if v.link == nil {
		return ErrNoLink // The node may have written alone since.
	}
	for side := range v.evidence {
		e := &v.evidence[side]
		e.IsListed, e.IsDiverged, e.HasLostWrites = true, false, false
	}
	err := v.Replica.FinishMerge(t)
	if err == nil {
		v.isIncomplete.Store(false)
	}
	return v.handleDiskError(err)
}

// NeedsCheckpoint reports whether Checkpoint would let the nodes forget anything.
func (v *Volume) NeedsCheckpoint() bool { return v.caller != nil && v.Replica.NeedsCheckpoint() }

// Checkpoint makes the writes so far durable on both nodes, which then forget their
// records. Unlike a guest's flush, which does the same, it delays no write.
func (v *Volume) Checkpoint(t *task.Task) error {
	c := v.caller
	if c == nil {
		return ErrNoLink
	}
	v.activeCount++
	defer v.endActivity()
	t.WaitUntil(&v.changed, func() bool { return !v.primary.isRestarting })
	if err := v.Replica.MakeRoom(t); err != nil {
		return v.handleDiskError(err)
	}
	if c.isDetached() {
		return errLinkLost
	}
	position := v.Replica.ChooseCheckpoint()
	v.Replica.BeginCheckpoint(position)
	c.notify(wire.Header{Type: wire.Checkpoint, Position: position})
	t.WaitUntil(&v.changed, func() bool {
		return c.isDetached() || !v.primary.hasWriteUpTo(position) || faultpoint.IsActive("checkpoint-before-writes-end")
	})
	var group task.Group
	group.Go(t, 1, func(t *task.Task) error {
		_, err := c.run(t, wire.Header{Type: wire.Sync, Position: position}, nil, nil)
		return err
	})
	err := v.syncLocal(t, func(sync *replica.Sync) { sync.StartAfterRepairs(position, (*replica.Sync).StartCheckpoint) })
	if peerErr := group.Wait(t); err != nil {
		return v.handleDiskError(err)
	} else if peerErr != nil || c.isDetached() {
		return errLinkLost
	}
	v.Replica.FinishCheckpoint(position)
	c.notify(wire.Header{Type: wire.Synced, Position: position})
	return nil
}

// startCheckpoint runs a checkpoint for a guest that writes much and does not flush, unless one is running.
func (v *Volume) startCheckpoint() {
	c := v.caller
	if c == nil || v.isCheckpointing {
		return
	}
	v.isCheckpointing = true
	v.startActiveTask(func(t *task.Task) {
		t.Await(v.Defer) // The caller has yet to send its write.
		if v.caller == c {
			if err := v.Checkpoint(t); err != nil && v.caller == c {
				v.link.fail(err)
			}
		}
		v.isCheckpointing = false
	})
}

// AwaitPeerCheckpoint returns once the peer has learned of the latest checkpoint, whose last frame has no reply.
func (v *Volume) AwaitPeerCheckpoint(t *task.Task) (err error) {
	if v.caller != nil {
		_, err = v.caller.run(t, wire.Header{Type: wire.Sync, Position: v.Replica.GetCheckpoint()}, nil, nil)
	}
	return err
}

// handleDiskError returns err, and gives up the disk unless this node is the only authority.
func (v *Volume) handleDiskError(err error) error {
	if err != nil && !v.policy.RequiresSyncBeforeAck {
		v.failDisk(err)
	}
	return err
}

// syncLocal makes the completed writes and their records durable on this node, with a Sync that start begins.
func (v *Volume) syncLocal(t *task.Task, start func(*replica.Sync)) (err error) {
	t.Await(func(resume func()) {
		var sync replica.Sync
		sync.Bind(v.Replica, func(result error) {
			err = result
			v.Defer(resume)
		})
		start(&sync)
	})
	return err
}

// CountUnsynced returns the number of blocks that await a comparison. Without a link, that includes the writes since the last checkpoint.
func (v *Volume) CountUnsynced() int64 {
	if v.caller != nil {
		return v.unsynced.Count()
	}
	if v.link != nil {
		return v.Replica.CountAwaitingMerge()
	}
	return v.Replica.CountDifferences()
}

// GetUnsynced returns the blocks that await a comparison, or without a link a check against the log.
// The caller must not change the set, nor use it after a wait.
func (v *Volume) GetUnsynced() *rangeset.Set { return v.unsynced }

// GetDeferred is GetUnsynced for the blocks whose comparison does not keep the pair from being in sync.
func (v *Volume) GetDeferred() *rangeset.Set { return v.deferred }

// noteFailedWrite schedules the comparison of blocks, since either node may hold the write or a part of it.
func (v *Volume) noteFailedWrite(blocks rangeset.Range) {
	v.unsynced.Add(blocks)
	v.failedWriteCount++
}

// MarkAllUnsynced durably makes the whole volume await a comparison.
func (v *Volume) MarkAllUnsynced(t *task.Task) error {
	err := v.Replica.MarkAll(t, blockset.Dirty)
	v.noteFailedWrite(v.GetBlocks())
	return err
}
