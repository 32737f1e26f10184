package pair

import (
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
)

// This file finds, in the replicas, the rollbacks that no checkpoint number exposes. The node may then have forgotten
// an exclusion, which it must learn before the pair confirms its record at a witness that has forgotten it too.

// inspectReplicas runs at the start, before the first connection.
func (p *Pair) inspectReplicas(t *task.Task) {
	p.startPositions = map[uint64]replica.Position{}
	if !p.catalog.IsTrusted() {
		p.machine.ReportPossibleRestore() // The replicas are closed.
	}
	_ = task.ForEach(t, p.listVolumes(), volumeParallelism, func(t *task.Task, v *volume) error {
		var isDirty bool
		var position replica.Position
		err := p.runOnVolume(t, v, func(*task.Task) error {
			isDirty, position = !v.Replica.GetSets().Dirty.IsEmpty(), v.Replica.GetPosition()
			return nil
		})
		if v.Replica.GetCondition() == volumestate.RolledBack {
			p.machine.ReportPossibleRestore()
		} else if v.IsCurrent() {
			p.startPositions[v.entry.ID] = position
			if isDirty && v.entry.ReadySize > 0 && !position.IsInFirstSeries() {
				p.machine.ReportUnmirroredWrites()
			}
		}
		return err
	})
}

// collectPeerPositions returns peer.Hello.SyncedPositions.
func (p *Pair) collectPeerPositions() map[uint64]uint64 {
	positions := p.shared.Store.CollectPeerPositions()
	for _, v := range p.volumes {
		positions[v.entry.ID] = max(positions[v.entry.ID], uint64(v.Replica.GetPeerPosition()))
	}
	return positions
}

// detectLogRollback compares the replicas with the peer's Hello.SyncedPositions.
func (p *Pair) detectLogRollback(syncedPositions map[uint64]uint64) {
	for id, position := range p.startPositions {
		if uint64(position) < syncedPositions[id] && !faultpoint.IsActive("ignore-synced-positions") {
			p.machine.ReportLogRollback()
		}
	}
}

// applyConditions keeps the node from serving without its peer while a volume that guests
// may have used lacks acknowledged writes. One that is offline after a promotion concerns no other.
func (p *Pair) applyConditions() {
	for _, v := range p.volumes {
		switch {
		case v.IsCurrent() || v.entry.ReadySize == 0 || v.lacksFirstCopy() || faultpoint.IsActive("ignore-volume-health"):
		case v.Replica.GetCondition() == volumestate.RolledBack && p.machine.IsPrimary() && p.machine.GetState().Record.Degraded:
			p.machine.MarkOutdated()
		default:
			p.machine.RequireResync()
		}
	}
}
