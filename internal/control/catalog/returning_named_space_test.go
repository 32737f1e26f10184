package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/internal/platform/store"
	replicas "twindisk/internal/storage/format4/replica"
)

// mountedFiles has one file system at /mnt, and one for all other paths. Each has freeBytes.
type mountedFiles struct{ limitedFiles }

func (f mountedFiles) Stat(path string) (store.Info, error) {
	info, err := f.limitedFiles.Stat(path)
	if path+"/one.img" == getImagePath("one") { // The simulated disk has no directories.
		err = nil
	}
	if info.Medium = "root"; strings.HasPrefix(path, "/mnt/") {
		info.Medium = "mnt"
	}
	return info, err
}

// Each file system has room for one of the two volumes.
func TestReturningNamedFilesMustFitInTheirFileSystem(t *testing.T) {
	const sizeBytes = 16 << 20
	for name, test := range map[string]struct {
		paths     map[string]string
		isRefused bool
	}{
		"beside the data directory": {map[string]string{"one": "", "two": "/two"}, true},
		"in one other file system":  {map[string]string{"one": "/mnt/one", "two": "/mnt/two"}, true},
		"in different file systems": {map[string]string{"one": "", "two": "/mnt/two"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.promoteA(func() {
				for _, name := range []string{"one", "two"} {
					path := test.paths[name]
					if path != "" {
						f.a.disk.SetBlock(path, 0, nil)
					}
					require.NoError(t, f.b.create(admin.VolumeSpec{Name: name, Size: sizeBytes, Provisioning: admin.Thick, Paths: [2]string{path, ""}}))
				}
			})
			f.a.catalog.Files = mountedFiles{limitedFiles{f.a.catalog.Files, sizeBytes*3/2 + 2*replicas.GetMaxMetadataBytes(sizeBytes)}}
			require.NoError(t, f.b.start(false))
			if err := f.merge(onlyAListed); test.isRefused {
				require.ErrorContains(t, err, "`twindisk volume delete two`")
				require.Empty(t, f.a.volumes)
			} else {
				require.NoError(t, err)
				require.Len(t, f.a.volumes, 2)
			}
		})
	}
}
