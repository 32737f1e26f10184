package catalog

import (
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/metadata"
	"twindisk/internal/storage/volumestate"
)

// converge deletes, creates and resizes local volumes to match target, which is complete. isInSync
// means that this node has missed no write, so a new volume that guests have not seen needs no resync.
func (c *volumeSet) converge(t *task.Task, target metadata.Catalog, isInSync bool) error {
	if err := target.Validate(); err != nil {
		return err
	}
	if err := c.checkOverlaps(t, target); err != nil {
		return err
	}
	if err := c.deleteVolumes(t, target); err != nil {
		return err
	}
	target.Volumes = slices.Clone(target.Volumes)
	for index, entry := range target.Volumes {
		if c.volumes[entry.ID] != nil {
			local, _ := c.file.FindByID(entry.ID)
			target.Volumes[index].Identities[c.Self] = local.Identities[c.Self]
			target.Volumes[index].IsOriginReplaced = entry.IsOriginReplaced || local.IsOriginReplaced
		}
	}
	step := convergence{volumeSet: c, next: c.file}
	err := step.prepareVolumes(t, target, isInSync)
	if err == nil {
		step.next.Generation, step.next.IsMigrated = target.Generation, target.IsMigrated
		step.next.StoppedVMs, step.next.VMs = target.StoppedVMs, target.VMs
	}
	if storeErr := step.storeResult(t, err == nil); storeErr != nil {
		return errors.Join(err, storeErr, step.rollBack(t))
	}
	step.publishResult()
	if slices.ContainsFunc(step.added, func(v *openedVolume) bool { return v.entry.ReadySize > 0 }) {
		c.Owner.CheckVolumeHealth()
	}
	if err == nil {
		c.distrust = nil
	}
	c.consumeAcceptances(t, step.added)
	return err
}

// convergence holds the changes to local volumes that the catalog file does not list yet.
type convergence struct {
	*volumeSet
	next  metadata.CatalogFile
	added []*openedVolume
	// resized holds the previous entries of the volumes whose Size or ReadySize has changed.
	resized                         []Entry
	hasNewLimits, hasNewImportState bool
}

// prepareVolumes tries to add every volume, so that its error names all refused images. What it has done stays valid after an error.
func (s *convergence) prepareVolumes(t *task.Task, target metadata.Catalog, isInSync bool) error {
	var images map[uint64]Image
	var addErr error
	for _, entry := range target.Volumes {
		previous, _ := s.file.FindByID(entry.ID)
		volume := s.volumes[entry.ID]
		if volume == nil {
			if images == nil {
				images = s.locateImages(t, target)
			}
			v, err := s.addVolume(t, entry, images[entry.ID], isInSync)
			addErr = errors.Join(addErr, err)
			if err == nil {
				s.next, s.added = s.recordVolume(s.next, v), append(s.added, v)
			}
			continue
		}
		needsCopy := s.isFinishedOnPeer(entry) && s.isSupersededBy(previous, entry)
		if entry.Size != previous.Size {
			if err := s.checkGrowth(t, volume, previous, entry.Size); err != nil {
				return errors.Join(addErr, err)
			}
			if err := volume.ResizeReplica(t, entry.Size, entry.Provisioning == admin.Sparse); err != nil {
				return errors.Join(addErr, err, volume.ResizeReplica(t, min(previous.Size, entry.Size), false))
			}
		}
		if entry.Size != previous.Size || entry.ReadySize != previous.ReadySize {
			s.resized = append(s.resized, previous)
		}
		if needsCopy {
			if err := volume.MarkIncomplete(t); err != nil {
				return errors.Join(addErr, err, volume.ResizeReplica(t, previous.Size, false))
			}
		}
		s.hasNewLimits = s.hasNewLimits || entry.Limits != previous.Limits
		s.hasNewImportState = s.hasNewImportState || entry.IsImporting != previous.IsImporting
		if entry != previous {
			s.next.Catalog = s.next.With(entry)
		}
	}
	return addErr
}

// storeResult fails only if the change must be durable before it is used.
func (s *convergence) storeResult(t *task.Task, isComplete bool) error {
	switch {
	case isComplete && !s.IsTrusted():
		return s.writeFile(t, s.next)
	case len(s.added) > 0 || len(s.resized) > 0 || s.hasNewLimits || s.hasNewImportState || len(s.next.VMs) > len(s.file.VMs):
		return s.storeFile(t, s.next)
	}
	s.file, s.isStoreDue = s.next, s.isStoreDue || !s.next.Equal(s.file.Catalog)
	s.storeIfDue(t)
	return nil
}

func (s *convergence) publishResult() {
	for _, v := range s.added {
		s.publishVolume(v)
	}
	for _, entry := range s.file.Volumes {
		if volume := s.volumes[entry.ID]; volume != nil {
			volume.Publish(entry)
		}
	}
}

