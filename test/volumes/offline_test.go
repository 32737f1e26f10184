package volumes

import (
	"net"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/test/pairtest"
)

// offlineCase is a pair with the volumes vm00 and old. The image of old on node a is a file that can be moved away.
type offlineCase struct {
	*pairtest.Pair
	t    *testing.T
	path string
	// content is what the volume old must hold.
	content []byte
}

func startOfflineCase(t *testing.T) *offlineCase {
	t.Parallel()
	c := &offlineCase{t: t, content: pairtest.GenerateData(1, imageSize)}
	c.path, c.Pair = createFile(t, c.content), pairtest.Start(t, 1, imageSize, pairtest.DelayTakeover)
	c.RunCommand(nodeA, 0, "volume", "adopt", "old", "--path-a", c.path)
	return c
}

// writeWithoutFlush leaves node a with writes to old that its image has not synced.
func (c *offlineCase) writeWithoutFlush() {
	const writeSize, writeCount = 8 << 10, 16
	copy(c.content, pairtest.GenerateData(2, writeSize*writeCount))
	disk := c.OpenDisk(nodeA, "old")
	defer disk.Abort()
	for offset := 0; offset < writeSize*writeCount; offset += writeSize {
		require.NoError(c.t, disk.Write(c.t.Context(), int64(offset), c.content[offset:][:writeSize]))
	}
}

// restartWithoutImage kills node a, and requires that it then serves vm00 but not old.
func (c *offlineCase) restartWithoutImage(expectedStates ...admin.State) {
	c.KillNodes(nodeA)
	require.NoError(c.t, os.Rename(c.path, c.path+".moved"))
	c.StartNodes(nodeA)
	c.requireOtherVolumeServed(expectedStates...)
}

func (c *offlineCase) requireOtherVolumeServed(expectedStates ...admin.State) {
	awaitProblem(c.Pair, nodeA, "volume old is offline")
	c.WaitUntil("node a serves in an expected state", func() bool {
		status := c.GetStatus(nodeA)
		return status.Serving && slices.Contains(expectedStates, status.State)
	})
	data := pairtest.GenerateData(3, 1<<20)
	c.WriteVolume(nodeA, "vm00", 0, data)
	c.RequireContent(nodeA, "vm00", 0, data)
	_, err := net.Dial("unix", c.GetPath(nodeA, "vhost/old.sock"))
	require.Error(c.t, err, "the offline volume accepts a guest")
	c.RunCommand(nodeA, 1, "status", "--check")
}

// awaitImage returns the primary once node a has opened the image by itself, and has compared it.
func (c *offlineCase) awaitImage() block.NodeID {
	c.WaitUntil("node a has no problem", func() bool { return len(c.GetStatus(nodeA).Problems) == 0 })
	return c.AwaitProven()
}

// requireRecovery returns the image, and requires that both nodes then hold every write.
func (c *offlineCase) requireRecovery() {
	require.NoError(c.t, os.Rename(c.path+".moved", c.path))
	primary := c.awaitImage()
	c.RequireContent(primary, "old", 0, c.content)
	requireImage(c.t, c.Pair, c.path, c.content)
	requireImage(c.t, c.Pair, c.GetImagePath(nodeB, "old"), c.content)
	c.RunScan(primary, 0, "verify", "run")
}

func TestKilledPrimaryServesItsOtherVolumesAlthoughOfflineImageHasUnsyncedWrites(t *testing.T) {
	c := startOfflineCase(t)
	c.writeWithoutFlush()
	c.restartWithoutImage(admin.Resyncing, admin.InSync) // It is in sync if a checkpoint has preceded the kill.
	c.requireRecovery()
	requireClean(t, c.Pair)
}

func TestPeerServesOfflineVolumeAfterSwitchover(t *testing.T) {
	c := startOfflineCase(t)
	copy(c.content, pairtest.GenerateData(2, 1<<20))
	c.WriteVolume(nodeA, "old", 0, c.content[:1<<20])
	c.restartWithoutImage(admin.InSync)
	c.RunCommand(nodeA, 0, "switchover")
	c.AwaitDegraded(nodeB)
	c.RequireContent(nodeB, "old", 0, c.content)
	copy(c.content, pairtest.GenerateData(4, 4<<10))
	c.WriteVolume(nodeB, "old", 0, c.content[:4<<10])
	c.requireRecovery()
}

func TestPeerThatLacksWritesOfOfflineVolumeIsNotReadmitted(t *testing.T) {
	c := startOfflineCase(t)
	c.StopNodes(syscall.SIGTERM, nodeB)
	c.AwaitDegraded(nodeA)
	c.writeWithoutFlush()
	c.restartWithoutImage(admin.Degraded)
	c.StartNodes(nodeB)
	c.requireOtherVolumeServed(admin.Resyncing)
	require.False(t, c.GetStatus(nodeA).WouldTakeOver)
	c.RequireRefusal(nodeA, "needs an in-sync pair", "switchover")
	c.requireRecovery()
	requireClean(t, c.Pair)
}

func TestPrimaryServesItsOtherVolumesAfterOutageOfBothNodes(t *testing.T) {
	c := startOfflineCase(t)
	c.writeWithoutFlush()
	c.KillNodes(nodeA, nodeB)
	require.NoError(t, os.Rename(c.path, c.path+".moved"))
	require.NoError(t, os.RemoveAll(c.LoadConfig(nodeA).VolatileDirectory()))
	require.NoError(t, os.RemoveAll(c.LoadConfig(nodeB).VolatileDirectory()))
	c.StartNodes(nodeA, nodeB)
	c.requireOtherVolumeServed(admin.Resyncing, admin.InSync) // It is in sync if a checkpoint has preceded the outage.
	c.requireRecovery()
}
