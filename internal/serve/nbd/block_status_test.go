package nbd

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
)

func TestQueriesForOneExtentListLittleMoreThanTheVolume(t *testing.T) {
	const stride = 256 << 10
	f := newFixture(t)
	var listedBytes atomic.Int64
	f.device.SetHook(func(request *block.Request, complete func(error)) {
		if request.Op == block.OpExtents {
			listedBytes.Add(request.Length)
		}
		complete(nil)
	})
	conn := f.connect(t)
	for offset := uint64(0); offset < deviceSize; offset += stride {
		send(t, conn, encodeRequest(commandWrite, 0, offset, block.Size), generateData(block.Size))
		require.Zero(t, receiveErrorCode(t, conn))
	}
	require.NoError(t, conn.Close())

	output := runTool(t, "qemu-img", "map", "--output=json", "-f", "raw", "nbd+unix:///vm?socket="+f.path)
	require.Equal(t, deviceSize/stride, strings.Count(output, `"data": true`))
	require.Less(t, listedBytes.Load(), int64(32*deviceSize))
}

func TestQueriesForOneExtentShareTheListingsOfAnImmutableExport(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
	var listingCount atomic.Int64
	f.device.SetHook(func(request *block.Request, complete func(error)) {
		if request.Op == block.OpExtents {
			listingCount.Add(1)
		}
		complete(nil)
	})
	conn := f.connect(t)
	for offset := uint64(0); offset < 4<<20; offset += (1 + random.Uint64N(4)) * block.Size {
		send(t, conn, encodeRequest(commandWrite, 0, offset, block.Size), generateData(block.Size))
		require.Zero(t, receiveErrorCode(t, conn))
	}
	require.NoError(t, conn.Close())

	arguments := []string{"map", "--output=json", "-f", "raw", "nbd+unix:///vm?socket=" + f.path}
	expected := runTool(t, "qemu-img", arguments...)
	uncachedCount := listingCount.Swap(0)
	require.Greater(t, uncachedCount, int64(500))
	f.isImmutable.Store(true)
	require.Equal(t, expected, runTool(t, "qemu-img", arguments...))
	require.Less(t, listingCount.Load(), uncachedCount/20)
}

func TestStatusOfRandomDeltaMatchesEachExtent(t *testing.T) {
	const extentCount = 12
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var changed, hasData rangeset.Set
		var extents []block.Extent
		for index := range int64(extentCount) {
			if random.IntN(2) == 0 {
				changed.Add(rangeset.Range{First: index, Count: 1})
			}
			if offset := random.Int64N(2 * block.ExtentSize); offset < block.ExtentSize {
				extents = append(
					extents,
					block.Extent{
						Offset: index*block.ExtentSize + offset,
						Length: 1 + random.Int64N(block.ExtentSize-offset),
					},
				)
				hasData.Add(rangeset.Range{First: index, Count: 1})
			}
		}
		start := random.Int64N(extentCount * block.ExtentSize)
		end := start + 1 + random.Int64N(extentCount*block.ExtentSize-start)
		requireStates := func(findStatus statusFinder, getExpected func(index int64) uint32) {
			for position := start; position < end; {
				next, state := findStatus(position, end)
				require.True(
					t,
					position < next && next <= end && (next == end || next%block.ExtentSize == 0),
					"seed %d",
					seed,
				)
				for index := position / block.ExtentSize; index*block.ExtentSize < next; index++ {
					require.Equal(t, getExpected(index), state, "seed %d, extent %d", seed, index)
				}
				position = next
			}
		}
		requireStates(
			findChange(&changed),
			func(index int64) uint32 { return map[bool]uint32{true: stateDirty}[changed.Contains(index)] },
		)
		requireStates(findDelta(extents, &changed), func(index int64) uint32 {
			if !changed.Contains(index) {
				return stateHole
			}
			return map[bool]uint32{false: stateHole | stateZero}[hasData.Contains(index)]
		})
	}
}
