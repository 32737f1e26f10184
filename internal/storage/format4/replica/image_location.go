package replica

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/statefile"
	"twindisk/internal/storage/metadata"
)

// This file records in the state file which image the replica uses, so that its payloads find that image without a catalog.

// ReadImageLocation returns the image and the size that the state file at metadataPrefix records, whichever store has written it.
// The location is empty in a state file of format 3 or earlier.
func ReadImageLocation(t *task.Task, options *Options, volumeID uint64, metadataPrefix string) (_ statefile.ImageLocation, sizeBytes int64, err error) {
	decode := func(content []byte) (*statefile.Snapshot, uint64, error) {
		s, generation, err := statefile.Decode(content, volumeID, options.DiskID)
		if err != nil && s != nil {
			return statefile.Decode(content, volumeID, s.DiskID)
		}
		return s, generation, err
	}
	var stored *statefile.Snapshot
	err = t.Offload(func() (err error) {
		stored, _, err = metadata.ReadMirrored(options.Files, &metadata.ReadErrors{}, options.Logger, metadataPrefix+stateSuffix, decode)
		return err
	})
	if err != nil {
		return statefile.ImageLocation{}, 0, err
	}
	return stored.Image, stored.BlockCount * block.Size, nil
}

// getImageLocation returns what a snapshot stores. An offline replica keeps the earlier location.
func (r *Replica) getImageLocation() statefile.ImageLocation {
	if r.offlineCause != nil {
		return r.loaded.image
	}
	return statefile.ImageLocation{Path: r.paths.Image, Identity: r.ImageCheck.Opened.GetImageIdentity()}
}
