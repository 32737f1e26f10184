package simulation

import (
	"cmp"
	"sync"
	"testing"
)

// Between the two runs of a seed, other seeds change the content of the product's pooled buffers.
func TestSeedReplaysExactly(t *testing.T) {
	const workerCount = 4
	count := cmp.Or(*seedCount, 40)
	traceHashes := [2][]uint64{make([]uint64, count), make([]uint64, count)}
	for _, hashes := range traceHashes {
		var workers sync.WaitGroup
		for first := range uint64(workerCount) {
			workers.Go(func() {
				for index := first; index < count; index += workerCount {
					var err error
					hashes[index], err = runSeed(*firstSeed+index, runRandomFaults)
					if err != nil {
						t.Errorf("seed %d: %v", *firstSeed+index, err)
					}
				}
			})
		}
		workers.Wait()
	}
	for index := range count {
		if first, second := traceHashes[0][index], traceHashes[1][index]; first != second || first == 0 {
			t.Errorf("seed %d: got the trace hashes %x and %x, expected two equal ones", *firstSeed+index, first, second)
		}
	}
}
