package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
)

func TestRefusedReturningVolumeCanBeDeleted(t *testing.T) {
	f := newFixture(t, 1)
	f.promoteA(func() {
		require.NoError(t, f.b.create(admin.VolumeSpec{Name: "vm", Size: volumeSize, Provisioning: admin.Thick}))
	})
	f.a.disk.Faults.IsFull = true
	require.NoError(t, f.b.start(false))
	require.ErrorContains(t, f.merge(onlyAListed), "`twindisk volume delete vm`")
	require.Equal(t, []string{"vm"}, f.a.catalog.ListRefusedNames())
	f.a.disk.Faults.IsFull = false
	f.b.stop()
	require.NoError(t, f.a.delete("vm"))
	f.rejoinB()
	f.a.requireData()
	f.b.requireData()
}

func TestPrimaryReleasesLockWhileExcludedPeerOpensImages(t *testing.T) {
	f := newFixture(t, 1)
	f.b.stop()
	f.a.createWithData("one")
	require.NoError(t, f.b.start(false))
	var hasLocked bool
	f.b.onOpen = func(t *task.Task) {
		f.a.Scheduler.Go(func(t *task.Task) {
			f.a.catalog.Lock.Lock(t)
			hasLocked = true
			f.a.catalog.Lock.Unlock()
		})
		if t.Sleep(100 * time.Millisecond); !hasLocked {
			f.Error("the primary holds its lock")
		}
	}
	require.NoError(t, f.merge(onlyAListed))
	require.True(t, hasLocked)
}
