package pair

import (
	"errors"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/peer"
)

// This file holds the waits of commands that end when the caller cancels. A command calls Operation.Err
// directly before each step that changes something, and completes that step regardless of a later cancellation.

// cancelSwitchoverNotification cancels the running call of switchoverProcedure.
var cancelSwitchoverNotification = peer.Notification[peer.Empty]{Name: "pair.cancel-switchover"}

var errWatchEnded = errors.New("the watch of the cancellation has ended")

// watchCancellation calls onCancel at most one tick after operation is cancelled, unless stop was called before.
func (p *Pair) watchCancellation(operation admin.Operation, onCancel func()) (stop func()) {
	var scope task.Scope
	if operation.IsCancelled != nil {
		p.Go(func(t *task.Task) {
			if scope.WaitUntil(t, &p.changed, operation.IsCancelled) == nil {
				onCancel()
			}
		})
	}
	return func() { scope.End(errWatchEnded) }
}

// lockCatalog takes catalogLock if it returns nil. The operation is not cancelled at that time.
func (p *Pair) lockCatalog(t *task.Task, operation admin.Operation) error {
	var scope task.Scope
	defer p.watchCancellation(operation, func() { scope.End(admin.ErrCancelled) })()
	if err := scope.Lock(t, &p.catalogLock); err != nil {
		return err
	}
	err := operation.Err()
	if err != nil {
		p.catalogLock.Unlock()
	}
	return err
}

// awaitServingUnlessCancelled is awaitServing that also ends with the cancellation of operation.
func (p *Pair) awaitServingUnlessCancelled(t *task.Task, operation admin.Operation) error {
	p.waitFor(t, commandTimeout, func() bool { return p.policy.Serve || p.policy.Refusing || operation.Err() != nil })
	switch err := operation.Err(); {
	case err != nil:
		return err
	case p.policy.Serve && !p.stopping:
		return nil
	case p.machine.GetState().Record.Term > 0 && !p.machine.IsPrimary():
		return admin.NewNotPrimaryError(p.options.Self)
	}
	return errNotServing
}

// forwardSwitchover has the primary run the switchover, and passes a cancellation of operation on to it.
func (p *Pair) forwardSwitchover(t *task.Task, s *session, mode admin.SwitchoverMode, operation admin.Operation) error {
	defer p.watchCancellation(operation, func() { cancelSwitchoverNotification.Send(s.Connection, peer.Empty{}) })()
	if _, err := switchoverProcedure.Call(t, s.Connection, mode); s.Err() == nil {
		return addErrorCode(err)
	}
	return nil // The handover ends the session before the reply.
}

// handleSwitchover runs the switchover that the secondary has forwarded.
func (p *Pair) handleSwitchover(t *task.Task, _ *peer.Connection, mode admin.SwitchoverMode) (peer.Empty, error) {
	s := p.session
	initialCount := s.switchoverCancellationCount
	operation := admin.Operation{IsCancelled: func() bool { return s.switchoverCancellationCount != initialCount }}
	return peer.Empty{}, p.ExchangeRoles(t, mode, operation)
}
