package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// tmpfs lacks FALLOC_FL_ZERO_RANGE, and each read of a write-only descriptor fails.
func TestDiscardReportsFailedReads(t *testing.T) {
	f, path := newFixture(t), filepath.Join(createTemporaryDirectory(t, "/dev/shm"), "image")
	image := f.openFile(path, 2*minStepSize)
	var readErrors []error
	SetScanErrorHandler(image, func(_ int64, err error) { readErrors = append(readErrors, err) })
	f.requireSuccess(image, &Op{Kind: Write, Data: allocateBuffer(t, 2*minStepSize, 1)})
	f.requireSuccess(image, &Op{Kind: Discard, Length: minStepSize, KeepAllocated: true})
	require.Empty(t, readErrors)

	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, unix.Dup3(int(writer.Fd()), image.(*file).descriptor.fd, unix.O_CLOEXEC))
	f.requireSuccess(image, &Op{Kind: Discard, Offset: minStepSize, Length: minStepSize, KeepAllocated: true})
	require.Equal(t, []error{unix.EBADF}, readErrors)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(make([]byte, 2*minStepSize), content))
}
