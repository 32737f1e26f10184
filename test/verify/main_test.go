// Package verify damages the images of real node processes, and checks what is reported and repaired.
package verify

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/pairtest"
)

var isFullSize = flag.Bool("full", false, "run at the sizes that docs/reference/verify.md reports")

const (
	nodeA, nodeB = pairtest.A, pairtest.B
	volumeSize   = 64 << 20
	// dataBlocks is the number of blocks that writeData writes.
	dataBlocks = 256
)

func TestMain(m *testing.M) { pairtest.RunTests(m) }

func chooseSize[T any](small, full T) T {
	if *isFullSize {
		return full
	}
	return small
}

// writeData fills the first dataBlocks blocks of vm00 through node a, and returns their content.
func writeData(p *pairtest.Pair) []byte {
	data := pairtest.GenerateData(1, dataBlocks*block.Size)
	p.WriteVolume(nodeA, "vm00", 0, data)
	return data
}

// damageBlocks overwrites count blocks of vm00 on node with bytes that differ between the nodes.
func damageBlocks(p *pairtest.Pair, node block.NodeID, first int64, count int) {
	p.WriteImage(p.GetImagePath(node, "vm00"), first*block.Size, pairtest.GenerateData(1000+uint64(node), count*block.Size))
}

// damageMetadata overwrites the start of the volumes' metadata files that match pattern.
func damageMetadata(t *testing.T, p *pairtest.Pair, node block.NodeID, pattern string) {
	paths, err := filepath.Glob(p.GetPath(node, "metadata/volumes/"+pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Positive(t, info.Size(), path)
		p.WriteImage(path, 0, pairtest.GenerateData(2, int(min(info.Size()+block.Size-1, 1<<20)/block.Size*block.Size)))
	}
}

// formatReports gives each report as "FIRST+COUNT CAUSE NODE STATE".
func formatReports(reports []divergence.Report) (lines []string) {
	for _, report := range reports {
		node, state := "?", "open"
		if report.DamagedNode != nil {
			node = report.DamagedNode.String()
		}
		if report.Repaired {
			state = "repaired"
		}
		lines = append(lines, fmt.Sprintf("%d+%d %s %s %s", report.Offset/block.Size, report.Length/block.Size, report.Cause, node, state))
	}
	return lines
}

// requireFindings runs `verify run` on node, and requires exactly the expected reports and the matching exit code.
func requireFindings(t *testing.T, p *pairtest.Pair, node block.NodeID, expected ...string) {
	t.Helper()
	require.Equal(t, expected, formatReports(p.RunScan(node, min(len(expected), 1), "verify", "run").Divergences))
}

// awaitReports waits until both nodes have stored exactly the expected reports.
func awaitReports(t *testing.T, p *pairtest.Pair, expected ...string) {
	t.Helper()
	var actual string
	defer func() {
		if t.Failed() {
			t.Logf("expected the reports %q, got %s", expected, actual)
		}
	}()
	for _, node := range pairtest.Nodes {
		p.WaitUntil("the expected reports are stored", func() bool {
			actual = fmt.Sprintf("%q", formatReports(p.ListReports(node)))
			return actual == fmt.Sprintf("%q", expected)
		})
	}
}
