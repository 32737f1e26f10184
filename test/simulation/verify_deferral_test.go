package simulation

import (
	"testing"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/pair"
	"twindisk/internal/wire"
)

func TestVerifyDefersToQueuedGuestsWithinAllowance(t *testing.T) {
	// A cycle is planned to take 7,200 s, and may pause for 14.4 s.
	const verifyPeriod, plannedCycle, allowance = 8640 * time.Second, 7200 * time.Second, 14400 * time.Millisecond
	const name, size, writtenSize = "vm00", 64 << 20, 2 << 20
	forEachSeed(t, 2, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = verifyPeriod }
		g := &guests{simulation: s, histories: map[string]history{name: {}}, unflushed: map[string][]*write{}}
		s.setUp(size, name)
		for offset := int64(0); offset < writtenSize; offset += wire.MaxBlockCount * block.Size {
			requireNoError(g.execute(name, &block.Request{Op: block.OpWrite, Offset: offset, Length: wire.MaxBlockCount * block.Size}))
		}
		a := s.nodes[s.record.Primary].attachments[name]
		// measureProgress keeps submitting readCount reads at once, and returns the planned time of what verify covered meanwhile.
		measureProgress := func(duration time.Duration, readCount int) time.Duration {
			before := s.getStatus(s.record.Primary).Verify.CycleDoneBytes
			for end := s.Now() + duration; s.Now() < end; s.RunFor(50 * time.Millisecond) {
				a.Executor.Post(func() {
					for range readCount {
						g.submit(a, &block.Request{Op: block.OpRead, Offset: writtenSize, Length: block.Size}, func() {})
					}
				})
			}
			return plannedCycle / size * time.Duration(s.getStatus(s.record.Primary).Verify.CycleDoneBytes-before)
		}

		progress := measureProgress(10*time.Second, 4)
		require(progress > 7*time.Second, "verify covered %s in 10 s beside guests that do not queue", progress)
		measureProgress(3*time.Second, 20) // The window in progress may end.
		progress = measureProgress(4*time.Second, 20)
		require(progress == 0, "verify covered %s while guests queued", progress)
		progress = measureProgress(5*time.Second, 0)
		require(progress > 0, "verify did not resume after the guests' backlog")
		progress = measureProgress(60*time.Second, 20)
		require(progress > 60*time.Second-allowance, "verify covered %s in 60 s of backlog, with an allowance of %s", progress, allowance)
	})
}
