// Package upgrade starts this version on the data directories and the witness of an earlier release.
//
// The archives in testdata are never regenerated. This adds the missing ones of a release:
//
//	go test ./test/upgrade -run WriteArchives -old-program PATH -output "$PWD/test/upgrade/testdata/VERSION"
package upgrade

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/provision"
	"twindisk/test/pairtest"
	"twindisk/test/program"
)

const nodeA, nodeB = pairtest.A, pairtest.B

// scenario is an archive, and the nodes that have lost power since.
type scenario struct {
	state
	rebootedNodes []block.NodeID
}

var scenarios = []scenario{
	{inSync, nil},
	{inSync, pairtest.Nodes},
	{degraded, nil},
	{degraded, pairtest.Nodes},
	{crashed, pairtest.Nodes},
	{degradedCrashed, nil},
	{degradedCrashed, pairtest.Nodes},
	{unflushed, nil},
	{unflushed, []block.NodeID{nodeA}},
	{unflushed, []block.NodeID{nodeB}},
	{unflushed, pairtest.Nodes},
	{resyncing, nil},
	{resyncing, pairtest.Nodes},
}

func TestMain(m *testing.M) {
	pairtest.RaiseParallelism(len(scenarios))
	pairtest.RunTests(m, program.PowerLoss)
}

func TestArchivesUpgradeWhole(t *testing.T) {
	t.Parallel()
	for _, directory := range listConvertedFormats(t) {
		for _, scenario := range scenarios {
			t.Run(fmt.Sprintf("%s,%s,rebooted=%v", filepath.Base(directory), scenario.name, scenario.rebootedNodes), func(t *testing.T) {
				t.Parallel()
				checkArchive(t, scenario, filepath.Join(directory, scenario.name+".tar.gz"))
			})
		}
	}
}

// currentFormatDirectory has the archives that need no conversion.
const currentFormatDirectory = "testdata/format-5"

func listConvertedFormats(t *testing.T) []string {
	directories := slices.DeleteFunc(listFiles(t, "testdata/*"), func(path string) bool { return path == currentFormatDirectory })
	require.NotEmpty(t, directories)
	return directories
}

// Every acknowledged write of this format is durable, and the nodes replay their logs themselves.
func TestArchivesOfCurrentFormatOpenWhole(t *testing.T) {
	t.Parallel()
	for _, state := range states {
		t.Run(state.name, func(t *testing.T) {
			t.Parallel()
			p := restoreArchive(t, filepath.Join(currentFormatDirectory, state.name+".tar.gz"), pairtest.Nodes)
			p.StartWitness()
			p.StartNodes(pairtest.Nodes...)
			p.WaitUntil("the pair is confirmed at its new addresses", func() bool {
				_, isInSync := p.IsInSync()
				return isInSync || p.GetService(nodeA).ConfirmPair(t.Context()) == nil
			})
			requireContent(t, p, scenario{state: state})
			require.Contains(t, []int{0, 1}, p.StartCommand(p.AwaitProven(), "verify", "run").AwaitExitCode())
			p.RequireIdentical("vm00", "vm01")
			require.True(t, findReport(t, p, repairedBlock).Repaired)
			require.True(t, state.hasCrashed || findReport(t, p, damagedBlock).Repaired)
		})
	}
}

// getLostBlock returns the block of each volume whose unflushed write node loses with its power.
func getLostBlock(node block.NodeID) int { return firstLateBlock + int(node) }

func undoUnflushedWrites(p *pairtest.Pair, nodes []block.NodeID) {
	for _, node := range nodes {
		for _, volume := range volumes {
			index := getLostBlock(node)
			p.WriteImage(p.GetImagePath(node, volume.name), int64(index)*block.Size, generateBlocks(index, 1, firstVersion))
		}
	}
}

// mayLoseWrites reports that no node is known to have kept the last writes, so either version may stand.
func (s scenario) mayLoseWrites() bool { return s.isUnflushed && len(s.rebootedNodes) == 2 }

// requireContent requires every acknowledged write that a node has kept.
func requireContent(t *testing.T, p *pairtest.Pair, scenario scenario) {
	primary := p.AwaitInSync()
	for _, volume := range volumes {
		expected := volume.buildContent(scenario.state)
		if scenario.mayLoseWrites() {
			index := getLostBlock(nodeA)
			found, err := p.ReadVolume(primary, volume.name, int64(index)*block.Size, block.Size)
			require.NoError(t, err)
			if bytes.Equal(found, generateBlocks(index, 1, firstVersion)) {
				copy(expected[index*block.Size:], found)
			}
		}
		p.RequireContent(primary, volume.name, 0, expected)
	}
}

