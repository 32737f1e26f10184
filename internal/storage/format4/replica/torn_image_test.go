package replica

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/storage/imagecheck"
)

func TestTornBlocksOfUnsyncedWritesNeedNoQuarantineAtStart(t *testing.T) {
	const tornCount = 512
	for name, test := range map[string]struct {
		change                              imagecheck.Change
		isSynced, hasNoOtherData, isRefused bool
	}{
		"reboot":                  {change: imagecheck.OtherMedium},
		"first writes":            {change: imagecheck.OtherMedium, hasNoOtherData: true},
		"writes that were synced": {change: imagecheck.OtherMedium, isSynced: true, isRefused: true},
		"other file":              {change: imagecheck.OtherFile, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if !test.hasNoOtherData {
				f.writeDurably(2 * tornCount)
			}
			for first := int64(0); first < tornCount; first += writelog.MaxSumCount {
				_, err := f.writeRange(0, rangeset.Range{First: first, Count: writelog.MaxSumCount})
				require.NoError(t, err)
			}
			if test.isSynced {
				f.requireSuccess(f.applyFlush)
			}
			f.host.PowerOff()
			for index := range int64(tornCount) {
				f.disk.SetBlock(testPaths.Image, index, mixSectors(f.lastStamp, 0))
			}
			f.load(0)
			refuse := func(*task.Task, []divergence.Content) (bool, error) { return false, nil }
			err := f.run(func(t *task.Task) error { return f.replica.ConfirmImage(t, test.change, new(atomic.Int64), refuse) })
			require.Equal(t, test.isRefused, err != nil, "error: %v", err)
		})
	}
}