// rollBack keeps the files of the added volumes, because a failed write may have replaced the catalog file.
func (s *convergence) rollBack(t *task.Task) error {
	err := closeVolumes(t, s.added)
	for _, v := range s.added {
		s.abandoned[v.entry.ID] = v.entry
	}
	for _, previous := range s.resized {
		err = errors.Join(err, s.volumes[previous.ID].ResizeReplica(t, previous.Size, previous.Provisioning == admin.Sparse))
	}
	return err
}

// addVolume creates a volume, or opens it if its metadata has outlived its entry.
func (c *volumeSet) addVolume(t *task.Task, entry Entry, image Image, isInSync bool) (*openedVolume, error) {
	if image.LookupErr != nil {
		return nil, fmt.Errorf("volume %s on node %s: %w", entry.Name, c.Self, image.LookupErr)
	}
	hasMetadata, err := c.hasMetadata(t, entry.ID)
	if err != nil {
		return nil, err
	}
	// Otherwise the metadata is what an interrupted creation has left.
	mayBeLate := !image.exists && (image.IsNamed || c.hasMissingImage)
	mayHoldData := (entry.ReadySize > 0 || entry.Identities[c.Self] != "") && (image.Size > 0 || image.IsDevice || mayBeLate)
	if hasMetadata && mayHoldData {
		if isUnused, err := c.hasUnusedMetadata(t, entry, image); err != nil {
			return nil, err
		} else if !isUnused {
			return c.reopenVolume(t, entry, image)
		}
	}
	condition := volumestate.Current // The volume's initialization writes or compares every block.
	if !isInSync || entry.ReadySize > 0 {
		condition = volumestate.NeverCopied
	}
	return c.createVolume(t, entry, image, condition, hasMetadata)
}

// createVolume creates the files of entry. With isRetry, it replaces the metadata of an earlier attempt.
func (c *volumeSet) createVolume(t *task.Task, entry Entry, image Image, condition volumestate.Condition, isRetry bool) (*openedVolume, error) {
	if err := c.checkNotKept(entry, image); err != nil {
		return nil, err
	}
	check, err := c.checkImageForCreation(t, entry, image)
	if err != nil {
		return nil, fmt.Errorf("volume %s: %w", entry.Name, err)
	}
	if entry.ReadySize > 0 && c.mayHoldOwnWrites(entry, check) {
		isBlank, err := c.isBlank(t, image.Path)
		if err != nil || !isBlank {
			condition = volumestate.RolledBack
		}
	}
	// If the metadata is lost, nothing vouches for the image.
	entry.IsOriginReplaced = entry.IsOriginReplaced || c.wasOrigin(entry) || c.isOriginMissing(entry, image)
	if isRetry {
		if err := c.removeFiles(t, c.Owner.ListMetadataPaths(entry.ID)); err != nil {
			return nil, err
		}
	}
	var isCreated bool
	v, err := c.loadVolume(t, entry, image, func(v *openedVolume, imageSize int64) error {
		isCreated = !image.exists
		err := v.CreateReplica(t, entry.Size, Creation{
			Condition: condition, ErasesImage: condition == volumestate.Current && entry.Provisioning == admin.Sparse,
			HasForeignContent: entry.ReadySize > 0 && check.isAccepted, // The operator may have accepted the node's own image.
		})
		if err == nil && condition == volumestate.NeverCopied && imageSize == 0 && entry.Provisioning == admin.Thick {
			// Otherwise the resync may first free the space, and the image is allocated at its end.
			if usableBytes, spaceErr := c.GetUsableBytes(t, image.Path); spaceErr != nil || usableBytes >= entry.Size {
				err = v.AllocateImage(t)
			}
		}
		return err
	})
	if err != nil {
		paths := c.Owner.ListMetadataPaths(entry.ID)
		if !isCreated && !image.exists && !image.IsNamed { // The file may be the operator's, unless it is empty.
			info, statErr := c.statFile(t, image.Path)
			isCreated = statErr == nil && !info.IsDevice && info.Size == 0
		}
		if isCreated {
			paths = append(paths, image.Path)
		}
		err = errors.Join(err, c.removeFiles(t, paths))
	}
	return v, err
}

// mayHoldOwnWrites reports that guests may have written to the image of entry, which has no metadata, unless it is blank.
func (c *volumeSet) mayHoldOwnWrites(entry Entry, check imageCheck) bool {
	_, isListed := c.file.FindByID(entry.ID)
	switch {
	case check.isBlank:
		return false
	case !isListed && check.recordedIdentity == "" && slices.Contains(c.peerCurrentIDs, entry.ID):
		return false // This node has never opened the image, which the creating command has named.
	}
	return !check.isAccepted // Even if no catalog has its identity, since both may be restored ones.
}
