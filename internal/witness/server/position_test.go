package server_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"twindisk/internal/control/membership"
	"twindisk/internal/witness"
)

// excludePeer writes a confirmed record of term that lists node a alone.
func (w *testWitness) excludePeer(client *witness.Client, term uint64) membership.Record {
	next := membership.Record{Term: term, Degraded: true, Disks: firstRecord.Disks, Incarnation: w.read(client).Incarnation}
	w.retryUntilSuccess(func() error {
		_, err := client.Swap(w.read(client), next, membership.Lease{})
		return err
	})
	require.Equal(w, next, w.read(client).Record)
	return next
}

func newPosition(term, batch uint64) membership.LogPosition {
	return membership.LogPosition{Term: term, Disk: "disk-a", RunID: ^batch, Batch: batch}
}

// publish repeats a publication until the witness stores it or refuses its record.
func (w *testWitness) publish(client *witness.Client, record membership.Record, batch uint64) (isStored bool) {
	w.retryUntilSuccess(func() error {
		err := client.PublishPosition(record, newPosition(record.Term, batch))
		if isStored = err == nil; errors.Is(err, membership.ErrRecordChanged) {
			return nil
		}
		return err
	})
	return isStored
}

func (w *testWitness) readPosition(client *witness.Client) membership.LogPosition {
	snapshot := w.read(client)
	return snapshot.GetLogPosition()
}

func TestPositionRisesOnlyUnderItsRecord(t *testing.T) {
	w := startWitness(t, 1)
	settings := w.createPair("pair1")
	sole, other := w.dial(settings, "pair1"), w.dial(settings, "pair1")
	record := w.excludePeer(sole, 2)
	for _, batch := range []uint64{9, 16, 16, 15} {
		require.True(t, w.publish(sole, record, batch))
	}
	require.Equal(t, newPosition(2, 16), w.readPosition(other), "a late publication has lowered the position")

	// The publishing client sees none of the following swaps.
	w.retryUntilSuccess(func() error {
		_, err := other.Swap(w.read(other), record, membership.Lease{RenewedAt: 1, Position: newPosition(2, 17)})
		return err
	})
	require.Equal(t, newPosition(2, 17), w.readPosition(other))
	require.True(t, w.publish(sole, record, 18), "a renewal has fenced the publication")
	promoted := w.excludePeer(other, 3)
	require.False(t, w.publish(sole, record, 19))
	require.False(t, w.publish(sole, record, 19))
	require.Equal(t, newPosition(2, 18), w.readPosition(other))

	require.True(t, w.publish(other, promoted, 1))
	require.Equal(t, newPosition(3, 1), w.readPosition(other), "a later term may continue a shorter log")
	for _, disk := range []string{"", "two words", strings.Repeat("x", 65)} {
		require.ErrorContains(t, other.PublishPosition(promoted, membership.LogPosition{Term: 3, Disk: disk}), "position's disk")
	}
}

func TestRestoreThatLosesOnlyAPositionFencesPublications(t *testing.T) {
	w := startWitness(t, 1)
	client := w.dial(w.createPair("pair1"), "pair1")
	database, backup := filepath.Join(w.members[0].DataDirectory, "etcd"), t.TempDir()
	record := w.excludePeer(client, 2)
	w.stops[0]()
	require.NoError(t, os.CopyFS(backup, os.DirFS(database)))
	w.startMember(0)
	require.True(t, w.publish(client, record, 1))

	w.stops[0]()
	require.NoError(t, os.RemoveAll(database))
	require.NoError(t, os.CopyFS(database, os.DirFS(backup)))
	w.startMember(0)
	require.False(t, w.publish(client, record, 2))
	require.Zero(t, w.readPosition(client))
}

// Half of the pairs publish under a replaced record, so one Raft entry holds both outcomes.
func TestConcurrentPublicationsSurviveTheLossOfAMember(t *testing.T) {
	const pairCount, batchCount = 8, 40
	w := startWitness(t, 3)
	var publishers sync.WaitGroup
	var loops []func()
	for index := range pairCount {
		pair, isFenced := fmt.Sprint("pair", index), index%2 == 1
		settings := w.createPair(pair)
		client := w.dial(settings, pair)
		record := w.excludePeer(client, 2)
		loops = append(loops, func() {
			expected := newPosition(2, batchCount+uint64(index))
			for batch := uint64(1); batch <= expected.Batch; batch++ {
				if isFenced && batch == batchCount/2 {
					w.excludePeer(w.dial(settings, pair), 3)
					assert.False(t, w.publish(client, record, batch))
					expected = newPosition(2, batch-1)
					break
				}
				assert.True(t, w.publish(client, record, batch))
			}
			assert.Equal(t, expected, w.readPosition(client))
		})
	}
	for _, loop := range loops {
		publishers.Go(loop)
	}
	w.stops[0]()
	publishers.Wait()
}
