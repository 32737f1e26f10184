package pair

import (
	"slices"

	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// This file detects an image that was changed without its metadata. A crash loses the
// checksums of a node's latest writes, so its peer supplies them as probes.

// prepareImageCheck returns the probes for the target's named images, if this node is the source of a partial
// resync. A source that has lost track of writes cannot tell which blocks the target must hold.
// The target's suspect regions are then compared, and its start-up check has covered the rest.
func (p *Pair) prepareImageCheck(t *task.Task, s *session) wire.ImageCheck {
	if !s.plan.Resync || !p.isSource(s) || !p.knowsDifferences || s.plan.TargetIsNew || s.plan.TargetIsOld {
		return wire.ImageCheck{}
	}
	check := wire.ImageCheck{Probes: map[uint64][]wire.Probe{}, LastWrites: map[uint64][]int64{}}
	_ = p.forEachNamedImage(t, func(t *task.Task, v *volume) error {
		var probes []wire.Probe
		var lastWrites []int64
		isProbed := v.entry.Paths[p.options.Self.Peer()] != ""
		if err := p.runOnVolume(t, v, func(t *task.Task) (err error) {
			if lastWrites = v.ExportLastWrites(); isProbed {
				probes, err = v.PrepareProbes(t)
			}
			return err
		}); err != nil {
			// The blocks are dirty in memory, and a full disk must not prevent the resync.
			p.logger.Warn("cannot store a volume's metadata", "volume", v.entry.Name, "error", err)
		}
		check.Probes[v.entry.ID], check.LastWrites[v.entry.ID] = probes, lastWrites
		return nil
	})
	return check
}

// checkImages marks the disk as old if an image fails the source's probes. The next session then compares every block.
func (p *Pair) checkImages(t *task.Task, check wire.ImageCheck) error {
	return p.forEachNamedImage(t, func(t *task.Task, v *volume) error {
		var isOld bool
		id := v.entry.ID
		err := p.runOnVolume(t, v, func(t *task.Task) error {
			v.ImportLastWrites(check.LastWrites[id])
			isOld = v.FailsProbes(t, check.Probes[id])
			return nil
		})
		if !isOld {
			return err
		}
		p.logger.Error("an image lacks writes that the peer has", "volume", v.entry.Name, "path", v.imagePath)
		p.machine.MarkOutdated()
		return errMembershipChanged
	})
}

// forEachNamedImage runs body for each ready volume that has a named image on either node.
func (p *Pair) forEachNamedImage(t *task.Task, body func(t *task.Task, v *volume) error) error {
	return task.ForEach(t, p.listVolumes(), volumeParallelism, func(t *task.Task, v *volume) error {
		if !v.HasNamedImage || v.entry.ReadySize == 0 {
			return nil
		}
		return body(t, v)
	})
}

// checkImageLinks notices image files that were removed, or replaced by a rename, while they are open.
// The node carries on with the open file, which may be the only copy. A restart loses it.
func (p *Pair) checkImageLinks(t *task.Task) {
	for _, v := range p.listVolumes() {
		v.isUnlinked = p.catalog.IsImageUnlinked(t, v.entry, v.imagePath)
	}
	// Stop closes the volumes only after its own check, which a slower one must not undo.
	isOld := p.stopping && p.machine.GetState().IsOutdatedAfterRestart
	p.machine.SetOutdatedAfterRestart(isOld || slices.ContainsFunc(p.volumes, func(v *volume) bool { return v.isUnlinked }))
}
