package rangeset

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
)

// mirroredSet applies each change to a Set, and to a bitmap of the library that earlier releases stored their sets with.
type mirroredSet struct {
	set       *Set
	reference *roaring.Bitmap
}

// drawMirroredSet mixes absent, full, sparse and dense containers.
func drawMirroredSet(random *rand.Rand) mirroredSet {
	m := mirroredSet{&Set{}, roaring.New()}
	for range random.IntN(6) {
		base, maxCount := random.Int64N(6)*containerSize, []int64{1, 3, 70, 3 * containerSize}[random.IntN(4)]
		for range min([]int64{1, 10, 900, 6000}[random.IntN(4)], 1+20_000/maxCount) {
			r := Range{base + random.Int64N(containerSize), 1 + random.Int64N(maxCount)}
			if random.IntN(4) > 0 {
				m.set.Add(r)
				m.reference.AddRange(uint64(r.First), uint64(r.End()))
			} else {
				m.set.Remove(r)
				m.reference.RemoveRange(uint64(r.First), uint64(r.End()))
			}
		}
	}
	return m
}

func (m mirroredSet) requireEqual(t *testing.T) {
	t.Helper()
	require.Equal(t, int64(m.reference.GetCardinality()), m.set.Count())
	parsed := roaring.New()
	require.NoError(t, parsed.UnmarshalBinary(m.set.Encode()))
	require.True(t, parsed.Equals(m.reference))
	content, err := m.reference.ToBytes()
	require.NoError(t, err)
	decoded, err := Decode(content)
	require.NoError(t, err)
	require.True(t, slices.Equal(listRuns(m.set), listRuns(decoded)))
}

func TestSetOperationsAndEncodingMatchRoaring(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		m, operand := drawMirroredSet(random), drawMirroredSet(random)
		require.Equal(t, int64(m.reference.AndCardinality(operand.reference)), m.set.CountShared(operand.set))
		switch seed % 3 {
		case 0:
			m.set.AddSet(operand.set)
			m.reference = roaring.Or(m.reference, operand.reference)
		case 1:
			m.set.RemoveSet(operand.set)
			m.reference = roaring.AndNot(m.reference, operand.reference)
		default:
			m.set.RetainSet(operand.set)
			m.reference = roaring.And(m.reference, operand.reference)
		}
		m.requireEqual(t)
		m.reference.RunOptimize()
		m.requireEqual(t)
		m.set.Remove(Range{containerSize / 2, 4 * containerSize})
		operand.requireEqual(t)
	}
}

func TestRequestOnLargeSetAllocatesNothing(t *testing.T) {
	set, random := buildScattered(200_000, 4), rand.New(rand.NewPCG(1, 0))
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		blocks := drawRun(random, 4)
		set.Overlaps(blocks)
		set.FindRun(blocks.First, 32)
		set.Add(blocks)
		set.Remove(blocks)
	}))
}
