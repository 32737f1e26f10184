package simulation

import (
	"encoding/binary"
	"fmt"
	"testing"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
)

// TestSecondaryKeepsEpochOrder checks that no write overtakes an earlier flush.
// Guests keep 10,000 writes outstanding, with
// flushes among them, and the secondary loses power at a seeded point. Its disk keeps
// a random subset of the unsynced writes.
func TestSecondaryKeepsEpochOrder(t *testing.T) {
	const volumeCount, outstandingCount, latestCrash = 4, 10_000, 1500
	const writesPerVolume = (outstandingCount + latestCrash) / volumeCount
	forEachSeed(t, 1000, func(s *simulation) {
		var names []string
		for index := range volumeCount {
			names = append(names, fmt.Sprintf("vm%02d", index))
		}
		s.setUp(writesPerVolume*block.Size, names...)
		// Write number i of a volume fills block i with its epoch's number.
		epochs := map[string][]uint64{}
		for _, name := range names {
			for epoch := uint64(1); len(epochs[name]) < writesPerVolume; {
				if epochs[name] = append(epochs[name], epoch); s.DrawBool(1.0 / 32) {
					epoch++
				}
			}
			a := s.nodes[nodeA].attachments[name]
			a.Executor.Post(func() { submitEpochs(a.Device, epochs[name]) })
		}
		secondary, remaining := s.Hosts[nodeB], 1+s.Random.IntN(latestCrash)
		secondary.Disk.OnApply = func(_ string, op *store.Op) {
			if op.Kind == store.Write {
				remaining--
			}
		}
		require(s.RunUntil(recoveryTimeout, func() bool { return remaining <= 0 }), "the writes stalled")
		secondary.PowerOff()
		for _, name := range names {
			var incompleteEpoch uint64
			for index, epoch := range epochs[name] {
				content := secondary.Disk.GetCurrentBlock(getImagePath(name), int64(index))
				isWhole, isPresent := true, false
				for sector := 0; sector < block.Size; sector += block.SectorSize {
					hasSector := binary.LittleEndian.Uint64(content[sector:]) == epoch
					isWhole, isPresent = isWhole && hasSector, isPresent || hasSector
				}
				if isPresent && incompleteEpoch != 0 && epoch > incompleteEpoch {
					require(false, "%s holds write %d of epoch %d, but not all of epoch %d", name, index, epoch, incompleteEpoch)
				}
				if !isWhole && incompleteEpoch == 0 {
					incompleteEpoch = epoch
				}
			}
		}
	})
}

// submitEpochs submits the writes, with a flush between epochs, as fast as the device admits them.
func submitEpochs(device block.Device, epochs []uint64) {
	index, flushedEpoch := 0, uint64(0)
	var submitQueued func()
	submitQueued = func() {
		for index < len(epochs) {
			epoch := epochs[index]
			request := &block.Request{Op: block.OpWrite, Offset: int64(index) * block.Size, Length: block.Size}
			if epoch-1 > flushedEpoch {
				request, flushedEpoch = &block.Request{Op: block.OpFlush}, epoch-1
			} else {
				index++
			}
			submit := func() {
				if request.Op == block.OpWrite {
					fillStamp(request.Data, epoch)
				}
				device.Submit(request)
			}
			request.OnDone = func() { device.Release(request) }
			request.OnAdmit = func() { submit(); submitQueued() }
			if !device.Admit(request) {
				return
			}
			submit()
		}
	}
	submitQueued()
}
