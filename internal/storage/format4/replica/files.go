package replica

import (
	"errors"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/storage/metadata"
)

// pollInterval separates the checks of a rare wait that no callback ends.
const pollInterval = time.Millisecond

// countScanError may run on any goroutine.
func (r *Replica) countScanError(offset int64, err error) {
	r.options.ReadErrors.Add(1)
	r.options.Logger.Error("disk error in a range that is being discarded", "path", r.paths.Image, "offset", offset, "error", err)
}

// OpenFiles opens the replica's files, and returns the size of its image. Only with createImage may that be missing.
func (r *Replica) OpenFiles(t *task.Task, createImage bool) (imageSize int64, err error) {
	r.ownsImageFile = createImage
	err = t.Offload(func() (err error) {
		open := func(path string, create bool) (file store.File) {
			if err == nil {
				file, err = r.options.Files.Open(path, create, r.Executor)
			}
			return file
		}
		err = r.ImageLookupErr
		r.image.File = open(r.paths.Image, createImage)
		if err == nil {
			store.SetScanErrorHandler(r.image.File, r.countScanError)
			r.ImageCheck.Opened, _ = r.options.Files.Stat(r.paths.Image) // After an error, the image is unchecked.
		} else if r.MayBeOffline {
			r.image.File, r.offlineCause, err = offlineImage{r}, err, nil
		}
		for index, mirror := range []string{"", metadata.MirrorSuffix} {
			r.tableFiles[index] = open(r.paths.MetadataPrefix+checksumsSuffix+mirror, true)
			r.logFiles[index] = open(r.paths.MetadataPrefix+logSuffix+mirror, true)
		}
		if err == nil {
			r.tail, err = r.options.Volatile.Map(GetTailName(r.volumeID), writelog.TailSize)
		}
		return err
	})
	if err != nil || r.offlineCause != nil {
		return 0, err
	}
	return r.getImageSize(t)
}

// RunOnImage runs op, which must not change the image. Its range may exceed the volume's.
func (r *Replica) RunOnImage(t *task.Task, op *store.Op) error { return r.runOnImage(t, op) }

func (r *Replica) getImageSize(t *task.Task) (int64, error) {
	op := store.Op{Kind: store.GetSize}
	err := r.runOnImage(t, &op)
	return op.Offset, err
}

func (r *Replica) getLogStorage() writelog.Storage {
	return writelog.Storage{Files: r.logFiles, Tail: r.tail, Stall: &r.Stall, Executor: r.Executor, Group: r.options.GroupLog, VolumeID: r.volumeID}
}

func (r *Replica) openTable(summary []byte) (err error) {
	r.state.Table, err = checksum.Open(r.tableFiles, r.Executor, r.options.Checksums, r.random.Uint64(), summary)
	if err == nil {
		r.state.Table.SyncUpdates = r.syncForTable
	}
	return err
}

// Close closes the files of a replica without writes in flight. It stores nothing.
func (r *Replica) Close(t *task.Task) error {
	r.isClosing = true
	r.image.Drain(t)
	if r.state.Table != nil {
		for r.taskCount > 0 {
			t.Sleep(pollInterval)
		}
		t.Await(r.state.Table.Close)
	}
	for r.syncer.isRunning || r.log != nil && r.log.IsBusy() {
		t.Sleep(pollInterval)
	}
	if r.log != nil {
		r.log.Close()
	}
	return t.Offload(func() (err error) {
		for _, file := range []store.File{r.image.File, r.tableFiles[0], r.tableFiles[1], r.logFiles[0], r.logFiles[1]} {
			if file != nil {
				err = errors.Join(err, file.Close())
			}
		}
		if r.tail != nil {
			err = errors.Join(err, r.options.Volatile.Unmap(r.tail))
		}
		return err
	})
}
