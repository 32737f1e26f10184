package pair

import (
	"errors"
	"fmt"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/catalog"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/mirror/scan"
)

// initializeStep is the size of one zeroing of a thick volume. It is small enough
// not to delay the guests of other volumes for long.
const initializeStep = 8 << 20

// growthWatchInterval bounds the delay with which the check of a growth notices a cancellation or a stop.
const growthWatchInterval = 50 * time.Millisecond

var errStateChanged = admin.Errorf(admin.Unavailable, "the pair changed its state meanwhile, so repeat the command")

// CreateVolume creates a volume on both nodes, and returns once guests can use it.
// Repeating it finishes an interrupted creation.
func (p *Pair) CreateVolume(t *task.Task, spec admin.VolumeSpec, operation admin.Operation) error {
	var entry catalog.Entry
	err := p.changeCatalog(t, operation, func() (err error) {
		// An import skips zeros, so it needs a new volume.
		existing, _ := p.catalog.Find(spec.Name)
		if spec.IsImporting && existing.IsImporting && !existing.IsRollingBack {
			if _, err = p.deleteVolumeLocked(t, spec.Name); err != nil {
				return err
			}
		}
		entry, err = p.catalog.Create(t, spec)
		return err
	})
	if err == nil {
		err = p.initializeVolume(t, entry, operation)
	}
	if self := p.options.Self; err != nil && spec.Provisioning == admin.Adopted && p.machine.GetState().Record.Term > 0 && !p.machine.IsPrimary() {
		return fmt.Errorf("node %s is the secondary, and an adoption keeps the primary's content: to keep the image on node %[1]s, "+
			"run `twindisk switchover` once the pair is in sync, and then repeat the command here", self)
	}
	return err
}

// StartRollback reserves the volume with id, which no client may be using, for the importer until FinishImport.
func (p *Pair) StartRollback(t *task.Task, id uint64, operation admin.Operation) error {
	return p.changeCatalog(t, operation, func() error {
		if v := p.findVolume(id); v != nil {
			if err := p.exporter.RemoveVolume(t, v.entry.Name); err != nil {
				return err
			}
		}
		return p.catalog.SetImporting(t, id, true)
	})
}

// FinishImport returns once clients can use the volume with id.
func (p *Pair) FinishImport(t *task.Task, id uint64, operation admin.Operation) error {
	if err := p.changeCatalog(t, operation, func() error { return p.catalog.SetImporting(t, id, false) }); err != nil {
		return err
	}
	if v := p.findVolume(id); v == nil || v.entry.IsImporting {
		return errStateChanged
	}
	return nil
}

// ResizeVolume grows a volume to size bytes, and returns once guests see the new size.
func (p *Pair) ResizeVolume(t *task.Task, name string, size int64, operation admin.Operation) error {
	var entry catalog.Entry
	err := p.changeCatalog(t, operation, func() (err error) {
		defer p.watchGrowthCheck(operation)()
		entry, err = p.catalog.Resize(t, name, size)
		return err
	})
	if err != nil {
		return err
	}
	return p.initializeVolume(t, entry, operation)
}

// watchGrowthCheck interrupts each node's read of the added range once operation is cancelled or the node stops, until stop is called.
func (p *Pair) watchGrowthCheck(operation admin.Operation) (stop func()) {
	var scope task.Scope
	p.Go(func(t *task.Task) {
		for scope.Sleep(t, growthWatchInterval) == nil {
			if p.stopping || operation.Err() != nil {
				p.catalog.InterruptGrowthCheck()
			}
		}
	})
	return func() { scope.End(errWatchEnded) }
}

// SetVolumeLimits changes a volume's limits, and returns once the front ends have them.
func (p *Pair) SetVolumeLimits(t *task.Task, change admin.LimitChange, operation admin.Operation) error {
	if err := p.changeCatalog(t, operation, func() error { return p.catalog.SetLimits(t, change) }); err != nil {
		return err
	}
	entry, _ := p.catalog.Find(change.Name)
	if limits, err := change.Apply(entry.Limits); err != nil || limits != entry.Limits {
		return errStateChanged
	}
	return nil
}

// DeleteVolume deletes a volume that no client uses.
func (p *Pair) DeleteVolume(t *task.Task, name string, operation admin.Operation) error {
	var entry catalog.Entry
	err := p.changeCatalog(t, operation, func() (err error) { entry, err = p.deleteVolumeLocked(t, name); return err })
	if err == nil && p.findVolume(entry.ID) != nil {
		return errStateChanged
	}
	return err
}

// deleteVolumeLocked runs within changeCatalog, and returns the entry that name had.
func (p *Pair) deleteVolumeLocked(t *task.Task, name string) (catalog.Entry, error) {
	entry, found := p.catalog.Find(name)
	if found {
		if err := p.exporter.RemoveVolume(t, name); err != nil {
			return entry, err
		}
	}
	return entry, p.catalog.Delete(t, name)
}

// changeCatalog runs change, and shows its result to guests once every node that the record lists has it.
// The command is past cancelling once change has started, unless change watches operation.
func (p *Pair) changeCatalog(t *task.Task, operation admin.Operation, change func() error) error {
	if err := p.awaitServingUnlessCancelled(t, operation); err != nil {
		return err
	}
	if err := p.lockCatalog(t, operation); err != nil {
		return err
	}
	err := errNotServing
	if p.policy.Serve {
		p.isCatalogChanging = true
		err = change()
		p.isCatalogChanging = false
	}
	p.catalogLock.Unlock()
	p.step()
	// If the connection has ended, the node serves again after a merge or after its peer's exclusion.
	if servingErr := p.awaitServing(t); err == nil && servingErr != nil {
		return errors.Join(errors.New("the change is past cancelling, and may still take effect"), errStateChanged, servingErr)
	}
	p.awaitExports(t)
	return err
}

