package qemuvm

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/program"
)

// exitPrefix starts the console line that gives the script's exit status.
const exitPrefix = "script exit status "

const initScript = `#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /proc /sys /dev /mnt /tmp
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
stty -echo
for module in /modules/*.ko; do insmod "$module"; done
echo 1 >/sys/devices/system/cpu/cpu1/online
sh -e /script
echo "` + exitPrefix + `$?"
poweroff -f
`

// findKernelDirectory returns the output of scripts/fetch-test-kernel.sh.
func findKernelDirectory(t testing.TB) string {
	t.Helper()
	cacheDirectory, err := program.FindCacheDirectory()
	require.NoError(t, err)
	directory := filepath.Join(cacheDirectory, "test-kernel")
	require.FileExists(t, filepath.Join(directory, "vmlinux"), "the guest kernel is missing: run `make test`")
	return directory
}

// buildInitramfs returns the path of an archive whose init runs script and powers off.
func buildInitramfs(t testing.TB, kernelDirectory, script string) string {
	t.Helper()
	busybox, err := os.ReadFile("/bin/busybox")
	require.NoError(t, err, "busybox-static is missing: run `make test`")
	root := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(root, "modules"), os.DirFS(filepath.Join(kernelDirectory, "modules"))))
	require.NoError(t, os.Mkdir(filepath.Join(root, "bin"), 0o755))
	for name, content := range map[string][]byte{"bin/busybox": busybox, "init": []byte(initScript), "script": []byte(script)} {
		require.NoError(t, os.WriteFile(filepath.Join(root, name), content, 0o755))
	}
	path := filepath.Join(t.TempDir(), "initramfs.cpio")
	command := exec.Command("sh", "-c", `find . | cpio --quiet -o -H newc -O "$1"`, "sh", path)
	command.Dir = root
	output, err := command.CombinedOutput()
	require.NoError(t, err, "cpio failed, or is missing (run `make test`): %s", output)
	return path
}
