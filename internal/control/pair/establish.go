package pair

import (
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/catalog"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/replica"
	"twindisk/internal/storage/format4/writelog"
)

// This file starts a session. Both nodes sync each volume and exchange its summary, after which the primary
// links it. The resync then compares the blocks that either summary lists, while guests are served.

func (p *Pair) runPrimarySession(t *task.Task, s *session) {
	err := p.establishSession(t, s)
	if err == nil {
		// The guests of a restarted primary wait for their sockets, and until they are back, the resync would not yield.
		err = s.Run(t, func(t *task.Task) error { p.awaitExports(t); return nil })
	}
	if err == nil {
		err = p.runResync(t, s)
	}
	if err == nil {
		p.resolveHiddenReports(t)
	}
	if err != nil {
		// A session that fails by itself, and not with its connection, would fail again at once.
		if s.Err() == nil && !errors.Is(err, replication.ErrNoLink) && !errors.Is(err, peer.ErrLinkDial) {
			p.connector.DelayReconnect()
		}
		s.Close(err)
	}
}

func (p *Pair) establishSession(t *task.Task, s *session) error {
	stopAnnouncing := p.announceAttempt(t)
	defer stopAnnouncing()
	if err := s.Lock(t, &p.catalogLock); err != nil {
		return err
	}
	defer p.catalogLock.Unlock()
	if err := p.catalog.Merge(t, s.Connection, s.listed, s.plan.IsAuthority); err != nil {
		return err
	}
	if err := p.exchangeClientHistories(t, s, p.catalog.ListVolumeIDs()); err != nil {
		return err
	}
	if err := s.Run(t, func(t *task.Task) error { return p.linkVolumes(t, s) }); err != nil {
		return err
	}
	p.startMirroring(s)
	return nil
}

func (p *Pair) startMirroring(s *session) {
	s.MarkReady()
	p.machine.StartMirroring(p.Now())
	p.reporter.ShareReports(s.Connection)
	p.imageChecker.ShareChecks(s.Connection)
	p.sendChangedHistories()
	p.step()
}

// linkVolumes connects each volume that has no link in this session. The caller holds catalogLock.
func (p *Pair) linkVolumes(t *task.Task, s *session) error {
	volumes := slices.DeleteFunc(p.listVolumes(), func(v *volume) bool { return v.linkedIn == s })
	own, err := p.beginMerges(t, s, volumes)
	if err != nil {
		return err
	}
	reply, err := prepareProcedure.Call(t, s.Connection, own.list())
	if err != nil {
		return err
	}
	other := reply.index()
	// The secondary has chosen the era.
	if own, err = p.joinPeer(t, s, volumes, other, func(id uint64) writelog.Position { return other[id].Position }); err != nil {
		return err
	}
	if err := s.Run(t, func(t *task.Task) error { return p.dialLink(t, s) }); err != nil {
		return err
	}
	for _, v := range volumes {
		link, ownSummary, peerSummary := s.link, own[v.entry.ID], other[v.entry.ID]
		merge := replication.Merge{
			Evidence:        p.collectEvidence(s, ownSummary, peerSummary),
			PeerDifferences: &peerSummary.Differences, PeerMarked: &peerSummary.Marked, PeerRecorded: &peerSummary.Recorded,
		}
		v.linkedIn = s
		// An offline image cannot be compared. That keeps the pair from being in sync only if either node may lack a write.
		isDeferred := v.IsOffline() && merge.Evidence[recovery.Peer].IsListed && ownSummary.HasAllWrites() && peerSummary.HasAllWrites()
		isDeferred = isDeferred || v.entry.HasNoSource() || v.isCreationPaused() // No guest has used it.
		v.Post(func() {
			v.AttachPrimary(link, merge)
			if isDeferred {
				v.DeferUnsynced()
			}
		})
	}
	return nil
}

// handlePrepare is the secondary's part of linkVolumes.
func (p *Pair) handlePrepare(t *task.Task, s *session, other summaries) (summaries, error) {
	if err := p.refuseWithOfflineVolume(s); err != nil {
		return nil, err
	}
	volumes := slices.DeleteFunc(p.listVolumes(), func(v *volume) bool { _, isListed := other[v.entry.ID]; return !isListed })
	own, err := p.beginMerges(t, s, volumes)
	if err != nil {
		return nil, err
	}
	before := own
	own, err = p.joinPeer(t, s, volumes, other, func(id uint64) writelog.Position { return max(before[id].Position, other[id].Position).GetNextEra() })
	if err != nil {
		return nil, err
	}
	// The volumes are attached before the reply, after which their frames may arrive on an existing link.
	link := p.getLink(s)
	_, err = p.collectSummaries(t, s, volumes, func(_ *task.Task, v *volume) (replica.Summary, error) {
		v.AttachSecondary(link)
		return replica.Summary{}, nil
	})
	if !faultpoint.IsActive("mirror-after-end-of-session") {
		err = errors.Join(err, s.Err()) // The session may end between the last volume's step and this one.
	}
	if err == nil && !s.IsReady() {
		p.startMirroring(s)
	}
	return own, err
}

// collectSummaries runs step on each volume's loop, as long as the session lasts.
func (p *Pair) collectSummaries(t *task.Task, s *session, volumes []*volume, step func(*task.Task, *volume) (replica.Summary, error)) (summaries, error) {
	result := summaries{}
	return result, task.ForEach(t, volumes, volumeParallelism, func(t *task.Task, v *volume) error {
		var summary replica.Summary
		err := s.Run(t, func(t *task.Task) error {
			return p.runOnVolume(t, v, func(t *task.Task) (err error) {
				summary, err = step(t, v)
				return err
			})
		})
		result[v.entry.ID] = summary
		return err
	})
}

