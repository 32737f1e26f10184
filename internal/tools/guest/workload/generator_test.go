package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const diskSize = 100e9

func TestPeakMatchesItsDefinition(t *testing.T) {
	options := Options{Profile: "peak", VolumeCount: 40, TouchedBytes: 1 << 30, Seed: 1}
	const duration = 20 * time.Second
	var writes, busyWrites, smallWrites, unalignedWrites, writeBytes, reads, flushes float64
	for index := range options.VolumeCount {
		generator, err := NewGenerator(options, index, diskSize)
		require.NoError(t, err)
		for elapsed := time.Duration(0); elapsed < duration; {
			access := generator.DrawAccess()
			if elapsed += access.Gap; !access.IsWrite {
				reads++
				continue
			}
			writes++
			writeBytes += float64(access.Length)
			for count, condition := range map[*float64]bool{
				&busyWrites: index < 4, &smallWrites: access.Length <= 4096, &unalignedWrites: access.Offset%4096 != 0, &flushes: access.FlushAfter,
			} {
				if condition {
					*count++
				}
			}
		}
	}
	require.InEpsilon(t, 20000, writes/duration.Seconds(), 0.01)
	require.InEpsilon(t, 10000, reads/duration.Seconds(), 0.01)
	require.InEpsilon(t, 600, flushes/duration.Seconds(), 0.03)
	require.InEpsilon(t, 0.5, busyWrites/writes, 0.01)
	require.InEpsilon(t, 0.6, smallWrites/writes, 0.01)
	require.InEpsilon(t, 0.15, unalignedWrites/writes, 0.05)
	require.InEpsilon(t, 20<<10, writeBytes/writes, 0.03)
}

func TestAccessesStayInATouchedSetThatSpansTheDisk(t *testing.T) {
	for _, profile := range Profiles {
		for _, blockSize := range []int64{0, 512, 1<<20 + 512} {
			options := Options{Profile: profile, VolumeCount: 2, BlockSize: blockSize, TouchedBytes: 64 << 20}
			generator, err := NewGenerator(options, 0, diskSize)
			require.NoError(t, err)
			if profile == "full" {
				require.InDelta(t, diskSize, generator.TouchedBytes(), float64(generator.extentSize))
			} else {
				require.LessOrEqual(t, generator.TouchedBytes(), options.TouchedBytes/2)
			}
			var end int64
			for index := range generator.ExtentCount() {
				extent := generator.GetExtent(index)
				require.GreaterOrEqual(t, extent.Offset, end)
				end = extent.Offset + extent.Length
			}
			require.InDelta(t, diskSize*0.98, end, diskSize*0.02)
			for range 2000 {
				access := generator.DrawAccess()
				extent := generator.GetExtent(int(access.Position / generator.extentSize))
				require.Equal(t, access.Position-extent.Position, access.Offset-extent.Offset)
				require.LessOrEqual(t, access.Offset+access.Length, extent.Offset+extent.Length)
			}
		}
	}
}

func TestSaturateSharesTheDepth(t *testing.T) {
	options, total := Options{Profile: "saturate", VolumeCount: 40, Depth: 10001}, 0
	for index := range options.VolumeCount {
		total += options.GetSpec(index).Depth
	}
	require.Equal(t, options.Depth, total)
}

func TestBurstOverlapsNeitherItselfNorTheCommits(t *testing.T) {
	generator, err := NewGenerator(Options{Profile: "burst", VolumeCount: 40, TouchedBytes: 1 << 30}, 0, diskSize)
	require.NoError(t, err)
	require.Equal(t, burstLength, generator.BurstLength)
	isWritten := map[int64]bool{}
	for range generator.BurstLength {
		commit, write := generator.DrawAccess(), generator.DrawBurstWrite()
		require.True(t, commit.FlushAfter)
		require.Less(t, commit.Position, generator.extentSize)
		require.GreaterOrEqual(t, write.Position, generator.extentSize)
		require.False(t, isWritten[write.Offset/burstBlockSize])
		isWritten[write.Offset/burstBlockSize] = true
	}
}
