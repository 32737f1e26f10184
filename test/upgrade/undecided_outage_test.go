package upgrade

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

// delayExclusion keeps a stall of a busy machine from excluding a node, whose image would then lack the write.
func delayExclusion(settings *config.Node) {
	pairtest.DelayTakeover(settings)
	settings.PeerTimeout = 10 * time.Second
}

func TestWriteThatResolvesUndecidedReportOutlastsOutage(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p, _ := startWithUndecidedBlock(t, delayExclusion)
			disk, expected := p.OpenDisk(p.AwaitInSync(), "vm00"), pairtest.GenerateData(1, block.Size)
			defer disk.Close()
			require.NoError(t, disk.Write(t.Context(), collidingBlock*block.Size, expected))
			p.KillNodes(pairtest.Nodes...)
			p.LosePower(seed, pairtest.Nodes...)
			for _, node := range pairtest.Nodes {
				require.Equal(t, expected, p.ReadImage(p.GetImagePath(node, "vm00"), collidingBlock*block.Size, block.Size), "node %s", node)
			}
		})
	}
}
