package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/control/peer"
	"twindisk/test/support/peertest"
)

// mergingOwner has no ready connection, like a node whose Merge has not ended.
type mergingOwner struct{ Owner }

func (mergingOwner) GetConnection() *peer.Connection { return nil }

// A command creates another volume whenever the excluded peer opens one.
func TestMergeEndsDespiteConsecutiveCommands(t *testing.T) {
	const maxCommandCount = 20
	f := newFixture(t, 1)
	f.b.stop()
	f.a.createWithData("first")
	require.NoError(t, f.b.start(false))
	f.a.catalog.Owner = mergingOwner{f.a}
	commandCount := 0
	f.b.onOpen = func(t *task.Task) {
		f.a.Scheduler.Go(func(t *task.Task) {
			f.a.catalog.Lock.Lock(t)
			defer f.a.catalog.Lock.Unlock()
			if commandCount < maxCommandCount {
				commandCount++
				if _, err := f.a.catalog.Create(t, newSpec(fmt.Sprint("vm", commandCount))); err != nil {
					f.Error(err)
				}
			}
		})
		t.Sleep(100 * time.Millisecond)
	}
	peertest.WaitUntilConnected(t, f.a.Node, f.b.Node)
	var mergedIDs []uint64
	require.NoError(t, f.a.run(func(t *task.Task) error {
		f.a.catalog.Lock.Lock(t)
		defer f.a.catalog.Lock.Unlock()
		err := f.a.catalog.Merge(t, f.a.Connection(), onlyAListed, onlyAListed)
		mergedIDs = listVolumeIDs(f.a.catalog)
		return err
	}))
	require.Positive(t, commandCount)
	require.Less(t, commandCount, maxCommandCount)
	require.Equal(t, mergedIDs, listVolumeIDs(f.b.catalog))
}

func listVolumeIDs(c *Catalog) (ids []uint64) {
	for _, entry := range c.file.Volumes {
		ids = append(ids, entry.ID)
	}
	return ids
}
