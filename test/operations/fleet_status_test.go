package operations

import (
	"encoding/json"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/provision"
	"twindisk/internal/witness"
	"twindisk/internal/witness/fleet"
	"twindisk/test/pairtest"
)

func TestFleetStatusHasUsageOfRunningPair(t *testing.T) {
	t.Parallel()
	const volumeSize = 64 << 20
	p := pairtest.Start(t, 2, volumeSize)
	findPairs := func(size string) ([]fleet.Pair, int) {
		command := exec.Command(p.Executable, "fleet", "status", "--fits", size, "--json", "--config", provision.Fleet(p.Directory).OperatorConfigPath())
		output, _ := command.Output()
		var report fleet.Report
		_ = json.Unmarshal(output, &report) // A busy witness may time out.
		return report.Pairs, command.ProcessState.ExitCode()
	}
	stop := p.StartLoad(1, "--rate", "100")
	var pairs []fleet.Pair
	var exitCode int
	// Each node reports on its own schedule, so one report can predate the volumes while the other has the load.
	lacksVolume := func(summary *witness.Summary) bool {
		return summary.Space.AllocatedBytes+summary.Space.UnallocatedBytes < 2*volumeSize
	}
	p.WaitUntil("the pair fits, and reports its volumes and its writes", func() bool {
		pairs, exitCode = findPairs("1M")
		return len(pairs) == 1 && !slices.ContainsFunc(pairs[0].Nodes[:], lacksVolume) && pairs[0].Load.WriteP99Microseconds > 0
	})
	stop()
	require.Zero(t, exitCode)
	require.Equal(t, []string{p.GetStatus(pairtest.A).Version}, pairs[0].Versions)
	require.InDelta(t, 1.5*volumeSize, pairs[0].PromisedBytes, volumeSize/2)
	require.Positive(t, pairs[0].Load.RequestsPerSecond)
	require.Positive(t, pairs[0].Load.BytesPerSecond)
	p.WaitUntil("the pair does not fit", func() bool {
		pairs, exitCode = findPairs("1000T")
		return len(pairs) == 0 && exitCode == 1
	})
}
