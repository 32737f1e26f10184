package volumes

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/divergence"
	"twindisk/test/verify/pairtest"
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
			require.Equal(t, divergence.OldDisk, p.ListReports(primary)[0].Cause)
		})
	}
}
