package checksum

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
)

func openTable(t testing.TB, host *fakeHost, cache *Cache, summary []byte) *Table {
	table, err := Open(host.getFiles(), host.scheduler, cache, testVolumeID, summary)
	require.NoError(t, err)
	return table
}

func flushTable(host *fakeHost, table *Table) (summary []byte) {
	host.runTask(func(t *task.Task) { summary = table.AppendSummary(t, nil) })
	host.runUntilIdle()
	return summary
}

func lookUpSum(host *fakeHost, table *Table, index int64) Sum {
	lookup := Lookup{First: index, Sums: []Sum{12345}, OnDone: func() {}}
	table.Lookup(&lookup)
	host.runUntilIdle()
	return lookup.Sums[0]
}

// writeStoredPages returns the summary of a table whose pages 0 and 1 are stored.
// Block 0 has sum 1, block 1 is Unknown, and the first block of page 1 has sum 2.
func writeStoredPages(t testing.TB, host *fakeHost) []byte {
	table := openTable(t, host, NewCache(0), nil)
	table.Set(0, []Sum{1, Unknown})
	table.Set(sumsPerPage, []Sum{2})
	host.runUntilIdle()
	return flushTable(host, table)
}

func TestComputeAvoidsReservedValues(t *testing.T) {
	require.Equal(t, Zero, Compute(make([]byte, block.Size)))
	require.True(t, isNonZero(Compute(bytes.Repeat([]byte{1}, block.Size))))
}

func TestLargestVolumeNeedsNoIO(t *testing.T) {
	host := newFakeHost(1)
	table := openTable(t, host, NewCache(DefaultCacheSize), nil)
	table.Fill(0, maxBlockCount, Unknown)
	table.Set(maxBlockCount-1, []Sum{5})
	table = openTable(t, host, NewCache(DefaultCacheSize), flushTable(host, table))
	require.Equal(t, Unknown, lookUpSum(host, table, 1<<31))
	table.FillUnknown(0, maxBlockCount)
	require.False(t, table.HasUnknown(0, maxBlockCount))
	var listed []block.Extent
	first := int64(0)
	for ; first < maxBlockCount; host.runUntilIdle() {
		table.ListPossibleData(first, maxBlockCount-first, 10, func(extents []block.Extent, end int64) {
			listed, first = append(listed, extents...), end
		})
	}
	require.Equal(t, []block.Extent{{Offset: (maxBlockCount - 1) * block.Size, Length: block.Size}}, listed)
	require.Empty(t, host.opCounts)
}

func TestHasUnknownIsFalseAfterWriteBack(t *testing.T) {
	host := newFakeHost(1)
	table := openTable(t, host, NewCache(0), writeStoredPages(t, host))
	require.True(t, table.HasUnknown(0, regionBlocks))
	table.Fill(regionBlocks, regionBlocks, Unknown)
	table.FillUnknown(0, regionBlocks)
	host.runUntilIdle()
	require.Zero(t, table.runBytes.Load())
	require.False(t, table.HasUnknown(0, regionBlocks))
	require.True(t, table.HasUnknown(regionBlocks, 1))
}

// The page becomes uniform and is stored again, both after the summary that the next start uses.
func TestPageThatWasUniformCancelsNoFillUnknown(t *testing.T) {
	host := newFakeHost(1)
	summary := writeStoredPages(t, host)
	table := openTable(t, host, NewCache(0), summary)
	table.Fill(0, sumsPerPage, Unknown)
	host.runUntilIdle()
	table.Set(0, []Sum{1})
	host.runUntilIdle()
	table = openTable(t, host, NewCache(0), summary)
	table.FillUnknown(1, 1)
	host.runUntilIdle()
	require.Equal(t, Zero, lookUpSum(host, table, 1))
}

func TestLookupAtEachStepOfWriteBack(t *testing.T) {
	for stepCount, isIdle := 0, false; !isIdle; stepCount++ {
		host := newFakeHost(1)
		table := openTable(t, host, NewCache(0), writeStoredPages(t, host))
		table.Set(2, []Sum{7})
		for range stepCount {
			isIdle = !host.runStep()
		}
		require.Equal(t, Sum(1), lookUpSum(host, table, 0))
		require.Equal(t, Sum(7), lookUpSum(host, table, 2))
		host.runUntilIdle()
		require.Zero(t, table.runBytes.Load())
		require.Equal(t, Sum(7), lookUpSum(host, table, 2), "the cached line of the previous version is outdated")
	}
}

func TestIdleTableReleasesMemoryToBusyTable(t *testing.T) {
	idleHost, busyHost, cache := newFakeHost(1), newFakeHost(2), NewCache(64<<10)
	idle, busy := openTable(t, idleHost, cache, nil), openTable(t, busyHost, cache, nil)
	for index := range int64(4000) {
		idle.Set(index*2, []Sum{1})
	}
	busy.Set(0, []Sum{1})
	idleHost.runUntilIdle()
	require.Zero(t, idle.runBytes.Load())
	require.Empty(t, busyHost.opCounts)
}

