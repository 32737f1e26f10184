package verify

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func TestAcceptedLossIsWarningUntilAcknowledgedAndNeverRepaired(t *testing.T) {
	t.Parallel()
	for name, isAlone := range map[string]bool{"in sync": false, "alone": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, 1, volumeSize)
			writeData(p)
			repair := []string{"repair", "vm00", "--offset", "4K", "--length", "4K", "--source"}
			if isAlone {
				p.StopNodes(syscall.SIGTERM, nodeB)
				p.AwaitDegraded(nodeA)
				p.RequireRefusal(nodeA, "requires a connection", append(repair, "a")...)
				p.RequireRefusal(nodeA, "only node a can be the source", append(repair, "b", "--accept-loss")...)
			}
			damageBlocks(p, nodeA, 1, 1)
			damageBlocks(p, nodeB, 1, 1)
			chosen := p.ReadImage(p.GetImagePath(nodeA, "vm00"), block.Size, block.Size)
			requireReadFailure(t, p, nodeA, 1)
			require.Regexp(t, `accepted-loss +unknown +no, accepted`, string(p.RunCommand(nodeA, 0, append(repair, "a", "--accept-loss")...)))
			p.RequireContent(nodeA, "vm00", block.Size, chosen)
			if isAlone {
				p.StartNodes(nodeB)
			}
			p.AwaitInSync()
			requireFindings(t, p, nodeA)
			p.RequireIdentical("vm00")

			for _, node := range pairtest.Nodes {
				p.WaitUntil("the status check succeeds", func() bool { return p.StartCommand(node, "status", "--check").AwaitExitCode() == 0 })
				require.Contains(t, formatReports(p.ListReports(node)), "1+1 accepted-loss ? open")
				require.Contains(t, strings.Join(p.GetStatus(node).Warnings, "\n"), "ranges hold accepted content")
			}
			p.RunCommand(nodeA, 0, "acknowledge")
			for _, node := range pairtest.Nodes {
				p.WaitUntil("the warning has ended", func() bool { return len(p.GetStatus(node).Warnings) == 0 })
			}
		})
	}
}
