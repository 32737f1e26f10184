package recovery

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
)

func TestRestartOfPrimaryOnSlowDiskCausesNoFailover(t *testing.T) {
	t.Parallel()
	const volumeCount = 12
	p := &filledPair{Pair: pairtest.Start(t, volumeCount, smallVolumeSize), t: t}
	guests := p.StartGuests(nodeA, volumeCount, "--rate", "120", "--touched", "12MiB", "--reconnect")
	guests.WaitForSeconds(1)
	term := p.GetStatus(nodeA).Term
	require.NoError(t, powerloss.SetFault(p.LoadConfig(nodeA), powerloss.Fault{Kind: powerloss.SlowSyncs}))
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.setDiskFault(nodeA, "")
	p.StartNodes(nodeA)
	require.Equal(t, nodeA, p.AwaitInSync())
	p.WaitUntil("every guest writes again", func() bool {
		volumes, err := p.GetService(nodeA).GetStatistics(t.Context())
		require.NoError(t, err)
		return !slices.ContainsFunc(volumes, func(v admin.VolumeStatistics) bool { return v.Operations[block.OpWrite].Bytes == 0 })
	})
	require.Equal(t, term, p.GetStatus(nodeA).Term)
	guests.Finish()
}
