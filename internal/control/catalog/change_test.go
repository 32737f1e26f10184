package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/task"
	"twindisk/test/simulation/world"
)

func TestExistingNameIsRefusedUnlessUnfinished(t *testing.T) {
	f, spec := newFixture(t, 1), newSpec("one")
	require.NoError(t, f.a.run(func(t *task.Task) error { _, err := f.a.catalog.Create(t, spec); return err }))
	f.a.createWithData("one")
	require.ErrorContains(t, f.a.create(spec), "--if-not-exists")
	spec.IfNotExists = true
	require.NoError(t, f.a.create(spec))
	spec.Size *= 2
	require.ErrorContains(t, f.a.create(spec), "exists already")
	f.a.requireData("one")
}

func TestRefusedCreationLeavesNoFileAndErasesNone(t *testing.T) {
	f := newFixture(t, 1)
	f.b.disk.SetBlock(getImagePath("one"), 0, []byte("foreign"))
	require.ErrorContains(t, f.a.create(newSpec("one")), "exists and holds data")
	require.ElementsMatch(t, catalogPaths, f.a.disk.ListPaths())
	require.Equal(t, "foreign", f.b.readText(getImagePath("one")))
}

func TestDeletionOnFullDiskSurvivesPowerLoss(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("deleted", "kept")
	f.a.disk.Faults.IsFull = true
	require.NoError(t, f.a.delete("deleted"))
	require.False(t, f.a.hasFile(getImagePath("deleted")))
	f.a.disk.SetBlock(getImagePath("deleted"), 0, []byte("the operator's"))
	for _, isFull := range []bool{true, false, false} {
		f.a.disk.Faults.IsFull = isFull
		require.NoError(t, f.a.start(false))
		f.a.requireData("kept")
		require.Equal(t, isFull, len(f.a.superblock.Tombstones) > 0)
	}
	require.Equal(t, "the operator's", f.a.readText(getImagePath("deleted")))
}

func TestDeletionThatCannotBeStoredRemovesNoFile(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("one")
	f.a.disk.Faults.IsFull, f.a.superblockErr = true, unix.EIO
	require.ErrorIs(t, f.a.delete("one"), unix.ENOSPC)
	f.a.superblockErr = nil
	require.NoError(t, f.a.start(false))
	f.a.requireData("one")
}

// The superblock keeps the tombstone, because the power fails before its next write.
func TestStaleTombstoneInSuperblockSparesReturnedVolume(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("one")
	f.b.stop()
	f.a.disk.Faults.IsFull = true
	require.NoError(t, f.a.delete("one"))
	f.a.disk.Faults.IsFull, f.term = false, 2
	superblock := f.a.superblock
	require.NoError(t, f.b.start(true))
	require.NoError(t, f.merge(onlyBListed))
	f.writeData("one")
	f.a.superblock = superblock
	require.NoError(t, f.a.start(false))
	f.a.requireData("one")
}

// commandModel is what the operator and the guests may rely on.
type commandModel struct {
	// minSizes holds the volumes that must exist with their data, and isDeleted those that must not.
	minSizes  map[string]int64
	isDeleted map[string]bool
}

// runCommand runs a random command for at most timeout, and reports whether it succeeded.
func (m commandModel) runCommand(f *fixture, timeout time.Duration) (hasSucceeded bool) {
	name, catalog := fmt.Sprint("vm", f.world.Random.IntN(4)), f.a.catalog
	existing, exists := catalog.Find(name)
	isDeletion := exists && f.world.DrawBool(0.4)
	if delete(m.isDeleted, name); isDeletion {
		delete(m.minSizes, name)
	}
	var entry Entry
	var isDone bool
	f.a.Scheduler.Post(func() {
		f.a.Scheduler.Go(func(t *task.Task) {
			var err error
			switch {
			case isDeletion:
				err = catalog.Delete(t, name)
			case existing.ReadySize > 0:
				entry, err = catalog.Resize(t, name, existing.Size+volumeSize)
			default:
				entry, err = catalog.Create(t, newSpec(name))
			}
			if err == nil && !isDeletion {
				err = catalog.MarkReady(t, entry)
			}
			isDone, hasSucceeded = true, err == nil
		})
	})
	if f.world.RunUntil(timeout, func() bool { return isDone }); hasSucceeded && isDeletion {
		m.isDeleted[name] = true
	} else if hasSucceeded {
		m.minSizes[name] = entry.Size
		f.writeData(name)
	}
	return hasSucceeded
}

