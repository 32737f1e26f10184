package verify

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

// fillQuarantine gives the stopped node a sparse file of the quarantine's limit, and returns its path.
func fillQuarantine(t *testing.T, p *pairtest.Pair, node block.NodeID) string {
	path := p.GetPath(node, "metadata/quarantine/filler")
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, 256<<20))
	return path
}

// No run directory shows that the bytes are no acknowledged write. They are also what a restore of a sole node's
// metadata and of the witness leaves.
func TestUnexplainedBytesAreKeptOrCountedAsRefused(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		damaged                    block.NodeID
		losesSums, startsPeerFirst bool
	}{
		"primary":                     {damaged: nodeA},
		"secondary":                   {damaged: nodeB},
		"secondary without checksums": {damaged: nodeB, losesSums: true},
		"peer serves alone first":     {damaged: nodeA, startsPeerFirst: true},
	} {
		for _, isFull := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,full=%t", name, isFull), func(t *testing.T) {
				t.Parallel()
				p := pairtest.Start(t, 1, volumeSize)
				data, imagePath := writeData(p), p.GetImagePath(test.damaged, "vm00")
				p.StopInSync()
				if isFull {
					fillQuarantine(t, p, nodeA)
					fillQuarantine(t, p, nodeB)
				}
				damageBlocks(p, test.damaged, 3, 2)
				if test.losesSums {
					damageMetadata(t, p, test.damaged, "*.checkpoint*")
				}
				unexplained := p.ReadImage(imagePath, 3*block.Size, 2*block.Size)
				p.LosePower(1, test.damaged)
				if test.startsPeerFirst {
					p.StartNodes(test.damaged.Peer())
					p.AwaitDegraded(test.damaged.Peer())
				} else {
					p.LosePower(1, test.damaged.Peer())
					p.StartNodes(test.damaged.Peer())
				}
				p.StartNodes(test.damaged)
				primary := p.AwaitProven()
				p.RequireContent(primary, "vm00", 0, data)
				awaitReports(t, p, "3+2 checksum-mismatch "+test.damaged.String()+" repaired")
				p.RequireIdentical("vm00")
				if isFull {
					require.Contains(t, strings.Join(p.GetStatus(primary).Warnings, "\n"), "could not keep 8192 bytes")
					return
				}
				paths, err := filepath.Glob(p.GetPath(primary, "metadata/quarantine/*"))
				require.NoError(t, err)
				require.Len(t, paths, 1)
				require.Equal(t, string(unexplained), pairtest.ReadText(paths[0]))
			})
		}
	}
}

func TestAcceptedImageIsOverwrittenDespiteFullQuarantine(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, volumeSize)
	writeData(p)
	p.StopInSync()
	fillQuarantine(t, p, nodeA)
	imagePath := p.GetImagePath(nodeB, "vm00")
	require.NoError(t, os.WriteFile(imagePath+".new", pairtest.GenerateData(2, volumeSize), 0o600))
	require.NoError(t, os.Rename(imagePath+".new", imagePath))
	p.RunCommand(nodeB, 0, "volume", "accept-image", imagePath)
	p.LosePower(1, nodeB)
	p.StartNodes(nodeB)
	p.StopNodes(syscall.SIGKILL, nodeB) // The permission outlives its marker.
	p.StartNodes(nodeA, nodeB)
	p.AwaitProven()
	p.RequireIdentical("vm00")
}
