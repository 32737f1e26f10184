package writelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/block/blocktest"
)

// A torn write leaves one disk block of an earlier generation, which holds another version of the same superblock.
func TestBatchWithStaleSelfChecksummedPayloadIsInvalid(t *testing.T) {
	const superblockSize, superblockOffset = 1024, block.Size + 100
	batch := make([]byte, 2*block.Size)
	copy(batch[superblockOffset:], blocktest.BuildSelfChecksummed(superblockSize, 2))
	batch = batchHeader{generation: 2}.finishBatch(batch)
	require.True(t, isBatchIntact(batch))
	copy(batch[superblockOffset:], blocktest.BuildSelfChecksummed(superblockSize, 1))
	require.False(t, isBatchIntact(batch))
}
