package volumes

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func runTool(t *testing.T, name string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func exchangePaths(t *testing.T, first, second string) {
	for _, step := range [][2]string{{first, first + ".exchanged"}, {second, first}, {first + ".exchanged", second}} {
		require.NoError(t, os.Rename(step[0], step[1]))
	}
}

// linkDevice returns a name, like those in /dev/disk, for a new device with content.
func linkDevice(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "device")
	require.NoError(t, os.Symlink(createDevice(t, content), path))
	return path
}

func TestStaleCatalogDeletesAndShrinksNothing(t *testing.T) {
	t.Parallel()
	for name, files := range map[string][]string{"one copy": {"catalog"}, "both copies": {"catalog", "catalog.mirror"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, data, backupPath := pairtest.Start(t, 1, imageSize), pairtest.GenerateData(1, 1<<20), filepath.Join(t.TempDir(), "backup")
			runTool(t, "cp", p.GetPath(nodeA, "metadata/catalog"), backupPath)
			p.RunCommand(nodeA, 0, "volume", "resize", "vm00", "--size", "32M")
			p.RunCommand(nodeA, 0, "volume", "create", "added", "--size", "16M")
			p.WriteVolume(nodeA, "vm00", imageSize, data)
			p.WriteVolume(nodeA, "added", 0, data)
			p.StopInSync()
			for _, file := range files {
				runTool(t, "cp", backupPath, p.GetPath(nodeA, "metadata/"+file))
			}
			p.StartNodes(pairtest.Nodes...)
			p.RequireContent(p.AwaitInSync(), "vm00", imageSize, data)
			p.RequireContent(p.AwaitInSync(), "added", 0, data)
			requireClean(t, p)
		})
	}
}

func TestExchangedNamesServeEachVolumesOwnData(t *testing.T) {
	t.Parallel()
	contents := map[string][]byte{}
	var devices []string
	for index, name := range []string{"device0", "device1", "vm00", "vm01"} {
		contents[name] = pairtest.GenerateData(uint64(index), imageSize)
	}
	for _, name := range []string{"device0", "device1"} {
		devices = append(devices, linkDevice(t, contents[name]))
	}
	p := pairtest.Start(t, 2, imageSize)
	p.RunCommand(nodeA, 0, "volume", "adopt", "device0", "--path-a", devices[0])
	p.RunCommand(nodeA, 0, "volume", "adopt", "device1", "--path-a", devices[1])
	p.WriteVolume(nodeA, "vm00", 0, contents["vm00"])
	p.WriteVolume(nodeA, "vm01", 0, contents["vm01"])
	// The first round exchanges the names on a node that serves alone, and the second corrects them.
	p.StopNodes(syscall.SIGKILL, nodeB)
	for _, warningCount := range []int{4, 0} {
		p.AwaitDegraded(nodeA)
		p.StopNodes(syscall.SIGKILL, nodeA)
		exchangePaths(t, devices[0], devices[1])
		exchangePaths(t, p.GetImagePath(nodeA, "vm00"), p.GetImagePath(nodeA, "vm01"))
		p.StartNodes(nodeA)
		p.AwaitDegraded(nodeA)
		require.Len(t, p.GetStatus(nodeA).Warnings, warningCount)
		for name, content := range contents {
			p.RequireContent(nodeA, name, 0, content)
		}
	}
	p.StartNodes(nodeB)
	requireClean(t, p)
}

func TestForeignDeviceIsOverwrittenOnlyAfterAcceptance(t *testing.T) {
	t.Parallel()
	data, foreignData := pairtest.GenerateData(1, imageSize), pairtest.GenerateData(2, imageSize)
	path, foreignPath := linkDevice(t, data), linkDevice(t, foreignData)
	p := pairtest.Start(t, 0, 0)
	p.RunCommand(nodeA, 0, "volume", "adopt", "device", "--path-a", path)
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.AwaitDegraded(nodeB)
	backupPath := filepath.Join(t.TempDir(), "metadata")
	runTool(t, "cp", "-a", p.GetPath(nodeA, "metadata"), backupPath)
	exchangePaths(t, path, foreignPath)
	p.RequireRefusal(nodeA, "twindisk volume accept-image "+path, "node")
	runTool(t, "diff", "--recursive", p.GetPath(nodeA, "metadata"), backupPath)
	requireImage(t, p, path, foreignData)

	p.RunCommand(nodeA, 0, "volume", "accept-image", path)
	p.StartNodes(nodeA)
	p.AwaitInSync()
	requireImage(t, p, path, data)
}

