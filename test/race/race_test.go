// Package race runs real processes that are built with Go's race detector. The simulator has one thread, and finds no data race.
package race

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/campaign"
	"twindisk/test/history"
	"twindisk/test/pairtest"
	"twindisk/test/program"
)

func TestMain(m *testing.M) { pairtest.RunTests(m, program.PowerLoss, program.Race) }

// requireNoRace makes the test fail if a process that it starts later reports a data race.
func requireNoRace(t *testing.T) {
	directory := t.TempDir()
	// A process would otherwise sleep for a second at its exit.
	t.Setenv("GORACE", fmt.Sprintf("log_path=%s atexit_sleep_ms=0", filepath.Join(directory, "report")))
	t.Cleanup(func() {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		for _, entry := range entries {
			t.Error(pairtest.ReadText(filepath.Join(directory, entry.Name())))
		}
	})
}

func TestCommandsBesideGuestsHaveNoDataRace(t *testing.T) {
	requireNoRace(t)
	const volumeCount = 4
	p := pairtest.Start(t, volumeCount, 16<<20, pairtest.DelayTakeover)
	stopLoad := p.StartLoad(volumeCount, "--touched", "8MiB", "--rate", "200")
	for round := range 2 {
		name := fmt.Sprint("extra", round)
		for _, steps := range [][][]string{
			{{"volume", "create", name, "--size", "16MiB"}, {"volume", "snapshot", "create", "vm00", name}, {"verify", "run"}},
			{{"volume", "resize", name, "--size", "32MiB"}, {"volume", "set", "vm01", "--iops", "10000"}, {"verify", "status"}},
			{{"volume", "delete", name}, {"volume", "snapshot", "delete", "vm00", name}, {"verify", "report"}},
		} {
			commands := []*pairtest.Command{p.StartCommand(pairtest.A, "status"), p.StartCommand(pairtest.B, "status")}
			for _, arguments := range steps {
				commands = append(commands, p.StartCommand(pairtest.A, arguments...))
			}
			for _, command := range commands {
				require.Zero(t, command.AwaitExitCode(), "one of the commands %q has failed", steps)
			}
		}
		require.Equal(t, pairtest.A, p.RestartNodes(syscall.SIGTERM, pairtest.B))
	}
	stopLoad()
}

func TestFaultsHaveNoDataRace(t *testing.T) {
	requireNoRace(t)
	kinds := []string{
		"switchover", "kill-quick-primary", "damage-written-blocks", "old-image-secondary", "failing-syncs-primary", "kill-late-secondary",
	}
	result, err := campaign.Run(t.Context(), campaign.Options{
		LoadOptions: campaign.LoadOptions{
			VolumeCount: 2, Layout: history.Layout{VolumeSize: 4 << 20, ExtentCount: 8},
			WriteRate: 200, BurstLength: 500, LargePercent: 10, Seed: 1,
		},
		Executable: pairtest.GetExecutable(), PowerLoss: true, Directory: pairtest.CreateDirectory(t),
		PairCount: min(len(kinds), runtime.NumCPU()), Kinds: kinds, FaultCount: len(kinds), MaxFailures: 1,
	})
	require.NoError(t, err)
	for _, failure := range result.Failures {
		require.Fail(t, failure.String())
	}
	require.Len(t, result.Stalls, len(kinds))
}
