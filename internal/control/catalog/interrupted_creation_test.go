package catalog

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
)

// ReadImageFile finds nothing, since a fakeVolume records no location.
func (n *node) ReadImageFile(*task.Task, uint64) (volumestate.ImageFile, int64, error) {
	return volumestate.ImageFile{}, 0, fs.ErrNotExist
}

// locatingOwner has a state file with location for every volume.
type locatingOwner struct {
	Owner
	location volumestate.ImageFile
}

func (o locatingOwner) ReadImageFile(*task.Task, uint64) (volumestate.ImageFile, int64, error) {
	return o.location, volumeSize, nil
}

// Node b has the files of a volume that its catalog does not list, and is away during the deletion.
func TestDeletionRemovesOnlyBlankImageOfInterruptedCreation(t *testing.T) {
	for _, image := range []string{"blank", "with data", "another file"} {
		t.Run(image, func(t *testing.T) {
			f := newFixture(t, 1)
			backup, superblock := f.b.disk.TakeSnapshot(), f.b.superblock
			require.NoError(t, f.a.create(newSpec("vm")))
			v := f.b.volumes["vm"]
			location := volumestate.ImageFile{Name: "vm.img", Identity: v.entry.Identities[f.b.self]}
			f.b.stop()
			f.b.restoreCatalog(backup)
			f.b.superblock = superblock
			switch image {
			case "with data":
				f.b.disk.SetBlock(v.image.Path, 0, []byte("data"))
			case "another file":
				f.b.replaceFile(v.image.Path, "")
			}
			require.NoError(t, errors.Join(f.a.delete("vm"), f.b.start(false)))
			f.b.catalog.Owner = locatingOwner{f.b, location}
			require.NoError(t, f.merge(onlyAListed))
			require.Equal(t, image != "blank", f.b.hasFile(v.image.Path))
			require.Equal(t, image != "blank", f.b.hasFile(getStatePath(v.entry.ID)))
			require.NoError(t, f.b.start(false))
		})
	}
}
