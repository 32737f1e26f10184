package pair

import (
	"errors"
	"fmt"

	"twindisk/internal/replication"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// This file implements the remote procedure calls of a session.

// callPeer runs a procedure on the peer.
func (p *Pair) callPeer(t *task.Task, s *session, request wire.Request) (*wire.Reply, error) {
	s.lastRequestID++
	request.ID = s.lastRequestID
	p.send(s, &wire.Message{Request: &request})
	t.WaitUntil(&p.changed, func() bool { return s.err != nil || s.replies[request.ID] != nil })
	if s.err != nil {
		return nil, s.err
	}
	reply := s.replies[request.ID]
	delete(s.replies, request.ID)
	if reply.Error != "" {
		return nil, fmt.Errorf("node %s: %s", p.options.Self.Peer(), reply.Error)
	}
	return reply, nil
}

// handleCall executes the peer's call.
func (p *Pair) handleCall(t *task.Task, s *session, request *wire.Request) {
	reply := &wire.Reply{ID: request.ID}
	var err error
	switch {
	case request.Procedure == wire.Switchover:
		err = p.Switchover(t)
	case request.Procedure == wire.RunVerify:
		reply.Scan, err = p.RunVerify(t, request.Scope, Operation{IsCancelled: func() bool { return s.err != nil }})
	case p.machine.IsPrimary():
		err = fmt.Errorf("the primary does not execute %q", request.Procedure)
	case request.Procedure == wire.StoreCheckpoint:
		err = p.storeCheckpoint(t, s, request.Checkpoint, request.Cursor)
	default:
		p.catalogLock.Lock(t)
		if err = s.err; err == nil {
			err = p.handleCallLocked(t, s, request, reply)
		}
		p.catalogLock.Unlock()
	}
	if err != nil {
		reply.Error = err.Error()
	}
	p.send(s, &wire.Message{Reply: reply})
	p.step()
}

func (p *Pair) handleCallLocked(t *task.Task, s *session, request *wire.Request, reply *wire.Reply) error {
	switch request.Procedure {
	case wire.Prepare:
		reply.Catalog, reply.KnowsDifferences = p.catalog, p.knowsDifferences
		err := p.prepareSession(t, s, request.Catalog, request.ImageCheck)
		if err == nil {
			reply.ImageCheck = p.prepareImageCheck(t, s)
		}
		return err
	case wire.ApplyCatalog:
		return p.applyCatalog(t, request.Catalog, replication.Erased, false)
	case wire.CheckSpace:
		if err := p.checkSpace(t, request.Entry); err != nil {
			reply.Refusal = err.Error()
		}
		return nil
	case wire.GetDifferences:
		v := p.findVolume(request.VolumeID)
		if v == nil {
			return fmt.Errorf("volume %x does not exist", request.VolumeID)
		}
		return p.runOnVolume(t, v, func(*task.Task) error {
			reply.Dirty, reply.Suspect = v.ExportDifferences()
			return nil
		})
	case wire.ForgetDifferences, wire.FinishResync:
		err := p.runOnVolumes(t, func(t *task.Task, v *volume) error { return v.ForgetDifferences(t) })
		if err != nil || s.err != nil {
			return errors.Join(err, s.err)
		}
		if request.Procedure == wire.ForgetDifferences {
			p.machine.HandOverDifferences()
		} else {
			p.finishResync()
			p.machine.StartMirroring(p.Now())
		}
		return p.awaitStored(t)
	}
	return fmt.Errorf("unknown procedure %q", request.Procedure)
}
