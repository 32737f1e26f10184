package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
)

func TestVolumeThatOnlyCurrentPeerHasFinishedIsIncomplete(t *testing.T) {
	for name, test := range map[string]struct {
		record                   membership.Record
		holdsLease, isIncomplete bool
	}{
		"current":          {membership.Record{Incarnation: "first"}, true, true},
		"no lease":         {membership.Record{Incarnation: "first"}, false, false},
		"restored witness": {membership.Record{Incarnation: "second"}, true, false},
		"forced promotion": {membership.Record{Incarnation: "first", ForcedTerm: 2}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.a.record.Incarnation = "first"
			require.NoError(t, f.a.run(func(t *task.Task) error { _, err := f.a.catalog.Create(t, newSpec("vm")); return err }))
			f.b.stop()
			require.NoError(t, f.a.create(newSpec("vm")))
			f.a.record, f.a.holdsLease = test.record, test.holdsLease
			require.NoError(t, f.b.start(false))
			require.NoError(t, f.merge(onlyAListed))
			require.Equal(t, test.isIncomplete, f.b.volumes["vm"].isOutdated)
		})
	}
}
