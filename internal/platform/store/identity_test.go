package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func getIdentity(t *testing.T, path string) string {
	info, err := Stat(path)
	require.NoError(t, err)
	require.NotEmpty(t, info.Identity)
	return info.Identity
}

func TestIdentityFollowsFileAndNotItsNameOrInodeNumber(t *testing.T) {
	for _, directory := range []string{createTemporaryDirectory(t, "/dev/shm"), mountNewFileSystem(t, "ext4", 64<<20), mountDirectory(t, "ramfs", "ramfs", "")} {
		first, second, link := filepath.Join(directory, "first"), filepath.Join(directory, "second"), filepath.Join(directory, "link")
		require.NoError(t, os.WriteFile(first, nil, 0o600))
		expected := getIdentity(t, first)
		require.NoError(t, os.WriteFile(first, []byte("data"), 0o600))
		require.NoError(t, os.Rename(first, second))
		require.NoError(t, os.Symlink(second, link))
		require.Equal(t, expected, getIdentity(t, link))

		runCommand(t, "sleep", "0.02") // Birth times have the resolution of the kernel's tick.
		require.NoError(t, os.Remove(second))
		require.NoError(t, os.WriteFile(second, nil, 0o600))
		require.NotEqual(t, expected, getIdentity(t, second))
	}
}

func TestLoopDeviceIdentityIgnoresDeviceNumber(t *testing.T) {
	directory := createTemporaryDirectory(t, "/dev/shm")
	expected := getIdentity(t, attachLoopDevice(t, directory, imageSize))
	require.Equal(t, expected, getIdentity(t, attachLoopDevice(t, directory, imageSize)))
	require.NotEqual(t, expected, getIdentity(t, attachLoopDevice(t, createTemporaryDirectory(t, "/dev/shm"), imageSize)))
}

func TestDeviceIdentityFromSysfsAttributes(t *testing.T) {
	root := t.TempDir()
	for path, content := range map[string]string{
		"dm-0/dm/uuid": "LVM-abc\n", "dm-1/dm/uuid": "\n", "nvme0n1/wwid": "eui.01\n", "sda/device/wwid": "naa.50\n",
		"sda/sda2/partition": "2\n", "sda/sda2/start": "2048\n", "vda/vda1/partition": "1\n", "vda/vda1/start": "63\n",
	} {
		require.NoError(t, replaceFile(filepath.Join(root, path), []byte(content)))
	}
	for name, expected := range map[string]string{
		"dm-0": "dm/uuid:LVM-abc", "dm-1": "", "nvme0n1": "wwid:eui.01", "sda": "device/wwid:naa.50", "sda/sda2": "device/wwid:naa.50,start:2048", "vda/vda1": "",
	} {
		require.Equal(t, expected, sysfsDevice(filepath.Join(root, name)).describe(root).Identity, name)
	}
}
