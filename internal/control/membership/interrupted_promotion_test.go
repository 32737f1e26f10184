package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runForEachInterruption passes a function that returns the process of n which runs after an interruption.
func runForEachInterruption(t *testing.T, body func(t *testing.T, resumeNode func(n *testNode) *testNode)) {
	t.Run("pause", func(t *testing.T) { body(t, func(n *testNode) *testNode { return n }) })
	t.Run("restart", func(t *testing.T) { body(t, (*testNode).restart) })
}

// newTakeoverFixture returns a pair whose node a has excluded node b within less than RenewalTimeout, in which the promoted node b did not run.
func newTakeoverFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.disconnect()
	f.b.forcePromotion()
	f.a = f.a.restart()
	f.run(3*time.Second, f.a)
	require.True(t, f.a.getPermission().IsStandalone)
	return f
}

func TestInterruptedPromotionReplacesNoUnseenRecord(t *testing.T) {
	runForEachInterruption(t, func(t *testing.T, resumeNode func(n *testNode) *testNode) {
		f := newTakeoverFixture(t)
		f.a.stopAndRelease()
		expected := f.witness.Record
		f.b = resumeNode(f.b)
		require.False(t, f.b.getPermission().Serve, "a request may precede the first step")
		f.run(200*time.Millisecond, f.b)
		f.run(time.Second, f.b)
		require.False(t, f.b.getPermission().Serve)

		f.b = f.b.restart()
		f.b.runCutOff(RenewalTimeout)
		require.False(t, f.b.getPermission().Serve, "the lapse must be durable")
		f.requireNeverServes(f.b)
		require.Equal(t, expected, f.witness.Record)

		f.b.ForcePromotion(true, f.now)
		f.b.store()
		f.b = f.b.restart()
		f.run(RenewalTimeout, f.b)
		require.True(t, f.b.HoldsWitnessLease(), "the second promotion has seen the lease")
	})
}

func TestInterruptedPromotionDisplacesNoServer(t *testing.T) {
	runForEachInterruption(t, func(t *testing.T, resumeNode func(n *testNode) *testNode) {
		f := newTakeoverFixture(t)
		f.b = resumeNode(f.b)
		f.requireNeverServes(f.b, f.a)
		f.b.requireContested()
	})
}

func TestInterruptedPromotionStopsAtHelloOfServer(t *testing.T) {
	runForEachInterruption(t, func(t *testing.T, resumeNode func(n *testNode) *testNode) {
		f := newTakeoverFixture(t)
		f.b = resumeNode(f.b)
		f.b.runCutOff(tickInterval)
		f.exchangeHellos(f.a, f.b)
		f.b.requireContested()
	})
}

func TestLapsedPromotionAwaitsOperatorBesideFormerSoleNode(t *testing.T) {
	f := newDegradedFixture(t)
	f.b.forcePromotion()
	f.b = f.b.restart()
	f.requireNeverServes(f.b)
	f.a = f.a.restart()
	f.exchangeHellos(f.a, f.b)
	f.requireNeverServes(f.b, f.a)
	f.a.requireContested()
	f.b.requireContested()

	f.b.forcePromotion()
	f.exchangeHellos(f.a, f.b)
	f.run(2*WitnessLeaseDuration, f.a, f.b)
	require.True(t, f.b.getPermission().Serve && f.b.HoldsWitnessLease())
}
