package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
)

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
