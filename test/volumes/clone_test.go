package volumes

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

// createClones returns the files of two copies of one ext4 file system, whose file disk.raw holds content.
func createClones(t *testing.T, content []byte) (clones [2]string) {
	source := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source, "disk.raw"), content, 0o600))
	clones = [2]string{filepath.Join(t.TempDir(), "clone"), filepath.Join(t.TempDir(), "clone")}
	runTool(t, "mkfs.ext4", "-q", "-b", "4096", "-I", "256", "-d", source, clones[0], "64M")
	runTool(t, "cp", clones[0], clones[1])
	return clones
}

// mountClone returns the path of the clone's disk.raw. Call it before starting the pair that opens it.
func mountClone(t *testing.T, clone string) string {
	directory := t.TempDir()
	runTool(t, "mount", "-o", "loop", clone, directory)
	t.Cleanup(func() { require.NoError(t, exec.Command("umount", directory).Run()) })
	return filepath.Join(directory, "disk.raw")
}

func TestFilesOnClonedFileSystemsAreDifferentImages(t *testing.T) {
	t.Parallel()
	template := pairtest.GenerateData(1, imageSize)
	clones := createClones(t, template)
	paths := map[string]string{"first": mountClone(t, clones[0]), "second": mountClone(t, clones[1])}
	p := pairtest.Start(t, 0, 0)
	contents := map[string][]byte{}
	for index, name := range []string{"first", "second"} {
		p.RunCommand(nodeA, 0, "volume", "adopt", name, "--path-a", paths[name])
		contents[name] = pairtest.GenerateData(2+uint64(index), 1<<20)
		p.WriteVolume(nodeA, name, 0, contents[name])
	}
	primary := p.RestartNodes(syscall.SIGKILL, pairtest.Nodes...)
	for name, content := range contents {
		p.RequireContent(primary, name, 0, content)
		requireImage(t, p, paths[name], content)
	}
	requireClean(t, p)
}

// The sibling first differs in one old block, and then in none.
func TestSiblingImageIsWrittenOnlyAfterAcceptance(t *testing.T) {
	t.Parallel()
	const siblingOffset = 11 << 20
	for kind, createImages := range map[string]func(*testing.T, []byte) [2]string{
		"file on a cloned file system": func(t *testing.T, content []byte) [2]string {
			clones := createClones(t, content)
			return [2]string{mountClone(t, clones[0]), mountClone(t, clones[1])}
		},
		"device": func(t *testing.T, content []byte) [2]string {
			return [2]string{createDevice(t, content), createDevice(t, content)}
		},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			template := pairtest.GenerateData(1, imageSize)
			images, link := createImages(t, template), filepath.Join(t.TempDir(), "image")
			require.NoError(t, os.Symlink(images[0], link))
			p := pairtest.Start(t, 0, 0)
			p.RunCommand(nodeA, 0, "volume", "adopt", "old", "--path-a", createFile(t, template), "--path-b", link)
			p.WriteVolume(nodeA, "old", 0, template[:4<<20])
			p.StopNodes(syscall.SIGTERM, nodeB)

			sibling := slices.Clone(template)
			copy(sibling[siblingOffset:], pairtest.GenerateData(2, block.Size))
			p.WriteImage(images[1], 0, sibling)
			require.NoError(t, os.Remove(link))
			require.NoError(t, os.Symlink(images[1], link))
			p.RequireRefusal(nodeB, "twindisk volume accept-image "+link, "node")
			requireImage(t, p, images[1], sibling)

			p.WriteImage(images[1], 0, template)
			p.RequireRefusal(nodeB, "twindisk volume accept-image "+link, "node")
			p.RunCommand(nodeB, 0, "volume", "accept-image", link)
			p.StartNodes(nodeB)
			requireClean(t, p)
		})
	}
}

func TestDeviceWithoutIdentityIsRecognizedOnlyWhileItStaysAttached(t *testing.T) {
	t.Parallel()
	// A loop device whose file is deleted has no identity.
	createAnonymousDevice := func(content []byte) string {
		device := createDevice(t, content)
		require.NoError(t, os.Remove(readBackingPath(device)))
		return device
	}
	data, foreignData := pairtest.GenerateData(1, imageSize), pairtest.GenerateData(2, imageSize)
	devices, link := [2]string{createAnonymousDevice(data), createAnonymousDevice(foreignData)}, filepath.Join(t.TempDir(), "image")
	require.NoError(t, os.Symlink(devices[0], link))
	p := pairtest.Start(t, 0, 0)
	adopt := []string{"volume", "adopt", "old", "--path-a", createFile(t, data), "--path-b", link}
	p.RequireRefusal(nodeA, "has no unique WWID", adopt...)
	p.RunCommand(nodeB, 0, "volume", "accept-image", link)
	p.RunCommand(nodeA, 0, adopt...)
	require.Contains(t, strings.Join(p.GetStatus(nodeB).Warnings, "\n"), "has no unique WWID")
	p.StopNodes(syscall.SIGKILL, nodeB)
	p.WriteImage(devices[0], 0, foreignData[:block.Size])
	p.StartNodes(nodeB)
	awaitStatusCheck(p, nodeB)
	requireImage(t, p, devices[0], data)

	p.StopNodes(syscall.SIGKILL, nodeB)
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink(devices[1], link))
	p.RequireRefusal(nodeB, "is not this volume's image", "node")
	requireImage(t, p, devices[1], foreignData)
}

func readBackingPath(loopDevice string) string {
	return strings.TrimSpace(pairtest.ReadText(filepath.Join("/sys/block", filepath.Base(loopDevice), "loop/backing_file")))
}
