package volumes

import (
	"os/exec"
	"testing"

	"twindisk/internal/control/admin"

	"github.com/stretchr/testify/require"
)

func TestOfflineVolumeOfRunningVMIsNotDeleted(t *testing.T) {
	c := startOfflineCase(t)
	hypervisor := exec.CommandContext(t.Context(), "qemu-storage-daemon", "--blockdev",
		"driver=nbd,node-name=disk,server.type=unix,export=old,reconnect-delay=600,server.path="+c.GetPath(nodeA, "nbd.sock"))
	require.NoError(t, hypervisor.Start())
	c.WaitUntil("the hypervisor attaches", func() bool { return findVolume(c.Pair, nodeA, "old").Attached })
	c.restartWithoutImage()
	c.requireOtherVolumeServed(admin.InSync)
	c.RequireRefusal(nodeA, "is attached to the VM", "volume", "delete", "old")
	require.True(t, findVolume(c.Pair, nodeA, "old").Attached)

	require.NoError(t, hypervisor.Process.Kill())
	require.Error(t, hypervisor.Wait())
	require.False(t, findVolume(c.Pair, nodeA, "old").Attached)
	c.RunCommand(nodeA, 0, "volume", "delete", "old")
}
