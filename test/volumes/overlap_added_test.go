package volumes

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// addTwoVolumesOnPeer creates the volumes one and two while node b is stopped, and starts it. Their devices on b overlap by half.
func addTwoVolumesOnPeer(t *testing.T, volumeSize int) *pairtest.Pair {
	path := createFile(t, make([]byte, 2*imageSize))
	devices := [2]string{attachRange(t, path, 0), attachRange(t, path, imageSize/2)}
	p := pairtest.Start(t, 0, 0)
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	for index, name := range []string{"one", "two"} {
		p.RunCommand(nodeA, 0, "volume", "create", name, "--size", fmt.Sprint(volumeSize), "--path-b", devices[index])
	}
	p.StartNodes(nodeB)
	return p
}

func TestPeerRefusesTwoAddedVolumesThatOverlap(t *testing.T) {
	t.Parallel()
	p := addTwoVolumesOnPeer(t, imageSize)
	awaitProblem(p, nodeB, "in use by volume one")
	p.WaitUntil("the deletion succeeds", func() bool { return p.StartCommand(nodeA, "volume", "delete", "two").AwaitExitCode() == 0 })
	p.AwaitInSync()
}

func TestVolumesMayShareUnusedBytesButNotGrowIntoOverlap(t *testing.T) {
	t.Parallel()
	p := addTwoVolumesOnPeer(t, imageSize/2)
	p.AwaitInSync()
	require.NotZero(t, p.StartCommand(nodeA, "volume", "resize", "one", "--size", fmt.Sprint(imageSize)).AwaitExitCode())
	p.AwaitInSync()
}

func TestRejoinCreatesNoVolumeThatOverlapsLiveOne(t *testing.T) {
	t.Parallel()
	path := createFile(t, make([]byte, 2*imageSize))
	devices := [2]string{attachRange(t, path, 0), attachRange(t, path, imageSize/2)}
	p := pairtest.Start(t, 0, 0)
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	p.RunCommand(nodeA, 0, "volume", "create", "returning", "--size", fmt.Sprint(imageSize), "--path-b", devices[0])
	p.WriteVolume(nodeA, "returning", 0, pairtest.GenerateData(2, imageSize))
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.StartNodes(nodeB)
	p.WaitUntil("the promotion succeeds", func() bool { return p.StartCommand(nodeB, "promote", "--force", "--yes").AwaitExitCode() == 0 })
	p.AwaitDegraded(nodeB)
	p.RunCommand(nodeB, 0, "volume", "create", "live", "--size", fmt.Sprint(imageSize), "--path-b", devices[1])
	data := pairtest.GenerateData(1, imageSize)
	p.WriteVolume(nodeB, "live", 0, data)
	p.StartNodes(nodeA)
	awaitProblem(p, nodeA, "discard-local-writes")
	p.RunCommand(nodeA, 0, "rejoin", "--discard-local-writes", "--yes")
	p.AwaitInSync()
	p.RequireContent(nodeB, "live", 0, data)
}
