package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

// This file makes extracted files stand for the originals, which a node tells from copies by inodes and boot IDs.
// It writes those as the earlier releases did, and so uses no encoder of this one.

// restoreArchive returns a stopped cluster with the archive's data, and new keys and addresses. The nodes
// that are not among rebootedNodes find it as if it had been written in the current boot.
func restoreArchive(t *testing.T, archivePath string, rebootedNodes []block.NodeID, configure ...func(*config.Node)) *pairtest.Pair {
	p := pairtest.Start(t, 0, 0, configure...)
	require.NoError(t, cluster.Down(t.Context(), p.Directory))
	for _, path := range archivedPaths {
		require.NoError(t, os.RemoveAll(filepath.Join(p.Directory, path)))
	}
	runTar(t, "--extract", "--no-same-owner", "--file", archivePath, "--directory", p.Directory)
	for _, node := range pairtest.Nodes {
		bootID := pairtest.ReadText("/proc/sys/kernel/random/boot_id")
		if slices.Contains(rebootedNodes, node) {
			bootID = "an earlier boot"
		}
		pairtest.EditEnvelopes(t, p.GetPath(node, "metadata/superblock*"), "TWDSUPER", func(payload []byte) []byte {
			payload = regexp.MustCompile(`"files":\[\d+,\d+\],|"peer_address":"[^"]*",`).ReplaceAll(payload, nil)
			return regexp.MustCompile(`"complete_boot":"[^"]+"`).ReplaceAll(payload, fmt.Appendf(nil, `"complete_boot":%q`, bootID))
		})
		if filepath.Dir(archivePath) == currentFormatDirectory { // Only a reboot is tested, and not every file of it has an owner block.
			require.NoError(t, os.RemoveAll(p.GetPath(node, "volatile")))
		}
		claimVolatileFiles(t, p.GetPath(node, "volatile/*"), bootID)
	}
	for _, volume := range volumes {
		p.RecordExtractedImages(volume.name)
	}
	return p
}

func listFiles(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	return paths
}

// claimVolatileFiles names bootID and the file's inode in the last block of each file.
func claimVolatileFiles(t *testing.T, pattern, bootID string) {
	for _, path := range listFiles(t, pattern) {
		var status unix.Stat_t
		require.NoError(t, unix.Stat(path, &status))
		content := []byte(pairtest.ReadText(path))
		owner := content[len(content)-block.Size:]
		clear(owner)
		copy(owner, fmt.Sprintf("%s %d %d\n", bootID, status.Dev, status.Ino))
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}
