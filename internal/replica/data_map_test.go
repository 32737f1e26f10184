package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/task"
)

func TestDataMapListsUnconfirmedWriteInHole(t *testing.T) {
	f := newFixture(t)
	f.write(soleFlags, 5)
	f.reboot()
	f.disk.ZeroFile(testPaths.Image)
	var dataMap DataMap
	f.requireSuccess(func(t *task.Task) (err error) {
		dataMap, err = f.replica.MapData(t, f.replica.GetBlocks())
		return err
	})
	require.True(t, MergeMaps(f.replica.GetBlocks(), dataMap).Contains(5))
}
