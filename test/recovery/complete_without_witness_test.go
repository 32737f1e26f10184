package recovery

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/storage/metadata"
	"twindisk/test/campaign/powerloss"
)

const unconfirmedLogMessage = "the image may be newer than the group log"

func TestCommandLeavesConflictOfUnlistedVolumeWithoutWitness(t *testing.T) {
	p, imagePath, unexplained := startWithUnexplainedContent(t)
	p.StopWitness(syscall.SIGKILL)
	for _, suffix := range []string{"", metadata.MirrorSuffix} {
		require.NoError(t, os.Remove(p.GetPath(nodeA, "metadata/catalog"+suffix)))
	}
	p.RequireRefusal(nodeA, unconfirmedLogMessage, "volume", "complete")
	require.Equal(t, unexplained, p.ReadImage(imagePath, pendingIndex*block.Size, len(unexplained)))
}

// The version before the payload may also be a later write, and only the witness can rule that out.
func TestCommandLeavesPreviousVersionUntilWitnessAnswers(t *testing.T) {
	p := startPairWithPayloads(t)
	p.degrade()
	p.writePendingPayload(powerloss.FailingSyncs)
	p.cutPower(nodeA)
	p.setDiskFault(nodeA, "")
	imagePath, previous := p.GetImagePath(nodeA, "vm00"), generateBlocks("vm00", pendingIndex, pendingCount, "cold")
	p.WriteImage(imagePath, pendingIndex*block.Size, previous)

	p.StopWitness(syscall.SIGKILL)
	p.RequireRefusal(nodeA, unconfirmedLogMessage, "volume", "complete")
	require.Equal(t, previous, p.ReadImage(imagePath, pendingIndex*block.Size, len(previous)))

	p.StartWitness()
	p.WaitUntil("the command succeeds once the witness answers", func() bool {
		command := p.StartCommand(nodeA, "volume", "complete")
		exitCode := command.AwaitExitCode()
		if exitCode != 0 { // Only the refusal without a witness may precede the success.
			require.Equal(t, 2, exitCode, command.ErrorOutput.String())
			require.Contains(t, command.ErrorOutput.String(), unconfirmedLogMessage)
			require.Equal(t, previous, p.ReadImage(imagePath, pendingIndex*block.Size, len(previous)))
		}
		return exitCode == 0
	})
	require.Equal(t, p.expected[pendingIndex*block.Size:][:len(previous)], p.ReadImage(imagePath, pendingIndex*block.Size, len(previous)))
}