func getFormat(archivePath string) int {
	return slices.Index([]string{1: "0.2.1", "format-2", "format-3", "format-4"}, filepath.Base(filepath.Dir(archivePath)))
}

// recoverWithPreviousRelease leaves both nodes stopped cleanly in their format.
func recoverWithPreviousRelease(t *testing.T, p *pairtest.Pair, state state, format int) {
	previous := pairtest.BuildRelease(t, format)
	p.InstallOver(previous)
	switch {
	case state != degradedCrashed:
		p.StartPrevious(pairtest.Nodes...)
	case format == 1: // Only a resync replaces the checksums that its crash has dropped.
		p.StartPrevious(nodeA)
		p.SetSmallLog(false, nodeB)
		_, err := cluster.StartNode(previous, p.GetPath(nodeB, "node.toml"))
		require.NoError(t, err)
	default:
		p.StartPrevious(nodeA)
		p.StopNodes(syscall.SIGTERM, nodeA)
		return
	}
	p.WaitUntil("the previous release has compared the marked regions", func() bool {
		primary, isInSync := p.IsInSync()
		status := p.GetStatus(primary)
		return isInSync && status.DirtyBytes == 0 && status.DeferredVolumeCount == 0
	})
	p.StopNodes(syscall.SIGTERM, pairtest.Nodes...)
	p.SetSmallLog(true, pairtest.Nodes...)
}

func checkArchive(t *testing.T, scenario scenario, archivePath string) {
	p := restoreArchive(t, archivePath, scenario.rebootedNodes)
	if scenario.isUnflushed {
		undoUnflushedWrites(p, scenario.rebootedNodes)
	}
	p.StartWitness()
	p.WaitUntil("the witness lists the pair before a node has started", func() bool {
		output, _ := exec.Command(p.Executable, "fleet", "status", "--json", "--config", provision.Fleet(p.Directory).OperatorConfigPath()).Output() // The pair is down, which is a finding.
		return strings.Contains(string(output), `"pair0"`)
	})
	if scenario.hasCrashed {
		recoverWithPreviousRelease(t, p, scenario.state, getFormat(archivePath))
	}
	p.StartNodes(nodeB)
	p.WaitUntil("node b reaches the witness", func() bool { return p.GetStatus(nodeB).WitnessReachable })
	p.StartNodes(nodeA)

	requireContent(t, p, scenario)
	awaitCheckedImages(p, p.AwaitInSync())
	require.True(t, p.IsConverted(nodeA) && p.IsConverted(nodeB))
	require.Contains(t, []int{0, 1}, p.StartCommand(p.AwaitInSync(), "verify", "run").AwaitExitCode())
	p.RequireIdentical("vm00", "vm01")
	p.MakePrimary(nodeB)
	requireContent(t, p, scenario)

	expectedBlocks := []int64{repairedBlock}
	if !scenario.hasCrashed {
		expectedBlocks = append(expectedBlocks, damagedBlock)
	}
	// The migrated files must also open after a power loss.
	p.KillNodes(pairtest.Nodes...)
	p.LosePower(0, pairtest.Nodes...)
	p.StartNodes(pairtest.Nodes...)
	requireContent(t, p, scenario)
	p.RestartNodes(syscall.SIGTERM, pairtest.Nodes...)
	for _, node := range pairtest.Nodes {
		var reportedBlocks []int64
		for _, report := range p.ListReports(node) {
			isOfLateWrite := report.FirstBlock >= firstLateBlock && report.FirstBlock+report.BlockCount <= firstLateBlock+lateBlockCount
			if isOfLateWrite && scenario.isUnflushed && len(scenario.rebootedNodes) > 0 {
				continue // Format 1 has no record that would explain the lost write.
			}
			require.True(t, report.Repaired && report.Cause == divergence.ChecksumMismatch && report.Length == block.Size, "%+v", report)
			reportedBlocks = append(reportedBlocks, report.FirstBlock)
		}
		require.ElementsMatch(t, expectedBlocks, reportedBlocks)
	}
}
