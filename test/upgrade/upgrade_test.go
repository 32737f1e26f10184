// Package upgrade starts this version on the data directories and the witness of an earlier release.
//
// The archives in testdata are never regenerated. This adds those of a release:
//
//	go test ./test/upgrade -run WriteArchives -old-program PATH -output "$PWD/test/upgrade/testdata/VERSION"
package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/block"
	"twindisk/internal/cluster"
	"twindisk/internal/divergence"
	"twindisk/internal/provision"
	"twindisk/test/pairtest"
)

const nodeA, nodeB = pairtest.A, pairtest.B

func TestMain(m *testing.M) {
	pairtest.RaiseParallelism(len(states))
	pairtest.RunTests(m)
}

func TestArchivesUpgradeWhole(t *testing.T) {
	t.Parallel()
	directories, err := filepath.Glob("testdata/*")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		for _, state := range states {
			t.Run(filepath.Base(directory)+","+state.name, func(t *testing.T) {
				t.Parallel()
				checkArchive(t, state, filepath.Join(directory, state.name+".tar.gz"))
			})
		}
	}
}

// restoreArchive returns a stopped cluster with the archive's data, and new keys and addresses.
func restoreArchive(t *testing.T, archivePath string) *pairtest.Pair {
	p := pairtest.Start(t, 0, 0)
	require.NoError(t, cluster.Down(t.Context(), p.Directory))
	for _, path := range archivedPaths {
		require.NoError(t, os.RemoveAll(filepath.Join(p.Directory, path)))
	}
	p.LosePower(0, pairtest.Nodes...)
	runTar(t, "--extract", "--no-same-owner", "--file", archivePath, "--directory", p.Directory)
	return p
}

func checkArchive(t *testing.T, state state, archivePath string) {
	p := restoreArchive(t, archivePath)
	p.StartWitness()
	p.WaitUntil("the witness lists the pair before a node has started", func() bool {
		output, _ := exec.Command(p.Executable, "fleet", "status", "--json", "--config", provision.Fleet(p.Directory).OperatorConfigPath()).Output() // The pair is down, which is a finding.
		return strings.Contains(string(output), `"pair0"`)
	})
	p.StartNodes(nodeB)
	p.WaitUntil("node b reaches the witness", func() bool { return p.GetStatus(nodeB).WitnessReachable })
	p.StartNodes(nodeA)

	requireContent := func() {
		primary := p.AwaitInSync()
		for _, volume := range volumes {
			p.RequireContent(primary, volume.name, 0, volume.buildContent())
		}
	}
	requireContent()
	require.Contains(t, []int{0, 1}, p.StartCommand(p.AwaitInSync(), "verify", "run").AwaitExitCode())
	p.RequireIdentical("vm00", "vm01")
	p.MakePrimary(nodeB)
	requireContent()

	expectedBlocks := []int64{repairedBlock}
	if !state.hasCrashed {
		expectedBlocks = append(expectedBlocks, damagedBlock)
	}
	// The migrated files must also open after a power loss.
	p.KillNodes(pairtest.Nodes...)
	p.LosePower(0, pairtest.Nodes...)
	p.StartNodes(pairtest.Nodes...)
	requireContent()
	p.RestartNodes(syscall.SIGTERM, pairtest.Nodes...)
	for _, node := range pairtest.Nodes {
		var reportedBlocks []int64
		for _, report := range p.ListReports(node) {
			require.True(t, report.Repaired && report.Cause == divergence.ChecksumMismatch && report.Length == block.Size, "%+v", report)
			reportedBlocks = append(reportedBlocks, report.FirstBlock)
		}
		require.ElementsMatch(t, expectedBlocks, reportedBlocks)
	}
}