// beginMerges returns the summaries of volumes.
func (p *Pair) beginMerges(t *task.Task, s *session, volumes []*volume) (summaries, error) {
	p.startPositions = nil
	state := p.machine.GetState()
	own, err := p.collectSummaries(t, s, volumes, func(t *task.Task, v *volume) (_ replica.Summary, err error) {
		switch {
		case state.Defect != membership.Outdated || faultpoint.IsActive("rolled-back-disk-keeps-volumes"):
		case state.Record.IsForced && !state.IsRolledBack: // The node discards its writes, and has lost none.
			if v.Replica.PreferImageAtRejoin(t); !v.Replica.IsIncomplete() {
				err = v.Replica.MarkAll(t, blockset.Restored)
			}
		default:
			err = v.Replica.MarkOutdated(t)
		}
		if err != nil {
			return replica.Summary{}, err
		}
		return v.BeginMerge(t)
	})
	if err != nil {
		return nil, err
	}
	return own, s.Run(t, func(t *task.Task) error {
		if !s.plan.IsAuthority[p.options.Self] && !s.IsReady() {
			p.machine.BecomeTarget()
		}
		return p.awaitStored(t)
	})
}

// joinPeer gives each volume the peer's summary, and returns its own.
func (p *Pair) joinPeer(t *task.Task, s *session, volumes []*volume, other summaries, getEraStart func(id uint64) writelog.Position) (summaries, error) {
	entries := map[*volume]catalog.Entry{} // A volume's loop must not read its entry.
	for _, v := range volumes {
		if _, found := other[v.entry.ID]; !found {
			return nil, fmt.Errorf("the peer lacks volume %s", v.entry.Name)
		}
		entries[v] = v.entry
	}
	record, isPrimary := p.machine.GetState().Record, p.machine.IsPrimary()
	own, err := p.collectSummaries(t, s, volumes, func(t *task.Task, v *volume) (replica.Summary, error) {
		entry := entries[v]
		summary := other[entry.ID]
		if record.IsForced && isPrimary {
			summary.PeerSync = 0 // The operator has accepted that this node lacks writes.
		}
		if record.Degraded {
			summary.HasLostRecords = false // A primary that is listed alone commits each record first, so no write is unlisted.
		}
		own, err := v.JoinPeer(t, summary, getEraStart(entry.ID))
		hasPeerSource := s.plan.IsAuthority[p.options.Self.Peer()] && !summary.IsOutdated
		if err == nil && own.IsOutdated && !hasPeerSource && entry.ReadySize == 0 && s.plan.IsAuthority[p.options.Self] {
			return v.AcceptOutdatedContent(t) // No guest has used the volume, so it lacks no write.
		}
		return own, err
	})
	p.applyHealth(t)
	if p.step(); err != nil || s.Err() != nil {
		return nil, errors.Join(err, s.Err())
	}
	for _, v := range volumes {
		ownSummary, peerSummary := own[v.entry.ID], other[v.entry.ID]
		evidence := p.collectEvidence(s, ownSummary, peerSummary)
		if v.entry.ReadySize > 0 && (!evidence[recovery.Local].IsListed || ownSummary.IsOutdated) && (!evidence[recovery.Peer].IsListed || peerSummary.IsOutdated) {
			if s.plan.IsAuthority[p.options.Self] {
				p.machine.MarkOutdated()
			}
			return nil, fmt.Errorf("no node is known to hold the latest writes of volume %s: restore its files, or run `twindisk promote --force` on the node to keep", v.entry.Name)
		}
	}
	return own, nil
}

// collectEvidence returns what the summaries of one volume mean for each recovery.Side.
func (p *Pair) collectEvidence(s *session, own, other replica.Summary) (evidence [2]recovery.VolumeEvidence) {
	record, summaries := p.machine.GetState().Record, [2]replica.Summary{own, other}
	for side, node := range []block.NodeID{p.options.Self, p.options.Self.Peer()} {
		evidence[side] = summaries[side].GetEvidence(s.plan.IsAuthority[node])
		evidence[side].IsDiverged = record.IsForced && node != record.Primary
		evidence[side].HasServedAlone = record.Degraded && node == record.Primary
	}
	return evidence
}

// getHealth returns the worst health of the volumes that guests may have used. One that is offline after a promotion concerns no other.
func (p *Pair) getHealth(t *task.Task) (worst replica.Health) {
	isPromoted := p.machine.IsPromoted()
	_ = task.ForEach(t, p.listVolumes(), volumeParallelism, func(t *task.Task, v *volume) error {
		var health replica.Health
		_ = p.runOnVolume(t, v, func(*task.Task) error {
			if !isPromoted || !v.Replica.IsIncomplete() {
				health = v.Replica.GetHealth()
			}
			return nil
		})
		if v.entry.ReadySize > 0 {
			worst.HasLostWrites = worst.HasLostWrites || health.HasLostWrites
			worst.IsOutdated, worst.IsRestored = worst.IsOutdated || health.IsOutdated, worst.IsRestored || health.IsRestored
		}
		return nil
	})
	return worst
}

// applyHealth keeps the node from serving without its peer while a volume lacks acknowledged writes.
func (p *Pair) applyHealth(t *task.Task) {
	health := p.getHealth(t)
	switch isListedAlone := p.machine.IsPrimary() && p.machine.GetState().Record.Degraded; {
	case faultpoint.IsActive("ignore-volume-health"):
	case health.IsOutdated && health.IsRestored && isListedAlone:
		p.machine.MarkOutdated()
	case health.IsOutdated || health.IsRestored:
		p.machine.RequireResync()
	case health.HasLostWrites && !isListedAlone:
		p.machine.RevokeUpToDate()
	}
}
