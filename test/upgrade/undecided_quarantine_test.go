package upgrade

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func restartWithFullQuarantine(t *testing.T, p *pairtest.Pair) {
	p.StopNodes(syscall.SIGTERM, pairtest.Nodes...)
	for _, node := range pairtest.Nodes {
		path := p.GetPath(node, "metadata/quarantine/filler")
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.Truncate(path, 256<<20))
	}
	p.StartNodes(pairtest.Nodes...)
}

func TestResyncCopiesRewrittenUndecidedBlockDespiteFullQuarantine(t *testing.T) {
	for name, test := range map[string]struct {
		mirroredLength, soleLength int
	}{
		"whole write of the sole node":  {0, block.Size},
		"whole write before the outage": {block.Size, block.SectorSize},
	} {
		t.Run(name, func(t *testing.T) {
			p, _ := startWithUndecidedBlock(t)
			restartWithFullQuarantine(t, p)
			primary := p.AwaitInSync()
			if test.mirroredLength > 0 {
				p.WriteVolume(primary, "vm00", collidingBlock*block.Size, pairtest.GenerateData(1, test.mirroredLength))
			}
			p.StopNodes(syscall.SIGTERM, primary.Peer())
			p.WriteVolume(primary, "vm00", collidingBlock*block.Size, pairtest.GenerateData(2, test.soleLength))
			p.StartNodes(primary.Peer())
			p.AwaitInSync()
			expected := p.ReadImage(p.GetImagePath(primary, "vm00"), collidingBlock*block.Size, block.Size)
			require.Equal(t, expected, p.ReadImage(p.GetImagePath(primary.Peer(), "vm00"), collidingBlock*block.Size, block.Size))
		})
	}
}
