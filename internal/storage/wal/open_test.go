package wal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// startBehindMissingBatch leaves a batch that never reaches the disk, and then count batches that do.
func (f *fixture) startBehindMissingBatch(count int) (entries []*testEntry) {
	f.delayBatch(testPath, time.Hour)
	for range 1 + count {
		entries = append(entries, f.startAppend(f.newEntry(40, 0)))
	}
	f.world.RunFor(time.Second)
	f.disk.HoldWrites(testPath) // Otherwise the crash may apply the delayed write.
	return entries
}

func TestBatchesAfterTornBatchAreIgnored(t *testing.T) {
	f := newFixture(t, 1)
	durable := f.appendBatches(3, 1)
	for _, e := range f.startBehindMissingBatch(maxInFlightCount - 1) {
		require.False(t, e.isDone)
	}
	require.NotEmpty(t, f.disk.ListDataBlocks(testPath)[slotCount+6:], "no later batch has reached the disk")
	f.losePower()
	f.requireRestart(durable...)
}

func TestStaleBatchDoesNotFollowNewBatch(t *testing.T) {
	f := newFixture(t, 1)
	durable := f.appendBatches(2, 0)
	stale := f.startBehindMissingBatch(2)
	f.losePower()
	f.requireRestart(durable...)
	durable = append(durable, f.appendBatches(1, 0)...)
	require.Equal(t, stale[1].offset, f.log.GetEnd())
	f.losePower()
	f.requireRestart(durable...)
}

func TestBatchOfEarlierRunStaysDropped(t *testing.T) {
	f := newFixture(t, 1)
	entries := f.appendBatches(2, 0)
	f.losePower()
	index := getBlockIndex(entries[1].offset)
	content := f.disk.GetCurrentBlock(testPath, index)
	f.damageBlock(testPath, index)
	f.requireRestart(entries[0])
	f.losePower()
	f.disk.SetBlock(testPath, index, content)
	f.requireRestart(entries[0])
}

func TestTornPayloadEndsLog(t *testing.T) {
	f := newFixture(t, 1)
	entries := f.appendBatches(2, 2)
	f.losePower()
	f.disk.DamageBlock(testPath, getBlockIndex(entries[1].offset)+2)
	f.requireRestart(entries[0])
}

func TestDamagedMiddleIsGap(t *testing.T) {
	const batchCount = 20
	for name, test := range map[string]struct {
		first, count int
		damage       func(f *fixture, index int64)
	}{
		"first batch": {0, 1, func(f *fixture, index int64) { f.damageBlock(testPath, index) }},
		"payload":     {5, 1, func(f *fixture, index int64) { f.damageBlock(testPath, index+1) }},
		"unreadable":  {5, 1, func(f *fixture, index int64) { f.disk.MarkUnreadable(testPath, index) }},
		"zeroed":      {2, batchCount - 3, func(f *fixture, index int64) { f.disk.SetBlock(testPath, index, nil) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.appendBatches(batchCount, 1) // The damaged batches wrap around the end of the ring.
			f.checkpointAll()
			entries := f.appendBatches(batchCount, 1)
			f.losePower()
			for _, e := range entries[test.first:][:test.count] {
				test.damage(f, getBlockIndex(e.offset))
			}
			f.requireOpen(Damaged)
			f.requireEntries(slices.Delete(entries, test.first, test.first+test.count), f.found)
			require.ErrorContains(t, f.runTask(f.log.Start), "its condition is damaged")
		})
	}
}

func TestRunDirectoryBoundsSearchForGap(t *testing.T) {
	const size = 4 * windowSize
	for name, test := range map[string]struct {
		end            func(f *fixture)
		isDamaged      bool
		readsWholeRing bool
	}{
		"crash":            {(*fixture).crash, false, false},
		"crash and damage": {(*fixture).crash, true, true},
		"power loss":       {(*fixture).losePower, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newEmptyFixture(t, 1)
			f.hasVolatile = true
			f.requireOpen(Missing)
			f.requireSuccess(func(t *task.Task) error { return f.log.Reset(t, size) })
			entries := f.appendBatches(10, 1)
			test.end(f)
			expected := Intact
			if test.isDamaged {
				f.damageBlock(testPath, getBlockIndex(entries[2].offset))
				expected, entries = Damaged, slices.Delete(entries, 2, 3)
			}
			readBytes := 0
			f.disk.Observer = func(_ string, op *store.Op) {
				if op.Kind == store.Read {
					readBytes += len(op.Data)
				}
			}
			f.requireOpen(expected)
			f.requireEntries(entries, f.found)
			require.Equal(t, test.readsWholeRing, readBytes >= size, "%d bytes were read", readBytes)
		})
	}
}

func TestDamagedLastBatchIsExposed(t *testing.T) {
	for name, end := range map[string]func(f *fixture){
		"by a clean stop": func(f *fixture) { f.requireSuccess(f.log.Close); f.losePower() },
		"by a checkpoint": func(f *fixture) {
			f.requireSuccess(func(t *task.Task) error { return f.log.Checkpoint(t, 0) })
			f.losePower()
		},
		"by the run directory": (*fixture).crash,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.hasVolatile = true
			f.requireRestart()
			entries := f.appendBatches(2, 0)
			end(f)
			f.damageBlock(testPath, getBlockIndex(entries[1].offset))
			f.requireOpen(Damaged)
		})
	}
}

