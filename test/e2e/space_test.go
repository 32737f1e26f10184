package e2e_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

// listFileSizes returns the size of each image, and of each volume's metadata files.
func (n *node) listFileSizes() map[string]int64 {
	sizes := map[string]int64{}
	for _, directory := range []string{n.settings.VolumeDirectory(), filepath.Join(n.settings.MetadataDirectory(), "volumes")} {
		entries, err := os.ReadDir(directory)
		require.NoError(n.t, err)
		for _, entry := range entries {
			info, err := entry.Info()
			require.NoError(n.t, err)
			sizes[entry.Name()] = info.Size()
		}
	}
	return sizes
}

func TestThickVolumeMustFitOnBothNodes(t *testing.T) {
	t.Parallel()
	for _, smallNode := range pairtest.Nodes {
		t.Run(smallNode.String(), func(t *testing.T) {
			t.Parallel()
			p := startPair(t, cluster.Options{Configure: func(settings *config.Node) {
				if settings.Node == smallNode {
					settings.DataDirectory = mountSmallFileSystem(t, "tmpfs")
				}
			}})
			sourcePath := filepath.Join(t.TempDir(), "source.raw")
			require.NoError(t, os.WriteFile(sourcePath, nil, 0o600))
			require.NoError(t, os.Truncate(sourcePath, 32*mib))
			p.a.runCommand("volume", "create", "first", "--size", "32M")
			expectedSizes := []map[string]int64{p.a.listFileSizes(), p.b.listFileSizes()}
			for _, arguments := range [][]string{
				{"create", "second", "--size", "28M"}, // It fits only without the reserve.
				{"resize", "first", "--size", "64M"},
				{"import", "second", sourcePath, "--format", "raw"},
			} {
				p.RequireRefusal(p.a.id, "not enough space on node "+smallNode.String(), append([]string{"volume"}, arguments...)...)
				require.Equal(t, expectedSizes, []map[string]int64{p.a.listFileSizes(), p.b.listFileSizes()}, arguments)
				require.True(t, p.a.getStatus().WouldTakeOver)
			}
			p.a.runCommand("volume", "resize", "first", "--size", "51M")
			p.a.runCommand("volume", "create", "first", "--size", "51M", "--if-not-exists")
			p.a.runCommand("volume", "create", "second", "--size", "1G", "--sparse")
			p.requireIdenticalCopies()
		})
	}
}

func TestDeleteOnFullDisks(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"tmpfs", "ext4"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			p := startPair(t, cluster.Options{Volumes: 3, Configure: func(settings *config.Node) {
				settings.DataDirectory = mountSmallFileSystem(t, kind)
			}})
			data := pairtest.GenerateData(1, 4*mib)
			p.WriteVolume(p.a.id, "vm01", 0, data)
			for _, name := range []string{"vm00", "vm01"} {
				p.a.fillDisk()
				p.b.fillDisk()
				p.a.runCommand("volume", "delete", name)
				for _, n := range p.getNodes() {
					require.NoFileExists(t, n.settings.ImagePath(name))
				}
			}
			p.WriteVolume(p.a.id, "vm02", 0, data[:mib])
			primary := p.RestartNodes(syscall.SIGKILL, p.a.id, p.b.id)
			for _, n := range p.getNodes() {
				require.Len(t, n.getStatus().Volumes, 1)
			}
			p.RequireContent(primary, "vm02", 0, data[:mib])
			p.requireIdenticalCopies()
		})
	}
}

func TestNamedVolumeNeedsSpaceForItsMetadata(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Configure: func(settings *config.Node) { settings.DataDirectory = mountSmallFileSystem(t, "tmpfs") }})
	paths := [2]string{filepath.Join(t.TempDir(), "image"), filepath.Join(t.TempDir(), "image")}
	prepareAdoption := func(size int64) []string {
		for _, path := range paths {
			require.NoError(t, os.WriteFile(path, nil, 0o600))
			require.NoError(t, os.Truncate(path, size))
		}
		return []string{"volume", "adopt", "named", "--path-a", paths[0], "--path-b", paths[1]}
	}
	p.RequireRefusal(p.a.id, "no space left on device", prepareAdoption(32<<30)...)
	require.Empty(t, p.a.getStatus().Volumes)
	require.Empty(t, p.a.listFileSizes())
	p.a.runCommand(prepareAdoption(4 << 30)...)
	p.WaitUntil("no warning is left", func() bool { return len(p.a.getStatus().Warnings) == 0 })
	for _, n := range p.getNodes() {
		tablePaths, err := filepath.Glob(filepath.Join(n.settings.MetadataDirectory(), "volumes/*.checksums*"))
		require.NoError(t, err)
		require.Len(t, tablePaths, 2)
		for _, path := range tablePaths {
			var status syscall.Stat_t
			require.NoError(t, syscall.Stat(path, &status))
			require.GreaterOrEqual(t, status.Blocks*512, int64(4*mib), path)
		}
	}
}

func TestLargeSparseVolumesLeaveSmallDataDirectoryUsable(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Configure: func(settings *config.Node) { settings.DataDirectory = mountSmallFileSystem(t, "tmpfs") }})
	p.a.runCommand("volume", "create", "first", "--size", "100G", "--sparse")
	p.a.runCommand("volume", "create", "second", "--size", "100G", "--sparse")
	data := pairtest.GenerateData(1, 8*mib)
	p.WriteVolume(p.a.id, "second", 0, data)
	p.RequireContent(p.a.id, "second", 0, data)
	require.True(t, p.a.getStatus().WouldTakeOver)
}

func TestVolumeThatFitsOnlyAfterMissedDiscardsIsCopied(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 1, Configure: func(settings *config.Node) {
		settings.DataDirectory = mountSmallFileSystem(t, "tmpfs")
	}})
	data := pairtest.GenerateData(1, 20*mib)
	p.WriteVolume(p.a.id, "vm00", 0, data)
	p.WriteVolume(p.a.id, "vm00", 20*mib, data)
	p.b.stop(syscall.SIGTERM)
	d := p.a.openNBD("vm00")
	require.NoError(t, d.Discard(t.Context(), 0, 40*mib))
	p.a.runCommand("volume", "create", "second", "--size", "40M")
	p.WriteVolume(p.a.id, "second", 0, data)
	p.WriteVolume(p.a.id, "second", 20*mib, data)
	p.b.start()
	p.waitUntilHealthy()
	p.requireIdenticalCopies()
}
