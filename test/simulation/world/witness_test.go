package world_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
	"twindisk/test/simulation/world"
)

var firstRecord = membership.Record{Term: 1}

func TestSwapComparesRecordLeaseAndIncarnation(t *testing.T) {
	w, node := startWorld(1)
	client := node.process.Witness()
	checkpoint := membership.Checkpoint{Disk: "disk", Number: 3}
	require.NoError(t, client.PublishCheckpoints([2]membership.Checkpoint{block.NodeB: checkpoint}))
	empty, lease := w.Witness.GetSnapshot(), membership.Lease{RenewedAt: time.Second}
	expected := empty
	expected.Record, expected.Lease = firstRecord, lease
	for _, previous := range []membership.Snapshot{empty, empty, {Incarnation: empty.Incarnation, Record: firstRecord}} {
		next := membership.Record{Term: w.Witness.GetSnapshot().Record.Term + 1}
		snapshot, err := client.Swap(previous, next, lease)
		require.NoError(t, err)
		require.Equal(t, expected, snapshot)
	}
	require.Equal(t, checkpoint, expected.Checkpoints[block.NodeB])
	w.Witness.Wipe()
	snapshot, err := client.Swap(empty, firstRecord, lease)
	require.NoError(t, err)
	require.Zero(t, snapshot.Record)
	require.NotEqual(t, empty.Incarnation, snapshot.Incarnation)
}

func TestFailedSwapMayTakeEffect(t *testing.T) {
	for faults, expectedTerms := range map[world.WitnessFaults][2]uint64{
		{LostRequestRate: 1}: {0, 0},
		{LostReplyRate: 1}:   {1, 1},
		{LateCommitRate: 1}:  {0, 1},
	} {
		w, node := startWorld(1)
		w.Witness.Faults = faults
		_, err := node.process.Witness().Swap(w.Witness.GetSnapshot(), firstRecord, membership.Lease{})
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
	b := startNode(w, block.NodeB)
	w.Witness.SetReachable(block.NodeA, false)
	_, err := a.process.Witness().Read()
	require.ErrorIs(t, err, world.ErrWitnessUnavailable)
	_, err = b.process.Witness().Read()
	require.NoError(t, err)
	w.Witness.SetDown(true)
	_, err = b.process.Witness().Read()
	require.ErrorIs(t, err, world.ErrWitnessUnavailable)
}
