package volumes

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func TestCreateAndDelete(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 0, 0)
	for range 2 {
		p.RunCommand(nodeA, 0, "volume", "create", "thick", "--size", "16M", "--if-not-exists")
		p.RunCommand(nodeA, 0, "volume", "create", "sparse", "--size", "16M", "--sparse", "--if-not-exists")
	}
	for _, node := range pairtest.Nodes {
		require.GreaterOrEqual(t, getAllocatedBytes(t, p.GetImagePath(node, "thick")), int64(imageSize))
		require.Zero(t, getAllocatedBytes(t, p.GetImagePath(node, "sparse")))
	}
	data := pairtest.GenerateData(1, imageSize)
	p.WriteVolume(nodeA, "thick", 0, data)
	p.RequireRefusal(nodeA, "exists already", "volume", "create", "thick", "--size", "16M")
	p.RequireRefusal(nodeA, "exists already", "volume", "create", "thick", "--size", "32M", "--if-not-exists")
	p.RunCommand(nodeA, 0, "volume", "create", "thick", "--size", "16M", "--if-not-exists")
	p.RequireContent(nodeA, "thick", 0, data)

	disk := p.OpenDisk(nodeA, "thick")
	p.RequireRefusal(nodeA, "is attached", "volume", "delete", "thick")
	require.NoError(t, disk.Flush(t.Context()))
	disk.Close()
	for range 2 {
		p.RunCommand(nodeA, 0, "volume", "delete", "thick")
	}
	for _, node := range pairtest.Nodes {
		require.NoFileExists(t, p.GetImagePath(node, "thick"))
	}
	p.RunCommand(nodeA, 0, "volume", "create", "thick", "--size", "16M", "--sparse")
	p.RequireContent(nodeA, "thick", 0, make([]byte, imageSize))
	requireClean(t, p)
}

func TestChangesWhileDegraded(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 3, imageSize)
	data := pairtest.GenerateData(1, imageSize)
	p.WriteVolume(nodeA, "vm00", 0, data)
	p.StopNodes(syscall.SIGKILL, nodeB)
	p.AwaitDegraded(nodeA)
	p.RunCommand(nodeA, 0, "volume", "delete", "vm00")
	p.RunCommand(nodeA, 0, "volume", "create", "vm00", "--size", "16M", "--sparse")
	p.RunCommand(nodeA, 0, "volume", "delete", "vm01")
	p.RunCommand(nodeA, 0, "volume", "resize", "vm02", "--size", "32M")
	p.WriteVolume(nodeA, "vm02", imageSize, data)
	p.RunCommand(nodeA, 0, "volume", "create", "thick", "--size", "16M")
	p.RunCommand(nodeA, 0, "volume", "import", "imported", createFile(t, data), "--format", "raw")
	p.StartNodes(nodeB)
	requireClean(t, p)
	p.RequireIdentical("vm00", "vm02", "thick", "imported")
	require.NoFileExists(t, p.GetImagePath(nodeB, "vm01"))
	require.GreaterOrEqual(t, getAllocatedBytes(t, p.GetImagePath(nodeB, "thick")), int64(imageSize))
	p.RunCommand(nodeA, 0, "switchover")
	p.RequireContent(p.AwaitInSync(), "vm00", 0, make([]byte, imageSize))
	p.RequireContent(nodeB, "vm02", imageSize, data)
}

// killDuring kills faultyNode once the command has put the volume's new size into faultyNode's catalog,
// and returns the primary after the restart.
func killDuring(p *pairtest.Pair, faultyNode block.NodeID, name string, size int64, arguments ...string) block.NodeID {
	command := p.StartCommand(p.AwaitInSync(), arguments...)
	p.WaitUntil("the command has begun", func() bool { return findVolume(p, faultyNode, name).Size == size })
	primary := p.RestartNodes(syscall.SIGKILL, faultyNode)
	command.AwaitExitCode()
	return primary
}

func TestOldBytesAreNeverExposed(t *testing.T) {
	t.Parallel()
	const size = 128 << 20
	old := pairtest.GenerateData(1, size)
	paths := [2]string{createDevice(t, old), createDevice(t, old)}
	p := pairtest.Start(t, 0, 0)
	create := []string{"volume", "create", "tenant", "--if-not-exists", "--size", "64M", "--path-a", paths[nodeA], "--path-b", paths[nodeB]}
	grow := []string{"volume", "resize", "tenant", "--size", "128M"}
	for _, faultyNode := range pairtest.Nodes {
		var primary block.NodeID
		for index, arguments := range [][]string{create, grow} {
			primary = killDuring(p, faultyNode, "tenant", int64(index+1)*size/2, arguments...)
			if readySize := findVolume(p, primary, "tenant").ReadySize; readySize > 0 {
				p.RequireContent(primary, "tenant", readySize-imageSize, make([]byte, imageSize))
			}
			p.RunCommand(primary, 0, arguments...)
		}
		requireClean(t, p)
		for _, path := range paths {
			require.True(t, string(p.ReadImage(path, 0, size)) == string(make([]byte, size)), "%s holds old bytes", path)
		}
		p.RequireRefusal(primary, "fewer than the required", "volume", "resize", "tenant", "--size", "256M")
		require.EqualValues(t, size, findVolume(p, primary, "tenant").Size)
		p.RunCommand(primary, 0, "volume", "delete", "tenant")
		for _, path := range paths {
			p.WriteImage(path, 0, old)
		}
	}
}

