package snapshot

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/platform/store"
)

// scratchFile is a store.File for Read and Write that makes every system call on another thread. The
// volumes' files submit on the loop and share one I/O queue, and a frozen scratch disk would block both.
type scratchFile struct {
	*os.File
	executor eventloop.Executor
}

// createScratchFile returns a file without a name, so that the end of the process frees its space and leaves no guest's data.
func createScratchFile(directory string, executor eventloop.Executor) (store.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, "*.scratch")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT) // A file system without direct I/O uses the page cache.
	return scratchFile{file, executor}, nil
}

func (f scratchFile) Submit(op *store.Op) {
	f.executor.Offload(func() {
		if op.Kind == store.Read {
			_, op.Err = f.ReadAt(op.Data, op.Offset)
		} else {
			_, op.Err = f.WriteAt(op.Data, op.Offset)
		}
	}, op.OnDone)
}
