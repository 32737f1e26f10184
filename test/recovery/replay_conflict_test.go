package recovery

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/campaign/powerloss"
)

func TestCommandLeavesUnexplainedContentWithoutWitness(t *testing.T) {
	p, imagePath, unexplained := startWithUnexplainedContent(t)
	p.StopWitness(syscall.SIGKILL)
	p.RequireRefusal(nodeA, "the image may be newer than the group log", "volume", "complete")
	require.Equal(t, unexplained, p.ReadImage(imagePath, pendingIndex*block.Size, len(unexplained)))
}

// startWithUnexplainedContent returns a rebooted sole node whose image holds neither its payload nor the version before that.
func startWithUnexplainedContent(t *testing.T) (p *filledPair, imagePath string, unexplained []byte) {
	p = startPairWithPayloads(t)
	p.degrade()
	p.writePendingPayload(powerloss.FailingSyncs)
	p.cutPower(nodeA)
	p.setDiskFault(nodeA, "")
	imagePath, unexplained = p.GetImagePath(nodeA, "vm00"), generateBlocks("vm00", pendingIndex, pendingCount, "unexplained")
	p.WriteImage(imagePath, pendingIndex*block.Size, unexplained)
	return p, imagePath, unexplained
}

func TestCommandFailsAtContentThatNoTornWriteBackExplains(t *testing.T) {
	p, imagePath, unexplained := startWithUnexplainedContent(t)
	p.RequireRefusal(nodeA, "damaged or newer than their logged writes", "volume", "complete")
	require.Equal(t, unexplained, p.ReadImage(imagePath, pendingIndex*block.Size, len(unexplained)))
	require.Equal(t, p.expected[pendingIndex*block.Size:][:len(unexplained)], readFiles(t, p.GetPath(nodeA, "metadata/quarantine/*")))
}

func TestCommandCompletesImageOverTornContent(t *testing.T) {
	p, imagePath, unexplained := startWithUnexplainedContent(t)
	for offset := 0; offset < len(unexplained); offset += block.Size {
		copy(unexplained[offset:][:block.SectorSize], p.expected[pendingIndex*block.Size+offset:])
	}
	p.WriteImage(imagePath, pendingIndex*block.Size, unexplained)
	p.RunCommand(nodeA, 0, "volume", "complete")
	require.Equal(t, p.expected[pendingIndex*block.Size:][:len(unexplained)], p.ReadImage(imagePath, pendingIndex*block.Size, len(unexplained)))
	require.Equal(t, unexplained, readFiles(t, p.GetPath(nodeA, "metadata/quarantine/*")))
	p.restartOnHealthyDisk()
	reports := p.ListReports(nodeA)
	require.Len(t, reports, 1)
	require.Equal(t, divergence.Unverified, reports[0].Cause)
	require.EqualValues(t, pendingCount, reports[0].BlockCount)
}
