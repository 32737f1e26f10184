package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/platform/store"
)

// deviceFiles describes path as a block device.
type deviceFiles struct {
	store.FileSystem
	path string
}

func (f deviceFiles) Stat(path string) (store.Info, error) {
	info, err := f.FileSystem.Stat(path)
	if path == f.path {
		info.IsDevice, info.Size, info.AllocatedBytes = true, 0, 0
	}
	return info, err
}

// Node a has begun a sparse creation, which node b finishes and fills alone.
func TestUnfinishedVolumeMustFitToReturn(t *testing.T) {
	const sizeBytes = 16 << 20
	for _, isListed := range []bool{true, false} {
		f := newFixture(t, 1)
		backup, superblock := f.a.disk.TakeSnapshot(), f.a.superblock
		spec := admin.VolumeSpec{Name: "vm", Size: sizeBytes, Provisioning: admin.Sparse}
		require.NoError(t, f.a.run(func(t *task.Task) error { _, err := f.a.catalog.Create(t, spec); return err }))
		f.promoteA(func() {
			if !isListed { // Node a has created the files, but not stored its catalog.
				f.a.restoreCatalog(backup)
				f.a.disk.RemoveFile(getStatePath(f.b.volumes["vm"].entry.ID))
				f.a.superblock = superblock
			}
			require.NoError(t, f.b.create(spec))
			for index := range int64(sizeBytes / block.Size) {
				f.b.disk.SetBlock(getImagePath("vm"), index, []byte("vm"))
			}
		})
		files := f.a.catalog.Files
		f.a.catalog.Files = limitedFiles{files, sizeBytes / 2}
		require.NoError(t, f.b.start(false))
		require.ErrorContains(t, f.merge(onlyAListed), "`twindisk volume delete vm`", "isListed=%t", isListed)

		f.a.catalog.Files = files
		f.rejoinB()
		require.True(t, f.a.volumes["vm"].isOutdated)
		require.EqualValues(t, sizeBytes, f.a.volumes["vm"].entry.ReadySize)
	}
}

func TestVolumeOnDeviceOfPeerMustFitToReturn(t *testing.T) {
	const sizeBytes = 16 << 20
	f := newFixture(t, 1)
	f.promoteA(func() {
		f.b.disk.SetBlock("/dev/vm", sizeBytes/block.Size-1, []byte("vm"))
		require.NoError(t, f.b.create(admin.VolumeSpec{Name: "vm", Provisioning: admin.Adopted, Paths: [2]string{"", "/dev/vm"}}))
	})
	f.a.catalog.Files = limitedFiles{f.a.catalog.Files, sizeBytes / 2}
	require.NoError(t, f.b.start(false))
	f.b.catalog.Files = deviceFiles{f.b.catalog.Files, "/dev/vm"}
	require.ErrorContains(t, f.merge(onlyAListed), "`twindisk volume delete vm`")
}
