package checksum

import (
	"maps"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/envelope"
)

// pageDamages change page 0, as writeStoredPages leaves it.
var pageDamages = map[string]func(file *fakeFile){
	"zeroed":    func(file *fakeFile) { file.pages[0] = make([]byte, pageSize) },
	"truncated": func(file *fakeFile) { clear(file.pages) },
	"bit flip":  func(file *fakeFile) { file.pages[0][3000] ^= 1 },
	"misplaced": func(file *fakeFile) { file.pages[0] = file.pages[pageSize] },
	"foreign":   func(file *fakeFile) { page(file.pages[0]).writeHeader(testVolumeID+1, 0, 9) },
	"outdated":  func(file *fakeFile) { page(file.pages[0]).writeHeader(testVolumeID, 0, 0) },
}

func failOperations(kind store.Kind, files ...*fakeFile) (clearFault func()) {
	for _, file := range files {
		file.isFailing = func(op *store.Op) bool { return op.Kind == kind }
	}
	return func() {
		for _, file := range files {
			file.isFailing = nil
		}
	}
}

func scrubTable(host *fakeHost, table *Table) (err error) {
	err = errInjected
	host.runTask(func(t *task.Task) { err = table.Scrub(t, 0, maxBlockCount) })
	host.runUntilIdle()
	return err
}

func TestDamagedFileIsRepairedFromTheOther(t *testing.T) {
	triggers := map[string]func(host *fakeHost, table *Table){
		"lookup":     func(host *fakeHost, table *Table) { require.Equal(t, Sum(1), lookUpSum(host, table, 0)) },
		"write-back": func(host *fakeHost, table *Table) { table.Set(5, []Sum{6}); host.runUntilIdle() },
		"scrub":      func(host *fakeHost, table *Table) { require.NoError(t, scrubTable(host, table)) },
	}
	for damageName, damage := range pageDamages {
		for triggerName, trigger := range triggers {
			for damagedIndex := range fileCount {
				if triggerName == "lookup" && damagedIndex == 1 {
					continue // A lookup that finds its page in the first file does not read the second.
				}
				host := newFakeHost(1)
				summary := writeStoredPages(t, host)
				damage(host.files[damagedIndex])
				trigger(host, openTable(t, host, NewCache(0), summary))
				clear(host.files[1-damagedIndex].pages)
				actual := lookUpSum(host, openTable(t, host, NewCache(0), summary), 0)
				require.Equal(t, Sum(1), actual, "%s in file %d, found by a %s", damageName, damagedIndex, triggerName)
			}
		}
	}
}

func TestPageDamagedInBothFilesReadsAsLost(t *testing.T) {
	for name, damage := range pageDamages {
		for _, cacheSize := range []int64{1 << 20, 0} { // A lookup finds the damage, or a write-back does.
			host := newFakeHost(1)
			table := openTable(t, host, NewCache(cacheSize), writeStoredPages(t, host))
			damage(host.files[0])
			damage(host.files[1])
			table.FillUnknown(0, 10)
			host.runUntilIdle()
			require.Equal(t, Lost, lookUpSum(host, table, 0), name)
			require.True(t, table.HasUnknown(0, 1), name)
		}
	}
}

func TestTransientReadErrorLosesNoSum(t *testing.T) {
	host := newFakeHost(1)
	table := openTable(t, host, NewCache(0), writeStoredPages(t, host))
	clearFault := failOperations(store.Read, host.files[:]...)
	table.FillUnknown(0, 2)
	table.Set(5, []Sum{6})
	require.Equal(t, Lost, lookUpSum(host, table, 0))
	require.Equal(t, Lost, lookUpSum(host, table, 1))
	require.ErrorIs(t, table.GetWriteBackError(), errInjected)
	clearFault()
	host.expireTimers()
	for index, expected := range map[int64]Sum{0: 1, 1: Zero, 5: 6} {
		require.Equal(t, expected, lookUpSum(host, table, index))
	}
	require.Zero(t, table.runBytes.Load())
}

