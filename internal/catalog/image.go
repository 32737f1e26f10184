package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"twindisk/internal/admin"
	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/faultpoint"
	"twindisk/internal/metadata"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

// blankCheckStep is the size of one read of isBlank.
const blankCheckStep = 1 << 20

// Image is where this node finds a volume's data.
type Image struct {
	Path string
	// IsNamed means that the operator has supplied the file or device. Otherwise it belongs to the data directory.
	IsNamed bool
	store.Info
	exists bool
	// ownerName is that of another volume that has recorded Identity.
	ownerName string
}

func (c *Catalog) getConfiguredPath(entry Entry) string {
	return cmp.Or(entry.Paths[c.Self], filepath.Join(c.VolumeDirectory, entry.Name+".img"))
}

// locateImages returns the image of each volume in catalog, and of extraEntries. If names were exchanged,
// that is the one with the recorded identity at another volume's path.
func (c *Catalog) locateImages(t *task.Task, catalog metadata.Catalog, extraEntries ...Entry) map[uint64]Image {
	entries := slices.Concat(extraEntries, catalog.Volumes)
	paths := slices.Sorted(maps.Values(c.file.ImagePaths))
	for _, entry := range entries {
		paths = append(paths, c.getConfiguredPath(entry))
	}
	infos, pathsByIdentity := map[string]store.Info{}, map[string]string{}
	_ = t.Offload(func() error {
		for _, path := range paths {
			if info, err := c.Files.Stat(path); err == nil { // Opening the path reports the error.
				infos[path], pathsByIdentity[info.Identity] = info, path
			}
		}
		return nil
	})
	owners, images := map[string]Entry{}, map[uint64]Image{}
	for _, entry := range catalog.Volumes {
		owners[entry.Identities[c.Self]] = entry
	}
	delete(owners, "")
	delete(pathsByIdentity, "")
	for _, entry := range entries {
		image, identity := Image{Path: c.getConfiguredPath(entry)}, entry.Identities[c.Self]
		if path := pathsByIdentity[identity]; path != "" && infos[image.Path].Identity != identity && !faultpoint.IsActive("open-image-by-name") {
			image.Path = path
		}
		image.Info, image.exists = infos[image.Path]
		image.IsNamed = entry.Paths[c.Self] != "" || image.IsDevice
		if owner, found := owners[image.Identity]; found && owner.ID != entry.ID {
			image.ownerName = owner.Name
		}
		images[entry.ID] = image
	}
	return images
}

// recordVolume returns file with the entry of v, and with its image's path if that is not the configured one.
func (c *Catalog) recordVolume(file metadata.CatalogFile, v *openedVolume) metadata.CatalogFile {
	file.Catalog = file.With(v.entry)
	file.Removals = slices.DeleteFunc(slices.Clone(file.Removals), func(entry Entry) bool { return entry.ID == v.entry.ID })
	paths := map[uint64]string{}
	maps.Copy(paths, file.ImagePaths)
	if delete(paths, v.entry.ID); v.image.Path != c.getConfiguredPath(v.entry) {
		c.Logger.Warn("an image was found by its identity at another path", "volume", v.entry.Name, "path", v.image.Path, "expected", c.getConfiguredPath(v.entry))
		paths[v.entry.ID] = v.image.Path
	}
	file.ImagePaths = paths
	return file
}

// ListWarnings names the images that are not at their configured paths.
func (c *Catalog) ListWarnings() (warnings []string) {
	for _, entry := range c.file.Volumes {
		if path := c.file.ImagePaths[entry.ID]; path != "" {
			warnings = append(warnings, fmt.Sprintf("the image of volume %s is at %s instead of %s: correct the names before the next start", entry.Name, path, c.getConfiguredPath(entry)))
		}
	}
	return warnings
}

// IsImageUnlinked reports that path, at which the image of entry was opened, leads to no file or to another one.
func (c *Catalog) IsImageUnlinked(t *task.Task, entry Entry, path string) bool {
	identity := entry.Identities[c.Self]
	if !store.IsFileIdentity(identity) {
		return false // A device outlives its name.
	}
	info, err := c.statFile(t, path)
	return errors.Is(err, fs.ErrNotExist) || err == nil && info.Identity != identity
}

// imageCheck is what is known of an image before its volume is opened or created.
type imageCheck struct {
	Image
	// recordedIdentity is empty if the node has never held the volume, or could not identify its image.
	recordedIdentity string
	// isBlank and isAccepted are set only where a decision can depend on them.
	isBlank, isAccepted bool
	isSoleReplica       bool
}

func (k imageCheck) hasRecordedIdentity() bool {
	return k.Identity != "" && k.Identity == k.recordedIdentity
}

// isUnrecognized reports a named image whose identity does not prove it to be the volume's.
func (k imageCheck) isUnrecognized() bool { return k.IsNamed && !k.hasRecordedIdentity() }

