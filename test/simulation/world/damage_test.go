package world_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
	"twindisk/internal/platform/transport"
	"twindisk/test/simulation/world"
)

func TestRedirectedWritesSucceed(t *testing.T) {
	_, node := startWorld(1)
	disk := node.process.Host.Disk
	disk.RedirectWrite = func(_ string, index int64) int64 { return []int64{world.DroppedWrite, 5, 2}[index] }
	require.NoError(t, node.execute(t, &store.Op{Kind: store.Write, Data: fillBlocks(7, 3)}))
	require.Equal(t, []int64{2, 5}, disk.ListDataBlocks(imagePath))
}

func TestFileDamage(t *testing.T) {
	w, _ := startWorld(1)
	disk := w.Hosts[block.NodeB].Disk
	disk.SetBlock("one", 0, fillBlocks(1, 1))
	disk.SetBlock("one", 1, fillBlocks(1, 1))
	disk.SetBlock("two", 3, fillBlocks(2, 1))
	snapshot := disk.TakeSnapshot()

	disk.TruncateFile("one", 10)
	require.Equal(t, []int64{0}, disk.ListDataBlocks("one"))
	require.Equal(t, []byte{1, 0}, disk.GetCurrentBlock("one", 0)[9:11])
	disk.ZeroFile("two")
	require.Empty(t, disk.ListDataBlocks("two"))
	require.EqualValues(t, 4*block.Size, disk.GetSize("two"))

	require.True(t, disk.RestoreFile(snapshot, "one"))
	require.False(t, disk.RestoreFile(snapshot, "three"))
	disk.ExchangeFiles("one", "two")
	disk.RemoveFile("one")
	require.Equal(t, []string{"two"}, disk.ListPaths())
	require.Equal(t, []int64{0, 1}, disk.ListDataBlocks("two"))
}

func TestCloneHasOwnDiskAndCannotReachPeer(t *testing.T) {
	w, node := startWorld(1)
	startNode(w, block.NodeB).process.Network().Accept(func(transport.ConnectionHeader, transport.Connection) {})
	host := node.process.Host
	host.Disk.SetBlock(imagePath, 0, fillBlocks(1, 1))
	clone := host.Clone()
	host.Disk.SetBlock(imagePath, 1, fillBlocks(1, 1))
	require.Equal(t, []int64{0}, clone.Disk.ListDataBlocks(imagePath))
	require.NotEqual(t, host.BootID(), clone.BootID())

	var dialErr error
	clone.StartProcess().Network().Dial(transport.ConnectionHeader{}, func(_ transport.Connection, err error) { dialErr = err })
	w.RunFor(2 * time.Second)
	require.Error(t, dialErr)
}
