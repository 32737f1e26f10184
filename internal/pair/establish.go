package pair

import (
	"errors"

	"twindisk/internal/peer"
	"twindisk/internal/rangeset"
	"twindisk/internal/replication"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// runPrimarySession takes the primary through a session: it starts mirroring, and then resyncs if the plan says so.
func (p *Pair) runPrimarySession(t *task.Task, s *session) {
	err := p.establishSession(t, s)
	if err == nil && s.plan.Resync {
		err = p.runResync(t, s)
	}
	if err != nil {
		// A session that fails by itself, and not with its connection, would fail again at once.
		if s.Err() == nil && !errors.Is(err, replication.ErrNoLink) && !errors.Is(err, peer.ErrLinkDial) {
			p.connector.DelayReconnect()
		}
		s.Close(err)
		return
	}
	p.relearnChecksums(t, s)
}

func (p *Pair) isSource(s *session) bool { return !s.plan.Resync || s.plan.Source == p.options.Self }

// establishSession runs on the primary. The order matters: the source syncs, then the
// target marks itself inconsistent, and only then does anything change on the target.
func (p *Pair) establishSession(t *task.Task, s *session) error {
	if err := s.Lock(t, &p.catalogLock); err != nil {
		return err
	}
	defer p.catalogLock.Unlock()
	if err := p.catalog.Merge(t, s.Connection, s.listed); err != nil {
		return err
	}
	if s.plan.Resync && p.isSource(s) {
		if err := p.becomeSource(t, s); err != nil {
			return err
		}
	}
	reply, err := prepareProcedure.Call(t, s.Connection, prepareRequest{ImageCheck: p.prepareImageCheck(t, s)})
	if err == nil && !p.isSource(s) {
		err = p.becomeTarget(t, s, reply.ImageCheck)
	}
	if err == nil && s.plan.Resync {
		err = p.collectDifferences(t, s, reply.KnowsDifferences)
	}
	if err == nil {
		err = s.Run(t, func(t *task.Task) error { return p.linkVolumes(t, s) })
	}
	if err != nil {
		return err
	}
	s.MarkReady()
	p.machine.StartMirroring(p.Now())
	p.reporter.ShareReports(s.Connection)
	p.step()
	return nil
}

// prepareSession is the secondary's part of establishSession.
func (p *Pair) prepareSession(t *task.Task, s *session, check wire.ImageCheck) (err error) {
	// Writes of an earlier link must not overtake their replay.
	_ = p.runOnVolumes(t, func(t *task.Task, v *volume) error { v.Drain(t); return nil })
	switch {
	case s.Err() != nil:
		return s.Err()
	case !s.plan.Resync:
	case p.isSource(s):
		err = p.becomeSource(t, s)
	default:
		err = p.becomeTarget(t, s, check)
	}
	if err == nil {
		err = s.Run(t, p.awaitStored)
	}
	if err != nil {
		return err
	}
	s.MarkReady()
	if !s.plan.Resync {
		p.machine.StartMirroring(p.Now())
	}
	p.reporter.ShareReports(s.Connection)
	return nil
}

func (p *Pair) becomeSource(t *task.Task, s *session) error {
	_ = p.runOnVolumes(t, func(_ *task.Task, v *volume) error { v.BeginResync(); return nil })
	if err := p.syncForFailover(t); err != nil {
		if !p.policy.IsStandalone {
			p.failDisk(err)
		}
		return err
	}
	return s.Err()
}

func (p *Pair) becomeTarget(t *task.Task, s *session, check wire.ImageCheck) error {
	if s.Err() != nil {
		return s.Err()
	}
	p.machine.BecomeTarget()
	if err := p.awaitStored(t); err != nil {
		return err
	}
	p.abortAndBeginResync(t)
	if s.Err() != nil {
		return s.Err()
	}
	return p.checkImages(t, check)
}

// abortAndBeginResync fails the guest requests that have started, and turns the blocks in doubt into dirty blocks.
func (p *Pair) abortAndBeginResync(t *task.Task) {
	_ = p.runOnVolumes(t, func(t *task.Task, v *volume) error {
		v.AbortStarted()
		v.Drain(t)
		v.BeginResync()
		return nil
	})
}

// collectDifferences gives the primary, which drives the resync, the union of both
// nodes' sets. A source that has tracked every write needs no suspect set of the target.
func (p *Pair) collectDifferences(t *task.Task, s *session, peerKnowsDifferences bool) error {
	isSource := p.isSource(s)
	err := task.ForEach(t, p.listVolumes(), 4, func(t *task.Task, v *volume) error {
		reply, err := getDifferencesProcedure.Call(t, s.Connection, v.entry.ID)
		if err != nil {
			return err
		}
		skipPeerSuspects := isSource && p.knowsDifferences
		return p.runOnVolume(t, v, func(t *task.Task) error {
			dirty, dirtyErr := rangeset.Decode(reply.Dirty)
			suspect, suspectErr := rangeset.Decode(reply.Suspect)
			if err := errors.Join(dirtyErr, suspectErr); err != nil {
				return err
			}
			if skipPeerSuspects {
				suspect.Clear()
			} else if !isSource && peerKnowsDifferences {
				v.ForgetSuspects()
			}
			if s.plan.TargetIsNew {
				dirty.Add(v.GetBlocks())
			} else if s.plan.TargetIsOld {
				suspect.Add(v.GetBlocks())
			}
			return v.ImportDifferences(t, dirty, suspect)
		})
	})
	if err != nil || !isSource {
		return err
	}
	if _, err = clearResyncSetsProcedure.Call(t, s.Connection, peer.Empty{}); err == nil {
		p.knowsDifferences = true
	}
	return err
}

// backgroundLinkParallelism applies while guests are served without links. More TLS
// handshakes at once would take the CPUs from them.
const backgroundLinkParallelism = 2

// linkVolumes connects each volume that has no link in this session.
func (p *Pair) linkVolumes(t *task.Task, s *session) error {
	parallelism := volumeParallelism
	if p.policy.IsStandalone && !p.policy.RequiresPeer {
		parallelism = backgroundLinkParallelism
	}
	return task.ForEach(t, p.listVolumes(), parallelism, func(t *task.Task, v *volume) error {
		if v.linkedIn == s {
			return nil
		}
		connection, err := s.DialLink(t, v.entry.ID)
		if err != nil {
			return err
		}
		v.linkedIn = s
		v.Post(func() {
			v.Attach(connection, true, func(err error) { p.Post(func() { s.Close(err) }) })
		})
		return nil
	})
}
