package recovery

import (
	"bytes"
	"hash/crc32"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
)

// The tests of outages damage these blocks, which were flushed before the last clean restart.
const (
	firstOldIndex, oldCount = 100, 3
	// recentIndex is written afterwards, which marks the region of all blocks.
	recentIndex = 900
)

var oldIndexes = []int{firstOldIndex, firstOldIndex + 1, firstOldIndex + 2}

// startUnmarkedPair returns a pair that has written nothing since both nodes were stopped cleanly.
func startUnmarkedPair(t *testing.T) *filledPair {
	p := startFilledPair(t)
	p.RestartNodes(syscall.SIGTERM, pairtest.Nodes...)
	p.MakePrimary(nodeA)
	return p
}

func startMarkedPair(t *testing.T) *filledPair {
	p := startUnmarkedPair(t)
	p.writeBlocks(recentIndex, 10, "recent")
	return p
}

// runForEachNode runs test once with each node.
func runForEachNode(t *testing.T, test func(t *testing.T, node block.NodeID)) {
	t.Parallel()
	for _, node := range pairtest.Nodes {
		t.Run(node.String(), func(t *testing.T) { test(t, node) })
	}
}

// runForSampledNode is runForEachNode for the rows of a table. Without -full, the row's name and -seed select one node.
func runForSampledNode(t *testing.T, test func(t *testing.T, node block.NodeID)) {
	if *isFull {
		runForEachNode(t, test)
		return
	}
	test(t, pairtest.Nodes[(uint64(crc32.ChecksumIEEE([]byte(t.Name())))+*matrixSeed)%2])
}

// replaceOldBlocks puts version into the images of nodes.
func (p *filledPair) replaceOldBlocks(version string, nodes ...block.NodeID) []byte {
	data := generateBlocks("vm00", firstOldIndex, oldCount, version)
	for _, node := range nodes {
		p.WriteImage(p.GetImagePath(node, "vm00"), firstOldIndex*block.Size, data)
	}
	return data
}

func (p *filledPair) expectOldBlocks(data []byte) { copy(p.expected[firstOldIndex*block.Size:], data) }

func (p *filledPair) requireOldBlocksInImage(node block.NodeID, version string) {
	p.t.Helper()
	data := p.ReadImage(p.GetImagePath(node, "vm00"), firstOldIndex*block.Size, oldCount*block.Size)
	isEqual := bytes.Equal(generateBlocks("vm00", firstOldIndex, oldCount, version), data)
	require.True(p.t, isEqual, "the image of node %s holds %.32q, expected version %q", node, data, version)
}

// requireOldBlocksFail requires that the serving node fails each read of them, and serves their neighbors.
func (p *filledPair) requireOldBlocksFail(node block.NodeID) {
	p.t.Helper()
	for _, index := range oldIndexes {
		data, err := p.ReadVolume(node, "vm00", int64(index)*block.Size, block.Size)
		require.Error(p.t, err, "node %s returns %.32q for block %d", node, data, index)
	}
	for _, index := range []int{firstOldIndex - 1, firstOldIndex + oldCount, recentIndex} {
		p.RequireContent(node, "vm00", int64(index)*block.Size, getBlock(p.expected, index))
	}
}

// makeOldBlocksUnreadable lasts until setDiskFault(node, "").
func (p *filledPair) makeOldBlocksUnreadable(node block.NodeID) {
	require.NoError(p.t, powerloss.SetFault(p.LoadConfig(node), powerloss.Fault{
		Kind: powerloss.FailingReads, ImagesOnly: true, Offset: firstOldIndex * block.Size, Length: oldCount * block.Size,
	}))
}

func (p *filledPair) waitUntilServing() (primary block.NodeID) {
	p.t.Helper()
	p.WaitUntil("a node serves", func() bool {
		primary = primary.Peer()
		return p.GetStatus(primary).Serving
	})
	return primary
}

// waitUntilHealthy waits until `status --check` passes on both nodes.
func (p *filledPair) waitUntilHealthy() {
	p.t.Helper()
	for _, node := range pairtest.Nodes {
		p.WaitUntil("status --check passes", func() bool { return p.StartCommand(node, "status", "--check").AwaitExitCode() == 0 })
	}
}

func promoteNode(p *pairtest.Pair, node block.NodeID) {
	p.WaitUntil("a node is promoted", func() bool { return p.StartCommand(node, "promote", "--force", "--yes").AwaitExitCode() == 0 })
	p.AwaitDegraded(node)
}

// acceptBlocksOf makes the pair serve the copy on node of count blocks from firstIndex.
func (p *filledPair) acceptBlocksOf(node block.NodeID, firstIndex, count int) {
	p.t.Helper()
	repair := p.StartCommand(p.waitUntilServing(), "repair", "vm00", "--source", node.String(), "--accept-loss",
		"--offset", strconv.Itoa(firstIndex*block.Size), "--length", strconv.Itoa(count*block.Size))
	require.Contains(p.t, []int{0, 1}, repair.AwaitExitCode(), "%s", &repair.ErrorOutput)
}

// rejoinNode starts node, and discards its writes if it has diverged.
func rejoinNode(p *pairtest.Pair, node block.NodeID) {
	p.StartNodes(node)
	p.WaitUntil("a node rejoins", func() bool {
		_, isInSync := p.IsInSync()
		return isInSync || p.StartCommand(node, "rejoin", "--discard-local-writes", "--yes").AwaitExitCode() == 0
	})
	p.AwaitInSync()
}

// listUnverifiedBlocks returns the blocks that the reports of node call unverified, and requires that none counts as repaired.
func (p *filledPair) listUnverifiedBlocks(node block.NodeID) map[blockID]bool {
	p.t.Helper()
	var reports []divergence.Report
	for _, report := range p.ListReports(node) {
		if report.Cause == divergence.Unverified {
			require.False(p.t, report.Repaired, "%+v", report)
			reports = append(reports, report)
		}
	}
	return listReportedBlocks(reports)
}

// requireUnverifiedBlocks requires that both nodes come to report exactly indexes as unverified.
func (p *filledPair) requireUnverifiedBlocks(indexes ...int) {
	p.t.Helper()
	for _, node := range pairtest.Nodes {
		p.WaitUntil("a node has the reports", func() bool { return len(p.listUnverifiedBlocks(node)) >= len(indexes) })
		require.Equal(p.t, listBlockIDs(indexes...), p.listUnverifiedBlocks(node), "node %s", node)
	}
}

// requireKeptBlocks requires that an image or a quarantine holds each block of data.
func (p *filledPair) requireKeptBlocks(data []byte) {
	p.t.Helper()
	var kept []byte
	for _, node := range pairtest.Nodes {
		for _, pattern := range []string{"volumes/*", "metadata/quarantine/*"} {
			kept = append(kept, readFiles(p.t, p.GetPath(node, pattern))...)
		}
	}
	for index := range len(data) / block.Size {
		require.True(p.t, bytes.Contains(kept, getBlock(data, index)), "no file holds the block %.32q", getBlock(data, index))
	}
}
