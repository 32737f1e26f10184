// Package format checks that this version opens and resyncs the data directories of every release.
//
// The archives in testdata are never regenerated. A release that changes the format adds one:
//
//	go test ./test/format -run Current -output "$PWD/test/format/testdata/format-7.tar.gz"
package format

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

const nodeA, nodeB = pairtest.A, pairtest.B

var outputPath = flag.String("output", "", "the absolute path at which TestCurrentFormat keeps its archive")

func TestMain(m *testing.M) { pairtest.RunTests(m) }

func TestReleasedFormats(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			absolutePath, err := filepath.Abs(path)
			require.NoError(t, err)
			checkArchive(t, absolutePath)
		})
	}
}

// TestCurrentFormat keeps the generator working.
func TestCurrentFormat(t *testing.T) {
	t.Parallel()
	path := cmp.Or(*outputPath, filepath.Join(t.TempDir(), "current.tar.gz"))
	require.NoFileExists(t, path, "a frozen archive is never replaced")
	writeArchive(t, path)
	checkArchive(t, path)
}

// runTar runs tar in the directory that holds both nodes' directories.
func runTar(t *testing.T, p *pairtest.Pair, arguments ...string) {
	command := exec.CommandContext(t.Context(), "tar", arguments...)
	command.Dir = p.GetPath(nodeA, "..")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// restoreArchive returns a stopped pair with the archive's data directories, new keys and an empty witness.
func restoreArchive(t *testing.T, archivePath string) *pairtest.Pair {
	p := pairtest.Start(t, 0, 0)
	require.NoError(t, cluster.Down(t.Context(), p.Directory))
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(cluster.WitnessConfigPath(p.Directory)), "etcd")))
	for _, node := range pairtest.Nodes {
		require.NoError(t, os.RemoveAll(p.GetPath(node, "metadata")))
		require.NoError(t, os.RemoveAll(p.LoadConfig(node).VolatileDirectory()))
	}
	runTar(t, p, "--extract", "--gzip", "--no-same-owner", "--file", archivePath)
	p.RecordExtractedImages("vm00")
	p.RecordExtractedImages("vm01")
	return p
}

// listReports gives each of node's reports as "VOLUME FIRST+COUNT CAUSE DAMAGED_NODE REPAIRED".
func listReports(p *pairtest.Pair, node block.NodeID) (lines []string) {
	for _, report := range p.ListReports(node) {
		lines = append(lines, fmt.Sprint(report.Volume, " ", report.FirstBlock, "+", report.BlockCount, " ", report.Cause, " ", report.DamagedNode, " ", report.Repaired))
	}
	return lines
}

// convertNodes follows the refusals: node a has crashed, and no CRC32C of the lost block can be converted.
func convertNodes(t *testing.T, p *pairtest.Pair, format int) {
	p.InstallOver(pairtest.BuildRelease(t, format))
	p.StartPrevious(nodeA)
	p.StopNodes(syscall.SIGTERM, nodeA)
	if format < 4 {
		p.RequireRefusal(nodeA, "--allow-unresolved", "convert")
		for _, node := range pairtest.Nodes {
			p.RunCommand(node, 0, "convert", "--allow-unresolved")
		}
	}
}

func checkArchive(t *testing.T, archivePath string) {
	p := restoreArchive(t, archivePath)
	reports := []string{"vm00 2+1 checksum-mismatch b true", "vm00 7+1 no-good-copy <nil> false"}

	var format int
	if _, err := fmt.Sscanf(filepath.Base(archivePath), "format-%d.tar.gz", &format); err == nil && format < 5 {
		convertNodes(t, p, format)
		reports = append(reports, "vm00 7+1 no-good-copy a false") // Those releases also reported it for node a alone.
	}

	// Without peer and witness, node a can only show what it has loaded.
	p.StartNodes(nodeA)
	require.Equal(t, admin.Primary, p.GetStatus(nodeA).Role)
	require.ElementsMatch(t, reports, listReports(p, nodeA))

	p.StartWitness()
	p.StartNodes(nodeB)
	if format != 1 { // The empty witness lacks the degraded record, which had a lease.
		p.WaitUntil("node a accepts confirm-pair", func() bool { return p.GetService(nodeA).ConfirmPair(t.Context()) == nil })
	}
	require.Equal(t, nodeA, p.AwaitInSync())
	resync := p.GetStatus(nodeA).Resync
	// The resync also repairs damagedBlock if node a has served alone for long enough to find it.
	copiedCount := int64(dirtyBlockCount + 1)
	if format == 1 { // The crash has left no checksum in suspectBlock's region, so only an operator can accept it.
		copiedCount--
		_, err := p.ReadVolume(nodeA, "vm01", suspectBlock*block.Size, block.Size)
		require.Error(t, err)
		p.RunCommand(nodeA, 0, "repair", "--source", "a", "vm01", "--accept-loss", "--length", "64K")
		reports = append(reports, "vm01 0+16 accepted-loss <nil> false")
	}
	require.Contains(t, []int64{copiedCount * block.Size, (copiedCount + 1) * block.Size}, resync.CopiedBytes)
	require.Less(t, resync.TotalBytes, int64(vm00Size), "vm00's metadata was discarded as unusable")

	// The extracted images are unchecked, so the nodes find the damaged block by themselves.
	reports = append(reports, "vm00 100+1 checksum-mismatch a true")
	for _, node := range pairtest.Nodes {
		p.WaitUntil("the damaged block is reported", func() bool { return slices.Contains(listReports(p, node), reports[len(reports)-1]) })
	}
	p.RunScan(nodeA, 1, "verify", "run") // It finds the lost block again, and must add no report.
	for _, node := range pairtest.Nodes {
		// The check of the image may report a block of vm01, all of which is accepted, by itself. That report must have ended too.
		require.ElementsMatch(t, reports, slices.DeleteFunc(listReports(p, node), func(line string) bool {
			isAccepted := format == 1 && strings.HasPrefix(line, "vm01 ") && strings.HasSuffix(line, " no-good-copy <nil> true")
			return isAccepted || line == "vm00 100+1 no-good-copy <nil> true" // Node a may find damagedBlock while it is alone.
		}))
	}

	vm00, vm01 := generateBlocks(0, vm00BlockCount, mirroredVersion), generateBlocks(0, vm01BlockCount, mirroredVersion)
	copy(vm00[firstDirtyBlock*block.Size:], generateBlocks(firstDirtyBlock, dirtyBlockCount, degradedVersion))
	copy(vm01[suspectBlock*block.Size:], generateBlocks(suspectBlock, 1, degradedVersion))
	requireContent := func(primary block.NodeID) {
		const lostOffset = lostBlock * block.Size
		p.RequireContent(primary, "vm00", 0, vm00[:lostOffset])
		p.RequireContent(primary, "vm00", lostOffset+block.Size, vm00[lostOffset+block.Size:])
		p.RequireContent(primary, "vm01", 0, vm01)
		_, err := p.ReadVolume(primary, "vm00", lostOffset, block.Size)
		require.Error(t, err, "a lost block must stay unreadable")
	}
	requireContent(nodeA)
	p.RunCommand(nodeA, 0, "switchover")
	requireContent(p.AwaitInSync())
}
