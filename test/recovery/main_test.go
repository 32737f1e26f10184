// Package recovery combines outages of real processes with damaged, stale and exchanged files.
// The nodes run on the simulated disk of package powerloss.
package recovery

import (
	"bytes"
	"flag"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/pairtest"
	"twindisk/test/program"
)

const (
	nodeA, nodeB = pairtest.A, pairtest.B
	mib          = 1 << 20
	// refusalDuration is how long a node must keep from serving. It outlasts takeover_timeout and the lease of a node that serves alone.
	refusalDuration = 16 * time.Second
)

var isFull = flag.Bool("full", false, "run every cell of the matrix, and the outages at the full peak load")

func TestMain(m *testing.M) {
	pairtest.RaiseParallelism(10)
	pairtest.RunTests(m, program.PowerLoss, program.FaultPoints)
}

// blockID names one block of a volume.
type blockID struct {
	volume string
	index  int
}

// generateBlocks returns blocks in which every sector names its volume, block and version.
func generateBlocks(volume string, firstIndex, count int, version string) []byte {
	data := make([]byte, 0, count*block.Size)
	for index := range count {
		data = append(data, bytes.Repeat(fmt.Appendf(nil, "%-32s", fmt.Sprintf("%s %d %s", volume, firstIndex+index, version)), block.Size/32)...)
	}
	return data
}

// getBlock returns nil if data is too short.
func getBlock(data []byte, index int) []byte {
	if len(data) < (index+1)*block.Size {
		return nil
	}
	return data[index*block.Size:][:block.Size]
}

func listReportedBlocks(reports []divergence.Report) map[blockID]bool {
	blocks := map[blockID]bool{}
	for _, report := range reports {
		for index := range report.BlockCount {
			blocks[blockID{report.Volume, int(report.FirstBlock + index)}] = true
		}
	}
	return blocks
}

func runProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %q: %s", name, arguments, output)
	return string(bytes.TrimSpace(output))
}

// pollUntil reports that condition held within timeout.
func pollUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
