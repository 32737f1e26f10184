package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/platform/store"
)

func TestSwitchoverDoesNotWaitForTheEndOfAScan(t *testing.T) {
	const dataBytes, readDuration = 32 << 20, 100 * time.Millisecond // The scan takes 25 s.
	forEachSeed(t, 4, func(s *simulation) {
		c := &scenario{injector: &injector{guests: newGuests(s)}}
		c.isStopped = true
		s.setUp(dataBytes, volumeNames[0])
		for offset := int64(0); offset < dataBytes; offset += block.MaxChunkSize {
			requireNoError(c.writeBlocks(nodeA, volumeNames[0], offset/block.Size, block.MaxChunkSize/block.Size))
		}
		c.RunFor(2 * time.Second)
		for _, host := range s.Hosts {
			var idleAt time.Duration
			host.Disk.GetExtraDelay = func(_ string, op *store.Op) time.Duration {
				if op.Kind != store.Read {
					return 0
				}
				idleAt = max(idleAt, s.Now()) + readDuration*time.Duration(len(op.Data))/block.MaxChunkSize
				return idleAt - s.Now()
			}
		}
		isScanning, primary := true, s.nodes[nodeA]
		primary.run(func(t *task.Task) error {
			_, err := primary.pair.RunVerify(t, admin.Scope{}, admin.Operation{})
			return err
		}, func(error) { isScanning = false })
		c.RunFor(2 * time.Second)
		require(isScanning, "the scan has ended before the switchover")
		requireNoError(c.executeSwitchover(nodeA))
	})
}
