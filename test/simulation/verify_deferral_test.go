package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

func TestVerifyYieldsToSlowedGuestsWithinAllowance(t *testing.T) {
	// A cycle is planned to take 7,200 s, and may pause for 14.4 s.
	const verifyPeriod, plannedCycle, allowance = 8640 * time.Second, 7200 * time.Second, 14400 * time.Millisecond
	const name, size, writtenSize = "vm00", 2 << 30, 32 << 20
	forEachSeed(t, 2, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = verifyPeriod }
		g := &guests{simulation: s, histories: map[string]history{name: {}}, unflushed: map[string][]*write{}}
		s.setUp(size, name)
		for offset := int64(0); offset < writtenSize; offset += wire.MaxBlockCount * block.Size {
			requireNoError(g.execute(name, &block.Request{Op: block.OpWrite, Offset: offset, Length: wire.MaxBlockCount * block.Size}))
		}
		a := s.nodes[s.record.Primary].attachments[name]
		// A chunk takes chunkTime, which is about half of the time that the plan has for it.
		const chunkTime = 200 * time.Millisecond
		s.Hosts[s.record.Primary.Peer()].Disk.Faults.ExtraDelay = world.Delay{Min: chunkTime, Max: chunkTime}
		disk, slowsGuests := s.Hosts[s.record.Primary].Disk, false
		usualDelay := world.Delay{Min: 40 * time.Millisecond, Max: 40 * time.Millisecond} // It hides the disk's random delays.
		disk.Faults.ExtraDelay = usualDelay
		disk.OnApply = func(path string, op *store.Op) {
			if slowsGuests && path == getImagePath(name) && len(op.Data) > block.Size {
				disk.Faults.ExtraDelay = world.Delay{Min: 2 * usualDelay.Min, Max: 2 * usualDelay.Max}
				s.After(chunkTime, func() { disk.Faults.ExtraDelay = usualDelay })
			}
		}
		// measureProgress keeps a guest reading, and returns the planned time of what verify covered meanwhile.
		measureProgress := func(duration time.Duration) time.Duration {
			before := s.getStatus(s.record.Primary).Verify.CycleDoneBytes
			for end := s.Now() + duration; s.Now() < end; s.RunFor(10 * time.Millisecond) {
				a.Executor.Post(func() {
					g.submit(a, &block.Request{Op: block.OpRead, Offset: size/2 + s.Random.Int64N(1000)*block.Size, Length: block.Size}, func() {})
				})
			}
			return time.Duration(float64(plannedCycle) / size * float64(s.getStatus(s.record.Primary).Verify.CycleDoneBytes-before))
		}

		measureProgress(10 * time.Second)
		progress := measureProgress(20 * time.Second)
		require(progress > 17*time.Second, "verify covered %s in 20 s beside guests that it does not slow", progress)
		slowsGuests = true
		progress = measureProgress(20 * time.Second)
		require(progress < 15*time.Second, "verify covered %s in 20 s although it slowed the guests", progress)
		progress += measureProgress(60 * time.Second)
		require(progress > 77*time.Second-allowance, "verify covered %s in 80 s, with an allowance of %s", progress, allowance)
	})
}