func TestGrowUnderLoad(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, imageSize)
	p.RunCommand(nodeA, 0, "volume", "create", "vm01", "--size", "16M")
	stopLoad := p.StartLoad(2, "--touched", "8MiB", "--rate", "500")
	size := int64(imageSize)
	for _, faultyNode := range []block.NodeID{nodeB, nodeA} {
		for _, name := range []string{"vm00", "vm01"} {
			size += imageSize
			grow := []string{"volume", "resize", name, "--size", strconv.FormatInt(size, 10)}
			p.RunCommand(killDuring(p, faultyNode, name, size, grow...), 0, grow...)
			primary := p.RestartNodes(syscall.SIGKILL, faultyNode)
			for _, node := range pairtest.Nodes {
				require.Equal(t, size, findVolume(p, node, name).ReadySize)
			}
			require.Less(t, p.GetStatus(primary).Resync.CopiedBytes, int64(imageSize), "only recent writes need a resync")
		}
	}
	stopLoad()
	p.RequireContent(p.AwaitInSync(), "vm01", size-imageSize, make([]byte, imageSize))
	requireClean(t, p)
	p.RequireIdentical("vm00", "vm01")
}

func TestBadArgumentsChangeNothing(t *testing.T) {
	t.Parallel()
	data := pairtest.GenerateData(1, imageSize)
	used, free := [2]string{createFile(t, data), createFile(t, data)}, createFile(t, data)
	p := pairtest.Start(t, 1, imageSize)
	p.RunCommand(nodeA, 0, "volume", "adopt", "used", "--path-a", used[nodeA], "--path-b", used[nodeB])
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(p.GetPath(nodeA, "metadata/catalog"), link))
	require.NoError(t, os.WriteFile(p.GetImagePath(nodeA, "stray"), data, 0o600))
	for _, test := range []struct {
		message   string
		arguments []string
	}{
		{"volume name", []string{"create", "../x", "--size", "1M"}},
		{"volume name", []string{"create", "", "--size", "1M"}},
		{"volume name", []string{"create", strings.Repeat("x", 49), "--size", "1M"}},
		{"multiple of 4 KiB", []string{"create", "x", "--size", "0"}},
		{"multiple of 4 KiB", []string{"create", "x", "--size", "4097"}},
		{"15 TiB", []string{"create", "x", "--size", "16T", "--sparse"}},
		{"exists already", []string{"create", "vm00", "--size", "1M", "--sparse"}},
		{"holds data", []string{"create", "stray", "--size", "1M"}},
		{"cannot shrink", []string{"resize", "vm00", "--size", "1M"}},
		{"multiple of 4 KiB", []string{"resize", "vm00", "--size", "99999999"}},
		{"does not exist", []string{"resize", "x", "--size", "1M"}},
		{"absolute", []string{"create", "x", "--size", "1M", "--path-a", "relative"}},
		{"thick or adopted", []string{"create", "x", "--size", "1M", "--sparse", "--path-a", free}},
		{"in use", []string{"create", "x", "--size", "1M", "--path-a", used[nodeA]}},
		{"in use", []string{"create", "x", "--size", "1M", "--path-b", p.GetImagePath(nodeB, "vm00")}},
		{"metadata directory", []string{"create", "x", "--size", "1M", "--path-a", link}},
		{"metadata directory", []string{"create", "x", "--size", "1M", "--path-b", p.GetPath(nodeB, "metadata/catalog")}},
		{"no such file", []string{"create", "x", "--size", "32M", "--path-a", free, "--path-b", free + ".missing"}},
		{"no such file", []string{"adopt", "x", "--path-a", free, "--path-b", free + ".missing"}},
		{"is a directory", []string{"adopt", "x", "--path-a", t.TempDir()}},
		{"multiple of 4 KiB", []string{"adopt", "x", "--path-a", createFile(t, data[:5000])}},
		{"nothing to adopt", []string{"adopt", "absent"}},
	} {
		p.RequireRefusal(nodeA, test.message, append([]string{"volume"}, test.arguments...)...)
	}
	p.RequireRefusal(nodeB, "run this command on node a", "volume", "create", "x", "--size", "1M")
	require.NoFileExists(t, p.GetImagePath(nodeA, "absent"))

	p.StopNodes(syscall.SIGKILL, nodeB)
	p.AwaitDegraded(nodeA)
	p.RequireRefusal(nodeA, "in use by volume used", "volume", "create", "x", "--size", "1M", "--path-b", used[nodeB])
	p.StartNodes(nodeB)
	primary := p.RestartNodes(syscall.SIGTERM, p.AwaitInSync())
	for _, node := range pairtest.Nodes {
		require.Len(t, p.GetStatus(node).Volumes, 2)
	}
	p.RequireContent(primary, "used", 0, data)
	require.True(t, string(data) == string(p.ReadImage(free, 0, imageSize)), "a refused command changed its image")
	requireClean(t, p)
}

