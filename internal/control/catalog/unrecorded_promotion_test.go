package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/membership"
	"twindisk/internal/control/metadata"
)

// Node a has lost its catalog, and is promoted.
func TestPromotionWithoutCatalogKeepsEveryImage(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("vm")
	f.createNamedWithData("named")
	entry := f.a.volumes["vm"].entry
	for _, path := range catalogPaths {
		f.a.disk.RemoveFile(path)
	}
	f.promoteA(func() {})
	require.NoError(t, f.a.run(f.a.catalog.ForceTrust))
	f.rejoinB()
	f.a.requireData()
	f.a.requireImage("vm", "vm")
	f.b.requireKeptImage(entry)
	require.Equal(t, []string{"named", "named"}, []string{f.a.readText("/dev/named"), f.b.readText("/dev/named")})
}

// A record of format 1 does not always show whether the peer has rejoined since its forced promotion.
func TestEarlierPromotionProtectsNamedImageOfFormat1(t *testing.T) {
	for forcedTerm, expectedPath := range map[uint64]string{0: "/dev/vm", 1 << 20: ""} {
		migrated := metadata.Catalog{IsMigrated: true}
		entry := Entry{ID: 1, VolumeSpec: newNamedSpec("vm", "/dev/vm"), ReadySize: volumeSize}
		excluded := replica{Catalog: migrated.With(entry), IsTrusted: true}
		entry.ID = 2
		listed := replica{Catalog: migrated.With(entry), IsTrusted: true, isListed: true}
		merged, err := mergeCatalogs([2]replica{listed, excluded}, membership.Record{Term: forcedTerm + 200, ForcedTerm: forcedTerm})
		require.NoError(t, err)
		require.Len(t, merged.Volumes, 1)
		require.Equal(t, [2]string{"/dev/vm", expectedPath}, merged.Volumes[0].Paths)
	}
}
