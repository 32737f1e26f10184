package volumes

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// attachRange returns a loop device for imageSize bytes of the file at path, from offset.
func attachRange(t *testing.T, path string, offset int) string {
	output, err := exec.Command("losetup", "--find", "--show", "--offset", fmt.Sprint(offset), "--sizelimit", fmt.Sprint(imageSize), path).CombinedOutput()
	require.NoError(t, err, "%s", output)
	device := strings.TrimSpace(string(output))
	t.Cleanup(func() { require.NoError(t, exec.Command("losetup", "--detach", device).Run()) })
	return device
}

// rejoinWithSecondDevice lets node a create the volume vm with data alone. The promoted node b then creates
// secondName on a device of node a that starts offset bytes after the first one.
func rejoinWithSecondDevice(t *testing.T, data []byte, secondName string, offset int) (p *pairtest.Pair, devices [2]string) {
	path := createFile(t, make([]byte, 2*imageSize))
	devices = [2]string{attachRange(t, path, 0), attachRange(t, path, offset)}
	p = pairtest.Start(t, 0, 0)
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	p.RunCommand(nodeA, 0, "volume", "create", "vm", "--size", fmt.Sprint(imageSize), "--path-a", devices[0])
	p.WriteVolume(nodeA, "vm", 0, data)
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.StartNodes(nodeB)
	p.WaitUntil("the promotion succeeds", func() bool { return p.StartCommand(nodeB, "promote", "--force", "--yes").AwaitExitCode() == 0 })
	p.AwaitDegraded(nodeB)
	p.RunCommand(nodeB, 0, "volume", "create", secondName, "--size", fmt.Sprint(imageSize), "--path-a", devices[1])
	p.StartNodes(nodeA)
	awaitProblem(p, nodeA, "discard-local-writes")
	p.RunCommand(nodeA, 0, "rejoin", "--discard-local-writes", "--yes")
	return p, devices
}

func TestRejoinWaitsForAcceptanceOfDeviceThatOverlapsKeptImage(t *testing.T) {
	t.Parallel()
	data := pairtest.GenerateData(1, imageSize)
	p, devices := rejoinWithSecondDevice(t, data, "vm", imageSize/2)
	awaitProblem(p, nodeA, "only copy of the superseded volume vm")
	requireImage(t, p, devices[0], data)
	p.RunCommand(nodeA, 0, "volume", "accept-image", devices[1])
	p.AwaitInSync()
}

func TestRejoinWaitsForDeletionOfVolumeThatOverlapsKeptImage(t *testing.T) {
	t.Parallel()
	data := pairtest.GenerateData(1, imageSize)
	p, devices := rejoinWithSecondDevice(t, data, "second", imageSize/2)
	awaitProblem(p, nodeA, "only copy of the superseded volume vm")
	p.WaitUntil("the deletion succeeds", func() bool { return p.StartCommand(nodeB, "volume", "delete", "second").AwaitExitCode() == 0 })
	p.AwaitInSync()
	requireImage(t, p, devices[0], data)
}

func TestRejoinUsesDeviceThatIsAdjacentToKeptImage(t *testing.T) {
	t.Parallel()
	data := pairtest.GenerateData(1, imageSize)
	p, devices := rejoinWithSecondDevice(t, data, "vm", imageSize)
	p.AwaitInSync()
	requireImage(t, p, devices[0], data)
}
