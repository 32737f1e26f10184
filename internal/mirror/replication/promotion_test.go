package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/volumestate"
)

func TestPromotionReportsOnlyReplicaThatIsKnownToLackWrites(t *testing.T) {
	for condition, expectedCount := range map[volumestate.Condition]int{volumestate.Current: 0, volumestate.Outdated: 1} {
		f := newFixture(t)
		var stored []divergence.Report
		f.volume.shared.BeforeRepair = func(_ *task.Task, reports []divergence.Report) { stored = reports }
		require.NoError(t, f.run(func(t *task.Task) error { return f.volume.SetCondition(t, condition) }))
		require.NoError(t, f.run(func(t *task.Task) error { return f.volume.AcceptContent(t, false) }))
		require.True(t, f.volume.IsCurrent())
		require.Equal(t, stored, f.reports)
		require.Len(t, f.reports, expectedCount)
		for _, report := range f.reports {
			require.Equal(t, divergence.AcceptedLoss, report.Cause)
			require.EqualValues(t, testBlockCount, report.BlockCount)
		}
	}
}
