package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
)

// beginAdoptionOnB leaves an unfinished adoption of path on node b only, and lets node a take over.
func (f *fixture) beginAdoptionOnB(paths [2]string) admin.VolumeSpec {
	spec := admin.VolumeSpec{Name: "vm", Provisioning: admin.Adopted, Paths: paths}
	f.a.stop()
	f.b.disk.SetBlock(f.b.catalog.getConfiguredPath(Entry{VolumeSpec: spec}), 0, []byte("original"))
	require.NoError(f, f.b.run(func(t *task.Task) error { _, err := f.b.catalog.Create(t, spec); return err }))
	f.b.stop()
	f.term++
	require.NoError(f, f.a.start(true))
	return spec
}

func TestAdoptionThatPeerHasMissedKeepsItsOrigin(t *testing.T) {
	f := newFixture(t, 1)
	f.a.disk.SetBlock("/dev/vm", 0, []byte("obsolete"))
	f.beginAdoptionOnB([2]string{"/dev/vm", "/dev/vm"})
	f.rejoinB()
	entry, found := f.a.catalog.Find("vm")
	require.True(t, found)
	require.True(t, entry.IsBeingAdopted())
	require.Equal(t, f.b.self, entry.Origin)
}

func TestAdoptionWithWrongPathDoesNotPreventReadmission(t *testing.T) {
	f := newFixture(t, 1)
	f.beginAdoptionOnB([2]string{"/dev/missing", "/dev/vm"})
	f.rejoinB()
	require.Empty(t, f.a.catalog.ListProblems())
	require.Empty(t, f.b.volumes)
	require.Equal(t, "original", f.b.readText("/dev/vm"))
}

func TestAdoptionOnNewPrimaryDoesNotUseOriginalImage(t *testing.T) {
	for _, path := range []string{"/dev/vm", ""} {
		f := newFixture(t, 1)
		spec := f.beginAdoptionOnB([2]string{path, path})
		imagePath, originalPath := getImagePath("vm"), f.b.getKeptPath("vm")
		if path != "" {
			imagePath, originalPath = path, path
		}
		f.a.disk.SetBlock(imagePath, 0, []byte("obsolete"))
		require.NoError(t, f.a.create(spec))
		f.rejoinB()
		require.NotEqual(t, originalPath, f.b.volumes["vm"].image.Path)
		require.Equal(t, "original", f.b.readText(originalPath))
	}
}