func TestUnreadableEndIsNotTorn(t *testing.T) {
	for _, blockIndex := range []int64{0, 1} {
		f := newFixture(t, 1)
		entries := f.appendBatches(2, 1)
		f.losePower()
		f.disk.MarkUnreadable(testPath, getBlockIndex(entries[1].offset)+blockIndex)
		f.requireOpen(Damaged)
		require.ErrorIs(t, f.summary.Cause, unix.EIO)
	}
}

func TestUnreadableFreeSpaceIsRewritten(t *testing.T) {
	f := newFixture(t, 1)
	entries := f.appendBatches(2, 1)
	f.losePower()
	f.disk.MarkUnreadable(testPath, getBlockIndex(f.log.GetEnd())+1)
	f.requireRestart(entries...)
	entries = append(entries, f.appendBatches(1, 0)...) // The log now ends at that block.
	f.losePower()
	f.requireRestart(entries...)
}

func TestLostFirstFileOfUnmirroredLog(t *testing.T) {
	f := newFixture(t, 1)
	f.appendBatches(2, 0)
	f.losePower()
	f.disk.RemoveFile(testPath)
	f.requireOpen(Damaged)
}

func TestAnyHeaderCopySuffices(t *testing.T) {
	for kept := range int64(fileCount * slotCount) {
		f := newFixture(t, 1)
		f.setMirrored(true)
		entries := f.appendBatches(2, 1)
		f.losePower()
		for index := range int64(fileCount * slotCount) {
			if index != kept {
				f.disk.DamageBlock([]string{testPath, mirrorPath}[index/slotCount], index%slotCount)
			}
		}
		f.requireRestart(entries...)
	}
}

func TestValidHeaderIsOverwrittenLast(t *testing.T) {
	for tornSlot := range int64(slotCount) {
		f := newFixture(t, 1)
		entries := f.appendBatches(2, 1)
		f.losePower()
		f.disk.DamageBlock(testPath, tornSlot)
		f.requireOpen(Intact)
		writtenSlot := int64(-1)
		f.disk.OnApply = func(path string, op *store.Op) {
			if path == testPath && op.Kind == store.Write {
				writtenSlot = op.Offset / block.Size
			}
		}
		f.startTask(f.log.Start)
		f.waitUntil("a header write", func() bool { return writtenSlot >= 0 })
		f.losePower()
		f.disk.DamageBlock(testPath, writtenSlot)
		f.requireRestart(entries...)
	}
}

func TestUnreadableHeadersAreError(t *testing.T) {
	f := newFixture(t, 1)
	f.disk.Faults.ReadErrorRate = 1
	require.ErrorIs(t, f.open(), unix.EIO)
}

func TestLogOfAnotherOwnerIsMissing(t *testing.T) {
	f := newFixture(t, 1)
	f.appendBatches(1, 0)
	f.owner = "another"
	f.requireOpen(Missing)
	require.Empty(t, f.found)
}

func TestOpenSyncsWhatItReads(t *testing.T) {
	var foundCount int
	for seed := range uint64(20) {
		f := newFixture(t, seed)
		f.delayBatch(testPath, time.Hour)
		f.startAppend(f.newEntry(40, 0))
		f.requireOpen(Intact) // The crash may have left the batch in the cache.
		found := f.found
		foundCount += len(found)
		f.losePower()
		f.requireRestart(found...)
	}
	require.Positive(t, foundCount)
}

// TestPayloadDoesNotPassAsBatch lets a guest know everything but the secret.
func TestPayloadDoesNotPassAsBatch(t *testing.T) {
	f := newFixture(t, 1)
	forged := f.newEntry(0, 1)
	offset := f.log.GetEnd() + block.Size + testSize
	content := appendEntry(make([]byte, batchHeaderSize), []byte("forged entry"), 0, 0)
	h := batchHeader{offset: offset, run: f.log.GetDurable().Run, durable: offset, entriesEnd: len(content)}
	h.encodeTo(content, 0)
	copy(forged.payload, content)
	f.waitForEntries(f.startAppend(forged))
	f.checkpointAll()
	f.losePower()
	f.requireRestart() // The payload is in the free space, and would declare the end durable.

	for f.log.GetEnd() < offset {
		f.appendBatches(1, 0)
	}
	f.checkpointAll()
	f.losePower()
	f.requireRestart() // The payload is now at the end.
}

func TestContainsExposesRollback(t *testing.T) {
	f := newFixture(t, 1)
	entries := f.appendBatches(2, 0)
	common, backup := f.log.GetDurable(), f.disk.TakeSnapshot()
	f.appendBatches(2, 0)
	lost := f.log.GetDurable()
	f.losePower()
	f.disk.Restore(backup)
	f.requireRestart(entries...)
	require.False(t, f.log.Contains(lost))
	f.appendBatches(5, 0)
	require.Greater(t, f.log.GetDurable().Offset, lost.Offset)
	require.False(t, f.log.Contains(lost))
	require.True(t, f.log.Contains(common))
	require.True(t, f.log.Contains(Position{}))
}

func TestContainsAfterManyRuns(t *testing.T) {
	f := newFixture(t, 1)
	beforeReset := f.log.GetDurable()
	f.requireSuccess(func(t *task.Task) error { return f.log.Reset(t, testSize) })
	var entries []*testEntry
	var positions []Position
	for index := range maxRunCount + 3 {
		if index%4 == 0 {
			entries = append(entries, f.appendBatches(1, 0)...)
		}
		positions = append(positions, f.log.GetDurable())
		f.requireRestart(entries...)
	}
	for index, position := range positions {
		require.True(t, f.log.Contains(position), fmt.Sprint("run ", index))
	}
	require.False(t, f.log.Contains(beforeReset))
}
