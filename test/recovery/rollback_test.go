package recovery

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

// If a node's metadata is rolled back and the witness has lost its data too, nothing remembers that the node
// served alone. Its image then holds flushed writes that no record explains, and their bytes must be kept.

// backUpMetadata returns a function that restores the metadata of the stopped node in place, as a snapshot of its device does.
func (p *filledPair) backUpMetadata(node block.NodeID) (restore func()) {
	directory, backup := p.GetPath(node, "metadata"), filepath.Join(p.t.TempDir(), "metadata")
	runProgram(p.t, "cp", "-a", directory, backup)
	return func() { runProgram(p.t, "cp", "-aT", backup, directory) }
}

func (p *filledPair) emptyWitness() {
	p.StopWitness(syscall.SIGKILL)
	members, err := filepath.Glob(filepath.Join(p.ListWitnessDirectories()[0], "*", "member"))
	require.NoError(p.t, err)
	require.Len(p.t, members, 1)
	require.NoError(p.t, os.RemoveAll(filepath.Dir(members[0])))
	p.StartWitness()
}

func TestWritesOfSurvivorWithRolledBackMetadataAreKept(t *testing.T) {
	t.Parallel()
	// Each function stops both nodes while they are in sync, with writes to the old blocks in their logs or not.
	for name, stop := range map[string]func(p *filledPair){
		"backup after a kill": func(p *filledPair) { p.KillNodes(pairtest.Nodes...) },
		"backup with unflushed writes": func(p *filledPair) {
			disk := p.OpenDisk(nodeA, "vm00")
			defer disk.Close()
			require.NoError(p.t, disk.Write(p.t.Context(), firstOldIndex*block.Size, p.expected[firstOldIndex*block.Size:][:oldCount*block.Size]))
			p.KillNodes(pairtest.Nodes...)
		},
		"backup after a flush": func(p *filledPair) {
			p.writeBlocks(firstOldIndex, oldCount, "before the backup")
			p.KillNodes(pairtest.Nodes...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForSampledNode(t, func(t *testing.T, survivor block.NodeID) {
				p := startMarkedPair(t)
				stop(p)
				restore := p.backUpMetadata(survivor)
				p.StartNodes(survivor)
				p.AwaitDegraded(survivor)
				degraded := writeVersion(p.Pair, survivor, firstOldIndex, 200, "degraded")
				p.StopNodes(syscall.SIGTERM, survivor)
				p.LosePower(*matrixSeed, survivor)
				restore()
				p.emptyWitness()

				p.StartNodes(pairtest.Nodes...)
				primary := p.AwaitInSync()
				require.Contains(t, []int{0, 1}, p.StartCommand(primary, "verify", "run").AwaitExitCode())
				p.requireKeptBlocks(degraded)
				reported := listReportedBlocks(p.ListReports(primary))
				// A record in the backup may explain the old blocks as torn.
				for index := firstOldIndex + oldCount; index < firstOldIndex+len(degraded)/block.Size; index++ {
					require.True(t, reported[blockID{"vm00", index}], "block %d is not reported", index)
				}
			})
		})
	}
}

// recoverWithOperator starts both nodes. If neither serves, the operator keeps promoted, and lets its peer rejoin.
func (p *filledPair) recoverWithOperator(promoted block.NodeID) {
	p.t.Helper()
	p.StartNodes(pairtest.Nodes...)
	if !pollUntil(refusalDuration, func() bool { return p.GetStatus(nodeA).Serving || p.GetStatus(nodeB).Serving }) {
		p.StopNodes(syscall.SIGTERM, promoted.Peer())
		promoteNode(p.Pair, promoted)
		rejoinNode(p.Pair, promoted.Peer())
	}
	require.Contains(p.t, []int{0, 1}, p.StartCommand(p.AwaitProven(), "verify", "run").AwaitExitCode())
}

func TestWritesOfSurvivorWithoutMetadataAreKept(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"metadata", "metadata/volumes"} {
		t.Run(filepath.Base(lost), func(t *testing.T) {
			p := startMarkedPair(t)
			p.degrade()
			degraded := writeVersion(p.Pair, nodeA, firstOldIndex, 200, "degraded")
			neverWritten := writeVersion(p.Pair, nodeA, filledBlockCount+10, 10, "degraded")
			p.StopNodes(syscall.SIGTERM, nodeA)
			p.LosePower(*matrixSeed, nodeA)
			runProgram(t, "rm", "-r", p.GetPath(nodeA, lost))
			p.emptyWitness()
			p.recoverWithOperator(nodeB)
			p.requireKeptBlocks(degraded)
			p.requireKeptBlocks(neverWritten)
		})
	}
}

func TestVolumeChangesOfSurvivorWithRolledBackMetadataLoseNoBytes(t *testing.T) {
	p := startMarkedPair(t)
	p.KillNodes(pairtest.Nodes...)
	restore := p.backUpMetadata(nodeA)
	p.StartNodes(nodeA)
	p.AwaitDegraded(nodeA)
	p.RunCommand(nodeA, 0, "volume", "resize", "vm00", "--size", strconv.Itoa(2*smallVolumeSize))
	grown := writeVersion(p.Pair, nodeA, smallVolumeSize/block.Size+5, 10, "grown")
	p.RunCommand(nodeA, 0, "volume", "create", "vm01", "--size", strconv.Itoa(smallVolumeSize), "--sparse")
	created := generateBlocks("vm01", 0, 10, "created")
	p.WriteVolume(nodeA, "vm01", 0, created)
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.LosePower(*matrixSeed, nodeA)
	restore()
	p.emptyWitness()

	p.recoverWithOperator(nodeB)
	p.requireKeptBlocks(grown)
	p.requireKeptBlocks(created)
	// The operator creates the forgotten volume again, which may be refused.
	p.StartCommand(p.AwaitProven(), "volume", "create", "vm01", "--size", strconv.Itoa(smallVolumeSize), "--sparse").AwaitExitCode()
	p.requireKeptBlocks(created)
}

func TestWritesSurviveRollbackOfBothNodesMetadata(t *testing.T) {
	p := startMarkedPair(t)
	p.KillNodes(pairtest.Nodes...)
	restores := []func(){p.backUpMetadata(nodeA), p.backUpMetadata(nodeB)}
	p.StartNodes(pairtest.Nodes...)
	p.MakePrimary(nodeA)
	mirrored := writeVersion(p.Pair, nodeA, firstOldIndex, 200, "mirrored")
	p.MakePrimary(nodeB)
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.AwaitDegraded(nodeB)
	degraded := writeVersion(p.Pair, nodeB, firstOldIndex+100, 200, "degraded")
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.LosePower(*matrixSeed, pairtest.Nodes...)
	for _, restore := range restores {
		restore()
	}
	p.emptyWitness()
	p.recoverWithOperator(nodeA)
	p.requireKeptBlocks(mirrored[:100*block.Size])
	p.requireKeptBlocks(degraded)
}
