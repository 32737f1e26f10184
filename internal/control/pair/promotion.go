package pair

import (
	"fmt"
	"time"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
)

// promotionTimeout is how long a forced promotion waits for the witness to rule out another server, and to store it.
const promotionTimeout = 45 * time.Second

// ForcePromote makes this node the sole primary, on the operator's word that the peer is down.
// It changes nothing on a node that serves, since the witness has chosen that one already.
func (p *Pair) ForcePromote(t *task.Task, operation admin.Operation) error {
	if p.isStarting() {
		return errStarting
	}
	if err := p.machine.BeginPromotion(p.Now()); err != nil {
		return err
	}
	defer p.step()
	defer p.machine.EndPromotion()
	err := p.awaitPromotedRecord(t, operation)
	if !p.machine.HasSentPromotion() {
		return err
	}
	if err == nil {
		err = p.finishPromotion(t)
	}
	if err != nil {
		return fmt.Errorf("the witness may hold the promotion, but this node does not serve: %w", err)
	}
	return nil
}

// awaitPromotedRecord returns nil once the witness has stored the promotion, or the node serves without one.
func (p *Pair) awaitPromotedRecord(t *task.Task, operation admin.Operation) error {
	isDone := func() bool { return p.machine.HasWonPromotion() || p.policy.Serve && !p.machine.HasSentPromotion() }
	check := func() error {
		if p.stopping {
			return errNotServing
		}
		if err := operation.Err(); err != nil && !p.machine.HasSentPromotion() {
			return err
		}
		return p.machine.CheckPromotion(p.Now())
	}
	p.waitFor(t, promotionTimeout, func() bool { return isDone() || check() != nil })
	if isDone() {
		return nil
	}
	if err := check(); err != nil {
		return err
	}
	return fmt.Errorf("the witness has not ruled out another server and stored the promotion in %v: "+
		"see `twindisk status`, and repeat the command", promotionTimeout)
}

// finishPromotion fences this node's VMs, makes the catalog and the volumes authorities as they are, and serves.
func (p *Pair) finishPromotion(t *task.Task) error {
	p.logger.Warn("forced promotion")
	p.awaitExports(t) // The record has a new PromotionTerm, so every export is closed.
	p.catalogLock.Lock(t)
	err := p.acceptContent(t)
	p.catalogLock.Unlock()
	if err == nil {
		err = p.machine.FinishPromotion()
	}
	if err == nil {
		err = p.awaitStored(t)
	}
	if err != nil {
		return err
	}
	if !p.waitFor(t, commandTimeout, func() bool { return p.policy.Serve }) {
		return errNotServing
	}
	p.awaitExports(t)
	return nil
}

// acceptContent skips each volume whose first copy is unfinished. The caller holds catalogLock.
func (p *Pair) acceptContent(t *task.Task) error {
	if p.stopping {
		return errNotServing
	}
	if err := p.catalog.ForceTrust(t); err != nil {
		return err
	}
	isRolledBack, isConfirmedCopy := new(p.machine.GetState()).MayBeRolledBack(), p.machine.IsConfirmedCopy()
	if !p.log.isStarted {
		p.completeUnlistedImages(t, isRolledBack && !isConfirmedCopy)
	}
	if err := p.startLog(t); err != nil {
		return err
	}
	readySizes := map[*volume]int64{} // A volume's loop must not read v.entry.
	for _, v := range p.volumes {
		readySizes[v] = v.entry.ReadySize
	}
	return p.runOnVolumes(t, func(t *task.Task, v *volume) error {
		if v.IsIncomplete() {
			_ = v.Disconnect(t) // The copied blocks may be the only ones left. After an error, the volume is offline too.
			return nil
		}
		if isConfirmedCopy && !faultpoint.IsActive("promotion-rejects-log-of-copy") {
			_ = v.CompleteOrKeepPayloads(t, true) // A block that stays unwritten fails its reads, and is reported.
		}
		if !isRolledBack { // Otherwise each block without a checksum becomes bad.
			v.MarkUninitialized(t, readySizes[v])
		}
		return v.AcceptContent(t, isRolledBack)
	})
}

// lacksFirstCopy reports that the node is promoted, and has never had the whole volume. The volume is then offline.
func (v *volume) lacksFirstCopy() bool {
	return v.entry.ReadySize > 0 && v.IsIncomplete() && v.pair.machine.IsPromoted()
}