// inspectImage refuses an image that can never be the one of entry. It writes nothing.
// needsContent says whether the decision depends on the image's content, which can take long to read.
func (c *Catalog) inspectImage(t *task.Task, entry Entry, image Image, needsContent func(imageCheck) bool) (check imageCheck, err error) {
	check = imageCheck{Image: image, recordedIdentity: entry.Identities[c.Self], isSoleReplica: c.isSoleReplica}
	if err := t.Offload(func() error { return c.checkOutsideMetadata(entry.Paths[c.Self]) }); err != nil {
		return check, err
	}
	if image.ownerName != "" {
		return check, fmt.Errorf("volume %s: %s on node %s is in use by volume %s: correct the paths", entry.Name, image.Path, c.Self, image.ownerName)
	}
	if check.isBlank = !image.exists; !image.exists || !needsContent(check) {
		return check, nil
	}
	if _, err := c.statFile(t, getAcceptancePath(c.MetadataDirectory, check.Path, check.Info)); err == nil {
		check.isAccepted = true
		return check, nil
	}
	check.isBlank, err = c.isBlank(t, check.Path)
	return check, err
}

// decideOpen accepts or refuses the image of a volume that has metadata.
func (k imageCheck) decideOpen(match ImageMatch) (isReplaced bool, err error) {
	switch {
	case !k.isUnrecognized() || faultpoint.IsActive("accept-foreign-device"):
	case match == ImageMatches: // It is a copy of the image.
	case match == ImageUnproven && k.recordedIdentity == "":
	case k.isAccepted:
		return match == ImageDiffers || !k.isSoleReplica, nil
	case k.isBlank && !k.isSoleReplica:
	default:
		return false, k.getRefusal()
	}
	// Writes that a power loss took out of the log also make an image differ, which the replica itself can tell.
	return match == ImageDiffers && !k.hasRecordedIdentity() && !faultpoint.IsActive("trust-replaced-image"), nil
}

// decideCreate accepts or refuses the image of a volume that has no metadata, and which will be overwritten.
func (k imageCheck) decideCreate(entry Entry) error {
	switch {
	case k.isBlank || k.isAccepted || faultpoint.IsActive("create-over-foreign-data"):
		return nil
	case k.recordedIdentity == "" && (k.IsNamed || entry.Provisioning == admin.Adopted):
		return nil // The command that created the volume has named the image.
	case k.recordedIdentity == "":
		return fmt.Errorf("%s exists and holds data: adopt it or remove it", k.Path)
	case k.isSoleReplica && entry.ReadySize > 0:
		return fmt.Errorf("%s may be the only current copy, but its metadata is lost: save it, then run `twindisk volume accept-image %s`", k.Path, k.Path)
	case k.isUnrecognized():
		return k.getRefusal()
	}
	return nil
}

func (k imageCheck) getRefusal() error {
	return fmt.Errorf("%s is not this volume's image: it has identity %q, expected %q, and its content does not prove it to be a copy; "+
		"correct the path, or let twindisk overwrite it with `twindisk volume accept-image %s`", k.Path, k.Identity, k.recordedIdentity, k.Path)
}

// checkOutsideMetadata refuses an image inside the metadata directory, also through symbolic links. It blocks.
func (c *Catalog) checkOutsideMetadata(path string) error {
	if path == "" {
		return nil
	}
	resolvePath := func(path string) string {
		resolved, _ := c.Files.EvalSymlinks(path) // Opening a missing path reports the error.
		return cmp.Or(resolved, path)
	}
	if relative, err := filepath.Rel(resolvePath(c.MetadataDirectory), resolvePath(path)); err == nil && filepath.IsLocal(relative) {
		return fmt.Errorf("image path %s is inside the metadata directory %s", path, c.MetadataDirectory)
	}
	return nil
}

func (c *Catalog) statFile(t *task.Task, path string) (info store.Info, err error) {
	err = t.Offload(func() (err error) { info, err = c.Files.Stat(path); return err })
	return info, err
}

// readImage opens the image at path, which no volume may have open, and passes it to read.
func (c *Catalog) readImage(t *task.Task, path string, read func(file store.File, size int64) error) error {
	var file store.File
	if err := t.Offload(func() (err error) { file, err = c.Files.Open(path, false, c.Scheduler.Executor); return err }); err != nil {
		return err
	}
	op := store.Op{Kind: store.GetSize}
	err := metadata.RunOp(t, file, &op)
	if err == nil {
		err = read(file, op.Offset)
	}
	return errors.Join(err, t.Offload(file.Close))
}

// isBlank reports whether the image at path holds only zeros. It stops at the first other byte.
func (c *Catalog) isBlank(t *task.Task, path string) (isBlank bool, err error) {
	err = c.readImage(t, path, func(file store.File, size int64) error {
		var buffer []byte
		end := (size + block.Size - 1) / block.Size * block.Size
		for offset := int64(0); offset < end; {
			list := store.Op{Kind: store.ListExtents, Offset: offset, Length: end - offset}
			if err := metadata.RunOp(t, file, &list); err != nil {
				return err
			}
			if len(list.Extents) == 0 {
				break
			}
			if buffer == nil {
				buffer = bufferpool.AllocateAligned(blankCheckStep)
			}
			data := buffer[:min(blankCheckStep, list.Extents[0].Length)]
			if err := metadata.RunOp(t, file, &store.Op{Kind: store.Read, Offset: list.Extents[0].Offset, Data: data}); err != nil || slices.Max(data) != 0 {
				return err
			}
			offset = list.Extents[0].Offset + int64(len(data))
		}
		isBlank = true
		return nil
	})
	return isBlank, err
}
