package logstate

import (
	"testing"

	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
)

// newBusyState returns a state with the most completed writes that precede a checkpoint.
func newBusyState() *State {
	s := &State{}
	for position := range writelog.Position(4096) {
		s.addRecord(&writelog.Entry{Position: position, Blocks: getBlock(int64(position)), Sums: []checksum.Sum{1}})
		r := s.findRecord(position)
		r.state, r.isInTable, s.unsynced = completed, true, append(s.unsynced, position)
	}
	return s
}

// BenchmarkSnapshot compares the loop's part of a snapshot with the other goroutine's, for 100 GiB with a million dirty blocks.
func BenchmarkSnapshot(b *testing.B) {
	s, c := newBusyState(), &Copy{}
	for index := range int64(1 << 20) {
		s.Sets.Add(blockset.Dirty, getBlock(25*index))
	}
	b.Run("copy", func(b *testing.B) {
		for b.Loop() {
			c.CopyFrom(s)
		}
	})
	b.Run("encode", func(b *testing.B) {
		for c.CopyFrom(s); b.Loop(); {
			c.sets.Encode()
			c.encodeEntries()
		}
	})
}

func BenchmarkFinishSync(b *testing.B) {
	s := newBusyState()
	for b.Loop() {
		s.syncing = s.unsynced
		s.finishSync()
	}
}
