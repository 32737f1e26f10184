package pair

import (
	"twindisk/internal/membership"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// This file detects a named image that was restored without the metadata, which may be on
// another disk. A crash loses the checksums of a node's latest writes, so its peer supplies them.

// listProbes returns the probes for the target's named images, if this node is the source of a partial
// resync. A source that has lost track of writes cannot tell which blocks the target must hold.
func (p *Pair) listProbes(t *task.Task, s *session) wire.Probes {
	if !s.plan.Resync || !p.isSource(s) || !p.knowsDifferences || s.plan.TargetIsNew || s.plan.TargetIsOld {
		return nil
	}
	probes := wire.Probes{}
	_ = p.forEachNamedImage(t, p.options.Self.Peer(), func(t *task.Task, v *volume) error {
		var list []wire.Probe
		err := p.runOnVolume(t, v, func(t *task.Task) error { list = v.ListProbes(t); return nil })
		probes[v.entry.ID] = list
		return err
	})
	return probes
}

// checkProbes marks the disk as old if an image fails the source's probes. The next session then compares every block.
func (p *Pair) checkProbes(t *task.Task, probes wire.Probes) error {
	return p.forEachNamedImage(t, p.options.Self, func(t *task.Task, v *volume) error {
		var isOld bool
		err := p.runOnVolume(t, v, func(t *task.Task) error { isOld = v.FailsProbes(t, probes[v.entry.ID]); return nil })
		if !isOld {
			return err
		}
		p.markImageOld(v.entry)
		return errMembershipChanged
	})
}

func (p *Pair) forEachNamedImage(t *task.Task, node membership.Node, body func(t *task.Task, v *volume) error) error {
	return task.ForEach(t, p.listVolumes(), volumeParallelism, func(t *task.Task, v *volume) error {
		if v.entry.Paths[node] == "" || v.entry.ReadySize == 0 {
			return nil
		}
		return body(t, v)
	})
}
