package pair

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/admin"
	"twindisk/internal/membership"
	"twindisk/internal/metadata"
	"twindisk/internal/replication"
	"twindisk/internal/task"
	"twindisk/test/simulation/world"
)

// After a failed sync, the simulated disk keeps the new catalog file with probability 0.5.
func TestFailedCreationKeepsFilesOnlyIfStoredCatalogListsVolume(t *testing.T) {
	f := startFixture(t)
	p, disk := f.pair, f.world.Hosts[membership.NodeA].Disk
	disk.Faults = world.DiskFaults{PathSuffix: "catalog", SyncErrorRate: 1}
	outcomes := map[bool]bool{}
	for id := uint64(2); id < 18; id++ {
		entry := metadata.CatalogEntry{ID: id, VolumeSpec: admin.VolumeSpec{Name: fmt.Sprint("vm", id), Size: 1 << 20, Provisioning: admin.Sparse}}
		var createErr error
		var stored metadata.Catalog
		f.runTask(func(t *task.Task) error {
			createErr = p.createVolume(t, entry, replication.Outdated, false)
			return t.Offload(func() (err error) {
				stored, err = metadata.ReadCatalog(p.options.Files, p.getMetadataPath("catalog"))
				return err
			})
		})
		require.ErrorContains(t, createErr, "write the volume catalog")
		_, isListed := stored.Find(entry.Name)
		outcomes[isListed] = true
		for _, path := range []string{p.getPaths(entry).Image, p.getPaths(entry).State} {
			require.Equal(t, isListed, slices.Contains(disk.ListPaths(), path), path)
		}
	}
	require.Len(t, outcomes, 2)
}
