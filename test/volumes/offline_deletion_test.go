package volumes

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/test/pairtest"
)

// startHypervisor returns once a QEMU has opened the volume old on node. Status shows the attachment before the
// handshake has ended, and QEMU exits if its first handshake fails. It writes its PID file after that.
func (c *offlineCase) startHypervisor(node block.NodeID) (kill func()) {
	pidPath := filepath.Join(c.Directory, "hypervisor")
	hypervisor := exec.CommandContext(c.t.Context(), "qemu-storage-daemon", "--pidfile", pidPath, "--blockdev",
		"driver=nbd,node-name=disk,server.type=unix,export=old,reconnect-delay=600,server.path="+c.GetPath(node, "nbd.sock"))
	require.NoError(c.t, hypervisor.Start())
	c.WaitUntil("the hypervisor has opened its disk", func() bool { return pairtest.ReadText(pidPath) != "" })
	require.True(c.t, findVolume(c.Pair, node, "old").Attached)
	return func() {
		require.NoError(c.t, hypervisor.Process.Kill())
		require.EqualError(c.t, hypervisor.Wait(), "signal: killed")
	}
}

func (c *offlineCase) deleteOnceReleased() {
	c.WaitUntil("the volume is released", func() bool { return !findVolume(c.Pair, nodeA, "old").Attached })
	c.RunCommand(nodeA, 0, "volume", "delete", "old")
}

func TestOfflineVolumeOfRunningVMIsNotDeleted(t *testing.T) {
	c := startOfflineCase(t)
	killHypervisor := c.startHypervisor(nodeA)
	c.restartWithoutImage(admin.Resyncing, admin.InSync)
	c.RequireRefusal(nodeA, "is attached to the VM", "volume", "delete", "old")
	require.True(t, findVolume(c.Pair, nodeA, "old").Attached)

	killHypervisor()
	c.deleteOnceReleased()
}

func TestOfflineVolumeOfVMOnTheSecondaryIsNotDeleted(t *testing.T) {
	c := startOfflineCase(t)
	c.MakePrimary(nodeB)
	killHypervisor := c.startHypervisor(nodeB)
	c.MakePrimary(nodeA)
	c.KillNodes(nodeB)
	c.AwaitDegraded(nodeA)
	c.restartWithoutImage(admin.Degraded)
	c.RequireRefusal(nodeA, "a client of the other node", "volume", "delete", "old") // Node b has yet to report.

	c.StartNodes(nodeB)
	c.WaitUntil("node b has reported its clients", func() bool {
		_, err := c.GetService(nodeB).AttachVolume(t.Context(), "vm00")
		return err == nil
	})
	c.RequireRefusal(nodeA, "a client of the other node", "volume", "delete", "old")
	require.True(t, findVolume(c.Pair, nodeA, "old").Attached)

	killHypervisor()
	c.deleteOnceReleased()
}
