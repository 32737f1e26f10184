package catalog

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// fileFaults fails failureCount calls of method on paths with suffix, after skipCount successful ones.
type fileFaults struct {
	method, suffix          string
	skipCount, failureCount int
	// err defaults to EIO.
	err error
}

func (f *fileFaults) drawError(method, path string) error {
	if method != f.method || !strings.HasSuffix(path, f.suffix) || f.failureCount == 0 {
		return nil
	}
	if f.skipCount--; f.skipCount >= 0 {
		return nil
	}
	if f.failureCount--; f.err != nil {
		return f.err
	}
	return unix.EIO
}

type faultyFiles struct {
	store.FileSystem
	faults *fileFaults
}

func (f faultyFiles) Stat(path string) (store.Info, error) {
	if err := f.faults.drawError("stat", path); err != nil {
		return store.Info{}, err
	}
	return f.FileSystem.Stat(path)
}

func (f faultyFiles) Remove(path string) error {
	if err := f.faults.drawError("remove", path); err != nil {
		return err
	}
	return f.FileSystem.Remove(path)
}

func (f faultyFiles) Rename(oldPath, newPath string) error {
	if err := f.faults.drawError("rename", oldPath); err != nil {
		return err
	}
	return f.FileSystem.Rename(oldPath, newPath)
}

var adoptionSpec = admin.VolumeSpec{Name: "one", Provisioning: admin.Adopted}

func (n *node) writeImage(name, text string) {
	n.disk.SetBlock(getImagePath(name), volumeSize/block.Size-1, nil)
	n.disk.SetBlock(getImagePath(name), 0, []byte(text))
}

func (n *node) requireImage(name, expectedText string) {
	n.Helper()
	require.True(n, n.hasFile(getImagePath(name)), "the image is removed")
	require.Equal(n, expectedText, n.readText(getImagePath(name)))
}

// ErrNotExist stands for a file that appears after the lookup.
func TestStatErrorErasesNoImage(t *testing.T) {
	for _, spec := range []admin.VolumeSpec{adoptionSpec, newSpec("one")} {
		for _, err := range []error{unix.EIO, fs.ErrNotExist} {
			for index := range 12 {
				f := newFixture(t, 1)
				f.a.writeImage("one", "customer")
				f.a.faults = fileFaults{method: "stat", suffix: "one.img", skipCount: index / 3, failureCount: index%3 + 1, err: err}
				createErr := f.a.create(spec)
				require.True(t, createErr != nil || spec == adoptionSpec, "fault %d, %v", index, err)
				f.a.requireImage("one", "customer")
			}
		}
	}
}

func TestStatErrorAtStartAcceptsNoForeignImage(t *testing.T) {
	f := newFixture(t, 1)
	f.createNamedWithData("one")
	f.a.stop()
	f.a.replaceFile("/dev/one", "foreign")
	f.a.faults = fileFaults{method: "stat", suffix: "/dev/one", failureCount: 1}
	require.ErrorIs(t, f.a.start(false), unix.EIO)
	require.ErrorContains(t, f.a.start(false), "is not this volume's image")
}

func TestDeletionFailsUntilFilesAreRemoved(t *testing.T) {
	for _, method := range []string{"stat", "remove"} {
		for _, suffix := range []string{"one.img", ".state"} {
			for index := range 2 {
				f := newFixture(t, 1)
				f.a.createWithData("one")
				n := []*node{f.a, f.b}[index]
				n.faults = fileFaults{method: method, suffix: suffix, failureCount: 1000}
				for range 2 {
					require.ErrorContains(t, f.a.delete("one"), "could not remove its files")
					require.Len(t, n.catalog.ListWarnings(), 1)
				}
				n.faults = fileFaults{}
				require.NoError(t, f.a.delete("one"))
				require.ElementsMatch(t, catalogPaths, n.disk.ListPaths())
				require.Empty(t, n.catalog.ListWarnings())
			}
		}
	}
}

func TestRepeatedRemovalKeepsOperatorsFile(t *testing.T) {
	for name, test := range map[string]struct {
		method, suffix       string
		isNewFile, isAdopted bool
	}{
		"new file":                     {"remove", "one.img", true, false},
		"new file beside the metadata": {"remove", ".state", true, false},
		"new file after a stat error":  {"stat", "one.img", true, false},
		"overwritten file":             {"remove", "one.img", false, false},
		"adopted new file":             {"remove", "one.img", true, true},
		"adopted after a stat error":   {"stat", "one.img", false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.a.createWithData("one")
			f.a.faults = fileFaults{method: test.method, suffix: test.suffix, failureCount: 1000}
			_ = f.a.delete("one") // TestDeletionFailsUntilFilesAreRemoved checks the result.
			if f.a.faults = (fileFaults{}); test.isNewFile {
				f.a.disk.RemoveFile(getImagePath("one"))
			}
			if f.a.writeImage("one", "customer"); test.isAdopted {
				require.NoError(t, f.a.create(adoptionSpec))
			}
			require.NoError(t, f.a.start(false))
			f.a.requireImage("one", "customer")
			require.Empty(t, f.a.catalog.file.Removals)
		})
	}
}

func TestLimitsAreDurableOrRefused(t *testing.T) {
	for index := range 2 {
		f := newFixture(t, 1)
		f.a.createWithData("one")
		n := []*node{f.a, f.b}[index]
		setLimits := func() error {
			return f.a.run(func(t *task.Task) error {
				return f.a.catalog.SetLimits(t, admin.LimitChange{Name: "one", IOPS: new(int64(100))})
			})
		}
		n.disk.Faults = world.DiskFaults{PathSuffix: "catalog", WriteErrorRate: 1}
		require.ErrorContains(t, setLimits(), "write the volume catalog")
		n.disk.Faults = world.DiskFaults{}
		require.NoError(t, setLimits())
		require.NoError(t, n.start(false))
		require.EqualValues(t, 100, n.volumes["one"].entry.Limits.IOPS)
	}
}

func TestGrowthOfAdoptedOrNamedVolumeNeedsSpace(t *testing.T) {
	for index := range 2 {
		f := newFixture(t, 1)
		f.a.writeImage("one", "customer")
		require.NoError(t, f.a.create(adoptionSpec))
		f.createNamedWithData("two")
		[]*node{f.a, f.b}[index].disk.Faults.IsFull = true
		for _, name := range []string{"one", "two"} {
			require.ErrorContains(t, f.a.resize(name, 2*volumeSize), "not enough space")
			require.EqualValues(t, volumeSize, f.a.disk.GetSize(f.a.volumes[name].image.Path))
		}
	}
}
