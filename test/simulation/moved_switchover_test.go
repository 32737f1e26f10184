package simulation

import (
	"testing"
	"time"

	"twindisk/internal/control/pair"
)

// The swap that records the new address and the handover both wait for the lease of the restarted primary.
func TestSwitchoverSucceedsRightAfterAChangeOfAddress(t *testing.T) {
	forEachSeed(t, 50, func(s *simulation) {
		c := startScenario(s)
		c.RunFor(2 * time.Second)
		c.stopAndWait(c.primary, c.secondary)
		s.configure = func(options *pair.Options) { options.PeerAddress = "moved" }
		c.start(c.primary)
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "ready to fail over", func() bool { return c.isInSync() && c.getStatus(c.primary).CanFailOver })
		requireNoError(c.executeSwitchover(c.primary))
	})
}