func TestCommandsSurviveDiskErrorsAndPowerLoss(t *testing.T) {
	successCount, failureCount := 0, 0
	for seed := range uint64(150) {
		f, model := newFixture(t, seed), commandModel{map[string]int64{}, map[string]bool{}}
		nodes := []*node{f.a, f.b}
		for range 20 {
			faults := []world.DiskFaults{{}, {WriteErrorRate: 0.2}, {SyncErrorRate: 0.3}, {IsFull: true}}
			nodes[f.world.Random.IntN(2)].disk.Faults = faults[f.world.Random.IntN(len(faults))]
			timeout, losesPower := time.Minute, f.world.DrawBool(0.4)
			if losesPower {
				timeout = f.world.DrawDelay(world.Delay{Max: 15 * time.Millisecond})
			}
			listed := bothListed
			if model.runCommand(f, timeout) {
				successCount++
			} else {
				failureCount++
				listed = [][2]bool{bothListed, onlyAListed, onlyBListed}[f.world.Random.IntN(3)]
			}
			if losesPower || f.world.DrawBool(0.5) {
				f.world.Hosts[0].PowerOff()
				f.world.Hosts[1].PowerOff()
				require.NoError(t, errors.Join(f.a.start(false), f.b.start(false)), "seed %d", seed)
				require.True(t, f.a.catalog.IsTrusted() && f.b.catalog.IsTrusted(), "seed %d", seed)
			}
			f.term++
			_ = f.merge(listed) // The faults may fail it.
			f.a.disk.Faults, f.b.disk.Faults = world.DiskFaults{}, world.DiskFaults{}
			require.NoError(t, f.merge(listed), "seed %d", seed)
			model.check(f, seed)
		}
	}
	require.Greater(t, min(successCount, failureCount), 500)
}

func (m commandModel) check(f *fixture, seed uint64) {
	require.True(f, f.a.catalog.file.Equal(f.b.catalog.file.Catalog), "seed %d: %+v differs from %+v", seed, f.a.catalog.file, f.b.catalog.file)
	require.Equal(f, slices.Sorted(maps.Keys(f.a.volumes)), slices.Sorted(maps.Keys(f.b.volumes)), "seed %d", seed)
	for _, n := range []*node{f.a, f.b} {
		for name, v := range n.volumes {
			require.False(f, m.isDeleted[name], "seed %d: %s has returned", seed, name)
			require.Equal(f, v.entry.Size, v.size, "seed %d", seed)
		}
		for name, size := range m.minSizes {
			require.NotNil(f, n.volumes[name], "seed %d: %s is lost", seed, name)
			require.GreaterOrEqual(f, n.volumes[name].entry.ReadySize, size, "seed %d", seed)
			require.Equal(f, name, n.readText(getImagePath(name)), "seed %d", seed)
		}
	}
}

func TestAcknowledgedDeletionOutlastsFailedCatalogWrite(t *testing.T) {
	t.Run("after a failed creation", func(t *testing.T) {
		f := newFixture(t, 1)
		f.a.disk.Faults = world.DiskFaults{PathSuffix: "catalog.mirror", WriteErrorRate: 1}
		entry := Entry{ID: 1, VolumeSpec: newSpec("one")}
		require.Error(t, f.a.run(func(t *task.Task) error { return f.a.catalog.converge(t, f.a.catalog.file.With(entry), true) }))
		requireDeletionOutlastsRestart(t, f.a)
	})
	t.Run("after a failed deletion", func(t *testing.T) {
		f := newFixture(t, 1)
		f.a.createWithData("one")
		f.a.disk.Faults.IsFull, f.a.superblockErr = true, unix.EIO
		require.Error(t, f.a.delete("one"))
		requireDeletionOutlastsRestart(t, f.a)
	})
}

func requireDeletionOutlastsRestart(t *testing.T, n *node) {
	n.disk.Faults, n.superblockErr = world.DiskFaults{}, nil
	require.NoError(t, n.delete("one"))
	require.NoError(t, n.start(false))
	_, found := n.catalog.Find("one")
	require.False(t, found)
	require.False(t, n.hasFile(getImagePath("one")))
}
