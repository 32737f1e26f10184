package backup_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// A write to a frozen file system blocks even in io_submit, so this also checks that no event loop makes one.
func TestFrozenScratchDiskStopsNeitherGuestNorNode(t *testing.T) {
	f := startFixture(t, 1, volumeSize)
	imagePath, mountPath := filepath.Join(t.TempDir(), "scratch.img"), f.GetPath(nodeA, "snapshots")
	require.NoError(t, os.Mkdir(mountPath, 0o700))
	f.runTool("/sbin/mkfs.ext4", "-q", imagePath, "64M")
	f.runTool("mount", "-o", "loop", imagePath, mountPath)
	t.Cleanup(func() { assert.NoError(t, exec.Command("umount", "--lazy", mountPath).Run()) })
	f.WriteVolume(nodeA, "vm00", 0, pairtest.GenerateData(1, volumeSize))
	f.RunCommand(nodeA, 0, "volume", "snapshot", "create", "vm00", "frozen")
	f.runTool("/sbin/fsfreeze", "--freeze", mountPath)
	t.Cleanup(func() { assert.NoError(t, exec.Command("/sbin/fsfreeze", "--unfreeze", mountPath).Run()) })

	f.runTool("timeout", "--signal=KILL", "60", "qemu-io", "-f", "raw", "-c", "write -P 7 0 16M", "-c", "read -P 7 0 16M", f.formatURI("vm00"))
	f.requireToolFails("--max-delay", "qemu-img", "info", f.formatURI("vm00@frozen"))
	f.MakePrimary(nodeB)
}
