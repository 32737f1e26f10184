package catalog

import (
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
)

// This file notices that the image with which an adoption has begun is gone. Until the adoption ends, no checksum
// would keep the content of its replacement from overwriting the peer's image, which may be the only copy.

// wasOrigin reports that entry has adopted an image of this node, which the node has opened before.
func (c *imageSet) wasOrigin(entry Entry) bool {
	return entry.Provisioning == admin.Adopted && entry.Origin == c.Self && entry.Identities[c.Self] != ""
}

// isOriginReplaced returns the value of entry.IsOriginReplaced for the image of check, which must not be open.
// It also follows a volume that is ready, since a merge may undo that.
func (c *imageSet) isOriginReplaced(t *task.Task, entry Entry, check imageCheck) bool {
	switch {
	case entry.IsOriginReplaced || !c.wasOrigin(entry) || check.LookupErr != nil:
		return entry.IsOriginReplaced
	case !check.hasRecordedIdentity() || check.isAccepted || !check.IsDevice && check.Size < entry.Size:
		return true
	case !entry.IsBeingAdopted():
		return false
	}
	isBlank, err := c.isBlank(t, check.Path)
	return isBlank || err != nil // After a transient error, a blank image would overwrite the peer's.
}

// isOriginMissing reports that the file which this node has measured for the adoption of entry is gone or shorter.
func (c *imageSet) isOriginMissing(entry Entry, image Image) bool {
	return entry.IsBeingAdopted() && entry.Origin == c.Self && !image.IsDevice && image.Size < entry.Size
}
