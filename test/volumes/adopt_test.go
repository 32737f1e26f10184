package volumes

import (
	"bytes"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func requireImage(t *testing.T, p *pairtest.Pair, path string, expected []byte) {
	t.Helper()
	require.True(t, bytes.Equal(expected, p.ReadImage(path, 0, len(expected))), "%s has wrong content", path)
}

func TestAdoptedImageStaysUnchanged(t *testing.T) {
	t.Parallel()
	for name, createImage := range map[string]func(*testing.T, []byte) string{"file": createFile, "device": createDevice} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := pairtest.GenerateData(1, imageSize)
			clear(data[1<<20 : 3<<20])
			paths := [2]string{createImage(t, data), createImage(t, pairtest.GenerateData(2, imageSize))}
			p := pairtest.Start(t, 0, 0)
			requireUnchanged := func() {
				requireClean(t, p)
				p.RequireContent(p.AwaitInSync(), "old", 0, data)
				requireImage(t, p, paths[nodeA], data)
				requireImage(t, p, paths[nodeB], data)
			}
			if name == "file" {
				p.StopNodes(syscall.SIGKILL, nodeB)
				p.AwaitDegraded(nodeA)
			}
			for range 2 {
				p.RunCommand(nodeA, 0, "volume", "adopt", "old", "--if-not-exists", "--path-a", paths[nodeA], "--path-b", paths[nodeB])
			}
			if name == "file" {
				p.RunCommand(nodeB, 0, "volume", "accept-image", paths[nodeB])
				p.StartNodes(nodeB)
			}
			requireUnchanged()
			p.StopNodes(syscall.SIGKILL, nodeA)
			p.AwaitDegraded(nodeB)
			p.RequireContent(nodeB, "old", 0, data)
			p.StartNodes(nodeA)
			requireUnchanged()

			// Its checksums are known by now, so damage is attributed.
			p.WriteImage(paths[nodeB], 8192, data[:4096])
			p.RequireContent(nodeB, "old", 0, data)
			p.RunCommand(nodeB, 0, "volume", "delete", "old")
			requireImage(t, p, paths[nodeA], data)
			requireImage(t, p, paths[nodeB], data)
		})
	}
}

// After a failover the resync runs towards the node that holds the only whole copy.
func TestInterruptedAdoptionKeepsTheOriginal(t *testing.T) {
	t.Parallel()
	const size = 256 << 20
	data := pairtest.GenerateData(1, size)
	for _, faultyNode := range pairtest.Nodes {
		original := createFile(t, data)
		p := pairtest.Start(t, 0, 0)
		adopt := []string{"volume", "adopt", "old", "--if-not-exists", "--path-a", original}
		command := p.StartCommand(nodeA, adopt...)
		p.WaitUntil("the copy has begun", func() bool {
			return findVolume(p, nodeB, "old").Size > 0 && getAllocatedBytes(t, p.GetImagePath(nodeB, "old")) > 0
		})
		p.StopNodes(syscall.SIGKILL, faultyNode)
		p.AwaitDegraded(faultyNode.Peer())
		command.AwaitExitCode()
		p.StartNodes(faultyNode)
		requireOriginalOn := func(node block.NodeID) {
			if p.AwaitInSync() != node {
				p.RunCommand(node, 0, "switchover")
			}
			requireImage(t, p, original, data)
		}
		requireOriginalOn(nodeA)
		p.RunCommand(p.AwaitInSync(), 0, adopt...)
		requireOriginalOn(nodeB)
		requireImage(t, p, p.GetImagePath(nodeB, "old"), data)
		requireClean(t, p)
	}
}

func TestImport(t *testing.T) {
	size := imageSize
	if *isFullSize {
		size = 1 << 30
	}
	data := pairtest.GenerateData(1, size)
	clear(data[1<<20 : 9<<20])
	raw := createFile(t, data)
	output, err := exec.Command("qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw, raw+".qcow2").CombinedOutput()
	require.NoError(t, err, "%s", output)
	p := pairtest.Start(t, 0, 0)
	for name, arguments := range map[string][]string{"raw": {raw}, "qcow2": {raw + ".qcow2", "--sparse"}} {
		arguments = append([]string{"volume", "import", name, "--format", name}, arguments...)
		startedAt := time.Now()
		p.RunCommand(nodeA, 0, arguments...)
		t.Logf("importing %d MiB of %s took %v", size>>20, name, time.Since(startedAt).Round(time.Millisecond))
		p.RunCommand(nodeA, 0, arguments...)
		for _, node := range pairtest.Nodes {
			requireImage(t, p, p.GetImagePath(node, name), data)
		}
	}
	require.Less(t, getAllocatedBytes(t, p.GetImagePath(nodeB, "qcow2")), int64(size))
	requireClean(t, p)

	arguments := []string{"volume", "import", "killed", raw, "--format", "raw"}
	p.RunCommand(killDuring(p, nodeA, "killed", int64(size), arguments...), 0, arguments...)
	requireClean(t, p)
	requireImage(t, p, p.GetImagePath(nodeB, "killed"), data)

	require.NoError(t, os.WriteFile(raw, pairtest.GenerateData(2, imageSize), 0o600))
	p.RunCommand(p.AwaitInSync(), 2, arguments...)
	requireImage(t, p, p.GetImagePath(nodeA, "killed"), data)
}
