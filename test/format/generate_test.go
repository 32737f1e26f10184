package format

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/storage/envelope"
	"twindisk/test/pairtest"
)

// The frozen archives depend on these values and on generateBlocks. Never change them.
const (
	vm00Size = 32 << 20
	// vm00 has enough distinct checksums for its table to be written in pages.
	vm00BlockCount = 4200
	vm01BlockCount = 16
	// repairedBlock of vm00 was damaged on node b, reported and repaired.
	repairedBlock = 2
	// lostBlock of vm00 has no good copy.
	lostBlock = 7
	// damagedBlock of vm00 is damaged on node a, which only the stored checksums show.
	damagedBlock = 100
	// Node a wrote these blocks of vm00 alone, and stored them as dirty.
	firstDirtyBlock, dirtyBlockCount = 20, 3
	// Node a wrote suspectBlock of vm01 alone and was killed, so only an intent bit covers it.
	suspectBlock = 5
)

// The versions of a block's content.
const (
	mirroredVersion byte = iota + 1
	degradedVersion
	damagedVersion
)

// generateBlocks returns blocks that hold their index and version, and otherwise zeros, which compress.
func generateBlocks(first, count int, version byte) []byte {
	data := make([]byte, count*block.Size)
	for index := range count {
		binary.LittleEndian.PutUint16(data[index*block.Size:], uint16(first+index))
		data[index*block.Size+2] = version
	}
	return data
}

// writeArchive takes a new pair to the state that checkArchive expects, and stores both
// data directories, without configuration or keys, in archivePath.
func writeArchive(t *testing.T, archivePath string) {
	p := pairtest.Start(t, 1, vm00Size)
	write := func(volume string, first, count int, version byte) {
		p.WriteVolume(nodeA, volume, int64(first)*block.Size, generateBlocks(first, count, version))
	}
	damage := func(node block.NodeID, index int) {
		p.WriteImage(p.GetImagePath(node, "vm00"), int64(index)*block.Size, generateBlocks(index, 1, damagedVersion))
	}
	stopNodeB := func() {
		p.StopNodes(syscall.SIGTERM, nodeB)
		p.AwaitDegraded(nodeA)
	}
	p.RunCommand(nodeA, 0, "volume", "create", "vm01", "--size", "64K")
	write("vm00", 0, vm00BlockCount, mirroredVersion)
	write("vm01", 0, vm01BlockCount, mirroredVersion)
	require.Equal(t, nodeA, p.AwaitInSync())

	stopNodeB()
	write("vm00", lostBlock, 1, degradedVersion)
	p.RestartSoleNode(nodeA) // Otherwise the logged payload could replace the damage.
	damage(nodeA, lostBlock)
	p.StartNodes(nodeB)
	p.AwaitInSync()
	damage(nodeB, repairedBlock)
	p.RunScan(nodeA, 1, "verify", "run")

	stopNodeB()
	write("vm00", firstDirtyBlock, dirtyBlockCount, degradedVersion)
	p.RestartSoleNode(nodeA)
	write("vm01", suspectBlock, 1, degradedVersion)
	p.StopNodes(syscall.SIGKILL, nodeA)
	damage(nodeA, damagedBlock)

	tables, err := filepath.Glob(p.GetPath(nodeA, "metadata/volumes/*.checksums"))
	require.NoError(t, err)
	var tableBytes int64
	for _, path := range tables {
		info, err := os.Stat(path)
		require.NoError(t, err)
		tableBytes += info.Size()
	}
	require.Positive(t, tableBytes, "the archive must hold pages of a checksum table")
	paths, err := filepath.Glob(p.GetPath(nodeA, "../?/metadata/superblock*"))
	require.NoError(t, err)
	for _, path := range paths {
		removeFileIDs(t, path)
	}
	runTar(t, p, "--create", "--gzip", "--file", archivePath, "--owner=0", "--group=0", "--numeric-owner", "--sort=name",
		"a/metadata", "a/volumes", "b/metadata", "b/volumes")
}

// removeFileIDs makes the extracted superblock stand for the original. A node refuses one that it knows to be a copy.
func removeFileIDs(t *testing.T, superblockPath string) {
	const magic = "TWDSUPER"
	fileIDs := regexp.MustCompile(`"files":\[\d+,\d+\],`)
	content, err := os.ReadFile(superblockPath)
	require.NoError(t, err)
	for offset := 0; offset < len(content); offset += block.Size {
		if payload, _, err := envelope.Decode(magic, content[offset:]); err == nil {
			copy(content[offset:], envelope.Encode(magic, fileIDs.ReplaceAll(payload, nil)))
		}
	}
	require.NoError(t, os.WriteFile(superblockPath, content, 0o600)) //nolint:gosec // The path is in the test's directory.
}
