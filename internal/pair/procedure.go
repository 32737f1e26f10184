package pair

import (
	"errors"
	"fmt"

	"twindisk/internal/metadata"
	"twindisk/internal/peer"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// The primary calls these procedures.
var (
	// prepareProcedure makes the secondary ready for the volumes' links, according to the session's plan.
	prepareProcedure         = peer.Procedure[prepareRequest, prepareReply]{Name: "pair.prepare"}
	getDifferencesProcedure  = peer.Procedure[uint64, differencesReply]{Name: "pair.get-differences"}
	clearResyncSetsProcedure = peer.Procedure[peer.Empty, peer.Empty]{Name: "pair.clear-resync-sets"}
	finishResyncProcedure    = peer.Procedure[peer.Empty, peer.Empty]{Name: "pair.finish-resync"}
	storeCheckpointProcedure = peer.Procedure[checkpointRequest, peer.Empty]{Name: "pair.store-checkpoint"}
)

// These procedures forward an operator's command to the primary.
var (
	switchoverProcedure = peer.Procedure[peer.Empty, peer.Empty]{Name: "pair.switchover"}
)

type prepareRequest struct {
	ImageCheck wire.ImageCheck `json:"image_check"`
}

type prepareReply struct {
	ImageCheck wire.ImageCheck `json:"image_check"`
	// KnowsDifferences means that the sender's dirty sets are exact, so the receiver's suspect sets are not needed.
	KnowsDifferences bool `json:"knows_differences"`
}

type differencesReply struct {
	Dirty   []byte `json:"dirty"`
	Suspect []byte `json:"suspect"`
}

type checkpointRequest struct {
	Number uint64                `json:"number"`
	Cursor metadata.VerifyCursor `json:"cursor"`
}

func (p *Pair) registerHandlers() {
	handleWithCatalogLock(p, prepareProcedure, p.handlePrepare)
	handleWithCatalogLock(p, getDifferencesProcedure, p.handleGetDifferences)
	handleWithCatalogLock(p, clearResyncSetsProcedure, p.handleClearResyncSets)
	handleWithCatalogLock(p, finishResyncProcedure, p.handleFinishResync)
	handleOnSecondary(p, storeCheckpointProcedure, func(t *task.Task, _ *session, request checkpointRequest) (peer.Empty, error) {
		return peer.Empty{}, p.storeCheckpoint(t, request.Number, request.Cursor)
	})

	switchoverProcedure.Handle(&p.registry, func(t *task.Task, _ *peer.Connection, _ peer.Empty) (peer.Empty, error) {
		return peer.Empty{}, p.Switchover(t)
	})
}

// handleOnSecondary registers a handler that the primary refuses to run.
func handleOnSecondary[Request, Reply any](p *Pair, procedure peer.Procedure[Request, Reply], handler func(*task.Task, *session, Request) (Reply, error)) {
	procedure.Handle(&p.registry, func(t *task.Task, _ *peer.Connection, request Request) (reply Reply, err error) {
		if p.machine.IsPrimary() {
			return reply, errors.New("the primary does not execute " + procedure.Name)
		}
		return handler(t, p.session, request)
	})
}

// handleWithCatalogLock is handleOnSecondary for a handler that depends on the list of volumes.
func handleWithCatalogLock[Request, Reply any](p *Pair, procedure peer.Procedure[Request, Reply], handler func(*task.Task, *session, Request) (Reply, error)) {
	handleOnSecondary(p, procedure, func(t *task.Task, s *session, request Request) (reply Reply, err error) {
		if err := s.Lock(t, &p.catalogLock); err != nil {
			return reply, err
		}
		defer p.catalogLock.Unlock()
		return handler(t, s, request)
	})
}

func (p *Pair) handlePrepare(t *task.Task, s *session, request prepareRequest) (prepareReply, error) {
	reply := prepareReply{KnowsDifferences: p.knowsDifferences}
	err := p.prepareSession(t, s, request.ImageCheck)
	if err == nil {
		reply.ImageCheck = p.prepareImageCheck(t, s)
	}
	return reply, err
}

func (p *Pair) handleGetDifferences(t *task.Task, _ *session, volumeID uint64) (reply differencesReply, err error) {
	v := p.findVolume(volumeID)
	if v == nil {
		return reply, fmt.Errorf("volume %x does not exist", volumeID)
	}
	err = p.runOnVolume(t, v, func(*task.Task) error {
		reply.Dirty, reply.Suspect = v.ExportDifferences()
		return nil
	})
	return reply, err
}

func (p *Pair) clearResyncSets(t *task.Task) error {
	return p.runOnVolumes(t, func(t *task.Task, v *volume) error { return v.ForgetDifferences(t) })
}

func (p *Pair) handleClearResyncSets(t *task.Task, s *session, _ peer.Empty) (peer.Empty, error) {
	if err := s.Run(t, p.clearResyncSets); err != nil {
		return peer.Empty{}, err
	}
	p.machine.ClearRollbackFlag()
	return peer.Empty{}, p.awaitStored(t)
}

func (p *Pair) handleFinishResync(t *task.Task, s *session, _ peer.Empty) (peer.Empty, error) {
	if err := s.Run(t, p.clearResyncSets); err != nil {
		return peer.Empty{}, err
	}
	p.finishResync()
	p.machine.StartMirroring(p.Now())
	return peer.Empty{}, p.awaitStored(t)
}
