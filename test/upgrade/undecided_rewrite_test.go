package upgrade

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func TestWholeWriteResolvesUndecidedReportDurably(t *testing.T) {
	for name, isMirrored := range map[string]bool{"mirrored write": true, "write of the sole node": false} {
		t.Run(name, func(t *testing.T) {
			p, _ := startWithUndecidedBlock(t)
			restartWithFullQuarantine(t, p)
			primary := p.AwaitInSync()
			expected := pairtest.GenerateData(1, block.Size)
			if isMirrored {
				p.WriteVolume(primary, "vm00", collidingBlock*block.Size, expected)
			}
			p.StopNodes(syscall.SIGTERM, primary.Peer())
			p.AwaitDegraded(primary)
			if !isMirrored {
				p.WriteVolume(primary, "vm00", collidingBlock*block.Size, expected)
			}
			copy(expected, pairtest.GenerateData(2, block.SectorSize))
			p.WriteVolume(primary, "vm00", collidingBlock*block.Size, expected[:block.SectorSize])
			p.KillNodes(primary)
			p.StartNodes(pairtest.Nodes...)
			p.AwaitInSync()
			require.Equal(t, expected, p.ReadImage(p.GetImagePath(primary.Peer(), "vm00"), collidingBlock*block.Size, block.Size))
		})
	}
}
