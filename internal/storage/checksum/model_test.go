package checksum

import (
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

const (
	testVolumeID    = 7
	modelBlockCount = 3*blocksPerSegment + 500
	regionBlocks    = 128 << 20 / block.Size
)

var seedCount = flag.Int("seeds", 30, "number of seeds per scenario of TestTableMatchesModel")

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

// model runs random operations on a table, and compares each answer with expected.
type model struct {
	t     *testing.T
	host  *fakeHost
	table *Table
	// isExact means that no page can be lost in both files, so Lost is not an acceptable substitute.
	isExact  bool
	expected []Sum
	// lookupCounts has the number of lookups in progress per block.
	lookupCounts []int
	// updateCount numbers the updates, and lastUpdates has the latest one per region.
	updateCount, flushedCount int
	lastUpdates               [modelBlockCount/regionBlocks + 1]int
	summary                   []byte
	// changes holds the results of AppendChanges since the summary.
	changes    [][]byte
	isFlushing bool
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{
		t: t, host: newFakeHost(seed), isExact: true,
		expected: make([]Sum, modelBlockCount), lookupCounts: make([]int, modelBlockCount),
	}
	m.openTable()
	return m
}

func (m *model) openTable() {
	var err error
	m.table, err = Open(m.host.getFiles(), m.host.scheduler, NewCache(1<<(8+m.host.random.IntN(13))), testVolumeID, m.summary)
	require.NoError(m.t, err)
	for _, changes := range m.changes {
		require.NoError(m.t, m.table.ApplyChanges(changes))
	}
	m.table.RecordChanges()
	m.table.SetBlockCount(modelBlockCount)
	m.host.runTask(m.table.RepairTornPages)
	m.host.runUntilIdle()
	if m.host.random.IntN(2) == 0 {
		m.table.LimitSummary(1)
	}
	clear(m.lookupCounts)
	m.isFlushing = false
}

// chooseRange favors the boundaries of pages and segments.
func (m *model) chooseRange(maxCount int) (first, end int) {
	random := m.host.random
	first = random.IntN(modelBlockCount)
	if unit := []int{1, sumsPerPage, blocksPerSegment}[random.IntN(3)]; unit > 1 {
		first = max(0, first/unit*unit-random.IntN(40))
	}
	return first, min(modelBlockCount, first+1+random.IntN(maxCount))
}

func (m *model) updateRange() {
	random := m.host.random
	kind := random.IntN(40)
	maxCount := []int{4, 40, 40, 2000}[random.IntN(4)]
	if kind < 4 && random.IntN(8) == 0 {
		maxCount = 2 * blocksPerSegment
	}
	first, end := m.chooseRange(maxCount)
	sums := m.expected[first:end]
	if slices.Max(m.lookupCounts[first:end]) > 0 {
		return
	}
	switch {
	case kind < 2:
		sum := []Sum{Zero, Unknown}[kind]
		m.table.Fill(int64(first), int64(len(sums)), sum)
		copy(sums, slices.Repeat([]Sum{sum}, len(sums)))
	case kind < 4:
		// After a fault any entry may be Lost, so FillUnknown applies only to blocks of zeros.
		if index := slices.IndexFunc(sums, isNonZero); !m.isExact && index >= 0 {
			sums = sums[:index]
		}
		m.table.FillUnknown(int64(first), int64(len(sums)))
		for index, sum := range sums {
			if sum == Unknown {
				sums[index] = Zero
			}
		}
	default:
		for index := range sums {
			sums[index] = min(Sum(random.Uint32()), Lost-1)
		}
		m.table.Set(int64(first), sums)
	}
	m.updateCount++
	for region := first / regionBlocks; region <= (end-1)/regionBlocks; region++ {
		m.lastUpdates[region] = m.updateCount
	}
}

func isNonZero(sum Sum) bool { return sum != Zero && sum < Lost }

func (m *model) checkLookup(first, end int) {
	lookup := &Lookup{First: int64(first), Sums: make([]Sum, end-first)}
	lookup.OnDone = func() {
		for index, sum := range lookup.Sums {
			m.lookupCounts[first+index]--
			// The loss of a page also cancels FillUnknown in the rest of its segment.
			if expected := m.expected[first+index]; sum != expected && (m.isExact || sum != Lost && (sum != Unknown || expected != Zero)) {
				m.t.Fatalf("block %d has sum %#x, expected %#x", first+index, sum, expected)
			}
		}
	}
	for index := first; index < end; index++ {
		m.lookupCounts[index]++
	}
	if m.table.Lookup(lookup) {
		lookup.OnDone()
	}
}

func (m *model) checkListing() {
	first, end := m.chooseRange(5000)
	if m.isExact && slices.Contains(m.expected[first:end], Unknown) {
		require.True(m.t, m.table.HasUnknown(int64(first), int64(end-first)))
	}
	if m.table.IsUnwritten(int64(first), int64(end-first)) {
		require.Equal(m.t, slices.Repeat([]Sum{Zero}, end-first), m.expected[first:end])
	}
	limit := 1 + m.host.random.IntN(20)
	m.table.ListPossibleData(int64(first), int64(end-first), limit, func(extents []block.Extent, listEnd int64) {
		require.True(m.t, first < int(listEnd) && int(listEnd) <= end && len(extents) <= limit)
		isListed := make([]bool, int(listEnd)-first)
		for _, extent := range extents {
			for offset := extent.Offset; offset < extent.Offset+extent.Length; offset += block.Size {
				isListed[int(offset/block.Size)-first] = true
			}
		}
		for index, actual := range isListed {
			// After a fault any block may be Lost and so listed, or Unknown in place of Zero. No data may be missed.
			if expected := isNonZero(m.expected[first+index]); actual != expected && (m.isExact || expected) {
				m.t.Fatalf("block %d with sum %#x: listed is %t", first+index, m.expected[first+index], actual)
			}
		}
	})
}

func (m *model) startFlush() {
	if m.isFlushing {
		return
	}
	m.isFlushing = true
	m.host.runTask(func(t *task.Task) {
		updateCount := m.updateCount
		if m.host.random.IntN(4) == 0 {
			m.summary, m.changes = m.table.AppendSummary(t, nil), nil
		} else {
			m.changes = append(m.changes, m.table.AppendChanges(t, nil))
		}
		m.flushedCount, m.isFlushing = updateCount, false
	})
}

func (m *model) finishFlush() {
	for m.isFlushing {
		require.True(m.t, m.host.runStep())
	}
}

func (m *model) restartCleanly() {
	m.finishFlush()
	m.startFlush()
	m.finishFlush()
	isClosed := false
	m.host.runTask(func(t *task.Task) { m.table.Close(t); isClosed = len(m.host.inFlight) == 0 })
	m.host.runUntilIdle()
	require.True(m.t, isClosed)
	require.Zero(m.t, m.table.cache.runBytes.Load())
	require.Zero(m.t, m.table.cache.requestCount)
	m.recoverTable()
}

func (m *model) recoverTable() {
	m.openTable()
	for region, lastUpdate := range m.lastUpdates {
		if lastUpdate > m.flushedCount {
			sums := m.expected[region*regionBlocks : min(modelBlockCount, (region+1)*regionBlocks)]
			m.table.Fill(int64(region*regionBlocks), int64(len(sums)), Unknown)
			copy(sums, slices.Repeat([]Sum{Unknown}, len(sums)))
		}
	}
}

func (m *model) damagePage(file *fakeFile) {
	offset, other := m.host.random.Int64N(100)*pageSize, m.host.random.Int64N(100)*pageSize
	file.pages[offset] = [][]byte{nil, file.pages[other], file.synced[offset]}[m.host.random.IntN(3)]
}

func (m *model) crashAndRecover() {
	m.host.crash(m.host.random.IntN(2) == 0)
	m.recoverTable()
}

func (m *model) runOperations(injectFault func()) {
	for range 3000 {
		switch choice := m.host.random.IntN(1000); {
		case choice < 300:
			m.updateRange()
		case choice < 550:
			m.checkLookup(m.chooseRange(MaxLookupCount))
		case choice < 570:
			m.checkListing()
		case choice < 580:
			m.startFlush()
		case choice < 582:
			m.restartCleanly()
		case choice < 590:
			injectFault()
		case choice < 640:
			m.host.expireTimers()
		case choice < 643:
			m.host.runTask(func(t *task.Task) { _ = m.table.Scrub(t, 0, modelBlockCount) })
		default:
			for range m.host.random.IntN(8) {
				m.host.runStep()
			}
		}
	}
	for first := 0; first < modelBlockCount; first += MaxLookupCount {
		m.checkLookup(first, min(modelBlockCount, first+MaxLookupCount))
	}
	m.host.runUntilIdle()
	require.Zero(m.t, slices.Max(m.lookupCounts), "every lookup completes")
}

func TestTableMatchesModel(t *testing.T) {
	scenarios := map[string]func(m *model){
		"no faults": func(m *model) { m.runOperations(func() {}) },
		"crashes":   func(m *model) { m.runOperations(m.crashAndRecover) },
		"a torn file, and a lost one": func(m *model) {
			m.runOperations(func() {
				m.host.crash(true)
				lost := m.host.files[m.host.random.IntN(fileCount)]
				lost.pages, lost.synced = map[int64][]byte{}, map[int64][]byte{}
				m.recoverTable()
				require.NoError(m.t, scrubTable(m.host, m.table))
			})
		},
		"one failing and damaged file": func(m *model) {
			file := m.host.files[m.host.random.IntN(fileCount)]
			file.errorPercent, file.lostWritePercent = 30, 10
			m.runOperations(func() { m.damagePage(file) })
		},
		"full disk and crashes": func(m *model) {
			for _, file := range m.host.files {
				file.isFailing = func(op *store.Op) bool { return op.Kind == store.Write && m.host.now/time.Second%2 == 0 }
			}
			m.runOperations(func() { m.host.runUntilIdle(); m.crashAndRecover() })
		},
		"errors and crashes": func(m *model) {
			m.isExact, m.host.files[0].errorPercent, m.host.files[1].errorPercent = false, 20, 20
			m.runOperations(m.crashAndRecover)
		},
		"damage and lost writes": func(m *model) {
			m.isExact, m.host.files[0].lostWritePercent, m.host.files[1].lostWritePercent = false, 20, 20
			m.runOperations(func() { m.damagePage(m.host.files[0]); m.damagePage(m.host.files[1]) })
		},
	}
	for name, runScenario := range scenarios {
		for seed := range uint64(*seedCount) {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				t.Parallel()
				runScenario(newModel(t, seed))
			})
		}
	}
}
