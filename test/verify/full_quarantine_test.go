package verify

import (
	"bytes"
	"os"
	"path/filepath"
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

func TestUnexplainedBytesStayUntilQuarantineHasRoom(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		damaged   block.NodeID
		losesSums bool
	}{
		"primary":                     {damaged: nodeA},
		"secondary":                   {damaged: nodeB},
		"secondary without checksums": {damaged: nodeB, losesSums: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, 1, volumeSize)
			data, imagePath := writeData(p), p.GetImagePath(test.damaged, "vm00")
			p.StopInSync()
			fillerPaths := []string{fillQuarantine(t, p, nodeA), fillQuarantine(t, p, nodeB)}
			damageBlocks(p, test.damaged, 3, 2)
			if test.losesSums {
				damageMetadata(t, p, test.damaged, "*.state*")
			}
			unexplained := p.ReadImage(imagePath, 3*block.Size, 2*block.Size)
			p.LosePower(1, nodeA, nodeB) // No run directory shows that the bytes are no acknowledged write.
			p.StartNodes(nodeA, nodeB)
			report := "3+2 checksum-mismatch " + test.damaged.String()
			p.WaitUntil("the resync ends", func() bool { return p.GetStatus(nodeA).WouldTakeOver })
			p.RequireContent(nodeA, "vm00", 0, data)
			requireFindings(t, p, nodeA, report+" open")
			require.Equal(t, unexplained, p.ReadImage(imagePath, 3*block.Size, 2*block.Size))

			p.StopNodes(syscall.SIGTERM, test.damaged.Peer())
			if test.damaged == nodeB {
				p.AwaitDegraded(nodeB)
				_, err := p.ReadVolume(nodeB, "vm00", 3*block.Size, block.Size)
				require.Error(t, err)
			}
			p.StartNodes(test.damaged.Peer())
			for _, path := range fillerPaths {
				require.NoError(t, os.Remove(path))
			}
			p.WaitUntil("the blocks are repaired", func() bool { return bytes.Equal(data, p.ReadImage(imagePath, 0, len(data))) })
			paths, err := filepath.Glob(p.GetPath(nodeA, "../?/metadata/quarantine/*"))
			require.NoError(t, err)
			var kept string
			for _, path := range paths {
				kept += pairtest.ReadText(path)
			}
			require.Equal(t, string(unexplained), kept)
		})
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
