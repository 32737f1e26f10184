package simulation

import (
	"testing"
	"time"

	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
)

// The daemon prefaults its heap in PrepareRejoin, which would delay each write that it mirrors meanwhile.
func TestOnlyAnExcludedNodePreparesBeforeItMirrors(t *testing.T) {
	forEachSeed(t, 2, func(s *simulation) {
		var callCount int
		configure := s.configure
		s.configure = func(options *pair.Options) {
			configure(options)
			options.PrepareRejoin = func() { callCount++ }
		}
		c := startScenario(s)
		callCount = 0
		c.crashAndRestart(c.primary)
		c.awaitInSync()
		require(callCount == 0, "the guests of a restarted primary have waited for %d preparations", callCount)

		c.writeWithoutSecondary()
		c.RunFor(time.Second)
		c.Hosts[c.secondary].Disk.OnApply = func(path string, op *store.Op) {
			require(path != coldPath || op.Kind != store.Write || callCount > 0, "a write has preceded the preparation")
		}
		c.start(c.secondary)
		c.awaitInSync()
		require(callCount == 1, "expected 1 preparation, got %d", callCount)
	})
}