func TestPathMissingOnAnAbsentPeer(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 0, 0)
	p.StopNodes(syscall.SIGKILL, nodeB)
	p.AwaitDegraded(nodeA)
	path := filepath.Join(p.Directory, "missing")
	p.RunCommand(nodeA, 0, "volume", "create", "x", "--size", "16M", "--path-b", path)
	p.StartNodes(nodeB)
	p.WaitUntil("status names the path", func() bool { return strings.Contains(strings.Join(p.GetStatus(nodeA).Problems, "\n"), path) })
	p.RequireContent(nodeA, "x", 0, make([]byte, imageSize))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	requireClean(t, p)
}

func TestBlankReplacementNode(t *testing.T) {
	t.Parallel()
	data := pairtest.GenerateData(1, imageSize)
	device := createDevice(t, data)
	p := pairtest.Start(t, 1, 100<<30)
	p.RunCommand(nodeA, 0, "volume", "create", "thick", "--size", "32M")
	p.RunCommand(nodeA, 0, "volume", "create", "device", "--size", "16M", "--path-b", device)
	for _, name := range []string{"vm00", "thick"} {
		p.WriteVolume(nodeA, name, imageSize, data)
	}
	for _, node := range []block.NodeID{nodeB, nodeA} {
		p.AwaitInSync() // Blocks that node has missed would be copied without a report.
		p.StopNodes(syscall.SIGKILL, node)
		require.NoError(t, os.RemoveAll(p.GetPath(node, "metadata")))
		require.NoError(t, os.RemoveAll(p.GetPath(node, "volumes")))
		if node == nodeB {
			p.WriteImage(device, 0, data) // The replacement's device holds another tenant's bytes.
		}
		p.StartNodes(node)
		p.RunScan(p.AwaitInSync(), 0, "verify", "run")
		// The device has the recorded identity, so its bytes may have been the volume's.
		reports := p.ListReports(nodeA)
		require.Len(t, reports, 1)
		require.Equal(t, []any{"device", int64(imageSize), nodeB, true}, []any{reports[0].Volume, reports[0].Length, *reports[0].DamagedNode, reports[0].Repaired})
		require.GreaterOrEqual(t, getAllocatedBytes(t, p.GetImagePath(node, "thick")), int64(2*imageSize))
		require.Less(t, getAllocatedBytes(t, p.GetImagePath(node, "vm00")), int64(2*imageSize))
	}
	p.RequireIdentical("vm00", "thick")
	p.RequireContent(p.AwaitInSync(), "vm00", imageSize, data)
	p.RequireContent(p.AwaitInSync(), "device", 0, make([]byte, imageSize))
}

func TestManyVolumes(t *testing.T) {
	count := 20
	if *isFullSize {
		count = 400
	}
	p := pairtest.Start(t, 0, 0)
	logDuration := func(description string, run func()) {
		startedAt := time.Now()
		run()
		t.Logf("%d volumes: %s took %v", count, description, time.Since(startedAt).Round(time.Millisecond))
	}
	logDuration("creation", func() {
		for index := range count {
			p.RunCommand(nodeA, 0, "volume", "create", fmt.Sprintf("vm%03d", index), "--size", "100G", "--sparse")
		}
	})
	logDuration("status", func() { p.RunCommand(nodeA, 0, "status") })
	logDuration("a restart", func() { p.RestartNodes(syscall.SIGKILL, nodeB) })
	logDuration("verify run", func() { requireClean(t, p) })
	require.Len(t, p.GetStatus(nodeB).Volumes, count)
}

func TestResyncKeepsUnrelatedImageOfAbsentPeer(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, imageSize)
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	path, data := p.GetImagePath(nodeB, "staged"), pairtest.GenerateData(1, imageSize)
	require.NoError(t, os.WriteFile(path, data, 0o600))
	p.RunCommand(nodeA, 0, "volume", "create", "staged", "--size", "16M", "--sparse")
	p.StartNodes(nodeB)
	p.WaitUntil("status names the image", func() bool {
		return strings.Contains(strings.Join(p.GetStatus(nodeA).Problems, "\n"), path+" exists and holds data")
	})
	requireImage(t, p, path, data)
	require.NoError(t, os.Remove(path))
	requireClean(t, p)
}
