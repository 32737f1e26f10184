package simulation

import (
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
)

// startUnchecked submits request to the primary without a record in the history, which is kept by sector.
func (c *scenario) startUnchecked(volume string, request *block.Request, done func()) {
	a := c.nodes[c.record.Primary].attachments[volume]
	request.OnDone = func() {
		requireNoError(request.Err)
		a.Device.Release(request)
		done()
	}
	request.OnAdmit = func() {
		if request.Op == block.OpWrite {
			fillStamp(request.Data, 1)
		}
		a.Device.Submit(request)
	}
	a.Executor.Post(func() {
		if a.Device.Admit(request) {
			request.OnAdmit()
		}
	})
}

func TestCrashAfterLargeTrimLeavesLittleToCompare(t *testing.T) {
	const size, requestSize, maxComparedBytes = 16 << 30, 128 << 20, 512 << 20
	runForEachRole(t, func(c *scenario, id block.NodeID) {
		c.createVolume("trimmed", size)
		pendingCount := 0
		for offset := int64(0); offset < size; offset += requestSize {
			pendingCount++
			c.startUnchecked("trimmed", &block.Request{Op: block.OpZero, Offset: offset, Length: requestSize}, func() { pendingCount-- })
		}
		require(c.RunUntil(5*time.Second, func() bool { return pendingCount == 0 }), "%d trims have not ended", pendingCount)
		c.crashAndRestart(id)
		c.requireRecovery()
		comparedBytes := c.getStatus(c.record.Primary).Resync.TotalBytes
		require(comparedBytes <= maxComparedBytes, "the resync covered %d bytes", comparedBytes)
	})
}

// fillVolume creates a volume, and writes and flushes all its blocks.
func (c *scenario) fillVolume(name string, blockCount int64) {
	const requestBlocks = block.MaxChunkSize / block.Size
	c.createVolume(name, blockCount*block.Size)
	for first := int64(0); first < blockCount; first += requestBlocks {
		requireNoError(c.writeBlocks(c.primary, name, first, min(requestBlocks, blockCount-first)))
	}
	requireNoError(c.execute(name, &block.Request{Op: block.OpFlush}))
}

func TestVerifyReadsEqualCopiesOnceInLargeRequests(t *testing.T) {
	const blockCount = 1000
	forEachSeed(t, 2, func(s *simulation) {
		c := &scenario{injector: &injector{guests: startWithIdleGuests(s)}, primary: nodeA}
		c.fillVolume("full", blockCount)
		var readCount, readBytes int
		s.Hosts[nodeB].Disk.OnApply = func(path string, op *store.Op) {
			if path == getImagePath("full") && op.Kind == store.Read {
				require(op.Process != nil, "the loop hashes a read of %d bytes", len(op.Data))
				readCount, readBytes = readCount+1, readBytes+len(op.Data)
			}
		}
		require(len(s.runVerify().Divergences) == 0, "verify reports a divergence")
		require(readCount == 4 && readBytes == blockCount*block.Size, "verify made %d reads of %d bytes", readCount, readBytes)
	})
}

// Equal digests say nothing about the table, and matching tables nothing about the other copy.
func TestVerifyFindsDamageThatOnlyOneCheckShows(t *testing.T) {
	const blockCount, equalIndex, collidingIndex = 300, 70, 299
	const originalStamp, collidingStamp = 80017, 91461 // A birthday search has found them.
	forEachSeed(t, 2, func(s *simulation) {
		c := &scenario{injector: &injector{guests: startWithIdleGuests(s)}, primary: nodeA}
		c.fillVolume("full", blockCount)
		path := getImagePath("full")
		for _, host := range s.Hosts {
			host.Disk.SetBlock(path, equalIndex, make([]byte, block.Size))
		}
		original, colliding := make([]byte, block.Size), make([]byte, block.Size)
		fillStamp(original, originalStamp)
		fillStamp(colliding, collidingStamp)
		c.lastStamp = originalStamp - 1
		requireNoError(c.writeBlocks(c.primary, "full", collidingIndex, 1))
		requireNoError(c.execute("full", &block.Request{Op: block.OpFlush}))
		require(slices.Equal(s.Hosts[nodeB].Disk.GetCurrentBlock(path, collidingIndex), original), "the write has another stamp")
		require(checksum.Compute(colliding) == checksum.Compute(original), "the checksums do not collide")
		s.Hosts[nodeB].Disk.SetBlock(path, collidingIndex, colliding)

		causes := map[int64]divergence.Cause{}
		for _, report := range s.runVerify().Divergences {
			causes[report.FirstBlock] = report.Cause
		}
		require(len(causes) == 2 && causes[equalIndex] == divergence.NoGoodCopy && causes[collidingIndex] == divergence.Undecided, "verify reports %v", causes)
	})
}
