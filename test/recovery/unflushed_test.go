package recovery

import (
	"bytes"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
)

// The tests in this file start with a write that a sole node has acknowledged, and that no flush has followed.

const soleWriteIndex, soleWriteCount = 200, 8

func startWithUnflushedSoleWrite(t *testing.T) *filledPair {
	p := startFilledPair(t)
	p.degrade()
	p.writeUnflushed(soleWriteIndex, soleWriteCount, "unflushed")
	return p
}

func (p *filledPair) writeUnflushed(firstIndex, count int, version string) {
	disk, data := p.OpenDisk(nodeA, "vm00"), generateBlocks("vm00", firstIndex, count, version)
	defer disk.Close()
	require.NoError(p.t, disk.Write(p.t.Context(), int64(firstIndex)*block.Size, data))
	copy(p.expected[firstIndex*block.Size:], data)
}

// restartOnHealthyDisk requires that node a then serves every block by itself.
func (p *filledPair) restartOnHealthyDisk() {
	p.setDiskFault(nodeA, "")
	p.StartNodes(nodeA)
	p.AwaitDegraded(nodeA)
	p.RequireContent(nodeA, "vm00", 0, p.expected)
}

// requireReadsFail requires that node fails the read of each of count blocks from firstIndex.
func (p *filledPair) requireReadsFail(node block.NodeID, firstIndex, count int) {
	p.t.Helper()
	for index := firstIndex; index < firstIndex+count; index++ {
		data, err := p.ReadVolume(node, "vm00", int64(index)*block.Size, block.Size)
		require.Error(p.t, err, "node %s returns %.32q for block %d", node, data, index)
	}
}

func TestUnflushedWriteOfSoleNodeSurvivesFailingImage(t *testing.T) {
	t.Parallel()
	kinds := []powerloss.FaultKind{powerloss.FailingSyncs}
	if *isFull {
		kinds = append(kinds, powerloss.FailingWrites)
	}
	for name, stopSurvivor := range map[string]func(p *filledPair){
		"a clean stop": func(p *filledPair) {
			p.StopNodes(syscall.SIGTERM, nodeA)
			p.LosePower(*matrixSeed, nodeA)
		},
		"a failed start": func(p *filledPair) {
			p.cutPower(nodeA)
			p.StartNodes(nodeA)
			p.cutPower(nodeA)
		},
		"the loss of each log file in turn": func(p *filledPair) {
			for _, suffix := range []string{"", ".mirror"} {
				p.cutPower(nodeA)
				require.NoError(p.t, os.Remove(p.GetPath(nodeA, "metadata/log"+suffix)))
				p.StartNodes(nodeA)
			}
			p.cutPower(nodeA)
		},
		"a start without the image": func(p *filledPair) {
			p.cutPower(nodeA)
			p.setDiskFault(nodeA, "")
			imagePath, directory := p.GetImagePath(nodeA, "vm00"), p.GetPath(nodeA, "directory")
			require.NoError(p.t, os.Mkdir(directory, 0o700))
			exchangeFiles(p.t, imagePath, directory)
			p.StartNodes(nodeA)
			p.StopNodes(syscall.SIGTERM, nodeA)
			exchangeFiles(p.t, imagePath, directory)
		},
		"a resize": func(p *filledPair) {
			p.StartCommand(nodeA, "volume", "resize", "vm00", "--size", strconv.Itoa(2*smallVolumeSize)).AwaitExitCode()
			p.cutPower(nodeA)
		},
	} {
		for _, kind := range kinds {
			t.Run(name+","+string(kind), func(t *testing.T) {
				p := startWithUnflushedSoleWrite(t)
				p.setDiskFault(nodeA, kind)
				stopSurvivor(p)
				p.restartOnHealthyDisk()
				p.StartNodes(nodeB)
				require.Empty(t, p.requireBlocks(0, 0))
			})
		}
	}
}

func TestSnapshotHoldsUnflushedWritesOfSoleNode(t *testing.T) {
	p := startWithUnflushedSoleWrite(t)
	p.RunCommand(nodeA, 0, "volume", "snapshot", "create", "vm00", "first")
	first := bytes.Clone(p.expected)
	p.RequireContent(nodeA, "vm00@first", 0, first)

	p.setDiskFault(nodeA, powerloss.SlowSyncs)
	p.writeUnflushed(soleWriteIndex+2, soleWriteCount, "second")
	p.writeUnflushed(soleWriteIndex+4, soleWriteCount, "third")
	p.RunCommand(nodeA, 0, "volume", "snapshot", "create", "vm00", "third")
	third := bytes.Clone(p.expected)
	p.writeUnflushed(soleWriteIndex+3, soleWriteCount, "fourth")
	for export, expected := range map[string][]byte{"vm00@first": first, "vm00@third": third, "vm00": p.expected} {
		p.RequireContent(nodeA, export, 0, expected)
	}
}

