package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/support/peertest"
)

func TestRepeatBeforeShareReportsIsNoNewReportOnThePeer(t *testing.T) {
	f := newFixture(t)
	addFailure := func(damagedNode *block.NodeID) {
		report := makeReport("vm0", makeRange(5, 1), divergence.NoGoodCopy, false, f.getWallTime())
		report.DamagedNode = damagedNode
		f.primary.AddReports([]divergence.Report{report})
	}
	f.primary.runOnLoop(func() {
		f.primary.Connection().Close(errInjected)
		addFailure(new(block.NodeA))
	})
	f.RunFor(time.Second)
	peertest.WaitUntilConnected(t, f.primary.Node, f.secondary.Node)
	require.Empty(t, f.secondary.added)

	f.primary.runOnLoop(func() { addFailure(nil) })
	f.primary.runOnLoop(func() { f.primary.ShareReports(f.primary.Connection()) })
	f.requireReports("vm0 5+1 no-good-copy")
	require.Len(t, f.secondary.added, 1)
}
