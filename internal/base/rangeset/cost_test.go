package rangeset

import (
	"math/rand/v2"
	"testing"
)

// volumeBlockCount is that of 100 GiB.
const volumeBlockCount = 100 << 18

// largeSets holds the dirty sets of one volume after a long degraded period.
var largeSets = []struct {
	name  string
	build func() *Set
}{
	{"200000-blocks", func() *Set { return buildScattered(200_000, 1) }},
	{"200000-runs", func() *Set { return buildScattered(200_000, 4) }},
	{"700000-runs", func() *Set { return buildScattered(700_000, 4) }},
	{"alternating", func() *Set {
		set := &Set{}
		for index := int64(0); index < volumeBlockCount; index += 2 {
			set.Add(Range{index, 1})
		}
		return set
	}},
}

func drawRun(random *rand.Rand, length int64) Range {
	return Range{random.Int64N(volumeBlockCount/length) * length, length}
}

func buildScattered(runCount int, runLength int64) *Set {
	random, set := rand.New(rand.NewPCG(1, 0)), &Set{}
	for range runCount {
		set.Add(drawRun(random, runLength))
	}
	return set
}

func BenchmarkLargeSet(b *testing.B) {
	for _, large := range largeSets {
		encoded, random := large.build().Encode(), rand.New(rand.NewPCG(2, 0))
		set, err := Decode(encoded)
		if err != nil {
			b.Fatal(err)
		}
		run := func(name string, operation func()) {
			b.Run(large.name+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					operation()
				}
			})
		}
		run("decode", func() { _, _ = Decode(encoded) })
		run("encode", func() { set.Encode() })
		run("count", func() { set.Count() })
		run("union-of-equals", func() { set.Clone().AddSet(set) })
		run("clone", func() { set.Clone() })
		run("overlaps", func() { set.Overlaps(drawRun(random, 1)) })
		run("find", func() { set.FindRun(drawRun(random, 1).First, 1<<20) })
		run("add-and-remove", func() {
			blocks := drawRun(random, 4)
			set.Add(blocks)
			set.Remove(blocks)
		})
	}
}
