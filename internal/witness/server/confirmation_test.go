package server_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/membership"
	"twindisk/internal/witness"
)

func (w *testWitness) rebootOnlyMember() {
	w.stops[0]()
	w.removeVolatileState(0)
	w.startMember(0)
}

func (w *testWitness) confirmRecords() (result witness.Confirmation) {
	operator := w.dialOperator()
	w.retryUntilSuccess(func() (err error) {
		result, err = operator.ConfirmRecords(w.Context())
		return err
	})
	return result
}

func (w *testWitness) hasConfirmedRecord(client *witness.Client) bool {
	snapshot := w.read(client)
	return snapshot.HasConfirmedRecord()
}

func TestConfirmationCoversEarlierRestartsButNoLaterOne(t *testing.T) {
	w := startWitness(t, 1)
	waiting, running := w.dial(w.createPair("pair1"), "pair1"), w.dial(w.createPair("pair2"), "pair2")
	record := w.excludePeer(waiting, 2)
	for range 2 {
		w.rebootOnlyMember()
		require.False(t, w.hasConfirmedRecord(waiting))
	}
	w.excludePeer(running, 2)
	require.False(t, w.publish(waiting, record, 1))

	require.Equal(t, witness.Confirmation{ConfirmedPairs: []string{"pair1"}, LostPairs: []string{}}, w.confirmRecords())
	require.True(t, w.hasConfirmedRecord(waiting))
	require.Equal(t, record, w.read(waiting).Record)
	require.True(t, w.publish(waiting, record, 1))

	w.rebootOnlyMember()
	require.False(t, w.hasConfirmedRecord(waiting))
	require.Equal(t, []string{"pair1", "pair2"}, w.confirmRecords().ConfirmedPairs)
}

func TestConfirmationOmitsRecordThatWasWrittenBackToEmptiedWitness(t *testing.T) {
	w := startWitness(t, 1)
	client := w.dial(w.createPair("pair1"), "pair1")
	record := w.excludePeer(client, 2)
	w.stops[0]()
	require.NoError(t, os.RemoveAll(w.members[0].DataDirectory))
	w.startMember(0)
	w.swap(client, membership.Record{}, record)
	w.rebootOnlyMember()

	require.Equal(t, witness.Confirmation{ConfirmedPairs: []string{}, LostPairs: []string{"pair1"}}, w.confirmRecords())
	require.False(t, w.hasConfirmedRecord(client))
}
