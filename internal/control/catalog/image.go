package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/metadata"
)

// blankCheckStep is the size of one read of isBlank.
const blankCheckStep = 1 << 20

// Image is where this node finds a volume's data.
type Image struct {
	Path string
	// IsNamed means that the operator has supplied the file or device. Otherwise it belongs to the data directory.
	IsNamed bool
	store.Info
	// LookupErr means that the image is neither known to exist nor to be missing. Then Path must not be opened or removed.
	LookupErr error
	exists    bool
	// ownerName is that of another volume that has recorded Identity.
	ownerName string
	// isShared means that several of the node's images have the volume's recorded identity.
	isShared bool
	// isReattached is store.ImageIdentity.IsReattached, except for a file on the metadata's medium.
	isReattached bool
	// isLinkedAtDefaultPath means that the volume names no image, and that a link or a device has the default path.
	isLinkedAtDefaultPath bool
}

func (c *Catalog) getConfiguredPath(entry Entry) string {
	return cmp.Or(entry.Paths[c.Self], filepath.Join(c.VolumeDirectory, entry.Name+".img"))
}

// getImagePath returns the path at which the node has last opened the image of entry.
func (c *Catalog) getImagePath(entry Entry) string {
	return cmp.Or(c.file.ImagePaths[entry.ID], c.getConfiguredPath(entry))
}

// locateImages returns the image of each volume in catalog, and of extraEntries. If names were exchanged,
// that is the one with the recorded identity at another volume's path.
func (c *Catalog) locateImages(t *task.Task, catalog metadata.Catalog, extraEntries ...Entry) map[uint64]Image {
	entries := slices.Concat(extraEntries, catalog.Volumes)
	paths := slices.Sorted(maps.Values(c.file.ImagePaths))
	for _, entry := range entries {
		paths = append(paths, c.getConfiguredPath(entry))
	}
	slices.Sort(paths)
	paths = slices.Compact(paths)
	infos, statErrors := map[string]store.Info{}, map[string]error{}
	var anyStatErr error
	var metadataInfo store.Info
	_ = t.Offload(func() error {
		metadataInfo, _ = c.Files.Stat(c.MetadataDirectory) // After an error it confirms no medium.
		for _, path := range paths {
			if info, err := c.Files.Stat(path); err == nil {
				infos[path] = info
			} else if !errors.Is(err, fs.ErrNotExist) {
				statErrors[path], anyStatErr = err, err
			}
		}
		return nil
	})
	images, owners := map[uint64]Image{}, map[string]Entry{}
	for _, entry := range entries {
		image := Image{Path: c.getConfiguredPath(entry)}
		matchingPaths := listMatchingPaths(c.getRecordedIdentity(entry), paths, infos)
		image.isShared = len(matchingPaths) > 1
		if len(matchingPaths) == 1 {
			found := infos[matchingPaths[0]]
			if _, isListed := catalog.FindByID(entry.ID); isListed {
				owners[found.Instance] = entry
			}
			if infos[image.Path].Instance != found.Instance {
				image.Path = matchingPaths[0]
			}
		}
		image.Info, image.exists = infos[image.Path]
		image.LookupErr = statErrors[image.Path]
		if len(matchingPaths) == 0 && entry.Identities[c.Self] != "" {
			image.LookupErr = cmp.Or(image.LookupErr, anyStatErr) // Names may have been exchanged.
		}
		image.IsNamed = entry.Paths[c.Self] != "" || image.IsDevice
		image.isLinkedAtDefaultPath = entry.Paths[c.Self] == "" && (image.IsLink || image.IsDevice)
		isBesideMetadata := !image.IsDevice && image.Medium == metadataInfo.Medium
		image.isReattached = !isBesideMetadata && c.getRecordedIdentity(entry).IsReattached(image.Info)
		images[entry.ID] = image
	}
	for id, image := range images {
		if owner, found := owners[image.Instance]; found && owner.ID != id {
			image.ownerName = owner.Name
			images[id] = image
		}
	}
	return images
}

// findImageOwners returns replica.ImageOwners for peerVolumes. Only this node can tell that two of its paths lead to one image.
func (c *Catalog) findImageOwners(t *task.Task, peerVolumes []Entry) (map[uint64]string, error) {
	unknown := slices.DeleteFunc(slices.Clone(peerVolumes), func(entry Entry) bool {
		_, isDeleted := c.file.FindTombstone(entry.ID)
		return isDeleted || c.HasVolume(entry.ID)
	})
	if len(unknown) == 0 {
		return nil, nil
	}
	images, owners := c.locateImages(t, c.file.Catalog, unknown...), map[uint64]string{}
	for _, entry := range unknown {
		image := images[entry.ID]
		for _, own := range c.file.Volumes {
			ownImage := images[own.ID]
			if err := cmp.Or(image.LookupErr, ownImage.LookupErr); err != nil {
				c.mergeErr = fmt.Errorf("volume %s on node %s: %w", entry.Name, c.Self, err)
				return nil, c.mergeErr
			}
			if image.exists && ownImage.exists && image.Instance == ownImage.Instance {
				owners[entry.ID] = own.Name
			}
		}
	}
	return owners, nil
}

func (c *Catalog) getRecordedIdentity(entry Entry) store.ImageIdentity {
	return store.ParseImageIdentity(entry.Identities[c.Self])
}

