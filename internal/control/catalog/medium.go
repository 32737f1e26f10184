package catalog

import (
	"errors"
	"fmt"
	"sync/atomic"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/imagecheck"
)

// This file refuses what only the content tells from an image: a disk with the same WWID,
// a cloned file system, or another file of the image's name in the volume directory.

// NoteCopiedStore reports that the metadata's files are copies. It precedes OpenVolumes.
func (c *Catalog) NoteCopiedStore() { c.isCopiedStore = true }

// needsConfirmation reports that the node would use the image for its identity or its name, which another disk can have too.
func (k imageCheck) needsConfirmation() bool {
	switch {
	case !k.exists || k.recordedIdentity == "":
		return false
	case k.hasRecordedIdentity():
		return !k.isMediumConfirmed
	}
	return !k.IsNamed // A named image with another identity must match in full.
}

// getChange requires needsConfirmation.
func (k imageCheck) getChange() imagecheck.Change {
	switch {
	case !k.hasRecordedIdentity():
		return imagecheck.OtherFile
	case store.ParseImageIdentity(k.recordedIdentity).Medium == "":
		return imagecheck.UnrecordedMedium
	case store.ParseImageIdentity(k.recordedIdentity).PrecedesBootOf(k.Info):
		return imagecheck.OtherBoot
	}
	return imagecheck.OtherMedium
}

// confirmMedium returns nil if the node may overwrite the image of a volume that has metadata.
func (c *Catalog) confirmMedium(t *task.Task, k imageCheck, volume *openedVolume) (err error) {
	if !k.needsConfirmation() || k.isAccepted {
		return nil
	}
	confirmImage := func(change imagecheck.Change) {
		c.watchRead(k.Path, volume.entry.Size, func(doneBytes *atomic.Int64) { err = volume.ConfirmImage(t, change, doneBytes) })
	}
	confirmImage(k.getChange())
	// The images of a copied data directory are new files by necessity, so only content that contradicts the metadata counts against them.
	isExempt := k.isCopiedWithStore && (errors.Is(err, imagecheck.ErrUnusableLog) || errors.Is(err, imagecheck.ErrLaterChecksums))
	if isExempt && errors.Is(err, imagecheck.ErrUnrelated) {
		// No content tells an unrelated file from an image whose blocks have all changed since its backup, so it is used only once it is saved.
		isExempt = false
		confirmImage(imagecheck.RestoredFile)
	}
	if err == nil || isExempt {
		return nil
	}
	if errors.Is(err, imagecheck.ErrUnreadable) {
		return fmt.Errorf("cannot confirm that %s is this volume's image: %w; check the disk and start the node again, or replace the image with a blank one", k.Path, err)
	}
	// The volume holds the image's lock, so no second open would succeed. An unreadable image is not blank.
	var isBlank bool
	if size, sizeErr := getImageSize(t, volume); sizeErr == nil {
		c.watchRead(k.Path, size, func(doneBytes *atomic.Int64) { isBlank, _ = holdsOnlyZeros(t, volume.RunOnImage, 0, size, doneBytes) })
	}
	if isBlank {
		return nil
	}
	return k.getMediumRefusal(err)
}

func (k imageCheck) getMediumRefusal(reason error) error {
	return fmt.Errorf("%s may not be this volume's image: it was replaced or attached after the node last used it, and %w; "+
		"put the right image there, or let twindisk overwrite this one with `twindisk volume accept-image %[1]s`", k.Path, reason)
}
