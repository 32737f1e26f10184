package payload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/storage/format4/writelog"
)

func TestPoolReusesPayloadsOfEverySize(t *testing.T) {
	var pool Pool
	for blockCount := int64(1); blockCount <= writelog.MaxSumCount; blockCount++ {
		p := pool.getPayload(blockCount)
		require.Len(t, p.PreviousSums, int(blockCount))
		require.GreaterOrEqual(t, len(p.buffer), int(blockCount)*block.Size)
		p.Blocks.Count = blockCount
		pool.putPayload(p)
		require.Zero(t, testing.AllocsPerRun(10, func() { pool.putPayload(pool.getPayload(blockCount)) }))
	}
}

func TestPoolBoundsItsMemory(t *testing.T) {
	var source, pool Pool
	for range 2 * maxFreeBytes / block.MaxChunkSize {
		p := source.getPayload(writelog.MaxSumCount)
		p.Blocks.Count = writelog.MaxSumCount
		pool.putPayload(p)
		require.LessOrEqual(t, len(pool.free[sizeClassCount-1])*block.MaxChunkSize, maxFreeBytes)
	}
}
