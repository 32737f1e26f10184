package forwarding_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
)

// exchangeServer exchanges the state of the stopped node with that in directory, which may be empty.
func (f fixture) exchangeServer(node block.NodeID, directory string) {
	settings := f.LoadConfig(node)
	for _, path := range []string{
		settings.MetadataDirectory(), settings.VolumeDirectory(), settings.VolatileDirectory(), powerloss.GetDirectory(settings),
	} {
		spare := filepath.Join(directory, filepath.Base(path))
		for _, names := range [][2]string{{path, path + ".moved"}, {spare, path}, {path + ".moved", spare}} {
			if err := os.Rename(names[0], names[1]); !os.IsNotExist(err) {
				require.NoError(f.t, err)
			}
		}
	}
}

// requireNoService waits until the status of node has problem. The node must not serve meanwhile.
func (f fixture) requireNoService(node block.NodeID, problem string) {
	f.t.Helper()
	f.WaitUntil("the status says "+problem, func() bool {
		status := f.GetStatus(node)
		require.Equal(f.t, admin.Secondary, status.Role)
		return strings.Contains(strings.Join(status.Problems, "\n"), problem)
	})
}

// This follows the runbook for replacing a server, and interrupts each step.
func TestServerIsReplacedUnderLoadWithoutLosingItsOnlyGoodCopy(t *testing.T) {
	t.Parallel()
	f, oldServer := fixture{pairtest.Start(t, 3, volumeSize, pairtest.SetModerateTimeouts), t}, pairtest.CreateDirectory(t)
	data := pairtest.GenerateData(1, volumeSize)
	f.WriteVolume(nodeA, "vm02", 0, data)
	f.RestartNodes(syscall.SIGTERM, nodeB)
	f.AwaitProven()
	f.AwaitWriteBack(nodeA)
	f.WriteImage(f.GetImagePath(nodeA, "vm02"), 5*block.Size, pairtest.GenerateData(2, block.Size))
	load := f.startGuests(2, client.VhostUser, "--reconnect")

	verify := f.StartCommand(nodeA, "verify", "run")
	f.RestartNodes(syscall.SIGKILL, nodeB)
	verify.AwaitExitCode()
	f.StartCommand(nodeA, "verify", "run").AwaitExitCode()
	f.AwaitProven()
	reports := f.ListReports(nodeA)
	require.Len(t, reports, 1)
	require.Equal(t, []any{int64(5 * block.Size), nodeA, true}, []any{reports[0].Offset, *reports[0].DamagedNode, reports[0].Repaired})

	f.StopNodes(syscall.SIGKILL, nodeB)
	f.AwaitDegraded(nodeA)
	f.exchangeServer(nodeB, oldServer)
	// The new server's rebuild cannot finish yet.
	require.NoError(t, powerloss.SetFault(f.LoadConfig(nodeB), powerloss.Fault{Kind: powerloss.FullDisk, ImagesOnly: true}))
	countResyncs := func() int { return strings.Count(pairtest.ReadText(f.GetPath(nodeA, "node.log")), "resync started") }
	for _, node := range []block.NodeID{nodeB, nodeA} {
		count := countResyncs()
		f.StartNodes(nodeB)
		f.WaitUntil("a resync has started", func() bool { return countResyncs() > count })
		f.StopNodes(syscall.SIGKILL, node)
	}
	f.requireNoService(nodeB, "empty or partly resynced")
	f.setDiskFault(nodeB, "")
	f.StartNodes(nodeA)
	f.AwaitProven()
	f.finishGuests(load)
	data = append(pairtest.GenerateData(3, block.Size), data[block.Size:]...)
	f.WriteVolume(nodeA, "vm02", 0, data[:block.Size])

	// The record lists both nodes, and the old server has not even rebooted.
	f.KillNodes(nodeA, nodeB)
	f.exchangeServer(nodeB, oldServer)
	f.StartNodes(nodeB)
	f.requireNoService(nodeB, "rolled back or copied")
	f.StopNodes(syscall.SIGKILL, nodeB)
	f.exchangeServer(nodeB, oldServer)
	f.StartNodes(nodeB)
	f.AwaitDegraded(nodeB)
	f.RequireContent(nodeB, "vm02", 0, data)
}
