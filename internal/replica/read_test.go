package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/block"
	"twindisk/internal/rangeset"
	"twindisk/internal/task"
)

func TestReadChecksEveryBlock(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1, 2, 3)
	f.disk.DamageBlock(testPaths.Image, 3)
	f.disk.MarkUnreadable(testPaths.Image, 5)
	f.disk.DamageBlock(testPaths.Image, testBlockCount-2)
	f.requireSuccess(func(t *task.Task) error { return f.replica.Resize(t, 2*testBlockCount*block.Size, false) })
	for blocks, expected := range map[rangeset.Range]ReadResult{
		{First: 0, Count: 3}:                  ReadMatches,
		{First: 0, Count: 4}:                  ReadFailed,
		{First: 4, Count: 2}:                  ReadFailed,
		{First: testBlockCount - 1, Count: 2}: ReadUnchecked,
		{First: testBlockCount - 2, Count: 3}: ReadFailed,
	} {
		var read Read
		f.requireSuccess(func(t *task.Task) error {
			return await(t, func(done func(error)) {
				read.Bind(f.replica, func(result ReadResult) {
					require.Equal(f.t, expected, result, "blocks %+v", blocks)
					done(nil)
				})
				read.Start(blocks, make([]byte, blocks.Count*block.Size))
			})
		})
	}
}
