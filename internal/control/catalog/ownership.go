package catalog

import (
	"errors"
	"fmt"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/platform/store"
)

// This file decides whether the node may overwrite an image. It may if either node has recorded the image's identity
// for the volume, if the image is blank, or if an operator has named it. Any other content proves nothing.

// ErrForeignImage means that an image holds data, and is not the recorded one.
var ErrForeignImage = errors.New("is not this volume's image")

// imageCheck is what is known of an image before its volume is opened or created.
type imageCheck struct {
	Image
	// recordedIdentity is empty if the node has never held the volume, or has done so only in format 1.
	recordedIdentity string
	isAccepted       bool
	// isBlank is set for a missing image, and for another one only if the decision has needed its content.
	isBlank bool
}

// hasRecordedIdentity reports that the image, and no other that the node sees, has the volume's identity.
func (k imageCheck) hasRecordedIdentity() bool {
	recorded := store.ParseImageIdentity(k.recordedIdentity)
	if !k.IsNamed {
		return k.exists && recorded.MatchesFile(k.Info) // It is on whichever device holds the data directory.
	}
	return recorded.Matches(k.Info) && !k.isShared
}

// isRecorded is hasRecordedIdentity, unless the kernel shows that the image may be a clone.
func (k imageCheck) isRecorded() bool { return k.hasRecordedIdentity() && !k.isReattached }

// isRecognized reports that the image belongs to a volume that has metadata. Format 1 recorded no identities.
func (k imageCheck) isRecognized() bool {
	return k.isRecorded() || k.recordedIdentity == "" && k.exists
}

// inspectImage refuses an image that can never be the one of entry. It neither reads nor writes it.
func (c *imageSet) inspectImage(t *task.Task, entry Entry, image Image) (check imageCheck, err error) {
	check = imageCheck{Image: image, recordedIdentity: entry.Identities[c.Self]}
	if image.LookupErr != nil {
		return check, nil // OpenFiles refuses it.
	}
	if err := t.Offload(func() error { return c.checkOutsideMetadata(entry.Paths[c.Self]) }); err != nil {
		return check, err
	}
	if image.ownerName != "" {
		return check, fmt.Errorf("%s on node %s is in use by volume %s: correct the paths",
			image.Path, c.Self, image.ownerName)
	}
	check.isBlank = !image.exists
	if image.exists {
		check.isAccepted, err = c.isAccepted(t, image.Info)
	}
	return check, err
}

// checkImageForOpen refuses a foreign image of a volume that has metadata.
func (c *imageSet) checkImageForOpen(t *task.Task, entry Entry, image Image) (imageCheck, error) {
	k, err := c.inspectImage(t, entry, image)
	if err != nil || !k.exists || k.LookupErr != nil || k.isRecognized() {
		return k, err
	}
	if err := c.checkReplacementOverlaps(t, entry); err != nil {
		return k, err
	}
	switch {
	case k.isAccepted:
		return k, nil
	case k.isLinkedAtDefaultPath, k.IsNamed && c.isSoleReplica: // No peer could fill a sole node's blank image.
		return k, k.newRefusal()
	}
	k, err = c.requireBlank(t, k, k.newRefusal())
	if err != nil && !errors.Is(err, ErrForeignImage) && !k.IsNamed {
		k.LookupErr, err = err, nil // A primary serves its other volumes.
	}
	return k, err
}

// checkImageForCreation refuses a foreign image of a volume that has no metadata.
func (c *imageSet) checkImageForCreation(t *task.Task, entry Entry, image Image) (imageCheck, error) {
	k, err := c.inspectImage(t, entry, image)
	isNew := k.recordedIdentity == ""
	// Only a running command overwrites an unfinished volume. A node that has missed all of it
	// may have rebooted since, so the command's path may lead to another disk.
	isNamedByCommand := entry.ReadySize == 0 && (k.IsNamed || entry.Provisioning == admin.Adopted)
	switch {
	case err != nil || !k.exists:
		return k, err
	case isNew && k.isLinkedAtDefaultPath:
		return k, fmt.Errorf("%s on node %s is a link or a device: remove it, and name the image with --path-%[2]s",
			k.Path, c.Self)
	case k.isAccepted:
		return k, nil
	case isNew && !store.ParseImageIdentity(k.GetImageIdentity()).IsLasting():
		return k, errors.New(c.describeTransientIdentity(k.Path))
	case isNew && isNamedByCommand:
		return k, nil
	case isNew && !k.IsNamed && entry.Provisioning != admin.Adopted:
		return c.requireBlank(t, k, fmt.Errorf("%s exists and holds data: adopt it or remove it", k.Path))
	case k.isLinkedAtDefaultPath && !k.isRecorded():
		return k, k.newRefusal()
	case !isNew && c.isSoleReplica && entry.ReadySize > 0:
		return c.requireBlank(t, k, fmt.Errorf("%s may be the only current copy, but its metadata is lost: "+
			"save it, then run `twindisk volume accept-image %[1]s`", k.Path))
	case k.isRecorded():
		return k, nil
	}
	return c.requireBlank(t, k, k.newRefusal())
}

// requireBlank returns refusal unless the image holds only zeros.
func (c *imageSet) requireBlank(t *task.Task, k imageCheck, refusal error) (_ imageCheck, err error) {
	k.isBlank, err = c.isBlank(t, k.Path)
	switch {
	case err != nil:
		return k, fmt.Errorf("cannot read %s on node %s to prove that it is blank: %w; %s",
			k.Path, c.Self, err, adviseAcceptance(k.Path))
	case !k.isBlank:
		return k, refusal
	}
	return k, nil
}

// newRefusal says why the image is not the recorded one.
func (k imageCheck) newRefusal() error {
	recorded := store.ParseImageIdentity(k.recordedIdentity)
	reason := fmt.Sprintf("it has identity %q, expected %q", k.GetImageIdentity(), recorded)
	switch {
	case k.recordedIdentity == "":
		reason = "it holds data, and the volume was created while this node was away"
	case k.hasRecordedIdentity():
		reason = "its disk was attached anew since this node used it, so it may be a clone"
	case k.isShared:
		reason = fmt.Sprintf("several images have the expected identity %q", recorded)
	}
	return fmt.Errorf("%s %w: %s; %s", k.Path, ErrForeignImage, reason, adviseAcceptance(k.Path))
}

func adviseAcceptance(path string) string {
	return fmt.Sprintf("correct the path, or let twindisk use and overwrite it with `twindisk volume accept-image %s`", path)
}

func (c *imageSet) describeTransientIdentity(path string) string {
	return fmt.Sprintf("%s on node %s has no unique WWID, UUID or serial number: give it one, "+
		"or run `twindisk volume accept-image %[1]s` before each first use after a reboot", path, c.Self)
}
