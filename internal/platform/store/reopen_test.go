package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A duplicate descriptor stands for the copy that a hook's process holds between its fork and its exec.
func TestImageCanBeReopenedWhileChildHoldsItsDescriptor(t *testing.T) {
	directory := createTemporaryDirectory(t, "/dev/shm")
	regularPath := filepath.Join(directory, "image")
	require.NoError(t, os.WriteFile(regularPath, nil, 0o600))
	f := newFixture(t)
	for _, path := range []string{regularPath, attachLoopDevice(t, directory, imageSize)} {
		opened, err := f.disk.Open(path, false, f.loop)
		require.NoError(t, err)
		duplicate, err := unix.Dup(opened.(*file).descriptor.fd)
		require.NoError(t, err)
		require.NoError(t, opened.Close())
		closed := make(chan error, 1)
		time.AfterFunc(claimTimeout/20, func() { closed <- unix.Close(duplicate) })
		opened, err = f.disk.Open(path, false, f.loop)
		require.NoError(t, err, path)
		require.NoError(t, opened.Close())
		require.NoError(t, <-closed)
	}
}
