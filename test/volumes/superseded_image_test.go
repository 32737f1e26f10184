package volumes

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

func TestRejoinKeepsImageBehindAnotherPath(t *testing.T) {
	t.Parallel()
	p, data, path := pairtest.Start(t, 0, 0), pairtest.GenerateData(1, imageSize), createFile(t, nil)
	require.NoError(t, os.Symlink(path, path+".alias"))
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	p.RunCommand(nodeA, 0, "volume", "create", "vm", "--size", fmt.Sprint(imageSize), "--path-a", path)
	p.WriteVolume(nodeA, "vm", 0, data)
	p.StopNodes(syscall.SIGKILL, nodeA)
	p.StartNodes(nodeB)
	p.WaitUntil("the promotion succeeds", func() bool { return p.StartCommand(nodeB, "promote", "--force", "--yes").AwaitExitCode() == 0 })
	p.RunCommand(nodeB, 0, "volume", "create", "vm", "--size", fmt.Sprint(imageSize), "--path-a", path+".alias")
	p.StartNodes(nodeA)
	awaitProblem(p, nodeA, "discard-local-writes")
	p.RunCommand(nodeA, 0, "rejoin", "--discard-local-writes", "--yes")
	p.AwaitInSync()
	requireImage(t, p, path, data)
	p.RequireIdentical("vm")
}
