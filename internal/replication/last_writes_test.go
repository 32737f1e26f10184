package replication

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/block"
	"twindisk/internal/metadata"
	"twindisk/internal/rangeset"
)

// The entries from any one on must cover every block that was written after it, also after a reload.
func TestLastWritesCoverLaterWrites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		blockCount := 1 + random.Int64N(metadata.MaxVolumeSize/block.Size>>random.IntN(30))
		var recorded lastWrites
		writes := make([]rangeset.Range, 1+random.IntN(20))
		for index := range writes {
			first := random.Int64N(blockCount) >> random.IntN(8)
			writes[index] = rangeset.Range{First: first, Count: 1 + random.Int64N(min(blockCount-first, 1<<random.IntN(19)))}
			recorded.record(writes[index], random.IntN(2) == 0)
			if random.IntN(4) == 0 {
				encoded := recorded.encode()
				recorded = lastWrites{}
				recorded.decode(encoded, blockCount)
				require.Equal(t, encoded, recorded.encode())
			}
		}
		var laterZones rangeset.Set
		laterIndex := len(writes) - 1
		for _, entry := range slices.Backward(recorded.listWrites()) {
			single := rangeset.Range{First: entry.block, Count: 1}
			for ; !writes[laterIndex].Overlaps(single); laterIndex-- {
				require.Equal(t, writes[laterIndex], laterZones.FindRun(writes[laterIndex].First, writes[laterIndex].Count))
			}
			laterZones.Add(recorded.findZone(entry.block).Intersect(rangeset.Range{Count: blockCount}))
		}
		for _, write := range writes {
			require.Equal(t, write, laterZones.FindRun(write.First, write.Count))
		}
	}
}

func BenchmarkRecordLastWrite(b *testing.B) {
	const blockCount = 100 << 30 / block.Size
	var recorded lastWrites
	for index := int64(0); b.Loop(); index = (index + 7_654_321) % blockCount {
		recorded.record(rangeset.Range{First: index, Count: 1}, false)
	}
}
