package store

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeAttributes(t *testing.T, root string, attributes map[string]string) {
	for path, content := range attributes {
		require.NoError(t, replaceFile(filepath.Join(root, path), []byte(content+"\n")))
	}
}

func TestDisksWithOneWWIDAreToldApart(t *testing.T) {
	root := t.TempDir()
	describe := func(name string) Info { return sysfsDevice(filepath.Join(root, name)).describe(root) }
	writeAttributes(t, root, map[string]string{"sda/device/wwid": "naa.50", "sda/diskseq": "1", "sdc/device/wwid": "naa.51"})
	recordedAlone := ParseImageIdentity(describe("sda").GetImageIdentity())
	require.Equal(t, ImageIdentity{Identity: "device/wwid:naa.50"}, recordedAlone)

	writeAttributes(t, root, map[string]string{"sdb/device/wwid": "naa.50", "sdb/diskseq": "2"})
	require.False(t, recordedAlone.Matches(describe("sda")))
	require.False(t, recordedAlone.Matches(describe("sdb")))
	recordedShared := ParseImageIdentity(describe("sda").GetImageIdentity())
	require.True(t, recordedShared.Matches(describe("sda")))
	require.False(t, recordedShared.Matches(describe("sdb")))

	require.NoError(t, os.RemoveAll(filepath.Join(root, "sda")))
	require.False(t, recordedShared.Matches(describe("sdb")), "the twin has become the only disk with the WWID")
}

func TestStoredIdentitiesMatch(t *testing.T) {
	const file, loop = "inode:12,birth:1.000000002", "loop:inode:12,birth:1.000000002,offset:0"
	for _, test := range []struct {
		stored   string
		current  Info
		expected bool
	}{
		{"", Info{}, false},
		{file, Info{Identity: file, Device: "dm/uuid:1"}, true},
		{loop, Info{Identity: loop, Device: "dm/uuid:1"}, true},
		{"dm/uuid:1", Info{Identity: "dm/uuid:1"}, true},
		{file + ";on:dm/uuid:1", Info{Identity: file, Device: "dm/uuid:2"}, false},
		{file + ";on:boot:1,node:1", Info{Identity: file, Device: "boot:1,node:2"}, false},
		{file + ";on:boot:1,node:1", Info{Identity: file, Device: "boot:2,node:2"}, true},
		{"inode:12,fsid:1;on:wwid:1", Info{Identity: "inode:12,fsid:2", Device: "wwid:1"}, true},
		{"inode:12,fsid:1;on:wwid:1", Info{Identity: "inode:13,fsid:1", Device: "wwid:1"}, false},
		{"inode:12,fsid:1;on:none", Info{Identity: "inode:12,fsid:2", Device: "none"}, false},
		{";on:boot:1,node:1", Info{Device: "boot:1,node:1"}, true},
		{";on:boot:1,node:1", Info{Device: "boot:2,node:1"}, false},
	} {
		require.Equal(t, test.expected, ParseImageIdentity(test.stored).Matches(test.current), "%+v", test)
	}
}

func TestChangeTokenOfDeviceCoversTheDevicesBelowIt(t *testing.T) {
	root := t.TempDir()
	setCounters := func(name string, writtenSectors, discardedSectors int) {
		writeAttributes(t, root, map[string]string{
			name + "/diskseq": "7", name + "/queue/iostats": "1",
			name + "/stat": fmt.Sprintf("1 0 8 0 1 0 %d 0 0 0 0 1 0 %d 0 0 0", writtenSectors, discardedSectors),
		})
	}
	getToken := func() string { return sysfsDevice(filepath.Join(root, "dm-0")).describe(root).ChangeToken }
	setCounters("dm-0", 8, 0)
	setCounters("sda", 8, 0)
	require.NoError(t, os.Mkdir(filepath.Join(root, "dm-0/slaves"), 0o700))
	require.NoError(t, os.Symlink("../../sda", filepath.Join(root, "dm-0/slaves/sda")))
	for _, change := range []func(){
		func() { setCounters("dm-0", 16, 0) },
		func() { setCounters("dm-0", 16, 8) },
		func() { setCounters("sda", 16, 0) },
		func() { writeAttributes(t, root, map[string]string{"dm-0/diskseq": "8"}) },
	} {
		before := getToken()
		require.NotEmpty(t, before)
		change()
		require.NotEqual(t, before, getToken())
	}
	writeAttributes(t, root, map[string]string{"sda/queue/iostats": "0"})
	require.Empty(t, getToken())
}
