package pki

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCredentialThatIsNoRegularFileIsRefused(t *testing.T) {
	fifoPath := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	for _, path := range []string{fifoPath, "/dev/zero"} {
		files := Files{CA: path, Certificate: path, Key: path}
		_, err := NewClientConfig(files)
		require.ErrorContains(t, err, "is not a regular file")
		require.ErrorContains(t, CheckHosts(files, nil), "is not a regular file")
	}
}
