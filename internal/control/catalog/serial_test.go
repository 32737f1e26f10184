package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
)

func (n *node) getSerial(name string) string {
	entry, _ := n.catalog.file.Find(name)
	return n.catalog.GetSerial(entry)
}

func TestSerialNumbersAreDistinctAndStable(t *testing.T) {
	const root, data, unique = "customer-10234-server-root", "customer-10234-server-data", "customer-77777-server-root"
	f := newFixture(t, 1)
	f.a.createWithData("short", root, data, unique)
	rootSerial := f.a.getSerial(root)
	require.Len(t, rootSerial, 20)
	require.NotEqual(t, rootSerial, f.a.getSerial(data))
	require.Equal(t, "short", f.a.getSerial("short"))

	for _, entry := range f.a.catalog.file.Volumes { // As in format 3.
		entry.HasDigestSerial = false
		require.NoError(t, f.a.run(func(t *task.Task) error { return f.a.catalog.commitEntry(t, entry) }))
	}
	f.a.createWithData(unique[:20])
	require.Equal(t, unique[:20], f.a.getSerial(unique))
	require.NotEqual(t, unique[:20], f.a.getSerial(unique[:20]))
	require.Equal(t, rootSerial, f.a.getSerial(root))
	require.NoError(t, f.a.delete(data))
	require.Equal(t, rootSerial, f.a.getSerial(root))
	require.Equal(t, rootSerial, f.b.getSerial(root))
}

func TestEveryNameCountsAsReusedOnceTombstonesAreDropped(t *testing.T) {
	catalog := metadata.Catalog{}.WithTombstone(metadata.Tombstone{NameDigest: metadata.DigestName("vm00")})
	require.False(t, catalog.HasDeletedName("vm01"))
	for id := range uint64(metadata.MaxTombstoneCount) {
		catalog = catalog.WithTombstone(metadata.Tombstone{ID: id + 1, Generation: metadata.Generation{Counter: id + 1}})
	}
	require.True(t, catalog.HasDeletedName("vm00"))
}
