package membership

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// failSwap runs n until it sends its pending swap, and lets that end with err.
func (n *testNode) failSwap(err error) Action {
	for deadline := n.f.now + time.Minute; ; n.f.now += tickInterval {
		require.Less(n.f, n.f.now, deadline, "node %s sends no swap", n.config.Self)
		if action := n.getNextSwap(); action.Kind == SwapRecord {
			n.ObserveWitness(Snapshot{}, err, n.f.now)
			return action
		}
	}
}

// runForEachPendingSwap lets node a lose its session, with a swap that it has yet to send.
func runForEachPendingSwap(t *testing.T, body func(f *fixture)) {
	for _, swap := range []Swap{Exclusion, Handover} {
		t.Run(string(swap), func(t *testing.T) {
			f := newFixture(t)
			if swap == Handover {
				f.a.BeginHandover()
			}
			f.disconnect()
			body(f)
		})
	}
}

func (f *fixture) requireServingPair() {
	f.resync(f.a, f.b)
	require.Equal(f, block.Permission{Serve: true}, f.a.getPermission())
}

func (f *fixture) requirePendingSwap() {
	_, err := f.connect(f.a, f.b)
	require.ErrorContains(f, err, "must learn the outcome of a swap")
}

func TestUnsentSwapIsWithdrawnInOutage(t *testing.T) {
	runForEachPendingSwap(t, func(f *fixture) {
		f.a.failSwap(ErrSwapNotSent)
		f.runWithoutWitness(time.Second, f.a)
		f.requireServingPair()
		f.run(5*time.Second, f.a, f.b)
		require.Equal(f, block.NodeA, f.witness.Record.Primary)
	})
}

func TestRefusedSwapIsWithdrawnAfterRead(t *testing.T) {
	runForEachPendingSwap(t, func(f *fixture) {
		f.a.failSwap(ErrSwapRefused)
		f.runWithoutWitness(time.Second, f.a)
		f.requirePendingSwap()
		f.run(time.Second, f.a)
		f.requireServingPair()
	})
}

func TestRefusedSwapMayHaveTakenEffect(t *testing.T) {
	runForEachPendingSwap(t, func(f *fixture) {
		backup := f.witness
		f.applySwap(f.a.failSwap(ErrSwapRefused))
		f.restoreWitness(backup)
		f.run(time.Second, f.a)
		require.NotEqual(f, NoSwap, f.a.state.Pending)
	})
}

func TestSwapStaysPendingAfterEarlierTimeout(t *testing.T) {
	for _, err := range []error{ErrSwapNotSent, ErrSwapRefused} {
		runForEachPendingSwap(t, func(f *fixture) {
			f.a.failSwap(errors.New("timeout"))
			f.a.failSwap(err)
			f.a.observe()
			f.runWithoutWitness(time.Second, f.a)
			f.requirePendingSwap()
		})
	}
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
