package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/metadata"
)

// openParallelism bounds the volumes that are opened at once.
const openParallelism = 64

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

func (c *Catalog) openListedVolumes(t *task.Task, mayHaveGrown bool) error {
	entries := slices.DeleteFunc(slices.Clone(c.file.Volumes), func(entry Entry) bool { return c.volumes[entry.ID] != nil })
	images := c.locateImages(t, c.file.Catalog)
	var opened []*openedVolume
	var openErrors []error // It names every refused image, so one command can accept them all.
	_ = task.ForEach(t, entries, openParallelism, func(t *task.Task, entry Entry) error {
		volume, err := c.openVolume(t, entry, images[entry.ID], mayHaveGrown)
		if err == nil {
			opened = append(opened, volume)
		}
		openErrors = append(openErrors, err)
		return nil
	})
	err := errors.Join(openErrors...)
	if err == nil {
		err = task.ForEach(t, opened, len(opened), func(t *task.Task, v *openedVolume) error { return v.recoverVolume(t) })
	}
	if err != nil {
		return errors.Join(err, closeVolumes(t, opened))
	}
	for _, volume := range opened {
		next := c.recordVolume(c.file, volume)
		c.file, c.isStoreDue = next, c.isStoreDue || !next.Equal(c.file.Catalog)
		c.publishVolume(volume)
	}
	if c.IsTrusted() {
		c.finishRemovals(t, c.file.Catalog)
	}
	c.storeIfDue(t)
	c.consumeAcceptances(t, opened)
	return nil
}

// openedVolume is a volume that is not yet published.
type openedVolume struct {
	Volume
	entry      Entry
	image      Image
	isReplaced bool
	// isAccepted means that an operator has permitted the node to overwrite the image.
	isAccepted bool
}

func (v *openedVolume) recoverVolume(t *task.Task) error {
	if err := v.RecoverReplica(t, v.isReplaced); err != nil || !v.isReplaced || !v.isAccepted {
		return err
	}
	return v.PermitOverwrite(t)
}

// openVolume opens a volume for which this node has had metadata. With mayHaveGrown, entry may predate a growth.
func (c *Catalog) openVolume(t *task.Task, entry Entry, image Image, mayHaveGrown bool) (*openedVolume, error) {
	check, err := c.checkImageForOpen(t, entry, image)
	if err != nil {
		return nil, fmt.Errorf("volume %s: %w", entry.Name, err)
	}
	if mayHaveGrown {
		if entry, err = c.recoverGrowth(t, entry, check.Image); err != nil {
			return nil, err
		}
	}
	entry.IsOriginReplaced = c.isOriginReplaced(t, entry, check)
	return c.loadVolume(t, entry, check.Image, func(v *openedVolume, imageSize int64) error {
		if err := v.OpenReplica(t, v.entry.Size); err != nil || v.IsOffline() {
			return err
		}
		if check.isRecognized() && check.isAccepted && v.IsNeverCopied(t) {
			return nil // The marker may have outlasted the creation that has used it.
		}
		// An accepted image of a sole node may be a copy, and is served like any unchecked one.
		v.isAccepted = check.isAccepted
		v.isReplaced = check.isBlank || check.isAccepted && (!c.isSoleReplica || imageSize < entry.Size)
		return nil
	})
}

// loadVolume opens the files of entry, and runs load. It closes them again if that fails.
func (c *Catalog) loadVolume(t *task.Task, entry Entry, image Image, load func(v *openedVolume, imageSize int64) error) (*openedVolume, error) {
	volume, imageSize, err := c.Owner.OpenFiles(t, entry, image)
	if err != nil {
		return nil, fmt.Errorf("volume %s: %w", entry.Name, err)
	}
	v := &openedVolume{Volume: volume, entry: entry, image: image}
	switch {
	case image.exists || v.IsOffline():
	case image.IsNamed || imageSize > 0: // It has passed the checks as a blank one.
		err = fmt.Errorf("%s has appeared while node %s opened it: try again", image.Path, c.Self)
	default:
		v.image.Info, err = c.statFile(t, image.Path)
	}
	if err == nil {
		err = load(v, imageSize)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("volume %s: %w", entry.Name, err), volume.CloseReplica(t))
	}
	if !v.IsOffline() {
		v.entry.Identities[c.Self] = v.image.FormatStoredIdentity()
	}
	return v, nil
}

func (c *Catalog) publishVolume(v *openedVolume) {
	c.volumes[v.entry.ID] = v.Volume
	delete(c.abandoned, v.entry.ID)
	v.Publish(v.entry)
}

func closeVolumes(t *task.Task, volumes []*openedVolume) error {
	var err error
	for _, v := range volumes {
		err = errors.Join(err, v.CloseReplica(t))
	}
	return err
}
