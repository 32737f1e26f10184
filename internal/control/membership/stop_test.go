package membership

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadFromBeforePeerStoppedStartsNoExclusion(t *testing.T) {
	f := newFixture(t)
	f.a.observe()
	f.now += tickInterval
	f.disconnect()
	f.a.ReportPeerDown(f.now)
	require.Equal(t, ReadWitness, f.a.Next(f.now).Kind)
	f.a.ObserveWitness(Snapshot{}, errors.New("refused"), f.now)
	require.Equal(t, NoAction, f.a.Next(f.now).Kind)
	f.resync(f.a, f.b)
}

func TestStopWithdrawsOnlyUnsentExclusion(t *testing.T) {
	f := newFixture(t)
	f.syncForExclusion()
	f.a.store()
	f.a.Stop()
	f.a.store()
	f.a = f.a.restart()
	f.resync(f.a, f.b)

	f.disconnect()
	f.a.awaitNewRecord()
	for range 2 { // The second process cannot know what the first has sent.
		f.a.Stop()
		f.a.store()
		require.Equal(t, Exclusion, f.a.stored.Pending)
		f.a = f.a.restart()
	}
}
