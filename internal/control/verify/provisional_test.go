package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
)

func TestProvisionalReportIsAnnouncedOnce(t *testing.T) {
	for name, test := range map[string]struct {
		endRepair func(*fixture)
		expected  string
	}{
		"restart":           {func(f *fixture) { f.primary.openReporter(); f.RunFor(time.Second) }, "vm0 5+2 read-error"},
		"no final report":   {func(f *fixture) { f.RunFor(2*maintenanceInterval + time.Second) }, "vm0 5+2 read-error"},
		"repair of a block": {func(f *fixture) { f.primary.addReport(5, true, f.getWallTime()) }, "vm0 5+1 read-error repaired"},
		"failed repair": {func(f *fixture) {
			f.primary.runOnLoop(func() {
				f.primary.AddReports([]divergence.Report{makeReport("vm0", makeRange(5, 2), divergence.ReadError, false, f.getWallTime())})
			})
			f.RunFor(time.Second)
		}, "vm0 5+2 read-error"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.primary.RunTask(t, func(t *task.Task) {
				f.primary.StoreProvisional(t, []divergence.Report{makeReport("vm0", makeRange(5, 2), divergence.ReadError, false, f.getWallTime())})
			})
			require.Empty(t, f.primary.added)
			test.endRepair(f)
			require.Equal(t, []string{test.expected}, formatReports(f.primary.added))
			f.primary.openReporter()
			f.RunFor(time.Second)
			require.Equal(t, []string{test.expected}, formatReports(f.primary.added))
		})
	}
}
