package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// rebootWithStoppedClock returns the next boot of n, whose wall clock has not advanced since its latest service.
func (n *testNode) rebootWithStoppedClock() *testNode {
	n.f.bootTimes[n.config.Self] = n.stored.History.ServedAt - n.f.now
	return n.clone()
}

func TestClockJumpResumesNoEarlierPromotion(t *testing.T) {
	for name, startNode := range map[string]func(n *testNode) *testNode{
		"own clock has stopped": (*testNode).rebootWithStoppedClock,
		"peer's clock is ahead": func(n *testNode) *testNode {
			n.f.bootTimes[n.config.Self.Peer()] += time.Hour
			return n.clone()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachOrder(t, func(f *fixture, earlier, later *testNode) {
				earlier.forcePromotion()
				later.forcePromotion()
				f.now += time.Minute
				earlier = startNode(earlier)
				later = later.clone()
				f.exchangeHellos(earlier, later)
				f.requireNeverServes(earlier, later)
				earlier.requireContested()
				later.requireContested()
			})
		})
	}
}

func TestStoppedClockHidesNoRebootOfPromotedNode(t *testing.T) {
	runForEachOrder(t, func(f *fixture, earlier, later *testNode) {
		earlier.forcePromotion()
		later.forcePromotion()
		expected := f.witness.Record
		f.requireNeverServes(earlier.rebootWithStoppedClock())
		require.Equal(f, expected, f.witness.Record)
	})
}

func TestStoppedClockHidesNoRebootOfSoleNode(t *testing.T) {
	f := newDegradedFixture(t)
	f.run(time.Minute, f.a)
	f.a.stopAndRelease()
	f.a.store()
	f.b.forcePromotion()
	f.b.runCutOff(2 * RenewalTimeout)
	f.a = f.a.rebootWithStoppedClock()
	f.b.runCutOff(2*time.Second, f.a)
	require.True(t, f.a.getPermission().Serve)
	f.exchangeHellos(f.a, f.b)
	f.a.requireContested()
}
