package recovery

import (
	"bytes"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// A crashed survivor starts on a copy of its image. The original then returns.

func (p *filledPair) exchangeAndAccept(imagePath, otherPath string) {
	exchangeFiles(p.t, imagePath, otherPath)
	p.RunCommand(nodeA, 0, "volume", "accept-image", imagePath)
}

// runOnCopy returns the path at which it has left the copy. Node a is stopped, and has its original image again.
func runOnCopy(p *filledPair, imagePath string, signal syscall.Signal) (copyPath string) {
	p.degrade()
	p.writeUnflushed(soleWriteIndex, soleWriteCount, "unflushed")
	p.cutPower(nodeA)
	copyPath = p.GetPath(nodeA, "copy")
	require.NoError(p.t, os.WriteFile(copyPath, readFile(p.t, imagePath), 0o600))
	p.exchangeAndAccept(imagePath, copyPath)
	p.restartOnHealthyDisk()
	p.StopNodes(signal, nodeA)
	exchangeFiles(p.t, imagePath, copyPath)
	require.True(p.t, bytes.Equal(p.expected, p.ReadImage(copyPath, 0, len(p.expected))), "the copy lacks a write")
	return copyPath
}

func TestOriginalImageHasEveryWriteAfterRunOnCopy(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasPeer bool
		signal  syscall.Signal
	}{
		"alone": {false, syscall.SIGTERM}, "alone, killed": {false, syscall.SIGKILL}, "with the peer": {true, syscall.SIGTERM},
	} {
		t.Run(name, func(t *testing.T) {
			p := startFilledPair(t)
			copyPath := runOnCopy(p, p.GetImagePath(nodeA, "vm00"), test.signal)
			p.RunCommand(nodeA, 0, "volume", "accept-image", p.GetImagePath(nodeA, "vm00"))
			if test.hasPeer {
				p.StartNodes(nodeA)
			} else {
				p.restartOnHealthyDisk()
			}
			if test.signal == syscall.SIGKILL {
				// The copy returns after a crash on the original.
				p.StopNodes(test.signal, nodeA)
				p.exchangeAndAccept(p.GetImagePath(nodeA, "vm00"), copyPath)
				p.restartOnHealthyDisk()
			}
			p.StartNodes(nodeB)
			require.Empty(t, p.requireBlocks(0, 0))
			p.waitUntilHealthy()
			for _, node := range pairtest.Nodes {
				require.True(t, bytes.Equal(p.expected, p.ReadImage(p.GetImagePath(node, "vm00"), 0, len(p.expected))), "the image of node %s lacks a write", node)
			}
		})
	}
}

// The survivor has recorded the copy, so it no longer uses the original.
func TestSurvivorRefusesNamedOriginalAfterRunOnCopy(t *testing.T) {
	t.Parallel()
	p := &filledPair{Pair: pairtest.Start(t, 0, 0), t: t}
	imagePath := p.GetPath(nodeA, namedImageTarget)
	require.NoError(t, os.WriteFile(imagePath, nil, 0o600))
	p.RunCommand(nodeA, 0, "volume", "create", "vm00", "--size", strconv.Itoa(smallVolumeSize), "--path-a", imagePath)
	p.expected = writeVersion(p.Pair, nodeA, 0, filledBlockCount, "cold")
	copyPath := runOnCopy(p, imagePath, syscall.SIGTERM)
	p.RequireRefusal(nodeA, imagePath+" is not this volume's image", "node")

	exchangeFiles(t, imagePath, copyPath)
	p.restartOnHealthyDisk()
	p.StartNodes(nodeB)
	require.Empty(t, p.requireBlocks(0, 0))
}
