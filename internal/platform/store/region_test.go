package store

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartitionOverlapsOnlyItsDisk(t *testing.T) {
	root := t.TempDir()
	writeAttributes(t, root, map[string]string{
		"sda/size": "300", "sdb/size": "300",
		"sda/sda1/partition": "1", "sda/sda1/start": "100", "sda/sda1/size": "100",
		"sda/sda2/partition": "2", "sda/sda2/start": "200", "sda/sda2/size": "100",
	})
	getRegion := func(name string) Region { return sysfsDevice(filepath.Join(root, name)).getRegion() }
	for name, expected := range map[string]bool{"sda": true, "sda/sda2": false, "sdb": false} {
		require.Equal(t, expected, getRegion("sda/sda1").Overlaps(getRegion(name)), name)
		require.Equal(t, expected, getRegion(name).Overlaps(getRegion("sda/sda1")), name)
	}
}
