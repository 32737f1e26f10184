package pair

import (
	"errors"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/peer"
)

// The primary calls these procedures.
var (
	// prepareProcedure exchanges the summaries of volumes, by ID, and makes the secondary ready for their links.
	prepareProcedure         = peer.Procedure[summaries, summaries]{Name: "pair.prepare", IsLarge: true}
	finishResyncProcedure    = peer.Procedure[peer.Empty, peer.Empty]{Name: "pair.finish-resync"}
	checkImagesProcedure     = peer.Procedure[peer.Empty, peer.Empty]{Name: "pair.check-images"}
	storeCheckpointProcedure = peer.Procedure[checkpointRequest, peer.Empty]{Name: "pair.store-checkpoint"}
)

// These procedures forward an operator's command to the primary.
var (
	switchoverProcedure = peer.Procedure[admin.SwitchoverMode, peer.Empty]{Name: "pair.switchover"}
)

type checkpointRequest struct {
	Number uint64                `json:"number"`
	Cursor metadata.VerifyCursor `json:"cursor"`
}

func (p *Pair) registerHandlers() {
	handleWithCatalogLock(p, prepareProcedure, p.handlePrepare)
	handleWithCatalogLock(p, finishResyncProcedure, p.handleFinishResync)
	handleOnSecondary(p, checkImagesProcedure, p.handleCheckImages)
	handleOnSecondary(p, storeCheckpointProcedure, func(t *task.Task, _ *session, request checkpointRequest) (peer.Empty, error) {
		return peer.Empty{}, p.storeCheckpoint(t, request.Number, request.Cursor)
	})

	switchoverProcedure.Handle(&p.registry, p.handleSwitchover)
	cancelSwitchoverNotification.Handle(&p.registry, func(*peer.Connection, peer.Empty) { p.session.switchoverCancellationCount++ })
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
