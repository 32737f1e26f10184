package pair

import (
	"errors"
	"fmt"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/mirror/scan"
	"twindisk/internal/platform/store"
)

// This file keeps an adoption from copying an image that another program has changed since the adoption began.

// lockCatalogWithCheckedOrigin is lockCatalogOutsideResync. With a connected peer, it first gives each block of v a durable
// checksum, or compares it with that of an earlier attempt.
func (p *Pair) lockCatalogWithCheckedOrigin(t *task.Task, v *volume, operation admin.Operation) error {
	statistics := &scan.Statistics{}
	isCancelled, stop := p.watchOperation(operation, statistics, v.entry.Size)
	defer stop()
	if err := p.checkOriginToken(t, v); err != nil {
		return err
	}
	if err := p.lockCatalogOutsideResync(t, isCancelled); err != nil || p.policy.IsStandalone {
		return err
	}
	s := p.session
	p.catalogLock.Unlock()
	if s == nil || !s.IsReady() {
		return errNotServing
	}
	job := replication.Job{Seed: p.options.Random.Uint64(), ChecksumsOrigin: true}
	if err := p.scanVolume(t, s, v, scan.Spec{Job: job, IsCancelled: isCancelled}, statistics); err != nil {
		return err
	}
	if err := p.checkOriginToken(t, v); err != nil {
		return err
	}
	return p.lockCatalogOutsideResync(t, isCancelled)
}

// checkOriginToken notices a write to a regular file, even to blocks without a checksum. No adoption writes to its origin.
func (p *Pair) checkOriginToken(t *task.Task, v *volume) error {
	expected, path := v.entry.OriginToken, v.imagePath
	if expected == "" || v.entry.Origin != p.options.Self || v.isClosing.Load() {
		return nil
	}
	var info store.Info
	if err := t.Offload(func() (err error) { info, err = p.options.Files.Stat(path); return err }); err != nil {
		return err
	}
	if info.ChangeToken != expected {
		return fmt.Errorf("%w: %s has another change time", replication.ErrOriginChanged, path)
	}
	return nil
}

// refuseChangedOrigin ends the adoption of v for good, and returns the command's error.
func (p *Pair) refuseChangedOrigin(t *task.Task, v *volume, cause error) error {
	v.isMirroring = false
	err := p.changeCatalog(t, admin.Operation{}, func() error { return p.catalog.MarkOriginReplaced(t, v.entry.ID) })
	return errors.Join(newLostOriginError(v.entry), cause, err)
}
