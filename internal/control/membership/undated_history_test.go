package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// restartWithoutHistory returns the process after an upgrade from a release that stored no History.
func (n *testNode) restartWithoutHistory() *testNode {
	n.stored.History = History{}
	return n.restart()
}

func TestUpgradeRevivesNoUnwrittenPromotion(t *testing.T) {
	for name, isPeerPromoted := range map[string]bool{"peer was promoted": true, "peer only served": false} {
		t.Run(name, func(t *testing.T) {
			f := newDegradedFixture(t)
			f.b.forcePromotion()
			if f.a = f.a.restart(); isPeerPromoted {
				f.a.forcePromotion()
			}
			f.run(5*time.Second, f.a)
			require.True(t, f.a.getPermission().Serve)
			expected := f.witness.Record

			f.b = f.b.restartWithoutHistory()
			f.b.runCutOff(2 * WitnessLeaseDuration)
			require.False(t, f.b.getPermission().Serve)
			f.requireNeverServes(f.b)
			require.Equal(t, expected, f.witness.Record)

			f.a = f.a.restartWithoutHistory()
			f.exchangeHellos(f.a, f.b)
			f.requireNeverServes(f.b, f.a)
			f.b.requireContested()
		})
	}
}

func TestPromotionDoesNotPrevailOverUndatedService(t *testing.T) {
	f := newDegradedFixture(t)
	f.b.forcePromotion()
	f.a = f.a.restart()
	f.run(time.Minute, f.a)
	f.now += time.Minute
	f.a, f.b = f.a.restartWithoutHistory(), f.b.restart()
	f.exchangeHellos(f.a, f.b)
	f.requireNeverServes(f.b, f.a)
	f.b.requireContested()
}

func TestUndatedPromotionResumesBesidePeerThatWasNeverAlone(t *testing.T) {
	runForEachOrder(t, func(f *fixture, promoted, other *testNode) {
		promoted.forcePromotion()
		promoted, other = promoted.restartWithoutHistory(), other.restartWithoutHistory()
		f.exchangeHellos(promoted, other)
		f.run(5*time.Second, promoted, other)
		require.True(f, promoted.getPermission().Serve)
	})
}

func TestWrittenPromotionServesAfterUpgradeBesideReturningPeer(t *testing.T) {
	f := newDegradedFixture(t)
	f.b.forcePromotion()
	f.run(2*WitnessLeaseDuration, f.b)
	f.b = f.b.restartWithoutHistory()
	f.run(time.Second, f.b)
	f.a = f.a.restartWithoutHistory()
	f.exchangeHellos(f.a, f.b)
	require.True(t, f.b.getPermission().Serve)
	f.a.requireContested()
}
