package witness

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalsFileIsReadableByEveryUser(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077)) // That of the member's service.
	path := filepath.Join(t.TempDir(), "pairs.json")
	require.NoError(t, Removals{"pair1": 1}.Store(path))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o644, info.Mode().Perm())
}

func TestRemovalsFileMayHaveByteOrderMarkButNoDamage(t *testing.T) {
	const text = "\ufeff{\"version\":1,\"value\":{\"pair1\":3,\"pair2\":2}}\r\n"
	path := filepath.Join(t.TempDir(), "pairs.json")
	for length := range len(text) + 1 {
		require.NoError(t, os.WriteFile(path, []byte(text[:length]), 0o600))
		removals, err := LoadRemovals(path)
		if length < len(text)-len("\r\n") {
			require.ErrorContains(t, err, path)
			continue
		}
		require.NoError(t, err)
		require.True(t, removals.IsRemoved("pair1"))
		require.False(t, removals.IsRemoved("pair2"))
	}
}
