package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPausedNodeOverridesNoLaterPromotion(t *testing.T) {
	runForEachOrder(t, func(f *fixture, paused, later *testNode) {
		paused.forcePromotion()
		later.forcePromotion()
		f.run(2*time.Second, later)
		expected := f.witness.Record
		require.False(f, paused.getPermission().Serve, "a request may precede the first step after the pause")
		f.requireNeverServes(paused)
		f.requireNeverServes(paused.restart())
		require.Equal(f, expected, f.witness.Record)
	})
}

func TestPausedPromotionResumesIfPeerHasNotServed(t *testing.T) {
	f := newFixture(t)
	f.disconnect()
	f.b.forcePromotion()
	f.now += RenewalTimeout / 2
	f.b.runCutOff(time.Second)
	require.False(t, f.b.promotion.hasLapsed, "a short pause is no outage")

	f.now += RenewalTimeout
	f.requireNeverServes(f.b)
	f.a = f.a.restart()
	f.exchangeHellos(f.a, f.b)
	f.run(time.Second, f.a, f.b)
	require.True(t, f.b.getPermission().Serve)
}
