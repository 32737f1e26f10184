package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startAtAddress returns a process of another boot on the stored state of n, which dials peerAddress.
func (n *testNode) startAtAddress(peerAddress string) *testNode {
	next := n.clone()
	next.config.PeerAddress = peerAddress
	return next
}

func TestCopiesOfBothRunningNodesDoNotConnect(t *testing.T) {
	f := newFixture(t)
	record := f.witness.Record
	first, second := f.a.startAtAddress("copy-of-b"), f.b.startAtAddress("copy-of-a")
	for range 2 { // A clean restart of the copies erases no evidence.
		f.requireNeverServes(first, second)
		_, err := f.connect(first, second)
		require.ErrorContains(t, err, "may be copies")
		for _, n := range []**testNode{&first, &second} {
			address := (*n).config.PeerAddress
			(*n).Stop()
			(*n).store()
			*n = (*n).startAtAddress(address)
		}
	}
	require.Equal(t, record, f.witness.Record)

	first.forcePromotion()
	_, err := f.connect(first, second)
	require.ErrorContains(t, err, "rejoin --discard-local-writes")
}

func TestRebootedPairConnectsAtNewAddresses(t *testing.T) {
	for name, move := range map[string]func(f *fixture){
		"one node has moved": func(f *fixture) { f.a, f.b = f.a.startAtAddress("new-b"), f.b.clone() },
		"both have moved after a clean stop": func(f *fixture) {
			f.a.Stop()
			f.a.store()
			f.a, f.b = f.a.startAtAddress("new-b"), f.b.startAtAddress("new-a")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			move(f)
			f.confirm(f.a, f.b)
			f.resync(f.a, f.b)
			f.run(time.Second, f.a, f.b)
			require.True(t, f.a.getPermission().Serve)
		})
	}
}
