package rangeset

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func listRuns(set *Set) []Range { return slices.Collect(set.Runs(Range{Count: 1 << 32})) }

func TestSetMatchesModel(t *testing.T) {
	const size = 150_000 // Spans three containers of the bitmap.
	for seed := range uint64(60) {
		random, model, set := rand.New(rand.NewPCG(seed, 0)), make([]bool, size), &Set{}
		base := []int64{0, 1<<32 - size}[seed%2]
		maxCount := []int64{1, 2, 3, 40, 20_000}[seed%5]
		drawRange := func() Range {
			first := random.Int64N(size)
			return Range{first, min(1+random.Int64N(maxCount), size-first)}
		}
		for range 40 {
			for range 1 + 300/maxCount {
				r, isAdded := drawRange(), random.IntN(3) > 0
				copy(model[r.First:], slices.Repeat([]bool{isAdded}, int(r.Count)))
				if r.First += base; isAdded {
					set.Add(r)
				} else {
					set.Remove(r)
				}
			}
			decoded, err := Decode(set.Encode())
			require.NoError(t, err, "seed %d", seed)
			require.True(t, slices.Equal(listRuns(set), listRuns(decoded)), "seed %d", seed)
			require.Equal(t, set.Count(), decoded.Count())

			r, expected := drawRange(), Range{}
			require.Equal(t, model[r.First], set.Contains(base+r.First))
			require.Equal(t, slices.Contains(model[r.First:r.End()], true), set.Overlaps(Range{base + r.First, r.Count}), "seed %d", seed)
			if distance := slices.Index(model[r.First:], true); distance >= 0 {
				expected.First = r.First + int64(distance)
				for expected.Count < r.Count && expected.End() < size && model[expected.End()] {
					expected.Count++
				}
				expected.First += base
			}
			require.Equal(t, expected, set.FindRun(base+r.First, r.Count), "seed %d", seed)
		}
		listed := make([]bool, size)
		for run := range set.Runs(Range{Count: 1 << 32}) {
			copy(listed[run.First-base:], slices.Repeat([]bool{true}, int(run.Count)))
		}
		require.True(t, slices.Equal(model, listed), "seed %d", seed)
	}
}

// The bitmap changes its representation with the number and the length of runs.
func TestEveryRepresentationDecodes(t *testing.T) {
	for _, runLength := range []int64{1, 2, 3, 4, 8} {
		set := &Set{}
		for runCount := int64(1); runCount <= 4200; runCount++ {
			set.Add(Range{runCount * (runLength + 1), runLength})
			if isNearThreshold := runCount%1024 < 8 || runCount%1024 > 1016; isNearThreshold {
				decoded, err := Decode(set.Encode())
				require.NoError(t, err, "%d runs of %d blocks", runCount, runLength)
				require.Equal(t, runCount*runLength, decoded.Count())
			}
		}
	}
}

func TestIntersect(t *testing.T) {
	require.Equal(t, Range{4, 2}, Range{2, 4}.Intersect(Range{4, 9}))
	require.Zero(t, Range{2, 2}.Intersect(Range{7, 9}).Count)
}

func FuzzDecode(f *testing.F) {
	set := &Set{}
	for _, r := range []Range{{}, {5, 1}, {9, 1}, {1 << 16, 1 << 17}} {
		set.Add(r)
		f.Add(set.Encode())
	}
	f.Add([]byte{0x3a, 0x30, 0, 0, 0xff, 0xff, 0xff, 0x7f}) // Announces two billion containers.
	f.Fuzz(func(t *testing.T, content []byte) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		decoded, err := Decode(content)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(8<<20+100*len(content)))
		if err != nil {
			return
		}
		decoded.FindRun(0, 10_000)
		copied := &Set{}
		copied.AddSet(decoded)
		again, err := Decode(copied.Encode())
		require.NoError(t, err)
		require.Equal(t, decoded.Count(), again.Count())
	})
}

func TestCloneIsIndependentOfLaterChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawRange := func() Range {
		return Range{random.Int64N(400_000), 1 + random.Int64N([]int64{1, 40, 70_000}[random.IntN(3)])}
	}
	drawSet := func() *Set {
		set := &Set{}
		for range random.IntN(20) {
			set.Add(drawRange())
		}
		return set
	}
	set := &Set{}
	for range 100 {
		for range random.IntN(3000) {
			set.Add(Range{random.Int64N(400_000), 1})
		}
		expected, err := Decode(set.Encode())
		require.NoError(t, err)
		clone, union := set.Clone(), &Set{}
		union.AddSet(set)
		for range 3 {
			target := []*Set{set, union}[random.IntN(2)]
			[]func(){
				func() { target.Add(drawRange()) }, func() { target.Remove(drawRange()) }, func() { target.AddSet(drawSet()) },
				func() { target.RemoveSet(drawSet()) }, func() { target.RetainSet(drawSet()) },
			}[random.IntN(5)]()
		}
		require.True(t, slices.Equal(listRuns(expected), listRuns(clone)))
	}
}
