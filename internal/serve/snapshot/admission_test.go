package snapshot

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// A guest has one write in the volume's admission for each of its queues. Those have passed the gate when a snapshot starts.
func TestWritesThatHoldEveryBufferDoNotBlockTheirCopies(t *testing.T) {
	f := newFixture(newSimulation(t, 1), limitTestSize)
	expected := slices.Clone(f.content)
	var writes []*block.Request
	pendingCount := fakeBufferCount
	for index := range int64(fakeBufferCount) {
		write := &block.Request{Op: block.OpWrite, Offset: index * block.MaxChunkSize, Length: block.MaxChunkSize}
		write.OnDone = func() {
			pendingCount--
			f.device.Release(write)
		}
		require.True(t, f.device.Admit(write))
		writes = append(writes, write)
	}
	s, _ := f.newSnapshot(limitTestSize)
	startGroup([]*Snapshot{s})
	f.runUntil("the snapshot is active", func() bool { return s.phase == phaseActive })
	for _, write := range writes {
		f.device.Submit(write)
	}
	f.runUntil("the writes are complete", func() bool { return pendingCount == 0 })
	require.NoError(t, s.getFailure())
	f.requireContent(s, expected)
}
