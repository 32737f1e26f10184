package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/metadata"
	"twindisk/test/simulation/world"
)

// catalogDamages holds the ways to lose a catalog file. backup predates the latest changes.
var catalogDamages = map[string]func(n *node, backup world.DiskSnapshot, path string){
	"stale":     func(n *node, backup world.DiskSnapshot, path string) { n.disk.RestoreFile(backup, path) },
	"missing":   func(n *node, _ world.DiskSnapshot, path string) { n.disk.RemoveFile(path) },
	"zeroed":    func(n *node, _ world.DiskSnapshot, path string) { n.disk.ZeroFile(path) },
	"truncated": func(n *node, _ world.DiskSnapshot, path string) { n.disk.TruncateFile(path, 0) },
}

func TestLostCatalogDeletesAndShrinksNothing(t *testing.T) {
	for name, damage := range catalogDamages {
		for _, paths := range [][]string{catalogPaths[:1], catalogPaths[1:], catalogPaths} {
			for index := range 2 {
				t.Run(fmt.Sprint(name, paths, index), func(t *testing.T) {
					f := newFixture(t, 1)
					faulty := []*node{f.a, f.b}[index]
					f.a.createWithData("grown", "deleted", "reused")
					backup := faulty.disk.TakeSnapshot()
					require.NoError(t, f.a.resize("grown", 2*volumeSize))
					faulty.disk.SetBlock(getImagePath("grown"), 5, []byte{7})
					require.NoError(t, f.a.delete("deleted"))
					require.NoError(t, f.a.delete("reused"))
					f.a.createWithData("reused", "added")
					faulty.stop()
					for _, path := range paths {
						damage(faulty, backup, path)
					}
					require.NoError(t, faulty.start(false))
					require.Equal(t, len(paths) == 1, faulty.catalog.IsTrusted())
					require.Equal(t, len(paths) == 1, len(faulty.volumes) > 0)
					require.NoError(t, f.merge(bothListed))
					for _, n := range []*node{f.a, f.b} {
						require.True(t, n.catalog.IsTrusted())
						n.requireData("grown", "reused", "added")
						require.NoError(t, n.start(false))
						n.requireData("grown", "reused", "added")
						require.EqualValues(t, 2*volumeSize, n.volumes["grown"].entry.ReadySize)
						require.False(t, n.hasFile(getImagePath("deleted")))
						require.Equal(t, n.readFiles()[catalogPaths[0]], n.readFiles()[catalogPaths[1]])
					}
					require.EqualValues(t, 7, faulty.disk.GetCurrentBlock(getImagePath("grown"), 5)[0])
				})
			}
		}
	}
}

// The whole disk is restored, so no local file exposes the catalog as stale.
func TestNewerCatalogWinsOverRestoredPrimary(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("grown", "deleted")
	backup, superblock := f.a.disk.TakeSnapshot(), f.a.superblock
	require.NoError(t, f.a.resize("grown", 2*volumeSize))
	require.NoError(t, f.a.delete("deleted"))
	f.a.createWithData("added")
	f.a.stop()
	f.a.disk.Restore(backup)
	f.a.superblock = superblock
	require.NoError(t, f.a.start(false))
	require.NoError(t, f.merge(bothListed))
	f.b.requireData("grown", "added")
	require.Len(t, f.a.volumes, 2)
	require.True(t, f.a.volumes["added"].isOutdated)
	require.EqualValues(t, 2*volumeSize, f.a.volumes["grown"].size)
}

func TestSoleNodeTakesLostCatalogOnlyFromPeerThatHasEveryChange(t *testing.T) {
	for _, isPromoted := range []bool{true, false} {
		t.Run(fmt.Sprint("isPromoted=", isPromoted), func(t *testing.T) { checkSourceOfLostCatalog(t, isPromoted) })
	}
}

func checkSourceOfLostCatalog(t *testing.T, isPromoted bool) {
	for _, hasLaterChange := range []bool{false, true} {
		f := newFixture(t, 1)
		f.a.createWithData("first")
		f.b.stop()
		if f.term++; hasLaterChange {
			f.a.createWithData("second")
		}
		f.a.stop()
		for _, path := range catalogPaths {
			f.a.disk.RemoveFile(path)
		}
		require.NoError(t, f.a.start(true))
		require.NoError(t, f.b.start(false))
		if err := f.merge(onlyAListed); hasLaterChange {
			require.ErrorContains(t, err, "restore its metadata/catalog")
			require.NotEmpty(t, f.a.catalog.ListProblems())
			f.a.isPromoted = isPromoted
			require.NoError(t, f.a.run(f.a.catalog.ForceTrust))
			entry := f.b.volumes["first"].entry
			require.NoError(t, f.merge(onlyAListed))
			f.a.requireImage("first", "first")
			f.a.requireImage("second", "second")
			f.b.requireKeptImage(entry)
		} else {
			require.NoError(t, err)
			f.a.requireData("first")
		}
	}
}

// Node b stores a deletion and fails. Node a takes over, serves the volume, and loses its catalog.
func TestLostCatalogIsNotReplacedByUnacknowledgedDeletion(t *testing.T) {
	for _, isPromoted := range []bool{true, false} {
		t.Run(fmt.Sprint("isPromoted=", isPromoted), func(t *testing.T) { checkUnacknowledgedDeletion(t, isPromoted) })
	}
}

