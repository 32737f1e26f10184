package pair

import (
	"maps"
	"slices"
	"strconv"
	"strings"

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
	if !p.catalog.IsTrusted() && p.inspectClosedReplicas(t) != nil {
		p.machine.ReportPossibleRestore()
	}
	_ = task.ForEach(t, p.listVolumes(), volumeParallelism, func(t *task.Task, v *volume) error {
		var evidence replica.Evidence
		err := p.runOnVolume(t, v, func(*task.Task) error { evidence = v.Replica.GetEvidence(); return nil })
		p.applyEvidence(v.entry.ID, evidence)
		return err
	})
}

// inspectClosedReplicas inspects each volume that has a metadata file, on a node whose catalog opens none. An error means that evidence may be lost.
func (p *Pair) inspectClosedReplicas(t *task.Task) error {
	return p.forEachClosedReplica(t, func(t *task.Task, id uint64) error {
		evidence, err := p.shared.Store.ReadEvidence(t, p.Scheduler, id, p.getPaths(id, "").MetadataPrefix)
		if err == nil {
			p.applyEvidence(id, evidence)
		}
		return err
	})
}

// forEachClosedReplica passes the ID of each volume that has a metadata file, and that is not open, to visit.
func (p *Pair) forEachClosedReplica(t *task.Task, visit func(t *task.Task, id uint64) error) error {
	var files map[string]int64
	if err := t.Offload(func() (err error) { files, err = p.options.Files.ListFiles(p.getMetadataPath("volumes")); return err }); err != nil {
		return err
	}
	ids := map[uint64]bool{}
	for name := range files {
		prefix, _, _ := strings.Cut(name, ".")
		if id, err := strconv.ParseUint(prefix, 16, 64); err == nil && p.findVolume(id) == nil {
			ids[id] = true
		}
	}
	return task.ForEach(t, slices.Sorted(maps.Keys(ids)), volumeParallelism, visit)
}

func (p *Pair) applyEvidence(id uint64, evidence replica.Evidence) {
	if evidence.Condition == volumestate.RolledBack {
		p.machine.ReportPossibleRestore()
	}
	if !replica.NeedsFullComparison(evidence.Condition) {
		p.startPositions[id] = evidence.Position
	}
	if evidence.HasServedAlone {
		p.machine.ReportUnmirroredWrites()
	}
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
	for id, position := range syncedPositions {
		if _, isKnown := p.startPositions[id]; position > 0 && !isKnown && p.startPositions != nil && !p.catalog.IsTrusted() {
			p.machine.ReportPossibleRestore()
		}
	}
}

// applyConditions keeps the node from serving without its peer while a volume that guests
// may have used lacks acknowledged writes. One that is offline for that reason concerns no other.
func (p *Pair) applyConditions() {
	for _, v := range p.volumes {
		switch {
		case v.IsCurrent() || v.awaitsExcludedSource() || v.entry.ReadySize == 0 || v.lacksFirstCopy() || faultpoint.IsActive("ignore-volume-health"):
		case v.Replica.GetCondition() == volumestate.RolledBack && p.machine.IsPrimary() && p.machine.GetState().Record.Degraded:
			p.machine.MarkOutdated()
		default:
			p.machine.RequireResync()
		}
	}
}
