package powerloss

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func TestRestoreKeepsDurableWrites(t *testing.T) {
	directory := t.TempDir()
	path, current := filepath.Join(directory, "image"), bytes.Repeat([]byte{1}, 2*block.Size)
	require.NoError(t, os.WriteFile(path, current, 0o600))
	durableBlocks := blockSet{}
	// The newer segment marks block 0 as durable, and the older one has saved zeros for both blocks.
	for _, record := range [][]byte{newRecord(0, -block.Size), newRecord(0, 2*block.Size)} {
		segment := filepath.Join(directory, "segment")
		require.NoError(t, os.WriteFile(segment, record, 0o600))
		require.NoError(t, restoreSegment(segment, path, block.SectorSize, durableBlocks, func(int64) bool { return true }))
	}
	restored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, append(current[:block.Size], make([]byte, block.Size)...), restored)
}
