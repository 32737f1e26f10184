package writelog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitThatWaitsBehindStalledBatchReachesEveryFile(t *testing.T) {
	f := newFixture(t, 1)
	f.commitWrites(1)
	f.RunFor(2 * mirrorPeriod)
	f.appendWrites(1)
	f.RunFor(time.Second) // The background commit starts a generation that goes only to the first file.
	f.host.Disk.SetHung(true)
	f.appendWrites(1)
	f.RunFor(2 * BackgroundCommitInterval)
	f.After(2*mirrorPeriod, func() { f.host.Disk.SetHung(false) })
	f.appendWrites(1)
	require.NoError(t, f.commit(Grouped))
	f.host.PowerOff()
	f.host.Disk.RemoveFile(groupPaths[0])
	f.requireRecovery(4)
}
