package upgrade

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/storage/envelope"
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
		editEnvelopes(t, p.GetPath(node, "metadata/superblock*"), "TWDSUPER", func(payload []byte) []byte {
			payload = regexp.MustCompile(`"files":\[\d+,\d+\],|"peer_address":"[^"]*",`).ReplaceAll(payload, nil)
			return regexp.MustCompile(`"complete_boot":"[^"]+"`).ReplaceAll(payload, fmt.Appendf(nil, `"complete_boot":%q`, bootID))
		})
		editEnvelopes(t, p.GetPath(node, "metadata/catalog*"), "TWDCATLG", func(payload []byte) []byte {
			for _, volume := range volumes {
				identities := regexp.MustCompile(`("name":"` + volume.name + `".*?"identities":)\[.*?\]`)
				payload = identities.ReplaceAll(payload, fmt.Appendf(nil, `$1[%q,%q]`,
					formatIdentity(t, p.GetImagePath(nodeA, volume.name)), formatIdentity(t, p.GetImagePath(nodeB, volume.name))))
			}
			return payload
		})
		claimVolatileFiles(t, p.GetPath(node, "volatile/*"), bootID)
	}
	return p
}

func listFiles(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	return paths
}

// editEnvelopes replaces the payload of each envelope that starts a block of the files, and keeps its format version.
func editEnvelopes(t *testing.T, pattern, magic string, edit func(payload []byte) []byte) {
	for _, path := range listFiles(t, pattern) {
		content := []byte(pairtest.ReadText(path))
		for offset := 0; offset < len(content); offset += block.Size {
			payload, version, err := envelope.Decode(magic, content[offset:])
			if err != nil {
				continue
			}
			payload = edit(payload)
			encoded := binary.LittleEndian.AppendUint32([]byte(magic), version)
			encoded = append(binary.LittleEndian.AppendUint32(encoded, uint32(len(payload))), payload...)
			encoded = binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, crc32.MakeTable(crc32.Castagnoli)))
			content = slices.Concat(content[:offset], encoded, content[min(offset+len(encoded), len(content)):])
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

// formatIdentity returns the identity of the file at path in format 2.
func formatIdentity(t *testing.T, path string) string {
	var status unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status))
	if status.Mask&unix.STATX_BTIME != 0 {
		return fmt.Sprintf("inode:%d,birth:%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec)
	}
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(path, &fileSystem))
	return fmt.Sprintf("inode:%d,fsid:%08x%08x", status.Ino, uint32(fileSystem.Fsid.Val[0]), uint32(fileSystem.Fsid.Val[1]))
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
