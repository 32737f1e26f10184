package recovery

import (
	"testing"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func TestIntactImageReplacesForeignImageAfterOutage(t *testing.T) {
	runForEachNode(t, func(t *testing.T, replaced block.NodeID) {
		p := startMarkedPair(t)
		p.writeBlocks(firstOldIndex, oldCount, "flushed")
		p.cutPower(pairtest.Nodes...)
		p.WriteImage(p.GetImagePath(replaced, "vm00"), 0, generateBlocks("vm01", 0, filledBlockCount, "foreign"))
		p.StartNodes(pairtest.Nodes...)
		p.AwaitProven()
		p.requireBlocks(0, 0)
		p.requireUnverifiedBlocks()
	})
}
