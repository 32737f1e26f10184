package divergence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func (f *memoryFiles) Remove(path string) error {
	delete(f.contents, path)
	return nil
}

func TestRemoveVolumeKeepsRangesOfOtherVolumes(t *testing.T) {
	files, now := newMemoryFiles(), time.Unix(1e9, 0)
	quarantine := NewQuarantine(files, "/quarantine", 1<<20)
	scattered := []Content{{0, makeBlock(1)}, {2 * block.Size, makeBlock(2)}}
	quarantine.storeBatch([]*keepRequest{{volume: "vm", contents: scattered}, {volume: "other", contents: scattered[:1]}}, now)
	quarantine.storeBatch([]*keepRequest{{volume: "vm", contents: scattered}}, now)
	require.True(t, requireKeep(t, quarantine, "vm", 8*block.Size, now))
	require.True(t, requireKeep(t, quarantine, "vm.offset-0", 0, now))
	usedBytes := quarantine.GetUsage().UsedBytes

	require.NoError(t, quarantine.RemoveVolume("vm", now))
	require.Equal(t, map[string][]byte{"other.offset-0": makeBlock(1), "vm.offset-0.offset-0": makeBlock(7)}, listKeptRanges(t, files))
	require.Len(t, files.contents, 2)
	require.Less(t, quarantine.GetUsage().UsedBytes, usedBytes)
}