func checkUnacknowledgedDeletion(t *testing.T, isPromoted bool) {
	f := newFixture(t, 1)
	f.b.createWithData("kept")
	backup := f.a.disk.TakeSnapshot()
	f.b.createWithData("later")
	f.a.stop()
	require.NoError(t, f.b.delete("kept"))
	f.term++
	f.a.restoreCatalog(backup)
	require.NoError(t, f.a.start(true))
	require.ErrorContains(t, f.merge(onlyAListed), "promote --force")
	f.a.isPromoted = isPromoted
	require.NoError(t, f.a.run(f.a.catalog.ForceTrust))
	later := f.b.volumes["later"].entry
	require.NoError(t, f.merge(onlyAListed))
	f.a.requireData("kept")
	f.a.requireImage("later", "later")
	f.b.requireKeptImage(later)
}

func TestForcedTrustKeepsGrownSize(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("grown")
	backup := f.a.disk.TakeSnapshot()
	require.NoError(t, f.a.resize("grown", 2*volumeSize))
	f.a.stop()
	f.a.restoreCatalog(backup)
	require.NoError(t, f.a.start(true))
	require.NoError(t, f.a.run(f.a.catalog.ForceTrust))
	f.a.requireData("grown")
	require.EqualValues(t, 2*volumeSize, f.a.volumes["grown"].entry.ReadySize)
}

// Node a stores changes and fails before node b has them. Node b takes over, and its guests go on using the volume.
func TestUnacknowledgedChangesOfExcludedNodeAreUndone(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("kept", "resized")
	f.b.stop()
	require.NoError(t, f.a.delete("kept"))
	require.NoError(t, f.a.run(func(t *task.Task) error { _, err := f.a.catalog.Create(t, newSpec("unfinished")); return err }))
	require.NoError(t, f.a.run(func(t *task.Task) error { _, err := f.a.catalog.Resize(t, "resized", 2*volumeSize); return err }))
	backup, superblock := f.a.disk.TakeSnapshot(), f.a.superblock
	f.term++
	require.NoError(t, f.b.start(true))
	// The second round restores the tombstone on a node that is listed again.
	for _, listed := range [][2]bool{onlyBListed, bothListed} {
		require.NoError(t, f.merge(listed))
		f.b.requireData("kept", "resized")
		require.Len(t, f.a.volumes, 2)
		require.True(t, f.a.volumes["kept"].isOutdated)
		require.EqualValues(t, volumeSize, f.a.volumes["resized"].size)
		require.False(t, f.a.hasFile(getImagePath("unfinished")))
		f.a.stop()
		f.a.disk.Restore(backup)
		f.a.superblock = superblock
		require.NoError(t, f.a.start(false))
	}
}

func TestForcedPromotionOfStaleNodeDeletesAndShrinksNothing(t *testing.T) {
	f := newFixture(t, 1)
	f.b.createWithData("grown")
	f.a.stop()
	f.b.createWithData("only-b", "both")
	require.NoError(t, f.b.resize("grown", 2*volumeSize))
	keptPath := fmt.Sprintf("%s.%016x.kept", getImagePath("both"), f.b.volumes["both"].entry.ID)
	onlyB := f.b.volumes["only-b"].entry
	f.b.stop()
	f.term, f.a.isPromoted = f.term+100, true
	require.NoError(t, f.a.start(true))
	f.a.createWithData("both")
	require.NoError(t, f.b.start(false))
	require.NoError(t, f.merge(onlyAListed))
	f.b.requireKeptImage(onlyB)
	require.Equal(t, "both", f.b.readText(keptPath))
	require.Equal(t, f.a.volumes["both"].entry, f.b.volumes["both"].entry)
	require.EqualValues(t, 2*volumeSize, f.b.volumes["grown"].size)
	require.EqualValues(t, volumeSize, f.a.volumes["grown"].entry.ReadySize, "node a has not initialized the added range")
}

func TestVolumeThatFormat1DeletedDoesNotReturn(t *testing.T) {
	stale := metadata.Catalog{IsMigrated: true}.With(Entry{ID: 1, VolumeSpec: newSpec("vm00"), ReadySize: volumeSize})
	for _, isMigrated := range []bool{true, false} {
		merged, err := mergeCatalogs([2]replica{
			{Catalog: metadata.Catalog{IsMigrated: isMigrated}, IsTrusted: true, isListed: true}, {Catalog: stale, IsTrusted: true},
		}, membership.Record{Term: 2, IsForced: !isMigrated})
		require.NoError(t, err)
		tombstone, _ := merged.FindTombstone(1)
		require.True(t, tombstone.KeepsImage)
		require.Empty(t, merged.Volumes)
	}
}

func TestMergeOfEqualCatalogsWritesNothing(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("kept", "deleted")
	require.NoError(t, f.a.delete("deleted"))
	expected := []map[string]string{f.a.readFiles(), f.b.readFiles()}
	f.term++
	require.NoError(t, f.a.start(false))
	require.NoError(t, f.merge(bothListed))
	require.Equal(t, expected, []map[string]string{f.a.readFiles(), f.b.readFiles()})
}
