package pair

import (
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"

	"twindisk/internal/metadata"
	"twindisk/internal/task"
)

// This file deletes volumes. A deletion is durable before any file is removed: in the catalog, or on a
// full disk as a tombstone in the superblock, which is overwritten in place. The next catalog ends all tombstones.

func (p *Pair) deleteVolume(t *task.Task, v *volume) error {
	remaining := p.catalog.Without(v.entry.Name)
	remaining.Deleting = new(v.entry)
	err := p.storeCatalog(t, remaining)
	if errors.Is(err, unix.ENOSPC) && len(p.tombstones) < metadata.MaxTombstoneCount {
		err = p.storeTombstone(t, v.entry)
	}
	if err != nil {
		return err
	}
	// No scan will ever find the volume's reported ranges equal.
	p.reporter.ResolveVolume(v.entry.Name, v.entry.Size)
	if err := p.closeVolume(t, v); err != nil {
		p.logger.Warn("cannot close a deleted volume", "volume", v.entry.Name, "error", err)
	}
	p.finishDeletions(t, v.entry)
	return nil
}

// storeTombstone durably removes entry from the catalog, and needs no free space.
func (p *Pair) storeTombstone(t *task.Task, entry metadata.CatalogEntry) error {
	previous := p.tombstones
	p.tombstones = append(slices.Clone(previous), entry.ID)
	if err := p.awaitStored(t); err != nil {
		p.tombstones = previous
		return err
	}
	p.catalog = p.catalog.Without(entry.Name)
	return nil
}

// clearTombstone must precede the creation of volume id, which a resync can bring back after its deletion.
func (p *Pair) clearTombstone(t *task.Task, id uint64) error {
	if !slices.Contains(p.stored.Tombstones, id) {
		return nil
	}
	if err := p.storeCatalog(t, p.catalog); err != nil {
		return err
	}
	return p.awaitStored(t)
}

// resumeDeletions finishes what the stored catalog and tombstones list as deleted. It precedes the opening of the volumes.
func (p *Pair) resumeDeletions(t *task.Task) {
	var entries []metadata.CatalogEntry
	if p.catalog.Deleting != nil {
		entries = append(entries, *p.catalog.Deleting)
	}
	for _, entry := range p.catalog.Volumes {
		if slices.Contains(p.stored.Tombstones, entry.ID) {
			entries, p.tombstones, p.catalog = append(entries, entry), append(p.tombstones, entry.ID), p.catalog.Without(entry.Name)
		}
	}
	if len(entries) > 0 {
		p.finishDeletions(t, entries...)
	}
}

// finishDeletions removes the files of closed, durably deleted volumes, and then the record of their deletion.
func (p *Pair) finishDeletions(t *task.Task, entries ...metadata.CatalogEntry) {
	for _, entry := range entries {
		// The image is removed before the state file. Without that, a file of the image's name is the
		// operator's, and so is the image of an unfinished adoption.
		ownsImage := !errors.Is(p.checkStateFile(t, entry), fs.ErrNotExist) && !entry.IsBeingAdopted()
		if err := p.removeFiles(t, entry, ownsImage); err != nil {
			p.logger.Warn("cannot remove the files of a deleted volume", "volume", entry.Name, "error", err)
		}
	}
	p.catalog.Deleting = nil
	if err := p.storeCatalog(t, p.catalog); err != nil {
		p.logger.Warn("cannot rewrite the catalog after a deletion; the next change or start retries", "error", err)
	}
}
