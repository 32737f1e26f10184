package simulation

import (
	"testing"
	"time"

	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
)

// suspendingHost is a pair.Host whose hook takes no time.
type suspendingHost struct{ isSuspended bool }

func (*suspendingHost) DescribeHost() admin.Host   { return admin.Host{} }
func (h *suspendingHost) SetQuorum(hasQuorum bool) { h.isSuspended = !hasQuorum }
func (h *suspendingHost) AreGuestsSuspended() bool { return h.isSuspended }

func runWithHosts(t *testing.T, script func(c *scenario, primaryHost *suspendingHost)) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		var hosts [2]suspendingHost
		s.configure = func(options *pair.Options) { options.Host = &hosts[options.Self] }
		c := startScenario(s)
		require(!hosts[c.primary].isSuspended, "the guests of a healthy primary are suspended")
		script(c, &hosts[c.primary])
	})
}

func TestIsolatedPrimarySuspendsGuestsBeforeTakeover(t *testing.T) {
	runWithHosts(t, func(c *scenario, primaryHost *suspendingHost) {
		c.isolate(c.primary)
		c.waitUntil(2*time.Second, "suspended", func() bool { return primaryHost.isSuspended })
		require(!c.RunUntil(time.Second, func() bool { return c.record.Primary == c.secondary }), "the hook had under 1 s before the takeover")
		c.awaitSoleServer(c.secondary, 5*time.Second)
		require(primaryHost.isSuspended, "the guests of the isolated node were resumed")
		c.requireRecovery()
	})
}

func TestSuspendedGuestsOutlastLossOfQuorum(t *testing.T) {
	runWithHosts(t, func(c *scenario, primaryHost *suspendingHost) {
		c.stopWitness()
		c.Network.Cut()
		c.RunFor(time.Minute)
		require(primaryHost.isSuspended, "the guests run without quorum")
		c.Network.Heal()
		c.waitUntil(10*time.Second, "resumed", func() bool { return !primaryHost.isSuspended })
		require(c.errorCount == 0, "%d requests failed", c.errorCount)
		c.requireRecovery()
	})
}

func TestExclusionSuspendsNoGuest(t *testing.T) {
	runWithHosts(t, func(c *scenario, primaryHost *suspendingHost) {
		c.Network.Cut()
		require(!c.RunUntil(5*time.Second, func() bool { return primaryHost.isSuspended }), "the guests were suspended")
		c.requireRecovery()
	})
}
