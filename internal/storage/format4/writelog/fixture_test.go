package writelog

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

const testGroupPath, testVolumeID = "/group", 7

var (
	testPaths  = [2]string{"/log", "/log.mirror"}
	groupPaths = []string{testGroupPath + GroupSuffixes[0], testGroupPath + GroupSuffixes[1], testGroupPath + GroupSuffixes[2]}
)

// fixture is one log on a simulated host, with a record of what was appended to it.
type fixture struct {
	*world.World
	t         *testing.T
	host      *world.Host
	scheduler *task.Scheduler
	log       *Log
	group     *Group
	layout    Layout
	// appended holds the entries from the layout's start.
	appended []appendedEntry
	// alternatives holds the entries of earlier processes. A restored file may bring them back until a later process has committed both files.
	alternatives [][]appendedEntry
	position     Position
	// pendingCount counts the commits of runRandomSteps in flight.
	pendingCount int
}

type appendedEntry struct {
	content []byte
	end     Offset
}

func newFixture(t *testing.T, seed uint64) *fixture {
	config := world.DefaultConfig()
	config.TornWriteRate = 0.5
	return newFixtureInWorld(t, seed, config)
}

func newFixtureInWorld(t *testing.T, seed uint64, config world.Config) *fixture {
	f := &fixture{World: world.New(seed, config), t: t, layout: PlanLayout(seed+1, 0, 0)}
	f.host = f.Hosts[0]
	t.Cleanup(func() { f.scheduler.Abandon() })
	storage := f.startProcess()
	f.run(func(t *task.Task) {
		var err error
		f.log, err = Create(t, storage, f.layout)
		require.NoError(f.t, err)
		f.log.MarkTailComplete()
	})
	return f
}

func (f *fixture) startProcess() Storage {
	storage, err := f.tryStartProcess(world.DiskFaults{})
	require.NoError(f.t, err)
	return storage
}

// tryStartProcess returns the result of opening the group log under groupFaults. The group shares the log's executor.
func (f *fixture) tryStartProcess(groupFaults world.DiskFaults) (storage Storage, err error) {
	if f.scheduler != nil {
		f.scheduler.Abandon()
	}
	process, faults := f.host.StartProcess(), f.host.Disk.Faults
	f.scheduler, f.host.Disk.Faults = task.NewScheduler(process.NewExecutor()), world.DiskFaults{}
	for index, path := range testPaths {
		storage.Files[index], err = process.FileSystem().Open(path, true, f.scheduler.Executor)
		require.NoError(f.t, err)
	}
	storage.Tail, err = process.VolatileStore().Map("tail", TailSize)
	require.NoError(f.t, err)
	f.group, f.host.Disk.Faults = NewGroup(f.scheduler), groupFaults
	f.run(func(t *task.Task) {
		if err = f.group.Open(t, process.FileSystem(), testGroupPath, "disk", time.Unix(1, int64(f.Now()))); err == nil {
			f.group.Start(t)
		}
	})
	require.True(f.t, f.RunUntil(time.Second, func() bool { return !f.group.isBusy() }))
	storage.Executor, storage.Group, storage.VolumeID = f.scheduler.Executor, f.group, testVolumeID
	storage.Stall, f.host.Disk.Faults = &store.StallMeter{}, faults
	return storage, err
}

// run advances the world until body has returned.
func (f *fixture) run(body func(t *task.Task)) {
	isDone := false
	f.scheduler.Post(func() {
		f.scheduler.Go(func(t *task.Task) {
			body(t)
			isDone = true
		})
	})
	require.True(f.t, f.RunUntil(time.Minute, func() bool { return isDone }), "the task did not return")
}

// appendWrites appends count entries of random sizes that need no end, or as many as have room.
func (f *fixture) appendWrites(count int) {
	f.run(func(*task.Task) {
		for ; count > 0 && f.log.HasRoom(); count-- {
			f.position++
			entry := Entry{Kind: Version, Position: f.position, Sums: make([]checksum.Sum, 1+f.Random.IntN(MaxSumCount))}
			entry.Blocks = rangeset.Range{Count: int64(len(entry.Sums))}
			f.log.Append(&entry)
			f.appended = append(f.appended, appendedEntry{entry.AppendTo(nil), f.log.GetEnd()})
		}
	})
}

// appendPages appends until count more pages are closed.
func (f *fixture) appendPages(count int64) {
	for end := f.log.GetEnd().getPageIndex() + count; f.log.GetEnd().getPageIndex() < end; f.appendWrites(1) {
		if !f.log.HasRoom() {
			require.NoError(f.t, f.commit(BothFiles))
			require.False(f.t, f.log.IsFull())
		}
	}
}

func (f *fixture) commit(redundancy Redundancy) (err error) {
	f.run(func(t *task.Task) {
		err = t.AwaitError(func(done func(error)) { f.log.Commit(f.log.GetEnd(), redundancy, done) })
	})
	return err
}

// trim frees the first count entries, which must be committed.
func (f *fixture) trim(count int) {
	if count > 0 {
		f.log.Trim(f.appended[count-1].end)
		f.layout, f.appended = f.log.GetLayout(), f.appended[count:]
	}
}

// countUpTo returns the number of entries that end at or before offset.
func (f *fixture) countUpTo(offset Offset) (count int) {
	for count < len(f.appended) && f.appended[count].end <= offset {
		count++
	}
	return count
}

// reopen starts a new process. Unless that finds a gap, it must recover a prefix of the entries, which then replaces them.
func (f *fixture) reopen(minEnd Offset) (recovered Recovered) {
	if f.log != nil && f.log.hasCommittedBoth() {
		f.alternatives = nil
	}
	storage := f.startProcess()
	f.run(func(t *task.Task) { f.log, recovered = Open(t, storage, f.layout, minEnd) })
	if recovered.HasGap || recovered.ReadErr != nil {
		return recovered
	}
	f.alternatives = slices.Insert(f.alternatives, 0, slices.Clone(f.appended))
	require.True(f.t, slices.ContainsFunc(f.alternatives, func(entries []appendedEntry) bool {
		f.appended = nil
		remaining := recovered.Entries
		for _, entry := range entries {
			if entry.end <= f.layout.Start {
				continue
			}
			if !bytes.HasPrefix(remaining, entry.content) {
				break
			}
			f.appended, remaining = append(f.appended, entry), remaining[len(entry.content):]
		}
		return len(remaining) == 0
	}), "the recovered entries were never appended in this order")
	f.log.MarkTailComplete()
	return recovered
}

// requireRecovery reopens the log, and requires at least its first count entries.
func (f *fixture) requireRecovery(count int) Recovered {
	recovered := f.reopen(0)
	require.False(f.t, recovered.HasGap, "the log has a gap")
	require.GreaterOrEqual(f.t, len(f.appended), count, "entries were lost")
	return recovered
}
