package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPromotionYieldsToHelloOfEarlierServer(t *testing.T) {
	f := newDegradedFixture(t)
	f.b.forcePromotion(f.a)
	f.run(time.Second, f.a)
	f.exchangeHellos(f.a, f.b)
	f.b.requireContested()
	require.True(t, f.a.getPermission().Serve)
}

func TestPromotionBesidePromotedPeerStopsBoth(t *testing.T) {
	for _, isLinkUp := range []bool{false, true} {
		f := newDegradedFixture(t)
		f.b.forcePromotion()
		f.a = f.a.restart()
		f.b.runCutOff(2*time.Second, f.a)
		f.a.ForcePromotion(true, f.now)
		f.b.runCutOff(2*time.Second, f.a)
		if !isLinkUp {
			f.run(5*time.Second, f.a, f.b)
			f.b.requireContested()
		}
		f.exchangeHellos(f.a, f.b)
		f.requireNeverServes(f.a, f.b)
		f.a.requireContested()
		f.b.requireContested()
	}
}

func TestPromotedNodeHoldsRequestsUntilItReplacesLease(t *testing.T) {
	f := newDegradedFixture(t)
	f.b.forcePromotion()
	f.a = f.a.restart()
	swapCount := 0
	for deadline := f.now + 2*WitnessLeaseDuration; f.now < deadline; f.run(tickInterval, f.a) {
		if f.b.getNextSwap().Kind == SwapRecord {
			swapCount++
			require.False(t, f.b.getPermission().Serve)
			f.b.observe() // The swap has lost against a renewal.
		}
	}
	require.Positive(t, swapCount)
	f.run(3*time.Second, f.b, f.a)
	require.Equal(t, Diverged, f.a.GetReplicaState())
	f.run(WitnessLeaseDuration, f.b, f.a)
	require.True(t, f.b.getPermission().Serve)
}

func TestPromotionOutlastsPeerThatReturnsAtOnce(t *testing.T) {
	f := newDegradedFixture(t)
	f.now += RenewalTimeout // Node a is down during the watch of `promote --force`.
	f.b.ForcePromotion(true, f.now)
	f.b.store()
	f.a = f.a.restart()
	f.run(renewalInterval/2, f.a)
	f.run(5*time.Second, f.a, f.b)
	require.False(t, f.b.getPermission().Serve)
	require.Equal(t, Diverged, f.a.GetReplicaState())
	f.run(WitnessLeaseDuration+3*time.Second, f.a, f.b)
	require.True(t, f.b.getPermission().Serve)
}

func TestRepeatedPromotionKeepsEvidenceOfLoss(t *testing.T) {
	f := newDegradedFixture(t)
	f.b.ForcePromotion(false, f.now)
	f.b.ForcePromotion(true, f.now)
	require.Zero(t, f.b.state.Record.ForcedCheckpoint)
}

func TestUnwrittenPromotionIsNotReportedAsWitnessLoss(t *testing.T) {
	f := newDegradedFixture(t)
	f.b.forcePromotion()
	f.run(2*time.Second, f.b)
	require.Contains(t, f.b.joinProblems(), "does not hold the forced promotion of node b")
	require.NotContains(t, f.b.joinProblems(), "lost data")
}

func TestRefusedExclusionWaitsForPeerSwap(t *testing.T) {
	f := newFixture(t)
	f.disconnect()
	f.b.failSwap(ErrSwapRefused)
	f.a.failSwap(ErrSwapRefused)
	f.run(time.Second, f.a)
	f.requirePendingSwap()
	f.run(2*RenewalTimeout, f.a) // Node b's read takes this long.
	require.False(t, f.witness.Record.Degraded, "node a has repeated its exclusion")

	for deadline := f.now + RefusalTimeout; !f.witness.Record.Degraded; f.run(tickInterval, f.a) {
		require.Less(t, f.now, deadline, "a peer whose swap stays pending delays the exclusion without a bound")
		_, err := f.connect(f.a, f.b)
		require.Error(t, err)
	}
}
