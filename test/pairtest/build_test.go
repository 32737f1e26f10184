package pairtest

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/program"
)

// scripts/run-tests.sh runs this first. The later packages reuse its builds, so no compiler competes with their timeouts.
func TestEveryBuildOfTheProgramStarts(t *testing.T) {
	requireStart := func(name string, build func(t *testing.T) string) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), build(t), "--help").CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.Contains(t, string(output), "switchover")
		})
	}
	for _, tags := range [][]string{
		{}, {program.FaultPoints}, {program.PowerLoss}, {program.PowerLoss, program.FaultPoints}, {program.PowerLoss, program.Race},
	} {
		requireStart("tags="+strings.Join(tags, ","), func(t *testing.T) string { return program.Build(t, "twindisk", tags...) })
	}
	for format := range releaseCommits {
		requireStart(fmt.Sprint("format=", format), func(t *testing.T) string { return BuildRelease(t, format) })
	}
}
