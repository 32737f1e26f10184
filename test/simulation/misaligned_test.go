package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// listStream returns consecutive writes of length bytes.
func listStream(offset, length int64, count int) (requests []*block.Request) {
	for index := range int64(count) {
		requests = append(requests, &block.Request{Op: block.OpWrite, Offset: offset + index*length, Length: length})
	}
	return requests
}

// executeTogether submits requests to the primary in one turn, and returns the time until the last reply.
func (g *guests) executeTogether(requests []*block.Request) time.Duration {
	a, remaining, startedAt := g.nodes[g.record.Primary].attachments[volumeNames[0]], len(requests), g.Now()
	a.Executor.Post(func() {
		for _, request := range requests {
			g.submit(a, request, func() { remaining-- })
		}
	})
	require(g.RunUntil(recoveryTimeout, func() bool { return remaining == 0 }), "%d requests were never answered", remaining)
	return g.Now() - startedAt
}

// submitRandomStream starts consecutive writes across a hot area, with random boundaries, gaps and FUA flags.
func (g *guests) submitRandomStream(a *attachment) {
	const areaSize = areaBlocks * block.Size
	area := areaOffsets[g.requestRandom.IntN(len(areaOffsets))]
	var submitFrom func(offset int64)
	submitFrom = func(offset int64) {
		for offset < areaSize && !a.isClosed && !g.isStopped && !g.isIdle {
			length := min(areaSize-offset, (1+g.requestRandom.Int64N(14))*block.SectorSize)
			request := &block.Request{Op: block.OpWrite, Offset: area + offset, Length: length, FUA: g.requestRandom.Float64() < 0.1}
			if !g.isReadOnly(a.Name, request) {
				g.submit(a, request, func() {})
			}
			if offset += length; g.requestRandom.Float64() < 0.2 {
				a.Executor.After(time.Duration(g.requestRandom.Int64N(int64(time.Millisecond))), func() { submitFrom(offset) })
				return
			} else if g.requestRandom.Float64() < 0.2 {
				g.submitRandom(a, func() {})
			}
		}
	}
	submitFrom(g.requestRandom.Int64N(8) * block.SectorSize)
}

func startIdleGuests(s *simulation) *guests {
	g := startGuests(s)
	g.isIdle = true
	g.RunFor(time.Second)
	return g
}

func TestMisalignedStreamRunsConcurrently(t *testing.T) {
	const depth, roundCount, offset = 32, 10, 1 << 20
	forEachSeed(t, 20, func(s *simulation) {
		g := startIdleGuests(s)
		var aligned, misaligned time.Duration
		for range roundCount {
			aligned += g.executeTogether(listStream(offset, block.Size, depth))
			misaligned += g.executeTogether(listStream(offset+block.SectorSize, block.Size, depth))
		}
		require(misaligned < 3*aligned, "misaligned writes took %s, and aligned ones %s", misaligned, aligned)
		g.requireReadable(volumeNames[0], offset, depth*block.Size)
		g.requireReadable(volumeNames[0], offset+depth*block.Size, block.Size)
	})
}

// The guests check each acknowledgement against both disks, and each read against the history.
func TestMisalignedStreamsBesideOtherRequests(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		g := startGuests(s)
		a := g.nodes[g.record.Primary].attachments[volumeNames[0]]
		for range 100 {
			a.Executor.Post(func() { g.submitRandomStream(a) })
			g.RunFor(time.Duration(g.Random.Int64N(int64(10 * time.Millisecond))))
		}
		g.checkFinalState()
		require(g.errorCount == 0, "%d requests failed", g.errorCount)
	})
}

func TestLostBlockFailsOnlyTheWriteThatTouchesIt(t *testing.T) {
	const writeCount = 4
	forEachSeed(t, 20, func(s *simulation) {
		g := startIdleGuests(s)
		const offset = 1 << 20
		g.executeTogether(listStream(offset, block.Size, writeCount+1))
		requireNoError(g.execute(volumeNames[0], &block.Request{Op: block.OpFlush}))
		for _, host := range g.Hosts {
			host.Disk.DamageBlock(getImagePath(volumeNames[0]), offset/block.Size+writeCount)
		}
		requests := listStream(offset+block.SectorSize, block.Size, writeCount)
		g.executeTogether(requests)
		for index, request := range requests {
			require((request.Err != nil) == (index == writeCount-1), "write %d of %d ends with %v", index, writeCount, request.Err)
		}
		g.requireReadable(volumeNames[0], offset, writeCount*block.Size)
	})
}
