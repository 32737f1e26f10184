package divergence

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
)

type memoryFiles struct {
	store.FileSystem
	contents     map[string][]byte
	writtenBytes int
	sizeBytes    int64
	readErr      error
	onWrite      func() error
}

func newMemoryFiles() *memoryFiles {
	return &memoryFiles{contents: map[string][]byte{}, sizeBytes: 1 << 40, onWrite: func() error { return nil }}
}

func (f *memoryFiles) GetFreeBytes(string) (int64, error) {
	return f.sizeBytes - int64(f.writtenBytes), nil
}

func (f *memoryFiles) ListFiles(directory string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for path, content := range f.contents {
		if filepath.Dir(path) == directory {
			sizes[filepath.Base(path)] = int64(len(content))
		}
	}
	return sizes, nil
}

func (f *memoryFiles) ReadFile(path string) ([]byte, error) {
	if f.readErr != nil {
		return nil, f.readErr
	}
	if content, exists := f.contents[path]; exists {
		return content, nil
	}
	return nil, fs.ErrNotExist
}

func (f *memoryFiles) WriteFile(path string, content []byte) error {
	if err := f.onWrite(); err != nil {
		return err
	}
	f.contents[path], f.writtenBytes = bytes.Clone(content), f.writtenBytes+len(content)
	return nil
}

func openLog(t *testing.T, files *memoryFiles) *Log {
	log, err := OpenLog(files, "log")
	require.NoError(t, err)
	return log
}

func addReports(t *testing.T, log *Log, reports ...Report) []Report {
	added, err := log.Add(reports, func([]Report) {})
	require.NoError(t, err)
	return added
}

func TestRepeatIsNotFreshButRecurrenceIs(t *testing.T) {
	files := newMemoryFiles()
	log, damage := openLog(t, files), newReport(4, 4, 1, false)
	require.Equal(t, []Report{damage}, addReports(t, log, Report{
		Volume: damage.Volume, Offset: damage.Offset, Length: damage.Length, Time: damage.Time, Cause: damage.Cause,
	}))
	writtenBytes := files.writtenBytes
	require.Empty(t, addReports(t, log, newReport(5, 2, 2, false)))
	require.Equal(t, writtenBytes, files.writtenBytes)
	require.Len(t, addReports(t, log, newReport(4, 2, 3, true)), 1)
	require.Empty(t, addReports(t, log, damage))
	require.Equal(t, []Report{newReport(4, 2, 3, true), newReport(6, 2, 2, false)}, openLog(t, files).List())
	require.Len(t, addReports(t, log, newReport(4, 1, 4, true)), 1)
	require.Len(t, addReports(t, log, newReport(4, 1, 5, false)), 1)
	require.Empty(t, addReports(t, log, log.List()...))
}

func TestResolveSkipsReportsMadeDuringTheScan(t *testing.T) {
	files := newMemoryFiles()
	log := openLog(t, files)
	addReports(t, log, newReport(0, 10, 1, false))
	stale := log.List()
	addReports(t, log, newReport(2, 1, 5, false))
	require.NoError(t, log.Resolve("vm00", 0, 8*block.Size, getTime(5)))
	log = openLog(t, files)
	require.Empty(t, addReports(t, log, stale...))
	require.Equal(t, []Report{newReport(2, 1, 5, false), newReport(8, 2, 1, false)},
		slices.DeleteFunc(log.List(), func(report Report) bool { return report.Repaired }))
	total, unrepaired := log.Count()
	require.Equal(t, []int{4, 2}, []int{total, unrepaired})
}

func TestLargeLogSurvivesRestartsWithSmallWrites(t *testing.T) {
	const addCount = 3000
	files, random := newMemoryFiles(), rand.New(rand.NewPCG(1, 0))
	log := openLog(t, files)
	for index := range addCount {
		require.NoError(t, log.Resolve("vm00", random.Int64N(1e5)*block.Size, 10*block.Size, getTime(index)))
		addReports(t, log, newReport(random.Int64N(1e5), 5, index, false), newReport(1e6+2*int64(index), 1, index, true))
		if index%700 == 699 {
			expected := log.List()
			log = openLog(t, files)
			require.Equal(t, expected, log.List())
		}
	}
	require.Less(t, files.writtenBytes/addCount, 8<<10)
}

func TestReportsSurviveWriteError(t *testing.T) {
	files := newMemoryFiles()
	log := openLog(t, files)
	files.onWrite = func() error {
		require.Len(t, log.List(), 1, "List does not wait for the write")
		return fs.ErrPermission
	}
	added, err := log.Add([]Report{newReport(0, 1, 1, false)}, func([]Report) {})
	require.ErrorIs(t, err, fs.ErrPermission)
	files.onWrite = func() error { return nil }
	addReports(t, log)
	require.Equal(t, added, openLog(t, files).List())
}

func TestInvalidReportDoesNotAffectOthers(t *testing.T) {
	added, err := openLog(t, newMemoryFiles()).Add([]Report{newReport(-1, 1, 1, false), newReport(0, 1, 1, false)}, func([]Report) {})
	require.ErrorContains(t, err, "invalid range")
	require.Len(t, added, 1)
}

func TestDamagedFileIsCopiedAndSkipped(t *testing.T) {
	for path, expectedCount := range map[string]int{"log/reports": 10, "log/reports.003": smallSpanCount + 9} {
		files := newMemoryFiles()
		log := openLog(t, files)
		for index := range int64(smallSpanCount + 10) {
			addReports(t, log, newReport(2*index, 1, 1, false))
		}
		files.contents[path][30] ^= 1
		damaged := files.contents[path]
		addReports(t, openLog(t, files))
		require.Len(t, openLog(t, files).List(), expectedCount)
		delete(files.contents, path)
		require.Contains(t, slices.Collect(maps.Values(files.contents)), damaged)
	}
}

func TestUnreadableFileDoesNotPreventOpening(t *testing.T) {
	for _, readErr := range []error{fs.ErrPermission, syscall.EIO, syscall.ENOTDIR} {
		files := newMemoryFiles()
		files.readErr = readErr
		require.Empty(t, openLog(t, files).List())
	}
}

// The sender has lost a report that lies between two adjacent repairs in time.
func TestSpansOfAnIncompleteLogSupersedeNoLaterReport(t *testing.T) {
	sender, receiver := openLog(t, newMemoryFiles()), openLog(t, newMemoryFiles())
	addReports(t, sender, newReport(5, 1, 1, true), newReport(6, 1, 3, true))
	addReports(t, receiver, newReport(5, 1, 2, false))
	addReports(t, receiver, sender.ListSpans()...)
	_, unrepaired := receiver.Count()
	require.Equal(t, 1, unrepaired)
}

func TestReportIsAnnouncedBeforeItIsStored(t *testing.T) {
	files, damage := newMemoryFiles(), newReport(4, 4, 1, false)
	var announced []Report
	_, err := openLog(t, files).Add([]Report{damage}, func(added []Report) {
		announced = added
		require.Empty(t, openLog(t, files).List())
	})
	require.NoError(t, err)
	require.Equal(t, []Report{damage}, announced)
	require.Equal(t, []Report{damage}, openLog(t, files).List())
}