func TestCongestionBoundsMemory(t *testing.T) {
	const cacheSize = 256 << 10
	host := newFakeHost(1)
	table := openTable(t, host, NewCache(cacheSize), nil)
	congestionCount := 0
	for range 100_000 {
		table.Set(host.random.Int64N(100*blocksPerSegment), []Sum{1})
		require.Less(t, table.cache.runBytes.Load(), int64(cacheSize*3/4))
		if table.IsCongested() {
			congestionCount++
			for table.StartWriteBack(); table.IsCongested(); {
				require.True(t, host.runStep())
			}
		}
	}
	require.Positive(t, congestionCount)
}

func TestBudgetFollowsTheVolumesWithinItsBounds(t *testing.T) {
	host, cache := newFakeHost(1), NewGrowingCache(DefaultCacheSize, MaxDefaultCacheSize)
	var tables []*Table
	for tableCount, expectedMiB := range map[int]int64{27: 64, 200: 440, 400: 512} {
		for len(tables) < tableCount {
			tables = append(tables, openTable(t, host, cache, nil))
			tables[len(tables)-1].SetBlockCount(100_000_000_000 / block.Size)
			tables[len(tables)-1].SetBlockCount(150_000_000_000 / block.Size)
		}
		for ; len(tables) > tableCount; tables = tables[1:] {
			host.runTask(tables[0].Close)
			host.runUntilIdle()
		}
		require.Equal(t, expectedMiB, cache.getSoftLimit()>>20, "%d volumes", tableCount)
	}
}

func TestFlushTerminatesUnderContinuousSets(t *testing.T) {
	host := newFakeHost(1)
	table := openTable(t, host, NewCache(1<<20), nil)
	setRandomBlocks := func(count int) {
		for range count {
			table.Set(host.random.Int64N(100*blocksPerSegment), []Sum{1})
		}
	}
	setRandomBlocks(50_000)
	isDone := false
	host.runTask(func(t *task.Task) { table.AppendSummary(t, nil); isDone = true })
	for step := 0; !isDone; step++ {
		require.Less(t, step, 2000)
		setRandomBlocks(100)
		host.runStep()
	}
}

func TestHotBlocksNeedNoIOOrAllocation(t *testing.T) {
	host := newFakeHost(1)
	table := openTable(t, host, NewCache(1<<20), writeStoredPages(t, host))
	lookUpSum(host, table, 0)
	lookup := &Lookup{Sums: make([]Sum, 4)}
	require.Zero(t, testing.AllocsPerRun(100, func() {
		table.Set(2, []Sum{3, 4})
		require.True(t, table.Lookup(lookup))
	}))
	require.Equal(t, []Sum{1, Unknown, 3, 4}, lookup.Sums)
}

func TestOpenRejectsInvalidSummary(t *testing.T) {
	host := newFakeHost(1)
	summary := writeStoredPages(t, host)
	_, err := Open(host.getFiles(), host.scheduler, NewCache(0), testVolumeID, summary[:len(summary)-1])
	require.ErrorIs(t, err, errTruncated)
}

// FuzzSummaryAndPage adds valid checksums to its inputs, so that they reach the parsers.
func FuzzSummaryAndPage(f *testing.F) {
	host := newFakeHost(1)
	table := openTable(f, host, NewCache(1<<20), writeStoredPages(f, host))
	table.Set(5, []Sum{6, 7})
	table.FillUnknown(0, 3)
	table.Fill(blocksPerSegment, blocksPerSegment, Unknown)
	f.Add(flushTable(host, table), host.files[0].pages[0][:64], true)
	f.Fuzz(func(t *testing.T, payload, pageContent []byte, hasValidHeader bool) {
		host, cache, content := newFakeHost(1), NewCache(4096), make(page, pageSize)
		if copy(content, pageContent); hasValidHeader {
			content.writeHeader(testVolumeID, 0, content.getGeneration())
		}
		host.files[0].pages[0] = content
		table, err := Open(host.getFiles(), host.scheduler, cache, testVolumeID, payload)
		if err != nil {
			require.Zero(t, cache.runBytes.Load())
			return
		}
		expected := []Sum{lookUpSum(host, table, 0), 9}
		table.Set(1, expected[1:])
		host.runUntilIdle()
		table = openTable(t, host, cache, flushTable(host, table))
		actual := []Sum{lookUpSum(host, table, 0), lookUpSum(host, table, 1)}
		require.True(t, slices.Equal(expected, actual), "expected %x, got %x", expected, actual)
	})
}