func TestUnflushedWriteOfSoleNodeSurvivesUnmountedVolumesDirectory(t *testing.T) {
	p := startWithUnflushedSoleWrite(t)
	p.cutPower(nodeA)
	mounted, unmounted := p.GetPath(nodeA, "volumes"), p.GetPath(nodeA, "mount-point")
	require.NoError(t, os.Mkdir(unmounted, 0o700))
	exchangeFiles(t, mounted, unmounted)
	for range 2 {
		p.StartNodes(nodeA)
		p.StopNodes(syscall.SIGTERM, nodeA)
	}
	exchangeFiles(t, mounted, unmounted)
	p.RunCommand(nodeA, 0, "volume", "accept-image", p.GetImagePath(nodeA, "vm00")) // The node has recorded its substitute.
	p.StartNodes(pairtest.Nodes...)
	require.Empty(t, p.requireBlocks(0, 0))
}

// The record of an acknowledged write is closed, so no other content passes as a torn write.
func TestOtherContentUnderUnflushedWriteOfSoleNodeIsNeitherServedNorOverwritten(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		version string
		// writtenLength is the number of bytes of each block that have the acknowledged write.
		writtenLength int
	}{"previous version": {"cold", 0}, "foreign": {"foreign", 0}, "torn": {"cold", block.SectorSize}} {
		t.Run(name, func(t *testing.T) {
			p := startWithUnflushedSoleWrite(t)
			p.cutPower(nodeA)
			imagePath, content := p.GetImagePath(nodeA, "vm00"), generateBlocks("vm00", soleWriteIndex, soleWriteCount, test.version)
			for index := range soleWriteCount {
				copy(getBlock(content, index)[:test.writtenLength], getBlock(p.expected, soleWriteIndex+index))
			}
			p.WriteImage(imagePath, soleWriteIndex*block.Size, content)
			p.StartNodes(nodeA)
			p.AwaitDegraded(nodeA)
			p.requireReadsFail(nodeA, soleWriteIndex, soleWriteCount)
			p.StartNodes(nodeB)
			require.Len(t, p.requireBlocks(soleWriteIndex, soleWriteCount), soleWriteCount)
			require.Equal(t, content, p.ReadImage(imagePath, soleWriteIndex*block.Size, len(content)))
		})
	}
}

// The later write returns the blocks to the version before the newest record of the restored log.
func TestRestoredMetadataOfSoleNodeLeavesLaterWrite(t *testing.T) {
	p := startWithUnflushedSoleWrite(t)
	p.cutPower(nodeA)
	restore := p.backUpMetadata(nodeA)
	p.restartOnHealthyDisk()
	p.writeBlocks(soleWriteIndex, soleWriteCount, "cold")
	p.cutPower(nodeA)
	restore()
	p.requireOperator()
	p.StopNodes(syscall.SIGTERM, nodeB)
	promoteNode(p.Pair, nodeA)
	p.requireReadsFail(nodeA, soleWriteIndex, soleWriteCount)
	p.acceptBlocksOf(nodeA, soleWriteIndex, soleWriteCount)
	p.RequireContent(nodeA, "vm00", 0, p.expected)
	rejoinNode(p.Pair, nodeB)
	p.requireBlocks(0, 0)
}

func TestSoleWriteThatResyncCannotReadOutlastsFailover(t *testing.T) {
	p := startMarkedPair(t)
	p.degrade()
	p.writeUnflushed(firstOldIndex, oldCount, "unflushed")
	p.cutPower(nodeA)
	p.makeOldBlocksUnreadable(nodeA)
	p.StartNodes(pairtest.Nodes...)
	require.Equal(t, nodeA, p.AwaitInSync())
	p.KillNodes(nodeA)
	p.AwaitDegraded(nodeB)
	p.requireOldBlocksFail(nodeB)
	p.setDiskFault(nodeA, "")
	p.StartNodes(nodeA)
	p.requireBlocks(0, 0)
}
