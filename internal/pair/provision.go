package pair

import (
	"errors"
	"fmt"
	"path/filepath"

	"twindisk/internal/admin"
	"twindisk/internal/block"
	"twindisk/internal/membership"
	"twindisk/internal/metadata"
	"twindisk/internal/replication"
	"twindisk/internal/scan"
	"twindisk/internal/task"
)

// initializeStep is the size of one zeroing of a thick volume. It is small enough
// not to delay the guests of other volumes for long.
const initializeStep = 8 << 20

// CreateVolume creates a volume on both nodes, and returns once guests can use it.
// Repeating it finishes an interrupted creation.
func (p *Pair) CreateVolume(t *task.Task, spec admin.VolumeSpec, operation Operation) error {
	err := p.changeCatalog(t, func() (metadata.Catalog, error) {
		if existing, found := p.catalog.Find(spec.Name); found {
			if spec.Provisioning == admin.Adopted {
				spec.Size = existing.Size
			}
			if existing.VolumeSpec != spec {
				return p.catalog, fmt.Errorf("volume %s exists already, %s with %d bytes", spec.Name, existing.Provisioning, existing.Size)
			}
			return p.catalog, p.checkSpaceEverywhere(t, existing)
		}
		entry, err := p.planVolume(t, spec)
		return p.catalog.With(entry), err
	})
	if err != nil {
		return err
	}
	return p.initializeVolume(t, spec.Name, operation)
}

// planVolume checks spec against the image that is already at its path, if any.
func (p *Pair) planVolume(t *task.Task, spec admin.VolumeSpec) (metadata.CatalogEntry, error) {
	entry := metadata.CatalogEntry{ID: p.options.Random.Uint64() | 1, VolumeSpec: spec, Origin: p.options.Self}
	if spec.Provisioning == admin.Adopted {
		entry.Size = block.Size // Until the image is measured.
	}
	if err := p.catalog.With(entry).Validate(); err != nil {
		return entry, err
	}
	if err := p.checkPathsUnused(spec); err != nil {
		return entry, err
	}
	if err := p.checkSpaceEverywhere(t, entry); err != nil {
		return entry, err
	}
	path, isEmpty := p.getPaths(entry).Image, false
	v, err := p.loadVolume(t, entry, func(_ *task.Task, _ *volume, imageSize int64) error {
		if isEmpty = imageSize == 0; isEmpty && spec.Provisioning == admin.Adopted {
			return fmt.Errorf("%s is missing or empty, so there is nothing to adopt", path)
		} else if spec.Provisioning == admin.Adopted {
			entry.Size = imageSize
		}
		return entry.Validate()
	})
	if err == nil {
		err = p.closeVolume(t, v)
	}
	if spec.Provisioning == admin.Sparse {
		entry.ReadySize = entry.Size
	}
	return entry, errors.Join(err, p.removeFiles(t, entry, isEmpty && err != nil))
}

// checkPathsUnused refuses another volume's path. A node also locks its images, but the peer may be away.
func (p *Pair) checkPathsUnused(spec admin.VolumeSpec) error {
	for _, other := range p.catalog.Volumes {
		for node, path := range spec.Paths {
			if path != "" && filepath.Clean(path) == filepath.Clean(other.Paths[node]) {
				return fmt.Errorf("%s on node %s is in use by volume %s", path, membership.Node(node), other.Name)
			}
		}
	}
	return nil
}

// ResizeVolume grows a volume to size bytes, and returns once guests see the new size.
func (p *Pair) ResizeVolume(t *task.Task, name string, size int64, operation Operation) error {
	err := p.changeCatalog(t, func() (metadata.Catalog, error) {
		entry, found := p.catalog.Find(name)
		switch {
		case !found:
			return p.catalog, fmt.Errorf("volume %q does not exist", name)
		case size < entry.Size:
			return p.catalog, fmt.Errorf("volume %s has %d bytes, and cannot shrink to %d", name, entry.Size, size)
		case size > entry.Size && entry.ReadySize == 0:
			return p.catalog, fmt.Errorf("volume %s is not ready: repeat the command that creates it first", name)
		}
		if entry.Size = size; entry.Provisioning == admin.Sparse {
			entry.ReadySize = size
		}
		if err := entry.Validate(); err != nil {
			return p.catalog, err
		}
		return p.catalog.With(entry), p.checkSpaceEverywhere(t, entry)
	})
	if err != nil {
		return err
	}
	return p.initializeVolume(t, name, operation)
}

// DeleteVolume deletes a volume that no client uses.
func (p *Pair) DeleteVolume(t *task.Task, name string) error {
	return p.changeCatalog(t, func() (metadata.Catalog, error) { return p.catalog.Without(name), p.exporter.RemoveVolume(t, name) })
}

// changeCatalog applies the result of change on this node and then on the peer, and
// only then shows it to guests. A peer that is away gets it when it reconnects.
func (p *Pair) changeCatalog(t *task.Task, change func() (metadata.Catalog, error)) error {
	if err := p.awaitServing(t); err != nil {
		return err
	}
	p.catalogLock.Lock(t)
	err := p.commitCatalog(t, change)
	generation := p.targetCount
	p.catalogLock.Unlock()
	p.step()
	if servingErr := p.awaitServing(t); err == nil && (servingErr != nil || p.targetCount != generation) {
		return errors.Join(errors.New("the pair changed its state meanwhile, so repeat the command"), servingErr)
	}
	p.awaitExports(t)
	return err
}

