package replica

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
)

func TestExamineLeavesNoStaleBytesForUnreadableBlock(t *testing.T) {
	f := newFixture(t)
	f.write(1)
	f.disk.MarkUnreadable(testPaths.Image, 1)
	buffer, isUnreadable := bytes.Repeat([]byte{0xa5}, block.Size), false
	f.requireSuccess(func(t *task.Task) error {
		isUnreadable = f.replica.Examine(t, getBlock(1), buffer, 0, false, &Examination{})[0].IsUnreadable
		return nil
	})
	require.True(t, isUnreadable)
	require.Equal(t, make([]byte, block.Size), buffer)
}
