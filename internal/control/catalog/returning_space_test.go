package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/platform/store"
	replicas "twindisk/internal/storage/format4/replica"
)

// limitedFiles reports freeBytes for every directory.
type limitedFiles struct {
	store.FileSystem
	freeBytes int64
}

func (f limitedFiles) GetFreeBytes(string) (int64, error) { return f.freeBytes, nil }

// Each sparse volume has data in a quarter of its blocks. The promoted node has room for that of one.
func TestReturningSparseVolumesMustFitTogether(t *testing.T) {
	const sizeBytes, dataBytes = 64 << 20, 16 << 20
	f := newFixture(t, 1)
	f.promoteA(func() {
		for _, name := range []string{"one", "two"} {
			require.NoError(t, f.b.create(admin.VolumeSpec{Name: name, Size: sizeBytes, Provisioning: admin.Sparse}))
			for index := range int64(dataBytes / block.Size) {
				f.b.disk.SetBlock(getImagePath(name), index, []byte(name))
			}
		}
	})
	f.a.catalog.Files = limitedFiles{f.a.catalog.Files, dataBytes*3/2 + 2*replicas.GetMaxMetadataBytes(sizeBytes)}
	require.NoError(t, f.b.start(false))
	require.ErrorContains(t, f.merge(onlyAListed), "`twindisk volume delete two`")
	require.Equal(t, []string{"one", "two"}, f.a.catalog.ListRefusedNames())
	require.Empty(t, f.a.volumes)

	f.b.stop()
	require.NoError(t, f.a.delete("two"))
	f.rejoinB()
	require.True(t, f.a.volumes["one"].isOutdated)
	require.Equal(t, "one", f.b.readText(getImagePath("one")))
}
