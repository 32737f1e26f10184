package recovery

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/campaign/powerloss"
)

// The later write returns the blocks to the version before the payload, so only the witness shows that the restored payload is older.
func TestCommandLeavesLaterWriteAfterRestoreOfMetadata(t *testing.T) {
	p := startPairWithPayloads(t)
	p.degrade()
	p.writePendingPayload(powerloss.FailingSyncs)
	p.cutPower(nodeA)
	backup := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(p.GetPath(nodeA, "metadata"), func(path string, entry os.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			backup[path] = readFile(t, path)
		}
		return err
	}))
	p.restartOnHealthyDisk()
	p.writeUnflushed(pendingIndex, pendingCount, "cold")
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.LosePower(*matrixSeed, nodeA)
	for path, content := range backup {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}

	p.RunCommand(nodeA, 0, "volume", "complete")
	later := generateBlocks("vm00", pendingIndex, pendingCount, "cold")
	require.Equal(t, later, p.ReadImage(p.GetImagePath(nodeA, "vm00"), pendingIndex*block.Size, len(later)))
}
