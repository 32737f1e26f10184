package storecontract_test

import (
	"context"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// volatileFile is a FUSE file whose failed sync drops the unsynced writes.
type volatileFile struct {
	fs.Inode
	mutex            sync.Mutex
	current, durable [fileSize]byte
	syncErrno        unix.Errno
}

// mountVolatileFile returns the file and its path.
func mountVolatileFile(t *testing.T) (*volatileFile, string) {
	directory, root, file := t.TempDir(), &fs.Inode{}, &volatileFile{}
	server, err := fs.Mount(directory, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild("image", root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		// A detached loop device releases its file asynchronously.
		require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH))
		server.Wait()
	})
	return file, filepath.Join(directory, "image")
}

func (f *volatileFile) setSyncError(errno unix.Errno) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.syncErrno = errno
}

func (f *volatileFile) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, fileSize
	return 0
}

func (f *volatileFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH, 0
}

func (f *volatileFile) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return fuse.ReadResultData(buffer[:copy(buffer, f.current[offset:])]), 0
}

func (f *volatileFile) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return uint32(copy(f.current[offset:], data)), 0
}

func (f *volatileFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	errno := f.syncErrno
	if f.syncErrno = 0; errno == 0 {
		f.durable = f.current
	} else {
		f.current = f.durable
	}
	return errno
}
