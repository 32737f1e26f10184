package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func TestOverwritesNeedNoSyncWithoutVolatileCache(t *testing.T) {
	for mode, expectedCounts := range map[string][]int{"write back": {1, 2, 3, 4}, "write through": {1, 1, 2, 2}} {
		f, device := newFixture(t), attachLoopDevice(t, createTemporaryDirectory(t, "/dev/shm"), imageSize)
		modePath := filepath.Join("/sys/block", filepath.Base(device), "queue/write_cache")
		if err := os.WriteFile(modePath, []byte(mode), 0); err != nil {
			t.Skipf("cannot set the cache mode of %s: %v", device, err)
		}
		t.Cleanup(func() { require.NoError(t, os.WriteFile(modePath, []byte("write back"), 0)) })
		image, syncCount := f.openFile(device, imageSize).(*file), 0
		image.syncer = newSyncer(func(op *Op) {
			syncCount++
			image.getRequest(op).start()
		})
		write := Op{Kind: Write, Data: allocateBuffer(t, block.Size, 1)}
		for index, change := range []Op{write, write, {Kind: WriteZeros, Length: block.Size}, write} {
			f.requireSuccess(image, &change)
			f.requireSuccess(image, &Op{Kind: Sync})
			require.Equal(t, expectedCounts[index], syncCount, "mode %q, change %d", mode, index)
		}
	}
}
