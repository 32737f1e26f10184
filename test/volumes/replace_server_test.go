package volumes

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// The test follows "Replace a server" in docs/runbooks/disks.md, and kills the new server once.
func TestReplacedServerSuppliesItsGoodBlockAndNeverServesAgain(t *testing.T) {
	t.Parallel()
	p, data := pairtest.Start(t, 2, imageSize), pairtest.GenerateData(1, imageSize)
	moveState := func(fromSuffix, toSuffix string) {
		for _, name := range []string{"metadata", "volumes"} {
			require.NoError(t, os.Rename(p.GetPath(nodeB, name+fromSuffix), p.GetPath(nodeB, name+toSuffix)))
		}
		p.LosePower(0, nodeB)
	}
	p.WriteVolume(nodeA, "vm01", 0, data)
	p.AwaitWriteBack(nodeA, nodeB)
	p.WriteImage(p.GetImagePath(nodeA, "vm01"), 0, pairtest.GenerateData(2, 4096))
	stopLoad := p.StartLoad(1)
	p.StartCommand(nodeA, "verify", "run").AwaitExitCode()

	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	moveState("", ".old")
	p.StartNodes(nodeB)
	p.WaitUntil("the copy has started", func() bool { return p.GetStatus(nodeA).Resync.CopiedBytes > 0 })
	p.RestartNodes(syscall.SIGKILL, nodeB)
	stopLoad()
	p.RequireIdentical("vm00", "vm01")
	p.RequireContent(nodeA, "vm01", 0, data)

	p.KillNodes(nodeA, nodeB)
	moveState("", ".new")
	moveState(".old", "")
	p.StartNodes(nodeB)
	p.WaitUntil("the old server has read the witness", func() bool {
		status := p.GetStatus(nodeB)
		require.False(t, status.Serving)
		return strings.Contains(strings.Join(status.Problems, "\n"), "may lack writes that it once held")
	})
}
