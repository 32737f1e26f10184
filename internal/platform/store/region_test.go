package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverlapsOfPartitionsAndStackedDevices(t *testing.T) {
	root := t.TempDir()
	writeAttributes(t, root, map[string]string{
		"sda/size": "300", "sdb/size": "300",
		"sda/sda1/partition": "1", "sda/sda1/start": "100", "sda/sda1/size": "100",
		"sda/sda2/partition": "2", "sda/sda2/start": "200", "sda/sda2/size": "100",
	})
	for _, device := range []struct{ name, uuid, lower string }{
		{"lv1", "LVM-1", "sda/sda1"}, {"lv2", "LVM-2", "sda/sda1"},
		{"crypt1", "CRYPT-1", "lv1"}, {"crypt2", "CRYPT-2", "lv2"},
		{"table1", "", "sdb"}, {"table2", "custom-2", "sdb"}, {"table3", "", "sda/sda1"},
	} {
		writeAttributes(t, filepath.Join(root, device.name),
			map[string]string{"size": "10", "dm/name": device.name, "dm/uuid": device.uuid})
		require.NoError(t, os.Mkdir(filepath.Join(root, device.name, "slaves"), 0o700))
		require.NoError(t, os.Symlink(filepath.Join(root, device.lower), filepath.Join(root, device.name, "slaves/lower")))
	}
	listRegions := func(name string) []Region { return sysfsDevice(filepath.Join(root, name)).listRegions() }
	for names, expected := range map[[2]string]Overlap{
		{"sda/sda1", "sda"}: Overlaps, {"sda/sda1", "sda/sda2"}: Disjoint, {"sda/sda1", "sdb"}: Disjoint,
		{"lv1", "lv2"}: Disjoint, {"lv1", "sda/sda2"}: Disjoint, {"lv1", "sda"}: MayOverlap,
		{"crypt1", "crypt2"}: Disjoint, {"crypt1", "lv2"}: Disjoint, {"crypt1", "lv1"}: MayOverlap,
		{"table1", "table2"}: MayOverlap, {"table1", "table3"}: Disjoint, {"table3", "crypt2"}: MayOverlap,
	} {
		require.Equal(t, expected, FindOverlap(listRegions(names[0]), listRegions(names[1])), names)
		require.Equal(t, expected, FindOverlap(listRegions(names[1]), listRegions(names[0])), names)
	}
}
