package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
)

func TestImportMarkersBecomeStateOfTheirVolumes(t *testing.T) {
	var stored CatalogFile
	for index, name := range []string{"unfinished.importing", "unfinished", "finished", "absent.importing"} {
		spec := admin.VolumeSpec{Name: name, Size: 4096, Provisioning: admin.Sparse}
		stored.Catalog = stored.With(CatalogEntry{ID: uint64(index + 1), VolumeSpec: spec, ReadySize: 4096, Generation: Generation{Term: 1, Counter: 5}})
	}
	file, err := decodeCatalog(encodeJSON(catalogMagic, stored))
	require.NoError(t, err)
	states := map[string]bool{}
	for _, entry := range file.Volumes {
		states[entry.Name] = entry.IsImporting
	}
	require.Equal(t, map[string]bool{"unfinished": true, "finished": false}, states)
	require.Equal(t, []CatalogEntry{stored.Volumes[0], stored.Volumes[3]}, file.Removals)
	deletion := Generation{Term: 1, Counter: 6}
	require.Equal(t, []Tombstone{{ID: 1, Generation: deletion}, {ID: 4, Generation: deletion}}, file.Tombstones)
}
