package world_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/membership"
	"twindisk/test/simulation/world"
)

var firstRecord = membership.Record{Term: 1}

func TestSwapComparesTheRecord(t *testing.T) {
	w, node := startWorld(1)
	client := node.process.Witness()
	checkpoint := membership.Checkpoint{Disk: "disk", Number: 3}
	require.NoError(t, client.PublishCheckpoint(membership.NodeB, checkpoint))
	for _, next := range []membership.Record{firstRecord, {Term: 1, Degraded: true}} {
		snapshot, err := client.Swap(membership.Record{}, next, membership.ReportCounts{})
		require.NoError(t, err)
		require.Equal(t, membership.Snapshot{Record: firstRecord, Checkpoints: [2]membership.Checkpoint{1: checkpoint}}, snapshot)
	}
	w.Witness.Wipe()
	snapshot, err := client.Read()
	require.NoError(t, err)
	require.Zero(t, snapshot)
}

func TestFailedSwapMayTakeEffect(t *testing.T) {
	for faults, expectedTerms := range map[world.WitnessFaults][2]uint64{
		{LostRequestRate: 1}: {0, 0},
		{LostReplyRate: 1}:   {1, 1},
		{LateCommitRate: 1}:  {0, 1},
	} {
		w, node := startWorld(1)
		w.Witness.Faults = faults
		_, err := node.process.Witness().Swap(membership.Record{}, firstRecord, membership.ReportCounts{})
		require.ErrorIs(t, err, world.ErrWitnessUnavailable)
		node.process.Host.PowerOff()
		w.Witness.SetDown(true)
		w.RunFor(time.Minute)
		require.Equal(t, expectedTerms[0], w.Witness.GetSnapshot().Record.Term)
		w.Witness.SetDown(false)
		w.RunFor(time.Minute)
		require.Equal(t, expectedTerms[1], w.Witness.GetSnapshot().Record.Term)
	}
}

func TestReachabilityIsPerHost(t *testing.T) {
	w, a := startWorld(1)
	b := startNode(w, membership.NodeB)
	w.Witness.SetReachable(membership.NodeA, false)
	_, err := a.process.Witness().Read()
	require.ErrorIs(t, err, world.ErrWitnessUnavailable)
	_, err = b.process.Witness().Read()
	require.NoError(t, err)
	w.Witness.SetDown(true)
	_, err = b.process.Witness().Read()
	require.ErrorIs(t, err, world.ErrWitnessUnavailable)
}