func TestPageThatStaysUnreadableIsReplaced(t *testing.T) {
	host := newFakeHost(1)
	table := openTable(t, host, NewCache(0), writeStoredPages(t, host))
	for _, file := range host.files {
		file.isFailing = func(op *store.Op) bool { return op.Kind == store.Read && op.Offset == 0 }
	}
	table.Set(5, []Sum{6})
	table.Set(sumsPerPage+1, []Sum{7})
	for range int(maxReadFailures) + 1 {
		require.True(t, table.IsCongested())
		host.expireTimers()
		host.runUntilIdle()
	}
	require.False(t, table.IsCongested())
	host.files[0].isFailing = nil
	for index, expected := range map[int64]Sum{0: Lost, 5: 6, sumsPerPage: 2, sumsPerPage + 1: 7} {
		require.Equal(t, expected, lookUpSum(host, table, index))
	}
}

func TestFailedWriteBackKeepsSumsAndIsRetried(t *testing.T) {
	for _, kind := range []store.Kind{store.Write, store.Sync} {
		host := newFakeHost(1)
		table := openTable(t, host, NewCache(0), writeStoredPages(t, host))
		clearFault := failOperations(kind, host.files[:]...)
		table.Set(5, []Sum{6})
		host.runUntilIdle()
		require.ErrorIs(t, table.GetWriteBackError(), errInjected)
		require.True(t, table.IsCongested())
		for _, candidate := range []*Table{table, openTable(t, host, NewCache(1<<20), flushTable(host, table))} {
			require.Equal(t, []Sum{1, 6}, []Sum{lookUpSum(host, candidate, 0), lookUpSum(host, candidate, 5)})
		}
		clearFault()
		host.expireTimers()
		host.runUntilIdle()
		require.False(t, table.IsCongested())
		require.NoError(t, table.GetWriteBackError())
	}
}

// A page from before a crash has a generation that the summary does not know.
func TestCopyThatMissedAWriteAfterACrashIsOutdated(t *testing.T) {
	host := newFakeHost(1)
	summary := writeStoredPages(t, host)
	table := openTable(t, host, NewCache(0), summary)
	table.Set(0, []Sum{3})
	host.runUntilIdle()
	table = openTable(t, host, NewCache(0), summary)
	failOperations(store.Write, host.files[0])
	table.Set(0, []Sum{4})
	host.runUntilIdle()
	require.Equal(t, Sum(4), lookUpSum(host, openTable(t, host, NewCache(0), flushTable(host, table)), 0))
}

func TestPowerLossDuringWriteBackKeepsTheOnlyCopy(t *testing.T) {
	for seed := range uint64(400) {
		host := newFakeHost(seed)
		summary := writeStoredPages(t, host)
		empty := host.files[seed%fileCount]
		empty.pages, empty.synced = map[int64][]byte{}, map[int64][]byte{}
		openTable(t, host, NewCache(0), summary).Set(1000, []Sum{6})
		for range host.random.IntN(25) {
			host.runStep()
		}
		host.crash(true)
		require.Equal(t, Sum(1), lookUpSum(host, openTable(t, host, NewCache(0), summary), 0), "seed %d", seed)
	}
}

// The files in testdata are those of writeStoredPages, as release 0.2.1 stored them.
func TestFormat1TableOpensWithoutAMirror(t *testing.T) {
	content, err := os.ReadFile("testdata/format1.summary")
	require.NoError(t, err)
	pages, err := os.ReadFile("testdata/format1.checksums")
	require.NoError(t, err)
	summary, _, err := envelope.Decode("TWDKSUMS", content)
	require.NoError(t, err)
	host := newFakeHost(1)
	host.files[0].pages = map[int64][]byte{0: pages[:pageSize], pageSize: pages[pageSize:]}
	original := maps.Clone(host.files[0].pages)
	table, err := Open(host.getFiles(), host.scheduler, NewCache(1<<20), 12345, summary)
	require.NoError(t, err)
	for index, expected := range map[int64]Sum{0: 1, 1: Unknown, 2: Zero, sumsPerPage: 2} {
		require.Equal(t, expected, lookUpSum(host, table, index))
	}
	require.NoError(t, scrubTable(host, table))
	require.Equal(t, original, host.files[0].pages)
	require.Equal(t, original, host.files[1].synced)
}

func TestFileThatMissesWriteBackIsRepaired(t *testing.T) {
	host := newFakeHost(1)
	summary := writeStoredPages(t, host)
	table := openTable(t, host, NewCache(0), summary)
	clearFault := failOperations(store.Write, host.files[1])
	table.Set(5, []Sum{6})
	host.runUntilIdle()
	clearFault()
	host.expireTimers()
	host.runUntilIdle()
	clear(host.files[0].pages)
	require.Equal(t, Sum(6), lookUpSum(host, openTable(t, host, NewCache(0), summary), 5))
}
