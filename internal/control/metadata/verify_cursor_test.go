package metadata

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
)

func TestComparedSinceIsALowerBoundAtAnyPace(t *testing.T) {
	const blockCount, plannedLength = 64, 64 * time.Minute
	for seed := range uint64(50) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1_800_000_000, 0)
		cursor, comparedAt := VerifyCursor{CycleStart: now}, slices.Repeat([]time.Time{now}, blockCount)
		for range 4 * blockCount {
			if cursor.Block == blockCount {
				cursor.StartCycle(now)
			}
			cursor.VolumeID = 1
			cursor.Mark(now, plannedLength)
			comparedAt[cursor.Block] = now
			cursor.Block++
			oldest := slices.MinFunc(comparedAt, time.Time.Compare)
			require.False(t, cursor.GetComparedSince().After(oldest), "seed %d", seed)
			if seed == 0 {
				// At the planned pace, the bound is within one interval.
				require.LessOrEqual(t, oldest.Sub(cursor.GetComparedSince()), plannedLength/markCount)
				now = now.Add(time.Minute)
			} else {
				now = now.Add(time.Duration(random.ExpFloat64() * random.ExpFloat64() * float64(time.Minute)))
			}
		}
	}
}

func TestLargestSuperblockFitsItsBlock(t *testing.T) {
	name, now := string(slices.Repeat([]byte{'x'}, 128)), time.Unix(1_800_000_000, 999_999_999)
	marks := CycleMarks{Interval: math.MaxInt64}
	for index := range marks.Positions {
		marks.Positions[index] = [2]uint64{math.MaxUint64, math.MaxUint32}
	}
	superblock := Superblock{
		Pair:   name,
		Cursor: VerifyCursor{math.MaxUint64, math.MaxUint32, now, now, marks, marks},
		Membership: membership.State{
			Disk: name, PeerCheckpoint: membership.Checkpoint{Disk: name},
			Record: membership.Record{PairID: name, Incarnation: name, Disks: [2]string{name, name}},
		},
	}
	require.Less(t, len(encodeJSON(superblockMagic, superblock)), block.Size*3/4)
}