func (p *Pair) commitCatalog(t *task.Task, change func() (metadata.Catalog, error)) error {
	if !p.policy.Serve {
		return errNotServing
	}
	p.isCatalogChanging = true
	defer func() { p.isCatalogChanging = false }()
	previous := p.catalog
	next, err := change()
	if err != nil || next.Equal(previous) {
		return err
	}
	if err = p.applyEverywhere(t, next); err != nil && len(next.Volumes) >= len(previous.Volumes) {
		err = errors.Join(err, p.applyEverywhere(t, previous))
	}
	if s := p.session; err != nil && s != nil && !p.catalog.Equal(previous) {
		s.Close(err) // The change cannot be undone, and the next session gives it to the peer.
	}
	return err
}

func (p *Pair) applyEverywhere(t *task.Task, catalog metadata.Catalog) error {
	if err := p.applyCatalog(t, catalog, replication.Erased, false); err != nil {
		return err
	}
	s := p.session
	if s == nil || !s.IsReady() {
		_, err := p.advanceCheckpoint(t)
		return err
	}
	if _, err := applyCatalogProcedure.Call(t, s.Connection, catalog); err != nil && s.Err() == nil {
		return err
	}
	// The checkpoint makes a disk with an earlier catalog recognizable as old.
	if err := errors.Join(p.linkVolumes(t, s), p.checkpoint(t, s, writtenVolumes)); err != nil {
		s.Close(err)
	}
	return nil
}

// initializeVolume fills the range of a volume that guests do not see yet, and then shows it to them.
func (p *Pair) initializeVolume(t *task.Task, name string, operation Operation) error {
	entry, _ := p.catalog.Find(name)
	v := p.findVolume(entry.ID)
	if v == nil {
		return fmt.Errorf("volume %s was deleted meanwhile", name)
	}
	if entry.ReadySize == entry.Size {
		return nil
	}
	if v.isInitializing {
		return fmt.Errorf("another command is initializing volume %s", name)
	}
	v.isInitializing = true
	defer func() { v.isInitializing = false }()
	statistics := &scan.Statistics{}
	isCancelled, stop := p.watchOperation(operation, statistics, entry.Size-entry.ReadySize)
	defer stop()
	var err error
	if entry.IsBeingAdopted() {
		err = p.mirrorAdopted(t, v, isCancelled, statistics)
	} else {
		err = p.runOnVolume(t, v, func(t *task.Task) error {
			return zeroRange(t, v, entry.ReadySize, entry.Size, func() bool { return isCancelled() || v.isClosing.Load() }, statistics)
		})
	}
	if err != nil {
		return fmt.Errorf("initialize volume %s: %w; repeat the command to finish, or delete the volume", name, err)
	}
	return p.changeCatalog(t, func() (metadata.Catalog, error) {
		current, _ := p.catalog.Find(name)
		if current.ID != entry.ID {
			return p.catalog, fmt.Errorf("volume %s was deleted meanwhile", name)
		}
		current.ReadySize = entry.Size
		return p.catalog.With(current), nil
	})
}

// zeroRange writes zeros and flushes, exactly as a guest would.
func zeroRange(t *task.Task, v *volume, offset, end int64, isCancelled func() bool, statistics *scan.Statistics) error {
	run := func(request *block.Request) error {
		t.Await(func(resume func()) {
			if request.OnAdmit = resume; v.Admit(request) {
				resume()
			}
		})
		t.Await(func(resume func()) {
			request.OnDone = func() { v.Defer(resume) }
			v.Submit(request)
		})
		v.Release(request)
		return request.Err
	}
	for ; offset < end; offset += initializeStep {
		if isCancelled() {
			return scan.ErrCancelled
		}
		length := min(initializeStep, end-offset)
		if err := run(&block.Request{Op: block.OpZero, KeepAllocated: true, Offset: offset, Length: length}); err != nil {
			return err
		}
		statistics.CoveredBytes.Add(length)
	}
	return run(&block.Request{Op: block.OpFlush})
}

// mirrorAdopted makes the peer's image equal to the adopted one. Without a peer, the next resync does.
func (p *Pair) mirrorAdopted(t *task.Task, v *volume, isCancelled func() bool, statistics *scan.Statistics) error {
	if v.entry.Origin != p.options.Self {
		return fmt.Errorf("its content is on node %s, which must be the primary: run `twindisk switchover`", v.entry.Origin)
	}
	p.catalogLock.Lock(t) // No resync finishes between marking the volume and looking at the state.
	err := p.runOnVolume(t, v, v.MarkAllDirty)
	s, isAlone := p.session, p.policy.IsStandalone
	p.catalogLock.Unlock()
	if err != nil || isAlone {
		return err
	}
	if s == nil || !s.IsReady() {
		return errNotServing
	}
	spec := scan.Spec{Selection: scan.UnsyncedBlocks, Job: replication.Job{Seed: p.options.Random.Uint64()}, IsCancelled: isCancelled}
	if err := p.scanVolume(t, s, v, spec, statistics); err != nil {
		return err
	}
	return p.checkpoint(t, s, allVolumes)
}
