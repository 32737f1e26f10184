package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
	"twindisk/internal/storage/envelope"
)

// Load reads the catalog file, and checks it against the superblock's reference, which is nil
// if the superblock is blank. In that case the file exists when Load returns.
func (c *Catalog) Load(t *task.Task, reference *metadata.CatalogReference) error {
	if reference != nil {
		c.reference = *reference
	}
	var file metadata.CatalogFile
	var needsRewrite bool
	var readErrors metadata.ReadErrors
	err := t.Offload(func() (err error) {
		file, needsRewrite, err = metadata.ReadCatalog(c.Files, &readErrors, c.Logger, c.getFilePath(), c.reference.StoreID)
		return err
	})
	if errors.Is(err, envelope.ErrNewerFormat) {
		return err
	}
	c.file, c.isStoreDue = file, needsRewrite || file.StoreID == 0
	c.file.StoreID = cmp.Or(file.StoreID, c.reference.StoreID, c.Random.Uint64()|1)
	switch {
	case reference == nil && (err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, envelope.ErrDamaged)):
		return c.storeFile(t, c.file) // The node is a new replica, which the witness does not list.
	case err != nil && (reference == nil || !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, envelope.ErrDamaged)):
		return err // An unreadable copy may have a higher Sequence than a new one would get.
	case err != nil:
		c.distrust = err
		c.reference.MinGeneration = c.reference.MinGeneration.Max(metadata.Generation{Counter: 1}) // An empty catalog must not satisfy it.
	case file.Generation.Compare(reference.MinGeneration) < 0:
		if err := readErrors.CheckLoss("one catalog file is stale"); err != nil {
			return err
		}
		c.distrust = fmt.Errorf("it has generation %v, expected at least %v", file.Generation, reference.MinGeneration)
	default:
		c.reference.MinGeneration = file.Generation
	}
	if !c.IsTrusted() {
		c.Logger.Error("the volume catalog is unusable, so this node waits for the peer's", "error", c.distrust)
	}
	for _, tombstone := range c.reference.Tombstones {
		entry, found := c.file.FindByID(tombstone.ID)
		if tombstone.Generation.Compare(entry.Generation) > 0 {
			c.file.Catalog, c.isStoreDue = c.file.WithTombstone(tombstone), true
			if found {
				c.file.Removals = append(c.file.Removals, entry)
			}
		}
	}
	return nil
}

// OpenVolumes opens the volumes of a trusted catalog, and finishes interrupted deletions.
// If it refuses an image, it has opened no volume and changed no stored state.
func (c *Catalog) OpenVolumes(t *task.Task, isSoleReplica bool) error {
	if c.isSoleReplica = isSoleReplica; !c.IsTrusted() {
		return nil
	}
	return c.openListedVolumes(t, false)
}

// AwaitPeer follows an OpenVolumes that has failed with cause, a missing or refused image. The peer may have
// deleted that volume, so the catalog becomes untrusted, and each merge tries to open the volumes.
func (c *Catalog) AwaitPeer(cause error) {
	c.distrust, c.hasMissingImage = cause, true
	c.Logger.Error("an image is missing or refused, so this node waits for the peer's catalog", "error", cause)
}

// ForceTrust accepts an untrusted catalog, for a forced promotion. The volumes that it lacks keep their files on both nodes.
func (c *Catalog) ForceTrust(t *task.Task) error {
	if c.IsTrusted() {
		return nil
	}
	c.isSoleReplica = true
	if err := c.openListedVolumes(t, true); err != nil {
		return err
	}
	next := c.file
	next.Generation = next.Generation.Max(c.reference.MinGeneration)
	err := c.writeFile(t, next)
	if err == nil {
		c.distrust = nil
	}
	return err
}
