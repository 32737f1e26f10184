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
	"twindisk/internal/control/metadata"
	"twindisk/internal/platform/store"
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

// imageSet finds and inspects the images of the volumes in file, and decides which of them the node may overwrite.
type imageSet struct {
	Options
	// file is the current state. Only what can be learned again, from the peer or the images, may be missing from the stored one.
	file metadata.CatalogFile
	// isSoleReplica means that the witness record does not list the peer, so no resync could repair a wrong image.
	isSoleReplica bool
	reads         []*imageRead
	// usedAcceptances holds the paths of the markers that are yet to be removed.
	usedAcceptances []string
}

func (c *imageSet) getConfiguredPath(entry Entry) string {
	return cmp.Or(entry.Paths[c.Self], filepath.Join(c.VolumeDirectory, entry.Name+".img"))
}

// getImagePath returns the path at which the node has last opened the image of entry.
func (c *imageSet) getImagePath(entry Entry) string {
	return cmp.Or(c.file.ImagePaths[entry.ID], c.getConfiguredPath(entry))
}

// locateImages returns the image of each volume in catalog, and of extraEntries. If names were exchanged,
// that is the one with the recorded identity at another volume's path.
func (c *imageSet) locateImages(t *task.Task, catalog metadata.Catalog, extraEntries ...Entry) map[uint64]Image {
	entries := slices.Concat(extraEntries, catalog.Volumes)
	paths := slices.Sorted(maps.Values(c.file.ImagePaths))
	for _, entry := range entries {
		paths = append(paths, c.getConfiguredPath(entry))
	}
	slices.Sort(paths)
	paths = slices.Compact(paths)
	infos, statErrors := map[string]store.Info{}, map[string]error{}
	pathsByKey := map[string][]string{}
	var anyStatErr error
	var metadataInfo store.Info
	_ = t.Offload(func() error {
		metadataInfo, _ = c.Files.Stat(c.MetadataDirectory) // After an error it confirms no medium.
		for _, path := range paths {
			if info, err := c.Files.Stat(path); err == nil {
				key := store.GetIdentityKey(info.Identity)
				infos[path], pathsByKey[key] = info, append(pathsByKey[key], path)
			} else if !errors.Is(err, fs.ErrNotExist) {
				statErrors[path], anyStatErr = err, err
			}
		}
		return nil
	})
	images, owners := map[uint64]Image{}, map[string]Entry{}
	for _, entry := range entries {
		image := Image{Path: c.getConfiguredPath(entry)}
		identity := c.getRecordedIdentity(entry)
		matchingPaths := listMatchingPaths(identity, pathsByKey[store.GetIdentityKey(identity.Identity)], infos)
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
		image.isReattached = !isBesideMetadata && identity.IsReattached(image.Info)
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

func (c *imageSet) getRecordedIdentity(entry Entry) store.ImageIdentity {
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

// ListWarnings names the images that are not at their configured paths or that no later boot recognizes,
// and the deleted volumes that still have files.
func (c *imageSet) ListWarnings() (warnings []string) {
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
func (c *imageSet) IsImageUnlinked(t *task.Task, entry Entry, path string) bool {
	identity := c.getRecordedIdentity(entry).Identity
	if !store.IsFileIdentity(identity) {
		return false // A device outlives its name.
	}
	info, err := c.statFile(t, path)
	return errors.Is(err, fs.ErrNotExist) || err == nil && info.Identity != identity
}

// checkOutsideMetadata refuses an image inside the metadata directory, also through symbolic links. It blocks.
func (c *imageSet) checkOutsideMetadata(path string) error {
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

func (c *imageSet) statFile(t *task.Task, path string) (info store.Info, err error) {
	err = t.Offload(func() (err error) { info, err = c.Files.Stat(path); return err })
	return info, err
}

// readImage opens the image at path, which no volume may have open, and passes it to read.
func (c *imageSet) readImage(t *task.Task, path string, read func(file store.File, size int64) error) error {
	var file store.File
	if err := t.Offload(func() (err error) { file, err = c.Files.Open(path, false, c.Scheduler.Executor); return err }); err != nil {
		return err
	}
	op := store.Op{Kind: store.GetSize}
	err := store.RunOp(t, file, &op)
	if err == nil {
		err = read(file, op.Offset)
	}
	return errors.Join(err, t.Offload(file.Close))
}

// isBlank reports whether the image at path holds only zeros. It stops at the first other byte.
func (c *imageSet) isBlank(t *task.Task, path string) (isBlank bool, err error) {
	err = c.readImage(t, path, func(file store.File, size int64) (err error) {
		runOp := func(t *task.Task, op *store.Op) error { return store.RunOp(t, file, op) }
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

func (c *imageSet) hasMetadata(t *task.Task, id uint64) (exists bool, err error) {
	paths := c.Owner.ListMetadataPaths(id)
	err = t.Offload(func() error {
		for _, path := range paths {
			if _, err := c.Files.Stat(path); !errors.Is(err, fs.ErrNotExist) {
				exists = err == nil
				return err
			}
		}
		return nil
	})
	return exists, err
}

func (c *imageSet) removeFiles(t *task.Task, paths []string) error {
	return t.Offload(func() (err error) {
		for _, path := range paths {
			err = errors.Join(err, c.Files.Remove(path))
		}
		return err
	})
}

// describeFailedRemoval advises no command, because the name of entry may be another volume's by now, even without this node's knowledge.
func (c *imageSet) describeFailedRemoval(entry Entry) string {
	return fmt.Sprintf("node %s could not remove or rename the files of a former volume with the name %s and ID %016x: "+
		"correct the cause in that node's log; the next change of a volume, connection or start retries", c.Self, entry.Name, entry.ID)
}

// isDeletedImage reports that image is the file that the volume of entry has used.
func (c *imageSet) isDeletedImage(entry Entry, image Image) bool {
	if identity := c.getRecordedIdentity(entry).Identity; identity != "" {
		return identity == image.Identity
	}
	_, isNameReused := c.file.Find(entry.Name) // Format 1 recorded no identities.
	return !isNameReused
}
