package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPromotionPrevailsOverPeerThatCrashedInItsFirstRenewalInterval(t *testing.T) {
	f := newFixture(t)
	f.disconnect()
	for deadline := f.now + time.Minute; !f.b.getPermission().Serve; f.run(10*time.Millisecond, f.b) {
		require.Less(t, f.now, deadline, "node b has not taken over")
	}
	f.now += time.Minute
	f.a = f.a.restart()
	f.a.forcePromotion()
	f.a.runCutOff(10 * time.Second)
	f.b = f.b.restart()
	f.exchangeHellos(f.a, f.b)
	require.True(t, f.a.getPermission().Serve)
	f.b.requireContested()
}

func TestRepeatedPromotionKeepsItsFirstCheckpoint(t *testing.T) {
	for _, isIntact := range []bool{false, true} {
		f := newFixture(t)
		f.disconnect()
		f.b.ForcePromotion(isIntact, f.now)
		f.b.store()
		expected := f.b.GetState().Record.ForcedCheckpoint
		f.now += time.Minute
		f.b = f.b.restart()
		f.b.ForcePromotion(true, f.now)
		require.Equal(t, expected, f.b.GetState().Record.ForcedCheckpoint)
	}
}
