package pair

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"twindisk/internal/membership"
	"twindisk/internal/metadata"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// This file detects an image that was changed without its metadata. A crash loses the
// checksums of a node's latest writes, so its peer supplies them as probes.

// listProbes returns the probes for the target's named images, if this node is the source of a partial
// resync. A source that has lost track of writes cannot tell which blocks the target must hold.
// The target's suspect regions are then compared, and its start-up check has covered the rest.
func (p *Pair) listProbes(t *task.Task, s *session) wire.Probes {
	if !s.plan.Resync || !p.isSource(s) || !p.knowsDifferences || s.plan.TargetIsNew || s.plan.TargetIsOld {
		return nil
	}
	probes := wire.Probes{}
	_ = p.forEachNamedImage(t, p.options.Self.Peer(), func(t *task.Task, v *volume) error {
		var list []wire.Probe
		if err := p.runOnVolume(t, v, func(t *task.Task) (err error) { list, err = v.PrepareProbes(t); return err }); err != nil {
			// The blocks are dirty in memory, and a full disk must not prevent the resync.
			p.logger.Warn("cannot store a volume's metadata", "volume", v.entry.Name, "error", err)
		}
		probes[v.entry.ID] = list
		return nil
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

func (p *Pair) statImage(t *task.Task, entry metadata.CatalogEntry) (info fs.FileInfo, err error) {
	err = t.Offload(func() (err error) {
		info, err = p.options.Stat(p.getPaths(entry).Image)
		return err
	})
	return info, err
}

// checkImageLinks notices image files that were removed, or replaced by a rename, while they are open.
// The node carries on with the open file, which may be the only copy. A restart loses it.
func (p *Pair) checkImageLinks(t *task.Task) {
	for _, v := range p.listVolumes() {
		if v.imageInfo == nil || !v.imageInfo.Mode().IsRegular() {
			continue
		}
		info, err := p.statImage(t, v.entry)
		v.isUnlinked = errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(info, v.imageInfo)
	}
	// Stop closes the volumes only after its own check, which a slower one must not undo.
	isOld := p.stopping && p.machine.GetState().IsOldAfterRestart
	p.machine.SetOldAfterRestart(isOld || slices.ContainsFunc(p.volumes, func(v *volume) bool { return v.isUnlinked }))
}