// listMatchingPaths returns one of paths for each file or device that has identity.
func listMatchingPaths(identity store.ImageIdentity, paths []string, infos map[string]store.Info) (matching []string) {
	for _, path := range paths {
		info, exists := infos[path]
		isSameInstance := func(other string) bool { return infos[other].Instance == info.Instance }
		if exists && identity.Matches(info) && !slices.ContainsFunc(matching, isSameInstance) {
			matching = append(matching, path)
		}
	}
	return matching
}

// recordVolume returns file with the entry of v, and with its image's path if that is not the configured one.
func (c *Catalog) recordVolume(file metadata.CatalogFile, v *openedVolume) metadata.CatalogFile {
	file.Catalog = file.With(v.entry)
	file.Removals = slices.DeleteFunc(slices.Clone(file.Removals), func(entry Entry) bool { return entry.ID == v.entry.ID })
	file.RemovalTokens = maps.Clone(file.RemovalTokens)
	delete(file.RemovalTokens, v.entry.ID)
	paths := map[uint64]string{}
	maps.Copy(paths, file.ImagePaths)
	if delete(paths, v.entry.ID); v.image.Path != c.getConfiguredPath(v.entry) {
		c.Logger.Warn("an image was found by its identity at another path", "volume", v.entry.Name, "path", v.image.Path, "expected", c.getConfiguredPath(v.entry))
		paths[v.entry.ID] = v.image.Path
	}
	file.ImagePaths = paths
	return file
}

// ListWarnings names the images that are not at their configured paths or that no later boot recognizes,
// and the deleted volumes that still have files.
func (c *Catalog) ListWarnings() (warnings []string) {
	for _, entry := range c.file.Volumes {
		if path := c.file.ImagePaths[entry.ID]; path != "" {
			warnings = append(warnings, fmt.Sprintf("the image of volume %s is at %s instead of %s: correct the names before the next start", entry.Name, path, c.getConfiguredPath(entry)))
		}
	}
	for _, entry := range c.file.Volumes {
		if !c.getRecordedIdentity(entry).IsLasting() {
			warnings = append(warnings, c.describeTransientIdentity(c.getImagePath(entry)))
		}
	}
	for _, entry := range c.file.Removals {
		if _, hasFailed := c.file.RemovalTokens[entry.ID]; hasFailed {
			warnings = append(warnings, c.describeFailedRemoval(entry))
		}
	}
	return warnings
}

// IsImageUnlinked reports that path, at which the image of entry was opened, leads to no file or to another one.
func (c *Catalog) IsImageUnlinked(t *task.Task, entry Entry, path string) bool {
	identity := c.getRecordedIdentity(entry).Identity
	if !store.IsFileIdentity(identity) {
		return false // A device outlives its name.
	}
	info, err := c.statFile(t, path)
	return errors.Is(err, fs.ErrNotExist) || err == nil && info.Identity != identity
}

// checkOutsideMetadata refuses an image inside the metadata directory, also through symbolic links. It blocks.
func (c *Catalog) checkOutsideMetadata(path string) error {
	if path == "" {
		return nil
	}
	paths := [2]string{c.MetadataDirectory, path}
	for index := range paths {
		if resolved, err := c.Files.EvalSymlinks(paths[index]); err == nil {
			paths[index] = resolved
		} else if !errors.Is(err, fs.ErrNotExist) { // Opening a missing path reports the error.
			return err
		}
	}
	if relative, err := filepath.Rel(paths[0], paths[1]); err == nil && filepath.IsLocal(relative) {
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
	err = c.readImage(t, path, func(file store.File, size int64) (err error) {
		runOp := func(t *task.Task, op *store.Op) error { return metadata.RunOp(t, file, op) }
		c.watchRead(path, size, func(doneBytes *atomic.Int64) { isBlank, err = holdsOnlyZeros(t, runOp, 0, size, doneBytes) })
		return err
	})
	return isBlank, err
}

func getImageSize(t *task.Task, volume Volume) (int64, error) {
	op := store.Op{Kind: store.GetSize}
	err := volume.RunOnImage(t, &op)
	return op.Offset, err
}

// IsImageBlank reports that the first sizeBytes of the open image on which runOp works are readable, and hold only zeros.
func IsImageBlank(t *task.Task, runOp func(*task.Task, *store.Op) error, sizeBytes int64) bool {
	isBlank, err := holdsOnlyZeros(t, runOp, 0, sizeBytes, &atomic.Int64{})
	return isBlank && err == nil
}

// holdsOnlyZeros reads the bytes from offset to end with runOp, and stores its position in doneBytes.
func holdsOnlyZeros(t *task.Task, runOp func(*task.Task, *store.Op) error, offset, end int64, doneBytes *atomic.Int64) (bool, error) {
	var buffer, zeros []byte
	end = (end + block.Size - 1) / block.Size * block.Size
	for ; offset < end; doneBytes.Store(offset) {
		list := store.Op{Kind: store.ListExtents, Offset: offset, Length: end - offset}
		if err := runOp(t, &list); err != nil {
			return false, err
		}
		if len(list.Extents) == 0 {
			break
		}
		if buffer == nil {
			buffer, zeros = bufferpool.AllocateAligned(blankCheckStep), make([]byte, blankCheckStep)
		}
		data := buffer[:min(blankCheckStep, list.Extents[0].Length)]
		err := runOp(t, &store.Op{Kind: store.Read, Offset: list.Extents[0].Offset, Data: data})
		if err != nil || !bytes.Equal(data, zeros[:len(data)]) {
			return false, err
		}
		offset = list.Extents[0].Offset + int64(len(data))
	}
	return true, nil
}
