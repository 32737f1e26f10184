package pair

import (
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/writelog"
)

// This file finds, in the volumes' logs, the rollbacks that no checkpoint number exposes. The node may then have forgotten
// an exclusion, which it must learn before the pair confirms its record at a witness that has forgotten it too.

// inspectLogs runs at the start, before the first connection.
func (p *Pair) inspectLogs(t *task.Task) {
	p.startPositions = map[uint64]writelog.Position{}
	if !p.catalog.IsTrusted() && p.inspectClosedLogs(t) != nil {
		p.machine.ReportPossibleRestore()
	}
	_ = task.ForEach(t, p.listVolumes(), volumeParallelism, func(t *task.Task, v *volume) error {
		var hasServedAlone, hasPosition, hasLostLog bool
		var position writelog.Position
		err := p.runOnVolume(t, v, func(*task.Task) error {
			hasServedAlone, hasPosition, position = v.Replica.HasServedAlone(), !v.Replica.GetHealth().IsOutdated, v.Replica.GetPosition()
			hasLostLog = v.Replica.HasLostLog()
			return nil
		})
		if hasServedAlone {
			p.machine.ReportUnmirroredWrites()
		}
		if hasLostLog {
			p.machine.ReportPossibleRestore()
		}
		if hasPosition {
			p.startPositions[v.entry.ID] = position
		}
		return err
	})
}

// collectPeerPositions returns peer.Hello.SyncedPositions.
func (p *Pair) collectPeerPositions() map[uint64]uint64 {
	positions := make(map[uint64]uint64, len(p.volumes))
	for _, v := range p.volumes {
		positions[v.entry.ID] = uint64(v.Replica.GetPeerSync())
	}
	return positions
}

// detectLogRollback compares the logs with the peer's Hello.SyncedPositions.
func (p *Pair) detectLogRollback(syncedPositions map[uint64]uint64) {
	for id, position := range p.startPositions {
		if uint64(position) < syncedPositions[id] && !faultpoint.IsActive("ignore-synced-positions") {
			p.machine.ReportLogRollback()
		}
	}
	for id, position := range syncedPositions {
		if _, hasLog := p.startPositions[id]; position > 0 && !hasLog && p.startPositions != nil && !p.catalog.IsTrusted() {
			p.machine.ReportPossibleRestore()
		}
	}
}
