package e2e_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

func mountBtrfs(t *testing.T) string {
	backingPath, directory := filepath.Join(t.TempDir(), "backing"), pairtest.CreateDirectory(t)
	require.NoError(t, os.WriteFile(backingPath, nil, 0o600))
	require.NoError(t, os.Truncate(backingPath, 320*mib))
	runCommand(t, "/sbin/mkfs.btrfs", "-q", backingPath)
	runCommand(t, "mount", "-o", "loop", backingPath, directory)
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return directory
}

// The copied files have copy-on-write, as those of earlier releases do.
func TestCopiedMetadataIsOverwrittenOnFullBtrfs(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 1, Configure: func(settings *config.Node) { settings.DataDirectory = mountBtrfs(t) }})
	nodes, oldData, newData := []*node{p.b, p.a}, pairtest.GenerateData(1, 256*kib), pairtest.GenerateData(2, 256*kib)
	d := p.a.openNBD("vm00")
	d.writeAndFlush(0, oldData)
	d.Abort()
	for _, n := range nodes {
		n.stop(syscall.SIGTERM)
	}
	for _, n := range nodes {
		directory := n.settings.MetadataDirectory()
		require.NoError(t, os.Rename(directory, directory+".original"))
		runCommand(t, "cp", "-r", "--reflink=never", "--sparse=never", directory+".original", directory)
		n.start()
	}
	d = p.waitForSync().openNBD("vm00")
	d.requireContent(0, oldData)
	for _, n := range nodes {
		runCommand(t, "btrfs", "filesystem", "sync", n.settings.DataDirectory) // It releases the space of the rewritten files.
		n.fillDisk()
	}
	d.writeAndFlush(0, newData)
	p.b.stop(syscall.SIGTERM) // The exclusion needs the superblock and the log's mirror.
	d.writeAndFlush(0, oldData)
	d.requireContent(0, oldData)
}
