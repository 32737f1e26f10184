package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWithCopiesTheVolumesOnlyForAChange(t *testing.T) {
	catalog := Catalog{Volumes: []CatalogEntry{{ID: 1}, {ID: 3}}}
	require.Same(t, &catalog.Volumes[0], &catalog.With(CatalogEntry{ID: 3}).Volumes[0])
	changed := CatalogEntry{ID: 3, ReadySize: 1}
	require.Equal(t, []CatalogEntry{{ID: 1}, changed}, catalog.With(changed).Volumes)
	require.Equal(t, []CatalogEntry{{ID: 1}, {ID: 3}}, catalog.Volumes)
}
