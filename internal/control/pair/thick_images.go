package pair

import (
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/platform/store"
)

// This file allocates the holes that a thick image has because its node has missed a zeroing, or was
// interrupted in one. A resync leaves them, since they read as the peer's zeros.

// allocateThickImages may run concurrently with itself. A status shows its failures, and the next call repeats them.
func (p *Pair) allocateThickImages(t *task.Task) {
	for _, v := range p.listVolumes() {
		if size := v.entry.ReadySize; v.entry.Provisioning == admin.Thick && v.allocatedSize < size && !v.IsOffline() && !v.isUnlinked && !p.stopping {
			if v.allocationErr = p.allocateImage(t, v, size); v.allocationErr == nil {
				v.allocatedSize = max(v.allocatedSize, size)
			}
		}
	}
}

// allocateImage allocates nothing unless all of size fits, since a full file system would stop other volumes too.
func (p *Pair) allocateImage(t *task.Task, v *volume, size int64) error {
	var info store.Info
	path, offset := v.imagePath, v.allocatedSize
	if err := t.Offload(func() (err error) { info, err = p.options.Files.Stat(path); return err }); err != nil || info.IsDevice {
		return err
	}
	// AllocatedBytes includes the file's own metadata, so it could hide the hole of a small growth.
	if offset == 0 && info.AllocatedBytes >= info.Size && info.Size >= size {
		return nil
	}
	usableBytes, err := p.catalog.GetUsableBytes(t, path)
	if err != nil {
		return err
	}
	if missingBytes := size - info.AllocatedBytes; missingBytes > usableBytes {
		return fmt.Errorf("%s needs %s, and its file system can spare %s", path, humanize.IBytes(uint64(missingBytes)), humanize.IBytes(uint64(usableBytes)))
	}
	err = p.runOnVolume(t, v, func(t *task.Task) error { return v.Replica.Image.Reserve(t, offset, size) })
	if errors.Is(err, errors.ErrUnsupported) {
		return nil // Such a file system cannot reserve space.
	}
	return err
}
