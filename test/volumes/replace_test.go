package volumes

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/pairtest"
)

// A named device can be replaced while the metadata, on another disk, stays.
func TestBlankDeviceIsResyncedBeforeItCounts(t *testing.T) {
	t.Parallel()
	for _, node := range pairtest.Nodes {
		t.Run(fmt.Sprint("node ", node), func(t *testing.T) {
			t.Parallel()
			data := pairtest.GenerateData(1, imageSize)
			paths := [2]string{createFile(t, data), createFile(t, data)}
			p := pairtest.Start(t, 0, 0)
			p.RunCommand(nodeA, 0, "volume", "adopt", "device", "--path-a", paths[nodeA], "--path-b", paths[nodeB])
			p.StopNodes(syscall.SIGTERM, node)
			p.AwaitDegraded(node.Peer())
			p.WriteImage(paths[node], 0, make([]byte, imageSize))
			p.StartNodes(node)
			primary := p.AwaitInSync()
			requireImage(t, p, paths[node], data)
			p.WaitUntil("the device is reported", func() bool { return len(p.ListReports(primary)) > 0 })
			require.Equal(t, divergence.ChecksumMismatch, p.ListReports(primary)[0].Cause)
		})
	}
}

// The restored device matches nearly all of its checksums. After a crash only the peer has those of the latest writes.
func TestRestoredDeviceIsResyncedBeforeItCounts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		signal       syscall.Signal
		stoppedNodes []block.NodeID
	}{
		"crashed secondary": {syscall.SIGKILL, []block.NodeID{nodeB}},
		"crashed primary":   {syscall.SIGKILL, []block.NodeID{nodeA}},
		"stopped secondary": {syscall.SIGTERM, []block.NodeID{nodeB}},
		"stopped pair":      {syscall.SIGTERM, []block.NodeID{nodeA, nodeB}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backup, restoredNode := pairtest.GenerateData(1, imageSize), test.stoppedNodes[0]
			paths := [2]string{createFile(t, backup), createFile(t, backup)}
			p := pairtest.Start(t, 0, 0)
			p.RunCommand(nodeA, 0, "volume", "adopt", "device", "--path-a", paths[nodeA], "--path-b", paths[nodeB])
			// A clean stop stores that the adoption has left no block dirty.
			primary := p.RestartNodes(syscall.SIGTERM, pairtest.Nodes...)
			if primary != nodeA {
				p.RunCommand(primary, 0, "switchover")
			}
			const offset, length = 5<<20 + 256<<10, 16 << 10
			expected := slices.Clone(backup)
			copy(expected[offset:], pairtest.GenerateData(2, length))
			p.WriteVolume(nodeA, "device", offset, expected[offset:][:length])
			// A switchover makes the checkpoints after which the write is no longer in doubt.
			for range 2 {
				p.RunCommand(p.AwaitInSync(), 0, "switchover")
			}
			p.AwaitInSync()
			p.StopNodes(test.signal, test.stoppedNodes...)
			p.WriteImage(paths[restoredNode], 0, backup)
			p.StartNodes(test.stoppedNodes...)
			primary = p.AwaitInSync()
			requireImage(t, p, paths[restoredNode], expected)
			p.WaitUntil("the device is reported", func() bool { return len(p.ListReports(primary)) > 0 })
			require.Equal(t, divergence.ChecksumMismatch, p.ListReports(primary)[0].Cause)
		})
	}
}

// The node goes on writing to the open file, so the file at the path falls behind.
func TestImageReplacedByRenameIsReportedAndResynced(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, imageSize)
	path := p.GetImagePath(nodeB, "vm00")
	require.NoError(t, os.WriteFile(path+".new", make([]byte, imageSize), 0o600))
	require.NoError(t, os.Rename(path+".new", path))
	p.WriteVolume(nodeA, "vm00", 0, pairtest.GenerateData(1, 1<<20))
	p.WaitUntil("status names the image", func() bool {
		return strings.Contains(strings.Join(p.GetStatus(nodeB).Problems, "\n"), path+" was removed or replaced")
	})
	p.RestartNodes(syscall.SIGTERM, nodeB)
	p.RequireIdentical("vm00")
	p.RestartNodes(syscall.SIGTERM, nodeB)
	require.Equal(t, 1, strings.Count(pairtest.ReadText(p.GetPath(nodeB, "node.log")), "disk is outdated"))
}
