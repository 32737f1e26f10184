package server_test

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/membership"
	"twindisk/internal/witness/server"
)

func (w *testWitness) stopAllMembers() {
	for _, stop := range w.stops {
		stop()
	}
}

func TestMemberFromBeforeEmptyingIsRefused(t *testing.T) {
	w := startWitness(t, 3)
	settings := w.createPair("pair1")
	w.waitForSharedIncarnation(settings)
	for range 50 { // The earlier Raft log is the longer one.
		w.putAsOperator("/filler", "")
	}
	w.stopAllMembers()
	stale := w.members[2]
	earlierDirectory := stale.DataDirectory + ".earlier"
	require.NoError(t, os.Rename(stale.DataDirectory, earlierDirectory))
	for index, member := range w.members {
		require.NoError(t, os.RemoveAll(member.DataDirectory))
		w.startMember(index)
	}
	incarnation := w.waitForSharedIncarnation(settings)

	w.stops[2]()
	require.NoError(t, os.RemoveAll(stale.DataDirectory))
	require.NoError(t, os.Rename(earlierDirectory, stale.DataDirectory))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorContains(t, server.Run(ctx, stale), "belongs to another witness cluster")
	require.Equal(t, incarnation, w.readEachMember(settings, 0, 1))
	require.Equal(t, firstRecord, w.swap(w.dial(settings, "pair1"), membership.Record{}, firstRecord).Record)

	require.NoError(t, os.RemoveAll(stale.DataDirectory))
	operator := w.dialOperator()
	w.retryUntilSuccess(func() error { return operator.ReplaceMember(t.Context(), stale.GetOwnMember().PeerAddress) })
	w.startMember(2)
	w.readEachMember(settings, 2)
}
