package simulation

import (
	"testing"
	"time"
)

// The secondary's backup has the flushed write and its checkpoint. Its run directory is newer than that backup.
func TestLaterBackupOfPeerExposesRestoreOfRebootedNode(t *testing.T) {
	runChecked(t, 8, func(r *checkedRun) {
		r.isIdle = true
		earlierBackup := r.takeBackup(r.primary)
		r.writeAndFlush(r.coldBlocks[0])
		r.RunFor(commitTime)
		r.cutBothPower()
		laterBackup := r.takeBackup(r.secondary)
		r.start(r.secondary)
		r.RunFor(time.Second)
		r.stopAndWait(r.secondary)
		r.restoreStore(r.secondary, laterBackup)
		r.restoreStore(r.primary, earlierBackup)
		r.start(nodeA)
		r.start(nodeB)
		require(!r.runUntilInSync(operatorDelay), "the pair is in sync without the flushed write to block %d", r.coldBlocks[0])
	})
}
