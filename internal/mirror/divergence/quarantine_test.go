package divergence

import (
	"archive/tar"
	"bytes"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func makeBlock(value byte) []byte { return bytes.Repeat([]byte{value}, block.Size) }

// listKeptRanges returns the content of every plain file and archive member, by the name's part before the time.
func listKeptRanges(t *testing.T, files *memoryFiles) map[string][]byte {
	ranges := map[string][]byte{}
	add := func(name string, data []byte) {
		prefix, _, _ := strings.Cut(name, ".2001")
		ranges[prefix] = data
	}
	for path, content := range files.contents {
		if filepath.Ext(path) == ".bin" {
			add(filepath.Base(path), content)
			continue
		}
		archive := tar.NewReader(bytes.NewReader(content))
		for header, err := archive.Next(); header != nil || err != io.EOF; header, err = archive.Next() {
			require.NoError(t, err)
			data, err := io.ReadAll(archive)
			require.NoError(t, err)
			add(header.Name, data)
		}
	}
	return ranges
}

func requireKeep(t *testing.T, quarantine *Quarantine, volume string, offset int64, now time.Time) bool {
	isKept, err := quarantine.Keep(volume, []Content{{offset, makeBlock(7)}}, now)
	require.NoError(t, err)
	return isKept
}

func TestQuarantineKeepsItsLimitAcrossRestarts(t *testing.T) {
	files := newMemoryFiles()
	files.contents["kept/index"] = []byte("a damaged index of format 1")
	keepBlock := func(volume string) bool {
		return requireKeep(t, NewQuarantine(files, "kept", 2*block.Size), volume, 8192, getTime(0))
	}
	require.Equal(t, []bool{true, true, false}, []bool{keepBlock("vm00"), keepBlock("../x"), keepBlock("vm00")})
	const firstPath = "kept/vm00.offset-8192.20010909T014640Z.1.bin"
	require.Equal(t, makeBlock(7), files.contents[firstPath])
	require.Equal(t, makeBlock(7), files.contents["kept/..%2Fx.offset-8192.20010909T014640Z.2.bin"])
	delete(files.contents, firstPath)
	require.Equal(t, []bool{true, false}, []bool{keepBlock("vm00"), keepBlock("vm00")})
}

func TestQuarantineUsesItsWholeLimitAndCountsRefusals(t *testing.T) {
	const blockCount = 6000
	files := newMemoryFiles()
	quarantine := NewQuarantine(files, "kept", blockCount*block.Size)
	for index := range int64(blockCount + 3) {
		require.Equal(t, index < blockCount, requireKeep(t, quarantine, "vm00", 2*index*block.Size, getTime(0)))
	}
	require.Equal(t, QuarantineUsage{blockCount * block.Size, blockCount * block.Size, 3 * block.Size, "it is full"}, quarantine.GetUsage())

	clear(files.contents)
	require.True(t, requireKeep(t, quarantine, "vm00", 0, getTime(0).Add(recountInterval)))
	require.Equal(t, QuarantineUsage{block.Size, blockCount * block.Size, 3 * block.Size, ""}, quarantine.GetUsage())

	files.onWrite = func() error { return fs.ErrPermission }
	isKept, err := quarantine.Keep("vm00", []Content{{0, makeBlock(1)}}, getTime(0))
	require.False(t, isKept)
	require.ErrorIs(t, err, fs.ErrPermission)
	require.Contains(t, quarantine.GetUsage().Refusal, "permission denied")
	require.EqualValues(t, 4*block.Size, quarantine.GetUsage().RefusedBytes)
}

func TestQuarantineStoresRangesOfOneCallInOneFile(t *testing.T) {
	files, buffer := newMemoryFiles(), append(makeBlock(1), makeBlock(9)...)
	quarantine := NewQuarantine(files, "kept", 1<<20)
	isKept, err := quarantine.Keep("vm00", []Content{{0, buffer[:block.Size]}, {4096, makeBlock(2)}, {16384, makeBlock(3)}}, getTime(0))
	require.NoError(t, err)
	require.True(t, isKept)
	require.Len(t, files.contents, 1)
	require.Equal(t, map[string][]byte{"vm00.offset-0": append(makeBlock(1), makeBlock(2)...), "vm00.offset-16384": makeBlock(3)}, listKeptRanges(t, files))
	require.Equal(t, makeBlock(9), buffer[block.Size:], "the caller's buffer is unchanged")
	require.EqualValues(t, files.writtenBytes, quarantine.GetUsage().UsedBytes)
}

func TestConcurrentCallsShareOneQuarantineWrite(t *testing.T) {
	const callCount = 50
	files := newMemoryFiles()
	quarantine := NewQuarantine(files, "kept", 1<<20)
	quarantine.writeMutex.Lock() // As a slow write does.
	var group sync.WaitGroup
	var results [callCount]bool
	for index := range int64(callCount) {
		group.Go(func() {
			results[index], _ = quarantine.Keep("vm00", []Content{{index * block.Size, makeBlock(1)}}, getTime(0))
		})
	}
	require.Eventually(t, func() bool {
		quarantine.mutex.Lock()
		defer quarantine.mutex.Unlock()
		return len(quarantine.pending) == callCount
	}, time.Minute, time.Millisecond)
	quarantine.writeMutex.Unlock()
	group.Wait()
	require.NotContains(t, results, false)
	require.Len(t, files.contents, 1)
	require.Len(t, listKeptRanges(t, files), callCount)
}

func TestQuarantineLeavesHalfOfTheFreeSpace(t *testing.T) {
	const freeBlockCount = 20
	files := newMemoryFiles()
	files.sizeBytes = freeBlockCount * block.Size
	quarantine := NewQuarantine(files, "kept", 1<<20)
	for index := range int64(freeBlockCount) {
		isKept, err := quarantine.Keep("vm00", []Content{{2 * index * block.Size, makeBlock(7)}}, getTime(0))
		require.Equal(t, index < freeBlockCount/2, isKept)
		require.Equal(t, isKept, err == nil)
	}
	require.Contains(t, quarantine.GetUsage().Refusal, "free space")
	files.sizeBytes *= 2
	require.True(t, requireKeep(t, quarantine, "vm00", 0, getTime(0)))
}
