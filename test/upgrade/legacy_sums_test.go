package upgrade

import (
	"hash/crc32"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/pairtest"
)

// collidingBlock of vm00 has its first version.
const collidingBlock = 3000

// buildCollision returns other content with the CRC32C of content, like another version of an ext4 superblock.
func buildCollision(t *testing.T, content []byte) []byte {
	colliding := slices.Clone(content)
	for offset, bits := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} { // The polynomial of CRC32C.
		colliding[1024+offset] ^= bits
	}
	castagnoli := crc32.MakeTable(crc32.Castagnoli)
	require.Equal(t, crc32.Checksum(content, castagnoli), crc32.Checksum(colliding, castagnoli))
	return colliding
}

// forEachRelease runs test on each release's pair that stopped in sync, with a running witness.
func forEachRelease(t *testing.T, test func(t *testing.T, p *pairtest.Pair)) {
	t.Parallel()
	for _, directory := range listConvertedFormats(t) {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			t.Parallel()
			p := restoreArchive(t, filepath.Join(directory, "in-sync.tar.gz"), nil)
			p.StartWitness()
			test(t, p)
		})
	}
}

func awaitCheckedImages(p *pairtest.Pair, node block.NodeID) {
	p.WaitUntil("the images are checked", func() bool {
		status := p.GetStatus(node)
		return status.Serving && len(status.Unchecked) == 0
	})
}

func findReport(t *testing.T, p *pairtest.Pair, index int64) divergence.Report {
	reports := p.ListReports(p.AwaitInSync())
	position := slices.IndexFunc(reports, func(r divergence.Report) bool {
		return r.Volume == "vm00" && r.FirstBlock <= index && index < r.FirstBlock+r.BlockCount
	})
	require.GreaterOrEqual(t, position, 0, "block %d is in none of the reports %+v", index, reports)
	return reports[position]
}

// requireQuarantined requires a file with content in the quarantine of either node.
func requireQuarantined(t *testing.T, p *pairtest.Pair, content []byte) {
	paths := listFiles(t, p.GetPath(nodeA, "../?/metadata/quarantine/*"))
	require.True(t, slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(pairtest.ReadText(path), string(content)) }), "%v", paths)
}

// The kills fall before, into and after the conversion of the state files and of the checksums.
func TestInterruptedConversionEndsWithoutLegacySums(t *testing.T) {
	forEachRelease(t, func(t *testing.T, p *pairtest.Pair) {
		for _, delay := range []time.Duration{0, 50 * time.Millisecond, 400 * time.Millisecond} {
			p.StartNodes(pairtest.Nodes...)
			time.Sleep(delay)
			p.KillNodes(pairtest.Nodes...)
		}
		p.StartNodes(pairtest.Nodes...)
		awaitCheckedImages(p, p.AwaitInSync())
		require.True(t, findReport(t, p, damagedBlock).Repaired)
		p.RestartNodes(syscall.SIGTERM, pairtest.Nodes...)

		for _, node := range pairtest.Nodes {
			primary := p.AwaitProven() // A mismatch starts an image check, which could find the next one before verify does.
			index := collidingBlock + 10*int(node)
			p.WriteImage(p.GetImagePath(node, "vm00"), int64(index)*block.Size, buildCollision(t, generateBlocks(index, 1, firstVersion)))
			p.RunScan(primary, 1, "verify", "run")
			report := findReport(t, p, int64(index))
			require.True(t, report.Repaired && report.Cause == divergence.ChecksumMismatch && *report.DamagedNode == node, "%+v", report)
		}
		requireContent(t, p, scenario{state: inSync})
		p.RequireIdentical("vm00")
	})
}

// The archives of later formats need the peer, because their witness restarts.
func TestSoleNodeConvertsSumsWithoutDirtyBlocks(t *testing.T) {
	t.Parallel()
	p := restoreArchive(t, "testdata/0.2.1/degraded.tar.gz", nil)
	p.StartWitness()
	p.StartNodes(nodeA)
	awaitCheckedImages(p, nodeA)
	p.WriteImage(p.GetImagePath(nodeA, "vm00"), collidingBlock*block.Size, buildCollision(t, generateBlocks(collidingBlock, 1, firstVersion)))
	_, err := p.ReadVolume(nodeA, "vm00", collidingBlock*block.Size, block.Size)
	require.Error(t, err)

	p.StartNodes(nodeB)
	requireContent(t, p, scenario{state: degraded})
	require.Less(t, p.GetStatus(nodeA).Resync.TotalBytes, int64(100*block.Size))
}

func TestCollisionFromBeforeUpgradeIsLeftToOperator(t *testing.T) {
	forEachRelease(t, func(t *testing.T, p *pairtest.Pair) {
		original := generateBlocks(collidingBlock, 1, firstVersion)
		p.WriteImage(p.GetImagePath(nodeA, "vm00"), collidingBlock*block.Size, buildCollision(t, original))
		p.StartNodes(pairtest.Nodes...)
		awaitCheckedImages(p, p.AwaitInSync())
		report := findReport(t, p, collidingBlock)
		if strings.HasSuffix(t.Name(), "format-4") { // Its checksums tell the versions apart.
			require.True(t, report.Repaired && *report.DamagedNode == nodeA, "%+v", report)
		} else {
			require.Equal(t, divergence.Undecided, report.Cause)
		}
		require.Equal(t, original, p.ReadImage(p.GetImagePath(nodeB, "vm00"), collidingBlock*block.Size, block.Size))
	})
}
