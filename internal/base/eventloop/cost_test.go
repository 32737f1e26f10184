package eventloop

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkTurn runs chains of short turns, each of which posts the next to another loop. It reports the time
// that a worker spends for each turn beside the turn's own work, which grows with the contention for the group's mutex.
func BenchmarkTurn(b *testing.B) {
	const workDuration, loopCount = 3 * time.Microsecond, 64
	for _, workerCount := range []int{1, 3, 5} {
		b.Run(fmt.Sprint("workers=", workerCount), func(b *testing.B) {
			g, err := NewGroup()
			require.NoError(b, err)
			defer g.Close()
			g.mutex.Lock()
			g.policy = newPolicy(workerCount)
			g.mutex.Unlock()
			var loops [loopCount]*Loop
			for index := range loops {
				loops[index] = g.NewLoop()
			}
			var chains sync.WaitGroup
			chainCount := 3 * workerCount
			for chain := range chainCount {
				chains.Add(1)
				var runStep func()
				remainingCount, index := b.N/chainCount, chain
				runStep = func() {
					for start := readMonotonic(); readMonotonic()-start < workDuration; {
					}
					if remainingCount == 0 {
						chains.Done()
						return
					}
					remainingCount, index = remainingCount-1, (index+2*chain+1)%loopCount
					loops[index].Post(runStep)
				}
				loops[index].Post(runStep)
			}
			chains.Wait()
			b.ReportMetric(float64(b.Elapsed())*float64(workerCount)/float64(b.N)-float64(workDuration), "overhead-ns/op")
		})
	}
}
