package catalog

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/membership"
	"twindisk/internal/control/metadata"
)

// Node b is promoted by mistake, and changes a volume that node a deletes in a lower term.
func TestDiscardedChangeDoesNotUndoDeletion(t *testing.T) {
	for _, isPromoted := range []bool{true, false} { // Otherwise the pair has been in sync since, with another disk of node b.
		t.Run(fmt.Sprint("isPromoted=", isPromoted), func(t *testing.T) {
			f := newFixture(t, 1)
			f.a.createWithData("deleted", "other")
			f.b.stop()
			require.NoError(t, f.a.delete("deleted"))
			f.promoteA(func() { require.NoError(t, f.b.resize("deleted", 2*volumeSize)) })
			f.a.isPromoted = isPromoted
			backup, superblock := f.b.disk.TakeSnapshot(), f.b.superblock
			// The second round restores the changed entry on a node that is listed again.
			for _, listed := range [][2]bool{onlyAListed, bothListed} {
				require.NoError(t, errors.Join(f.b.start(false), f.merge(listed)))
				f.a.requireData("other")
				f.b.requireData("other")
				require.False(t, f.b.hasFile(getImagePath("deleted")))
				f.b.stop()
				f.b.disk.Restore(backup)
				f.b.superblock = superblock
			}
		})
	}
}

func TestImageOutlastsTombstoneThatDeletedNoContent(t *testing.T) {
	entry := Entry{ID: 1, VolumeSpec: newSpec("vm"), ReadySize: volumeSize, Generation: metadata.Generation{Term: 3}}
	for name, tombstone := range map[string]metadata.Tombstone{
		"unfinished, or dropped by a merge": {},
		"superseded":                        {KeepsImage: true, NameDigest: metadata.DigestName(entry.Name)},
	} {
		tombstone.ID, tombstone.Generation = entry.ID, metadata.Generation{Term: 2}
		merged, err := mergeCatalogs([2]replica{
			{Catalog: metadata.Catalog{}.WithTombstone(tombstone), IsTrusted: true, isListed: true},
			{Catalog: metadata.Catalog{}.With(entry), IsTrusted: true},
		}, membership.Record{Term: 4, IsForced: true})
		require.NoError(t, err)
		require.Empty(t, merged.Volumes, name)
		require.True(t, merged.Tombstones[0].KeepsImage, name)
		require.Positive(t, merged.Tombstones[0].Generation.Compare(entry.Generation), name)
	}
}

// The promotion of node a has ended with the readmission of another disk of node b.
func TestVolumeOfReplacedDiskIsSetAside(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("shared")
	var keptPath string
	f.promoteA(func() {
		f.b.createWithData("extra")
		keptPath = f.b.getKeptPath("extra")
	})
	f.a.isPromoted = false
	for range 2 {
		f.rejoinB()
		f.a.requireData("shared")
		f.b.requireData("shared")
		require.Equal(t, "extra", f.b.readText(keptPath))
	}
}
