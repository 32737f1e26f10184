package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// The primary can read neither its image nor its checksums, and the secondary's metadata is older than the block's last write.
// No readable checksum shows that the secondary's copy is that write's, so the read must fail whether it is or not.
func TestReadFailsWithUnreadableChecksumsBesideRestoredPeer(t *testing.T) {
	for name, restoresImages := range map[string]bool{"metadata": false, "store": true} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 2, func(s *simulation) {
				r := startRunWithoutChecksumCache(s)
				r.isIdle = true
				r.RunFor(settleTime)
				backup := r.takeBackup(r.secondary)
				r.writeAndFlush(faultyBlock)
				r.RunFor(10 * time.Second)
				r.Witness.SetDown(true) // The secondary stays listed.
				r.stopAndWait(r.secondary)
				if restoresImages {
					r.restoreStore(r.secondary, backup)
				} else {
					r.restoreMetadata(r.secondary, backup)
				}
				r.failReads(r.primary, "", 1, 20*time.Second)
				r.start(r.secondary)
				r.RunFor(time.Second)
				r.Witness.SetDown(false)
				r.RunFor(5 * time.Second)
				err := r.execute(volumeNames[0], &block.Request{Op: block.OpRead, Offset: faultyBlock * block.Size, Length: block.Size})
				require(err != nil, "block %d was served without a readable checksum of its last write", faultyBlock)
				r.RunFor(20 * time.Second)
				r.requireCorrectOutcome()
			})
		})
	}
}
