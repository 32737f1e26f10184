package replica

import (
	"path/filepath"

	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
)

// ReserveMetadata allocates all metadata of a sparse volume if imageMedium, the store.Info.Medium of its image, is not that
// of the metadata. A full data directory then fails none of its writes. It leaves a quarter of the free space.
func (r *Replica) ReserveMetadata(t *task.Task, imageMedium string) {
	if !r.state.IsSparse() || imageMedium == "" {
		return
	}
	files, path := r.store.options.Files, volumestate.ListPaths(r.metadataPrefix)[0]
	requiredBytes, freeBytes, isSeparate := volumestate.GetMaxSize(r.state.GetBlockCount()), int64(0), false
	err := t.Offload(func() error {
		info, err := files.Stat(path)
		if isSeparate = err == nil && info.Medium != imageMedium; isSeparate {
			freeBytes, err = files.GetFreeBytes(filepath.Dir(path))
		}
		return err
	})
	if isSeparate && requiredBytes <= freeBytes-freeBytes/4 {
		err = r.state.AllocateAll(t)
	}
	if err != nil || isSeparate && r.state.IsSparse() {
		r.store.options.Logger.Warn("the metadata of a sparse volume is not allocated in advance, so a full data directory can fail its writes",
			"path", r.Image.Path, "required_bytes", requiredBytes, "free_bytes", freeBytes, "error", err)
	}
}
