package volumes

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/pairtest"
)

var imageKinds = map[string]func(*testing.T, []byte) string{"file": createFile, "device": createDevice}

func awaitStatusCheck(p *pairtest.Pair, node block.NodeID) {
	p.WaitUntil("the status check succeeds", func() bool { return p.StartCommand(node, "status", "--check").AwaitExitCode() == 0 })
}

// The backup holds the content of the newest writes, so no sample of recent blocks exposes the restore.
func TestPartialRestoreIsRepairedBeforeStatusCheckSucceeds(t *testing.T) {
	t.Parallel()
	const staleOffset, staleLength, hotBlockCount = 9 << 20, 256 << 10, 64
	restores := map[string]func(p *pairtest.Pair, node block.NodeID, restore func()){
		"after a clean stop": func(p *pairtest.Pair, node block.NodeID, restore func()) {
			p.StopNodes(syscall.SIGTERM, node)
			restore()
			p.StartNodes(node)
		},
		"after a crash of both nodes": func(p *pairtest.Pair, _ block.NodeID, restore func()) {
			p.KillNodes(pairtest.Nodes...)
			restore()
			p.StartNodes(pairtest.Nodes...)
		},
		"under the running daemon": func(p *pairtest.Pair, _ block.NodeID, restore func()) {
			restore()
			p.RunScan(nodeA, 1, "verify", "run", "old", "--offset", fmt.Sprint(staleOffset), "--length", "4K")
		},
	}
	for kind, createImage := range imageKinds {
		for name, runRestore := range restores {
			for _, node := range pairtest.Nodes {
				t.Run(fmt.Sprintf("%s of node %s %s", kind, node, name), func(t *testing.T) {
					t.Parallel()
					backup := pairtest.GenerateData(1, imageSize)
					paths := [2]string{createImage(t, backup), createImage(t, backup)}
					p := pairtest.Start(t, 0, 0)
					p.RunCommand(nodeA, 0, "volume", "adopt", "old", "--path-a", paths[nodeA], "--path-b", paths[nodeB])
					expected := slices.Clone(backup)
					copy(expected[staleOffset:], pairtest.GenerateData(2, staleLength))
					p.WriteVolume(nodeA, "old", staleOffset, expected[staleOffset:][:staleLength])
					for index := range int64(hotBlockCount) {
						p.WriteVolume(nodeA, "old", index*block.Size, backup[index*block.Size:][:block.Size])
					}
					runRestore(p, node, func() { p.WriteImage(paths[node], staleOffset, backup[staleOffset:][:staleLength]) })
					awaitStatusCheck(p, node)
					requireImage(t, p, paths[node], expected)
					report := p.ListReports(node)[0]
					require.Equal(t, divergence.ChecksumMismatch, report.Cause)
					require.Equal(t, node, *report.DamagedNode)
				})
			}
		}
	}
}

func TestOnlyCleanRestartSparesImageItsCheck(t *testing.T) {
	t.Parallel()
	for kind, createImage := range imageKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			data := pairtest.GenerateData(1, imageSize)
			paths := [2]string{createImage(t, data), createImage(t, data)}
			p := pairtest.Start(t, 0, 0, pairtest.DelayTakeover)
			p.RunCommand(nodeA, 0, "volume", "adopt", "old", "--path-a", paths[nodeA], "--path-b", paths[nodeB])
			for expectedCheckCount, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
				for _, node := range pairtest.Nodes {
					p.WriteVolume(p.AwaitInSync(), "old", 0, data[:1<<20])
					p.RestartNodes(signal, node)
					awaitStatusCheck(p, node)
					p.WaitUntil("the log shows the expected checks", func() bool {
						return strings.Count(pairtest.ReadText(p.GetPath(node, "node.log")), "all images are checked") == expectedCheckCount
					})
				}
			}
		})
	}
}

func TestImageAdoptedWithoutPeerHasChecksumsAtOnce(t *testing.T) {
	t.Parallel()
	const dataOffset, holeOffset = 1 << 20, 12 << 20
	data := pairtest.GenerateData(1, 4<<20)
	paths := [2]string{createFile(t, data), createFile(t, make([]byte, imageSize))}
	require.NoError(t, os.Truncate(paths[nodeA], imageSize))
	p := pairtest.Start(t, 0, 0)
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	p.RunCommand(nodeA, 0, "volume", "adopt", "old", "--path-a", paths[nodeA], "--path-b", paths[nodeB])
	p.KillNodes(nodeA)
	for _, offset := range []int64{dataOffset, holeOffset} {
		p.WriteImage(paths[nodeA], offset, pairtest.GenerateData(2, block.Size))
	}
	p.StartNodes(nodeA)
	p.AwaitDegraded(nodeA)
	for _, offset := range []int64{dataOffset, holeOffset} {
		_, err := p.ReadVolume(nodeA, "old", offset, block.Size)
		require.Error(t, err, "the damage at offset %d was served", offset)
	}
	p.RequireContent(nodeA, "old", 0, data[:dataOffset])

	p.StartNodes(nodeB)
	p.MakePrimary(nodeB)
	p.RequireContent(nodeB, "old", 0, data[:dataOffset])
	p.RequireContent(nodeB, "old", holeOffset, make([]byte, block.Size))
	_, err := p.ReadVolume(nodeB, "old", dataOffset, block.Size)
	require.Error(t, err, "the damage was mirrored")
}
