package writelog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// TestGroupCommitCost runs the two commits of 10,000 writes a second on a simulated disk. With -v it prints their latency.
func TestGroupCommitCost(t *testing.T) {
	const logCount, writeCount, operationTime = 40, 4000, 200 * time.Microsecond
	f := newFixtureInWorld(t, 1, world.Config{DiskDelay: world.Delay{Min: operationTime / 2, Max: operationTime / 2}})
	logs := f.createLogs(logCount)
	syncCount := 0
	f.host.Disk.OnApply = func(_ string, op *store.Op) {
		if op.Kind == store.Sync {
			syncCount++
		}
	}
	var latencies []time.Duration
	f.run(func(t *task.Task) {
		var writes task.Group
		for range writeCount {
			t.Sleep(time.Duration(f.Random.ExpFloat64() * float64(100*time.Microsecond)))
			writes.Go(t, writeCount, func(t *task.Task) error {
				log, startedAt := logs[f.Random.IntN(logCount)], f.Now()
				commitEntry(f, t, log)
				t.Sleep(2 * operationTime)
				commitEntry(f, t, log)
				latencies = append(latencies, f.Now()-startedAt)
				return nil
			})
		}
		require.NoError(f.t, writes.Wait(t))
	})
	slices.Sort(latencies)
	t.Logf("p50 %v, p99 %v, %.2f syncs per write", latencies[writeCount/2], latencies[writeCount*99/100], float64(syncCount)/writeCount)
	require.Less(t, syncCount, writeCount, "the commits share too few syncs")
}

func commitEntry(f *fixture, t *task.Task, log *Log) {
	log.Append(&Entry{Kind: Synced})
	t.Await(func(resume func()) {
		log.Commit(log.GetEnd(), Grouped, func(err error) {
			require.NoError(f.t, err)
			f.scheduler.Defer(resume)
		})
	})
}

// createLogs returns count further logs in the fixture's group, each after its first commit.
func (f *fixture) createLogs(count uint64) (logs []*Log) {
	f.run(func(t *task.Task) {
		for id := range count {
			storage := Storage{Tail: make([]byte, TailSize), Stall: &store.StallMeter{}, Executor: f.scheduler.Executor, Group: f.group, VolumeID: id}
			for index, path := range testPaths {
				storage.Files[index], _ = f.host.Process().FileSystem().Open(fmt.Sprint(path, id), true, storage.Executor)
			}
			log, err := Create(t, storage, PlanLayout(id, 0, 0))
			require.NoError(f.t, err)
			commitEntry(f, t, log)
			logs = append(logs, log)
		}
		f.group.setCapacity(len(logs), minBatchRoom)
	})
	return logs
}
