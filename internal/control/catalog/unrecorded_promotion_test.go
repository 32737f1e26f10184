package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/storage/metadata"
)

// A forced promotion of node a ends after ForceTrust, so its record does not show it.
func TestInterruptedPromotionDropsNoVolume(t *testing.T) {
	for _, hasMetadata := range []bool{true, false} {
		f := newFixture(t, 1)
		f.a.createWithData("vm")
		f.createNamedWithData("named")
		f.b.stop()
		f.a.stop()
		for _, path := range catalogPaths {
			f.a.disk.RemoveFile(path)
		}
		for _, volume := range f.b.volumes {
			if !hasMetadata {
				f.a.disk.RemoveFile(getStatePath(volume.entry.ID))
			}
		}
		require.NoError(t, f.a.start(true))
		require.NoError(t, f.a.run(f.a.catalog.ForceTrust))
		require.NoError(t, f.a.start(true))
		require.NoError(t, f.b.start(false))
		if err := f.merge(onlyAListed); hasMetadata {
			require.NoError(t, err)
			f.a.requireData("vm", "named")
		} else {
			require.ErrorContains(t, err, "may be the only current copy")
			require.Equal(t, []string{"named", "vm"}, f.a.catalog.ListRefusedNames())
		}
		f.b.requireData("vm", "named")
	}
}

// A record of format 1 does not always show whether the peer has rejoined since its forced promotion.
func TestEarlierPromotionProtectsNamedImageOfFormat1(t *testing.T) {
	for forcedTerm, expectedPath := range map[uint64]string{0: "/dev/vm", 1 << 20: ""} {
		migrated := metadata.Catalog{IsMigrated: true}
		entry := Entry{ID: 1, VolumeSpec: newNamedSpec("vm", "/dev/vm"), ReadySize: volumeSize}
		excluded := replica{Catalog: migrated.With(entry), IsTrusted: true}
		entry.ID = 2
		listed := replica{Catalog: migrated.With(entry), IsTrusted: true, isListed: true, forcedTerm: forcedTerm}
		merged, err := mergeCatalogs([2]replica{listed, excluded}, forcedTerm+200)
		require.NoError(t, err)
		require.Len(t, merged.Volumes, 1)
		require.Equal(t, [2]string{"/dev/vm", expectedPath}, merged.Volumes[0].Paths)
	}
}