// initializeVolume fills the range of entry that guests do not see yet, and then shows it to them.
func (p *Pair) initializeVolume(t *task.Task, entry catalog.Entry, operation admin.Operation) error {
	name, v := entry.Name, p.findVolume(entry.ID)
	if v == nil || v.entry.Size < entry.Size {
		return errStateChanged
	}
	entry = v.entry
	if entry.ReadySize == entry.Size {
		return nil
	}
	if entry.HasNoSource() {
		return newLostOriginError(entry)
	}
	if v.isInitializing {
		return admin.Errorf(admin.Unavailable, "another command is initializing volume %s", name)
	}
	v.isInitializing = true
	defer func() { v.isInitializing, v.isMirroring = false, false }()
	err := p.acceptUnusedVolume(t, v)
	if err == nil && entry.IsBeingAdopted() {
		if err = p.mirrorAdopted(t, v, operation); !errors.Is(err, replication.ErrOriginChanged) {
			err = errors.Join(err, p.checkOriginToken(t, v)) // A change of the image may also be the cause of another error.
		}
	} else if err == nil {
		statistics := &scan.Statistics{}
		isCancelled, stop := p.watchOperation(operation, statistics, entry.Size-entry.ReadySize)
		defer stop()
		if entry.Provisioning != admin.Sparse {
			err = p.runOnVolume(t, v, func(t *task.Task) error {
				return zeroRange(t, v, entry.ReadySize, entry.Size, func() bool { return isCancelled() || v.isClosing.Load() }, statistics)
			})
		}
	}
	if err == nil {
		err = p.changeCatalog(t, operation, func() error { return p.catalog.MarkReady(t, entry) })
	}
	if err != nil && (v.entry.IsBeingAdopted() || v.entry.IsBeingCreatedOnNamedImage()) {
		// A resync may have begun to copy the marked blocks.
		_ = p.runOnVolume(t, v, func(*task.Task) error { v.DeferUnsynced(); return nil })
	}
	if errors.Is(err, replication.ErrOriginChanged) {
		return p.refuseChangedOrigin(t, v, err)
	}
	if err != nil && (entry.ReadySize > 0 || entry.Provisioning == admin.Adopted) { // A deletion could erase data.
		return fmt.Errorf("initialize volume %s: %w; repeat the command to finish", name, err)
	}
	if err != nil {
		return fmt.Errorf("initialize volume %s: %w; repeat the command to finish, or delete the volume", name, err)
	}
	if v.entry.ReadySize < entry.Size {
		return errStateChanged
	}
	return nil
}

// acceptUnusedVolume lets a node that serves alone finish the creation of a volume whose metadata it has lost since.
func (p *Pair) acceptUnusedVolume(t *task.Task, v *volume) error {
	if v.entry.ReadySize > 0 || !p.policy.IsStandalone || v.IsCurrent() {
		return nil
	}
	return p.runOnVolume(t, v, func(t *task.Task) error { return v.AcceptContent(t, false) })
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

// mirrorAdopted makes the peer's image equal to the adopted one. Without a peer, it only
// stores the image's checksums, and the next resync copies it.
func (p *Pair) mirrorAdopted(t *task.Task, v *volume, operation admin.Operation) error {
	if v.entry.Origin != p.options.Self {
		return fmt.Errorf("its content is on node %s, which must be the primary: run `twindisk switchover`", v.entry.Origin)
	}
	if err := p.lockCatalogWithCheckedOrigin(t, v, operation); err != nil {
		return err
	}
	statistics := &scan.Statistics{}
	isCancelled, stop := p.watchOperation(operation, statistics, v.entry.Size)
	defer stop()
	v.isMirroring = true
	err := p.runOnVolume(t, v, v.MarkAllUnsynced)
	s, isAlone := p.session, p.policy.IsStandalone
	p.catalogLock.Unlock()
	if err != nil {
		return err
	}
	if isAlone {
		err = p.checksumAdopted(t, v, isCancelled, statistics)
		if err != nil && v.linkedIn != nil && v.linkedIn == p.session {
			return errors.New("the peer has connected meanwhile")
		}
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

// lockCatalogOutsideResync takes catalogLock, so that no resync starts, once none is running. The blocks of an adoption would prolong it.
func (p *Pair) lockCatalogOutsideResync(t *task.Task, isCancelled func() bool) error {
	for ; !isCancelled(); t.Sleep(resyncRetryDelay) {
		if err := p.awaitServing(t); err != nil {
			return err
		}
		p.catalogLock.Lock(t)
		if s := p.session; s == nil || !s.IsReady() || p.machine.IsInSync() {
			return nil
		}
		p.catalogLock.Unlock()
	}
	return scan.ErrCancelled
}

// checksumAdopted durably gives each block a checksum, on a node that serves alone.
func (p *Pair) checksumAdopted(t *task.Task, v *volume, isCancelled func() bool, statistics *scan.Statistics) error {
	job := replication.Job{Seed: p.options.Random.Uint64(), LocalOnly: true}
	if err := p.scanVolume(t, nil, v, scan.Spec{Job: job, IsCancelled: isCancelled}, statistics); err != nil {
		return err
	}
	return p.runOnVolume(t, v, func(t *task.Task) error {
		if err := v.AcceptAllHoles(t); err != nil {
			return err
		}
		_, err := v.Replica.Checkpoint(t)
		return err
	})
}
