package pair

import (
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
)

// This file executes the actions of the membership machine.

func (p *Pair) executeAction(action membership.Action) {
	switch action.Kind {
	case membership.ReadWitness:
		p.callWitness(p.options.Witness.Read)
	case membership.SwapRecord:
		if !action.IsRenewal() {
			p.logger.Info("swapping the witness record", "term", action.Next.Term, "primary", action.Next.Primary, "degraded", action.Next.Degraded)
		}
		p.swapRecord(action)
	case membership.SyncVolumes:
		p.Go(p.syncForExclusion)
	}
}

// swapRecord lists a readmitted disk only once the witness has its checkpoint. Otherwise a backup from before its exclusion could pass for current.
func (p *Pair) swapRecord(action membership.Action) {
	isRejoin, checkpoints := !action.IsRenewal() && p.machine.GetState().Pending == membership.Rejoin, p.machine.GetCheckpoints()
	p.callWitness(func() (membership.Snapshot, error) {
		if isRejoin {
			if err := p.options.Witness.PublishCheckpoints(checkpoints); err != nil {
				return membership.Snapshot{}, err
			}
		}
		return p.options.Witness.Swap(action.Expected, action.Next, action.Lease)
	})
}

func (p *Pair) callWitness(call func() (membership.Snapshot, error)) {
	var snapshot membership.Snapshot
	var err error
	p.Offload(func() { snapshot, err = call() }, func() {
		hasChanged := (err == nil) != (p.witnessErr == nil)
		p.witnessErr = err
		if hasChanged && err != nil {
			p.logger.Warn("the witness is unreachable", "error", err)
		}
		if hasChanged && p.session != nil {
			p.session.SendHeartbeat()
		}
		if !p.stopping {
			if err == nil {
				p.checkPublishedPosition(&snapshot)
			}
			p.machine.ObserveWitness(snapshot, err, p.Now())
			p.step()
		}
	})
}

func (p *Pair) syncForExclusion(t *task.Task) {
	stopAnnouncing := p.announceAttempt(t)
	defer stopAnnouncing()
	p.logger.Warn("excluding the peer")
	p.exclusionCount++
	exclusionCount := p.exclusionCount
	p.Go(func(t *task.Task) { p.countUnsynced(t) }) // The first status of the sole node shows what the peer may lack.
	if err := p.syncForFailover(t); err != nil {
		p.failDisk(err)
	} else if exclusionCount == p.exclusionCount {
		// An earlier exclusion's syncs do not cover the writes since.
		p.machine.FinishSync()
		p.Defer(p.step)
	}
}

func (p *Pair) syncForFailover(t *task.Task) error {
	if faultpoint.IsActive("skip-sync-before-exclusion") {
		return nil
	}
	var isChecked bool
	p.Go(func(t *task.Task) {
		p.checkImageLinksInParallel(t, volumeParallelism)
		isChecked = true
		p.changed.Notify()
	})
	p.waitFor(t, p.options.PeerTimeout, func() bool { return isChecked }) // One path that hangs must not stop every volume.
	return p.runOnVolumes(t, func(t *task.Task, v *volume) error { return v.Disconnect(t) })
}

// releaseLease ends the witness lease of a stopped node. If that fails, the lease expires.
func (p *Pair) releaseLease(t *task.Task) {
	var current membership.Snapshot
	if !p.machine.HoldsWitnessLease() || !p.machine.IsWitnessReachable() {
		return
	}
	err := t.Offload(func() (err error) { current, err = p.options.Witness.Read(); return err })
	// A renewal that was in flight can make the first swap fail.
	for attemptCount := 0; err == nil && attemptCount < 2; attemptCount++ {
		action := p.machine.ReleaseLease(current)
		if action.Kind == membership.NoAction {
			return
		}
		err = t.Offload(func() (err error) {
			current, err = p.options.Witness.Swap(action.Expected, action.Next, action.Lease)
			return err
		})
	}
	if err != nil {
		p.logger.Warn("cannot release the witness lease", "error", err)
	}
}
