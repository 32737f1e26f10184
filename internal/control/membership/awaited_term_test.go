package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The secondary learns of the new term before the primary gets the witness's reply, and ends the session.
func TestPrimaryKeepsRebootedPeerThatLearnsNewTermFirst(t *testing.T) {
	f := newFixture(t)
	f.b = f.b.clone()
	plan, err := f.connect(f.a, f.b)
	require.NoError(t, err)
	require.True(t, plan.AwaitsNewTerm)
	f.now += 2 * time.Second // The witness is down.
	f.exchangeHeartbeats(f.a, f.b)
	swap := f.a.getNextSwap()
	require.Equal(t, SwapRecord, swap.Kind)
	require.False(t, swap.Next.Degraded)
	f.applySwap(swap)
	f.disconnect()
	f.a.observe()

	f.run(f.a.config.PeerTimeout/2, f.a)
	require.False(t, f.witness.Record.Degraded, "the peer had no time to reconnect")
	f.run(2*time.Second, f.a)
	require.True(t, f.witness.Record.Degraded, "a peer that stays away is excluded")
}
