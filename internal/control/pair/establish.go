package pair

import (
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
)

// This file starts a session. Both nodes exchange each volume's summary and apply table A, after which the primary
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
	if err := s.Run(t, func(t *task.Task) error { return p.linkVolumes(t, s) }); err != nil {
		return err
	}
	p.startMirroring(s)
	minRateNotification.Send(s.Connection, p.scanPacer.GetMinRate())
	return nil
}

func (p *Pair) startMirroring(s *session) {
	s.MarkReady()
	p.machine.StartMirroring(p.Now())
	p.reporter.ShareReports(s.Connection)
	p.imageChecker.ShareChecks(s.Connection)
	p.step()
}

// linkVolumes connects each volume that has no link in this session. The caller holds catalogLock.
func (p *Pair) linkVolumes(t *task.Task, s *session) error {
	volumes := slices.DeleteFunc(p.listVolumes(), func(v *volume) bool { return v.linkedIn == s })
	own, err := p.beginMerges(t, s, volumes)
	if err != nil {
		return err
	}
	reply, err := prepareProcedure.Call(t, s.Connection, own)
	if err != nil {
		return err
	}
	joins, err := p.joinPeer(t, s, volumes, own, reply)
	if err != nil {
		return err
	}
	if err := s.Run(t, func(t *task.Task) error { return p.dialLink(t, s) }); err != nil {
		return err
	}
	if !s.IsReady() {
		needsSource := func(v *volume) bool { return !joins[v].AreBothCurrent() }
		s.defersComparison = p.isExclusionBlocked(s) && !slices.ContainsFunc(volumes, needsSource)
	}
	for _, v := range volumes {
		link, join := s.link, joins[v]
		v.linkedIn = s
		// An offline image cannot be compared. That keeps the pair from being in sync only if either node may lack a write.
		isDeferred := (v.IsOffline() || s.defersComparison && !s.IsReady()) && join.AreBothCurrent()
		isDeferred = isDeferred || v.entry.HasNoSource() || v.isCreationPaused() // No guest has used those.
		v.Post(func() {
			v.AttachPrimary(link, join)
			if isDeferred {
				v.DeferUnsynced()
			}
		})
	}
	return nil
}

// isExclusionBlocked reports that a disk has failed, and that the other node has rebooted, so it may exclude nobody before
// a resync has ended. The guest's write that has ended the previous session would end this one before that.
func (p *Pair) isExclusionBlocked(s *session) bool {
	f, self := &p.faults, p.options.Self
	hasPeerFailed := f.peerFault == peerDiskFailed || f.peerFault == peerDiskFull
	return (f.diskErr != nil && !s.wasUpToDate[self.Peer()] || hasPeerFailed && !s.wasUpToDate[self]) && !faultpoint.IsActive("failed-write-ends-each-resync")
}

// handlePrepare is the secondary's part of linkVolumes.
func (p *Pair) handlePrepare(t *task.Task, s *session, other summaries) (summaries, error) {
	if prepare := p.options.PrepareRejoin; prepare != nil && !s.listed[p.options.Self] && !s.IsReady() {
		if err := s.Run(t, func(t *task.Task) error { return t.Offload(func() error { prepare(); return nil }) }); err != nil {
			return nil, err
		}
	}
	volumes := slices.DeleteFunc(p.listVolumes(), func(v *volume) bool { _, isListed := other[v.entry.ID]; return !isListed })
	own, err := p.beginMerges(t, s, volumes)
	if err != nil {
		return nil, err
	}
	joins, err := p.joinPeer(t, s, volumes, own, other)
	if err == nil {
		err = p.refuseWithOfflineVolume(s, volumes, joins)
	}
	if err != nil {
		return nil, err
	}
	// The volumes are attached before the reply, after which their frames may arrive on an existing link.
	link := p.getLink(s)
	err = p.runInSession(t, s, volumes, func(_ *task.Task, v *volume) error { v.AttachSecondary(link); return nil })
	if !faultpoint.IsActive("mirror-after-end-of-session") {
		err = errors.Join(err, s.Err()) // The session may end between the last volume's step and this one.
	}
	if err == nil && !s.IsReady() {
		p.startMirroring(s)
	}
	return own, err
}

// runInSession runs step on each volume's loop, as long as the session lasts.
func (p *Pair) runInSession(t *task.Task, s *session, volumes []*volume, step func(*task.Task, *volume) error) error {
	return task.ForEach(t, volumes, volumeParallelism, func(t *task.Task, v *volume) error {
		return s.Run(t, func(t *task.Task) error { return p.runOnVolume(t, v, func(t *task.Task) error { return step(t, v) }) })
	})
}

// beginMerges returns the summaries of volumes.
func (p *Pair) beginMerges(t *task.Task, s *session, volumes []*volume) (summaries, error) {
	p.startPositions = nil
	if err := s.Run(t, p.startLogForSession); err != nil {
		return nil, err
	}
	// After a forced promotion of its peer, a node that rejoins is outdated too.
	isRolledBack := p.machine.GetState().Defect == membership.Outdated && !faultpoint.IsActive("rolled-back-disk-keeps-volumes")
	own := summaries{}
	results := map[*volume]*replica.Summary{} // A volume's loop must not read v.entry.
	for _, v := range volumes {
		results[v] = &replica.Summary{}
		own[v.entry.ID] = results[v]
	}
	err := p.runInSession(t, s, volumes, func(t *task.Task, v *volume) (err error) {
		if isRolledBack {
			v.Detach()
			if err := v.SetCondition(t, volumestate.RolledBack); err != nil {
				return err
			}
		}
		*results[v], err = v.BeginMerge(t)
		return err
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

// joinPeer gives each volume the peer's summary.
func (p *Pair) joinPeer(t *task.Task, s *session, volumes []*volume, own, other summaries) (map[*volume]replication.Join, error) {
	joins, self := map[*volume]replication.Join{}, p.options.Self
	for _, v := range volumes {
		if other[v.entry.ID] == nil {
			return nil, fmt.Errorf("the peer lacks volume %s", v.entry.Name)
		}
		joins[v] = replication.Join{
			Own: own[v.entry.ID], Peer: other[v.entry.ID], IsUnused: v.entry.ReadySize == 0,
			IsListed: s.plan.IsAuthority[self], IsPeerListed: s.plan.IsAuthority[self.Peer()],
		}
		if record := p.machine.GetState().Record; record.IsForced {
			joins[v] = joins[v].AfterPromotion(record.Primary == self)
		}
	}
	err := p.runInSession(t, s, volumes, func(t *task.Task, v *volume) error { return v.JoinPeer(t, joins[v]) })
	p.applyConditions()
	p.step()
	if err != nil || s.Err() != nil {
		return nil, errors.Join(err, s.Err())
	}
	for _, v := range volumes {
		if !joins[v].HasSource() && v.awaitsExcludedSource() { // The other volumes keep being served.
			return nil, fmt.Errorf("the peer has lost the latest writes of volume %s, which this node lacks too: restore the peer's files, "+
				"or copy %s, delete the volume, and import the copy", v.entry.Name, v.imagePath)
		}
		if !joins[v].HasSource() {
			if s.plan.IsAuthority[self] {
				p.machine.MarkOutdated()
			}
			return nil, fmt.Errorf("no node is known to hold the latest writes of volume %s: "+
				"restore its files, or run `twindisk promote --force` on the node to keep", v.entry.Name)
		}
	}
	return joins, nil
}
