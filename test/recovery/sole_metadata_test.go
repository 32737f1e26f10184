package recovery

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

// In this file a sole node loses metadata that no other node has. Its later writes then look like damage,
// so their reads fail until an operator accepts them.

// listFiles returns the files of node a that match pattern, and requires expectedCount of them.
func (p *filledPair) listFiles(pattern string, expectedCount int) []string {
	paths, err := filepath.Glob(p.GetPath(nodeA, pattern))
	require.NoError(p.t, err)
	require.Len(p.t, paths, expectedCount, pattern)
	return paths
}

// backUpFiles returns a function that restores the content of paths in place.
func backUpFiles(t *testing.T, paths []string) (restore func()) {
	contents := map[string][]byte{}
	for _, path := range paths {
		contents[path] = readFile(t, path)
	}
	return func() {
		for path, content := range contents {
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
}

func TestPromotedNodeServesUnprovenBlocksOnlyOnceTheyAreAccepted(t *testing.T) {
	t.Parallel()
	// Each function runs before the last writes, and returns the fault.
	for name, prepareFault := range map[string]func(p *filledPair) func(){
		"old logs": func(p *filledPair) func() { return backUpFiles(p.t, p.listFiles("metadata/log*", 2)) },
		"old metadata": func(p *filledPair) func() {
			p.StopNodes(syscall.SIGTERM, nodeA)
			defer p.restartOnHealthyDisk()
			return p.backUpMetadata(nodeA)
		},
		"lost checkpoints": func(p *filledPair) func() {
			return func() { runProgram(p.t, "rm", p.listFiles("metadata/volumes/*.checkpoint*", 2)...) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := startFilledPair(t)
			p.degrade()
			p.writeBlocks(recentIndex, 10, "earlier")
			injectFault := prepareFault(p)
			p.writeBlocks(soleWriteIndex, soleWriteCount+1, "degraded")
			p.cutPower(nodeA)
			injectFault()
			const damagedIndex = soleWriteIndex + soleWriteCount
			p.damageBlock(nodeA, damagedIndex)
			p.StartNodes(nodeA)
			requireWait(t, p.Pair, nodeA, "promote --force")
			promoteNode(p.Pair, nodeA)
			p.requireReadsFail(nodeA, soleWriteIndex, soleWriteCount+1)

			// The peer's older version matches the old checksums, and must not replace the later one.
			rejoinNode(p.Pair, nodeB)
			for _, node := range []block.NodeID{nodeB, nodeA} {
				p.MakePrimary(node)
				p.requireReadsFail(node, soleWriteIndex, soleWriteCount+1)
			}
			p.acceptBlocksOf(nodeA, 0, damagedIndex)
			p.acceptBlocksOf(nodeA, damagedIndex+1, filledBlockCount-damagedIndex-1)
			p.requireBlocks(damagedIndex, 1)
		})
	}
}

func TestSoleNodeServesBlocksOfLostChecksumPageOnceTheyAreAccepted(t *testing.T) {
	t.Parallel()
	for name, damagedFileCount := range map[string]int{"one file": 1, "both files": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const blockCount = 8192 // So many distinct checksums are stored in pages.
			p := fillPair(t, pairtest.Start(t, 1, blockCount*block.Size))
			p.degrade()
			for index := 0; index < blockCount; index += filledBlockCount {
				writeVersion(p.Pair, nodeA, index, filledBlockCount, "degraded")
			}
			p.expected = generateBlocks("vm00", 0, filledBlockCount, "degraded")
			p.StopNodes(syscall.SIGTERM, nodeA)
			for _, path := range p.listFiles("metadata/volumes/*.checksums*", 2)[:damagedFileCount] {
				content := readFile(t, path)
				content[2000] ^= 1
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
			p.StartNodes(pairtest.Nodes...)
			require.Equal(t, nodeA, p.AwaitInSync())
			if damagedFileCount == 2 {
				p.requireReadsFail(nodeA, firstOldIndex, oldCount)
				p.acceptBlocksOf(nodeA, 0, filledBlockCount)
			}
			p.requireBlocks(0, 0)
		})
	}
}

func TestRestoreOfSoleNodeLosesNoFlushThatPrecededItsNextLeaseRenewal(t *testing.T) {
	t.Parallel()
	pair := startProxiedPair(t)
	p := fillPair(t, pair.Pair)
	p.degrade()
	p.writeBlocks(recentIndex, 10, "before the backup")
	disk := p.OpenDisk(nodeA, "vm00") // A sole node grants a token only with the witness.
	setCut(true, pair.witnessProxies[nodeA])
	restoreMetadata, restoreImage := p.backUpMetadata(nodeA), backUpFiles(t, p.listFiles("volumes/*.img", 1))

	p.writeUnflushed(soleWriteIndex, soleWriteCount, "after the backup")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.Error(t, disk.Flush(ctx), "a flush was acknowledged without the witness")
	disk.Abort()
	disk.Close()
	setCut(false, pair.witnessProxies[nodeA])
	p.writeBlocks(soleWriteIndex, soleWriteCount, "flushed")

	p.cutPower(nodeA)
	restoreMetadata()
	restoreImage()
	p.StartNodes(nodeA)
	requireWait(t, p.Pair, nodeA, "promote --force")
}
