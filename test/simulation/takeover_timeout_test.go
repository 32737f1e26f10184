package simulation

import (
	"testing"
	"time"

	"twindisk/internal/control/pair"
)

func TestSecondaryWaitsForSlowerPrimaryToSuspendGuests(t *testing.T) {
	const peerTimeout = 2 * time.Second
	for name, restartsSecondary := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, scenarioSeedCount, func(s *simulation) {
				var hosts [2]suspendingHost
				s.configure = func(options *pair.Options) { options.Host = &hosts[options.Self] }
				c := startScenario(s)
				s.configure = func(options *pair.Options) {
					if options.Host = &hosts[options.Self]; options.Self == c.primary {
						options.PeerTimeout, options.TakeoverTimeout, options.HasQuorumHook = peerTimeout, 2*peerTimeout, true
					}
				}
				c.crash(c.primary)
				c.start(c.primary)
				c.RunFor(5 * time.Second)
				require(c.isInSync() && c.record.Primary == c.primary, "the restart has changed the record to %+v", c.record)

				c.isolate(c.primary)
				if restartsSecondary {
					c.crash(c.secondary)
					c.start(c.secondary)
				}
				hasTakenOver := func() bool { return c.record.Primary == c.secondary }
				c.waitUntil(3*peerTimeout, "suspended", func() bool { return hosts[c.primary].isSuspended })
				require(!c.RunUntil(2*peerTimeout, hasTakenOver), "the hook had under %v before the takeover", 2*peerTimeout)
				c.awaitSoleServer(c.secondary, 4*peerTimeout)
				c.requireRecovery()
			})
		})
	}
}
