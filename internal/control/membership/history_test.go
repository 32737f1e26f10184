package membership

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// runForEachPath passes a function that lets the promoted node b learn of node a, through the link or through the witness.
func runForEachPath(t *testing.T, body func(f *fixture, meet func())) {
	for name, isLinkUp := range map[string]bool{"link": true, "witness": false} {
		t.Run(name, func(t *testing.T) {
			f := newDegradedFixture(t)
			body(f, func() {
				if isLinkUp {
					f.exchangeHellos(f.a, f.b)
				}
				f.run(2*WitnessLeaseDuration, f.a, f.b)
			})
		})
	}
}

func TestPromotionOutlastsEarlierOneOfReturningPeer(t *testing.T) {
	runForEachPath(t, func(f *fixture, meet func()) {
		f.a.ForcePromotion(true, f.now)
		f.run(2*time.Second, f.a)
		f.b.forcePromotion()
		f.a = f.a.restart()
		f.b.runCutOff(4*time.Second, f.a)
		require.True(f, f.a.getPermission().Serve)
		meet()
		f.a.requireContested()
		require.True(f, f.b.getPermission().Serve)
	})
}

func TestPromotionBesidePeerThatRebootsStopsBoth(t *testing.T) {
	runForEachPath(t, func(f *fixture, meet func()) {
		f.b.forcePromotion(f.a)
		f.b.runCutOff(4*time.Second, f.a)
		f.a = f.a.clone()
		f.b.runCutOff(3*WitnessLeaseDuration, f.a)
		require.True(f, f.a.getPermission().Serve)
		meet()
		f.b.requireContested()
		f.exchangeHellos(f.a, f.b)
		f.a.requireContested()
	})
}

func TestWrittenPromotionStopsForPeerThatServedBesideIt(t *testing.T) {
	f := newDegradedFixture(t)
	f.b.forcePromotion(f.a)
	f.b.runCutOff(4*time.Second, f.a)
	f.run(2*WitnessLeaseDuration, f.b)
	require.True(t, f.b.HoldsWitnessLease())
	f.a = f.a.clone()
	f.run(time.Second, f.a, f.b)
	f.a.requireContested()
	f.exchangeHellos(f.a, f.b)
	f.b.requireContested()

	f.b.forcePromotion()
	f.exchangeHellos(f.a, f.b)
	require.True(t, f.b.getPermission().Serve)
}

func TestPromotedNodeThatWasDownDisplacesNoServer(t *testing.T) {
	runForEachPath(t, func(f *fixture, meet func()) {
		f.b.forcePromotion()
		f.a = f.a.restart()
		f.run(time.Minute, f.a)
		f.b = f.b.restart()
		meet()
		f.b.requireContested()
		f.exchangeHellos(f.a, f.b)
		f.a.requireContested()
	})
}

func TestUnwrittenPromotionLapsesInOutage(t *testing.T) {
	f := newFixture(t)
	f.disconnect()
	f.b.forcePromotion()
	f.b = f.b.restart()
	f.b.runCutOff(3 * time.Second)
	require.False(t, f.b.stored.HasPromotionLapsed || f.b.promotion.hasLapsed, "a restart is no outage")

	f.now += RenewalTimeout
	for range 2 {
		f.b = f.b.restart()
		f.requireNeverServes(f.b)
		require.Contains(t, f.b.joinProblems(), "the peer may have been promoted since")
	}
	f.a = f.a.restart()
	f.exchangeHellos(f.a, f.b)
	f.run(time.Second, f.a, f.b)
	require.True(t, f.b.getPermission().Serve, "node a has not served since")
}

func TestClockThatWasSetBackOrdersNothing(t *testing.T) {
	runForEachOrder(t, func(f *fixture, earlier, later *testNode) {
		earlier.forcePromotion()
		later.forcePromotion()
		later.runCutOff(2 * RenewalTimeout)
		f.bootTimes[earlier.config.Self] -= time.Hour
		earlier = earlier.clone()
		f.exchangeHellos(earlier, later)
		earlier.requireContested()
		later.requireContested()
	})
}

func TestPromotionReplacesLeaseThroughSlowWitness(t *testing.T) {
	f := newReturnedPeerFixture(t)
	for callCount := 0; f.witness.Record.Primary != block.NodeB; callCount++ {
		require.Less(t, callCount, 8)
		f.b.Next(f.now)
		f.b.store()
		f.b.witness.isBusy = false
		action := f.b.Next(f.now)
		for deadline := f.now + 3*renewalInterval/2; f.now < deadline; f.run(tickInterval, f.a) {
			f.b.witness.isBusy = true // The process keeps running during the call.
			f.b.Next(f.now)
		}
		if action.Kind == SwapRecord {
			f.applySwap(action)
		}
		f.b.observe()
	}
	for f.a.getPermission().Serve { // Node a no longer reaches the witness.
		require.False(t, f.b.getPermission().Serve)
		f.run(tickInterval, f.b)
	}
	f.run(4*time.Second, f.b)
	require.True(t, f.b.getPermission().Serve)
}

func TestWitnessRestartDuringWaitForReplacedLease(t *testing.T) {
	f := newReturnedPeerFixture(t)
	f.run(4*time.Second, f.a, f.b)
	require.Equal(t, block.NodeB, f.witness.Record.Primary)
	f.restoreWitness(f.witness)
	f.run(4*time.Second, f.b)
	require.False(t, f.b.getPermission().Serve)
	f.run(WitnessLeaseDuration, f.b)
	require.True(t, f.b.getPermission().Serve)
}

func TestAtMostOneHistoryPrevails(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawHistory := func() (history History) {
		drawTime := func(after time.Duration) time.Duration { return after + time.Duration(random.IntN(10))*time.Second }
		history.PreviousServedAt = drawTime(0)
		history.ServingSince = drawTime(history.PreviousServedAt + RenewalTimeout)
		history.ServedAt, history.SentAt = drawTime(history.ServingSince), 25*time.Second
		if random.IntN(3) > 0 {
			history.FirstPromotedAt = drawTime(time.Second)
			history.PromotedAt = drawTime(history.FirstPromotedAt)
		}
		return history
	}
	for range 100_000 {
		if first, second := drawHistory(), drawHistory(); first.hasPromotion() && first.prevailsOver(second) && second.prevailsOver(first) {
			t.Fatalf("%+v and %+v prevail over each other", first, second)
		}
	}
}

// A record of format 1 has no incarnation, so its promotion counts as unwritten.
func TestPromotedNodeOfFormat1ServesAfterUpgrade(t *testing.T) {
	f := newFormat1Fixture(t, true, "")
	state := decodeFormat1(t, block.NodeA, true, "")
	state.Record.ForcedTerm = state.Record.Term
	f.witness.Record = state.Record
	f.a = f.start(block.NodeA, state, VolatileState{})
	f.run(3*time.Second, f.a)
	require.True(t, f.a.getPermission().IsStandalone)
}

func TestPromotedNodeThatCannotServeDoesNotPrevail(t *testing.T) {
	f := newDegradedFixture(t)
	f.b.forcePromotion()
	f.b.MarkOutdated()
	f.a = f.a.restart()
	f.b.runCutOff(2*RenewalTimeout, f.a)
	f.exchangeHellos(f.a, f.b)
	f.b.requireContested()
}