func TestSoleNodeServesFromCopiedFiles(t *testing.T) {
	t.Parallel()
	data := pairtest.GenerateData(1, imageSize)
	path := createFile(t, pairtest.GenerateData(2, imageSize))
	p := pairtest.Start(t, 2, imageSize)
	p.RunCommand(nodeA, 0, "volume", "adopt", "named", "--path-a", path)
	p.StopNodes(syscall.SIGKILL, nodeB)
	p.AwaitDegraded(nodeA)
	p.WriteVolume(nodeA, "vm00", 0, data)
	p.WriteVolume(nodeA, "named", 0, data)
	p.StopNodes(syscall.SIGTERM, nodeA)
	for _, original := range []string{p.GetPath(nodeA, "metadata"), p.GetPath(nodeA, "volumes"), path} {
		runTool(t, "cp", "-a", "--sparse=always", original, original+".copy")
		exchangePaths(t, original, original+".copy")
	}
	p.RequireRefusal(nodeA, "twindisk volume accept-image", "node")
	p.RunCommand(nodeA, 0, "volume", "accept-image", p.GetImagePath(nodeA, "vm00"), p.GetImagePath(nodeA, "vm01"), path)
	p.StartNodes(nodeA)
	p.AwaitDegraded(nodeA)
	p.RequireContent(nodeA, "vm00", 0, data)
	p.RequireContent(nodeA, "named", 0, data)
	p.StartNodes(nodeB)
	requireClean(t, p)
}

func TestMissingSuperblocksEraseNoData(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"superblock": "metadata/superblock*", "superblock and catalog": "metadata/[sc]*", "metadata": "metadata/*"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, data := pairtest.Start(t, 1, imageSize), pairtest.GenerateData(1, imageSize)
			p.WriteVolume(nodeA, "vm00", 0, data)
			p.StopInSync()
			paths, err := filepath.Glob(p.GetPath(nodeA, pattern))
			require.NoError(t, err)
			runTool(t, "rm", append([]string{"-r"}, paths...)...)
			p.StartNodes(pairtest.Nodes...)
			p.RequireContent(p.AwaitInSync(), "vm00", 0, data)
			requireImage(t, p, p.GetImagePath(nodeA, "vm00"), data)
		})
	}
}

func TestImageOfRunningQEMUIsRefused(t *testing.T) {
	t.Parallel()
	data := pairtest.GenerateData(1, imageSize)
	paths := [2]string{createFile(t, make([]byte, imageSize)), createDevice(t, data)}
	p := pairtest.Start(t, 0, 0)
	adopt := []string{"volume", "adopt", "old", "--path-a", paths[nodeA], "--path-b", paths[nodeB]}
	for _, node := range []block.NodeID{nodeA, nodeB} {
		qemu := exec.CommandContext(t.Context(), "qemu-io", "-f", "raw", paths[node])
		input, err := qemu.StdinPipe()
		require.NoError(t, err)
		output, err := qemu.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, qemu.Start())
		_, err = bufio.NewReader(output).ReadString('>') // The prompt follows the opening of the image.
		require.NoError(t, err)
		p.RequireRefusal(nodeA, "in use", adopt...)
		require.NoError(t, input.Close())
		require.NoError(t, qemu.Wait())
	}
	requireImage(t, p, paths[nodeB], data)
	p.RunCommand(nodeA, 0, adopt...)
	for _, path := range paths {
		require.Error(t, exec.CommandContext(t.Context(), "qemu-io", "-f", "raw", "-c", "write 0 4k", path).Run())
	}
	requireClean(t, p)
}
