package node

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
)

func TestStatusWarnsBeforeInodesRunOut(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting needs root")
	}
	for options, expectedCount := range map[string]int{"nr_inodes=32": 1, "nr_inodes=1000": 0, "nr_inodes=0": 0} {
		settings := &config.Node{DataDirectory: t.TempDir()}
		require.NoError(t, unix.Mount("tmpfs", settings.DataDirectory, "tmpfs", 0, options))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(settings.DataDirectory, 0)) })
		require.NoError(t, os.Mkdir(settings.VolumeDirectory(), 0o700))
		var monitor spaceMonitor
		monitor.measure(settings, nil)
		var status admin.Status
		status.AddHosts(admin.Host{Space: monitor.getSpace()}, nil, nil)
		require.Len(t, status.Warnings, expectedCount, options)
	}
}
