package pair

import (
	"errors"
	"fmt"

	"twindisk/internal/admin"
	"twindisk/internal/metadata"
	"twindisk/internal/replication"
	"twindisk/internal/task"
)

// This file makes the local volumes and their files match a catalog.

// removeFiles deletes a closed volume. An image outside the data directory stays.
func (p *Pair) removeFiles(t *task.Task, entry metadata.CatalogEntry, includesImage bool) error {
	paths := p.getPaths(entry)
	return t.Offload(func() (err error) {
		if includesImage && entry.Paths[p.options.Self] == "" {
			err = p.options.Files.Remove(paths.Image)
		}
		for _, path := range []string{paths.State, paths.Checksums, paths.Checksums + metadata.MirrorSuffix, paths.Summary, paths.Intent} {
			err = errors.Join(err, p.options.Files.Remove(path))
		}
		return err
	})
}

func (p *Pair) storeCatalog(t *task.Task, catalog metadata.Catalog) error {
	defer p.metaStall.End(p.metaStall.Begin())
	if err := t.Offload(func() error { return catalog.Write(p.options.Files, p.getMetadataPath("catalog")) }); err != nil {
		return fmt.Errorf("write the volume catalog: %w", err)
	}
	p.catalog, p.tombstones = catalog, nil
	return nil
}

// applyCatalog deletes, creates and resizes local volumes to match catalog. Files
// exist before the stored catalog lists them, and are removed after it stops to.
// content says whether new space is to be erased or will be resynced. Only with
// mayOverwrite does a new volume take over an image that holds data.
func (p *Pair) applyCatalog(t *task.Task, catalog metadata.Catalog, content replication.Content, mayOverwrite bool) error {
	if err := catalog.Validate(); err != nil {
		return err
	}
	for _, v := range p.listVolumes() {
		if entry, _ := catalog.Find(v.entry.Name); entry.ID != v.entry.ID {
			if err := p.deleteVolume(t, v); err != nil {
				return err
			}
		}
	}
	for _, entry := range catalog.Volumes {
		var err error
		if v := p.findVolume(entry.ID); v == nil {
			err = p.createVolume(t, entry, content, mayOverwrite)
		} else if v.entry != entry {
			err = p.updateVolume(t, v, entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkStateFile returns nil if the state file of entry is readable.
func (p *Pair) checkStateFile(t *task.Task, entry metadata.CatalogEntry) error {
	return t.Offload(func() error {
		_, err := p.options.Files.ReadFile(p.getPaths(entry).State)
		return err
	})
}

// requireNoData keeps a new volume from erasing an image that is already in the data directory.
func (p *Pair) requireNoData(t *task.Task, v *volume, imageSize int64) error {
	if v.entry.Provisioning == admin.Adopted || v.entry.Paths[p.options.Self] != "" {
		return nil
	}
	hasData, err := v.HasData(t, imageSize)
	if hasData {
		return fmt.Errorf("%s exists and holds data: adopt it or remove it", p.getPaths(v.entry).Image)
	}
	return err
}

func (p *Pair) createVolume(t *task.Task, entry metadata.CatalogEntry, content replication.Content, mayOverwrite bool) error {
	if content == replication.Erased && entry.Provisioning != admin.Sparse {
		content = replication.Foreign // Its initialization writes or compares every block.
	}
	if err := p.clearTombstone(t, entry.ID); err != nil {
		return err
	}
	var isOwnImage bool
	v, err := p.loadVolume(t, entry, func(t *task.Task, v *volume, imageSize int64) error {
		// A crash during an earlier attempt leaves the state file, and an image that may be allocated.
		isOwnImage = imageSize == 0 || !mayOverwrite && entry.Provisioning != admin.Adopted && p.checkStateFile(t, entry) == nil
		if !isOwnImage && !mayOverwrite {
			if err := p.requireNoData(t, v, imageSize); err != nil {
				return err
			}
		}
		err := v.Create(t, entry.Size, content)
		if err == nil && content == replication.Outdated && imageSize == 0 && v.KeepsAllocated {
			err = v.Allocate(t)
		}
		return err
	})
	if err == nil {
		if err = p.storeCatalog(t, p.catalog.With(entry)); err != nil {
			err = errors.Join(err, p.closeVolume(t, v))
		}
	}
	if err != nil && p.isInStoredCatalog(t, entry) {
		return err // The next start opens the volume's files.
	}
	if err != nil {
		// Only a resync target has allocated its image by now.
		return errors.Join(err, p.removeFiles(t, entry, isOwnImage && content == replication.Outdated))
	}
	if len(p.volumes) == 0 {
		p.verifier.SetCursor(metadata.VerifyCursor{CycleStart: p.options.WallClock().UTC().Round(0)})
	}
	p.addVolume(v)
	return nil
}

// isInStoredCatalog reports whether the catalog file lists entry. It can differ from
// p.catalog, because a write that returns an error may have replaced the file.
func (p *Pair) isInStoredCatalog(t *task.Task, entry metadata.CatalogEntry) bool {
	var stored metadata.Catalog
	err := t.Offload(func() (err error) {
		stored, err = metadata.ReadCatalog(p.options.Files, p.getMetadataPath("catalog"))
		return err
	})
	storedEntry, _ := stored.Find(entry.Name)
	return err == nil && storedEntry.ID == entry.ID
}

func (p *Pair) updateVolume(t *task.Task, v *volume, entry metadata.CatalogEntry) error {
	err := p.runOnVolume(t, v, func(t *task.Task) error { return v.Resize(t, entry.Size, entry.Provisioning == admin.Sparse) })
	if err == nil {
		err = p.storeCatalog(t, p.catalog.With(entry))
	}
	if err != nil {
		previousSize := v.entry.Size
		return errors.Join(err, p.runOnVolume(t, v, func(t *task.Task) error { return v.Resize(t, min(previousSize, entry.Size), false) }))
	}
	v.entry = entry
	return nil
}
