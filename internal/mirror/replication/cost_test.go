package replication

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/cpu"
)

// requestInterval is the virtual time between two requests.
const requestInterval = 50 * time.Microsecond

// nullWorkload sends one request at a time to a result of newNullPair, with the offsets and flushes of the profile peak-4k.
type nullWorkload struct {
	primary, secondary         *nullNode
	primaryTime, secondaryTime time.Duration
	random                     *rand.Rand
	ranks                      *rand.Zipf
	request                    block.Request
	submittedCount, doneCount  int
}

func newNullWorkload(tb testing.TB, volumeCount int) *nullWorkload {
	const touchedBytes = 1 << 30
	w := &nullWorkload{random: rand.New(rand.NewPCG(1, 0))}
	w.primary, w.secondary = newNullPair(tb, volumeCount)
	w.ranks = rand.NewZipf(w.random, 1.1, 1, uint64(touchedBytes/block.Size/volumeCount))
	w.request.OnDone = func() {
		if w.request.Err == nil {
			w.doneCount++
		}
	}
	tb.Cleanup(func() { require.Equal(tb, w.submittedCount, w.doneCount) })
	for range 500 * volumeCount {
		w.writeBlock()
	}
	w.primaryTime, w.secondaryTime = 0, 0
	return w
}

func (w *nullWorkload) writeBlock() {
	const flushInterval, rankMultiplier = 32, 2654435761
	v := w.primary.volumes[w.random.IntN(len(w.primary.volumes))]
	w.executeRequest(v, block.OpWrite, int64(w.ranks.Uint64())*rankMultiplier*block.Size%nullVolumeBytes)
	if w.random.IntN(flushInterval) == 0 {
		w.executeRequest(v, block.OpFlush, 0)
	}
}

func (w *nullWorkload) executeRequest(v *Volume, op block.Op, offset int64) {
	w.request.Op, w.request.Offset, w.request.Length = op, offset, block.Size
	w.submittedCount++
	start, secondaryTime := cpu.ReadClock(), time.Duration(0)
	v.Admit(&w.request)
	v.Submit(&w.request)
	w.primary.RunFor(requestInterval)
	for duration := requestInterval; !w.secondary.IsIdle(); duration = 0 {
		secondaryStart := cpu.ReadClock()
		w.secondary.RunFor(duration)
		secondaryTime += cpu.ReadClock() - secondaryStart
		w.primary.RunFor(0)
	}
	v.Release(&w.request)
	w.primary.RunFor(0)
	w.primaryTime += cpu.ReadClock() - start - secondaryTime
	w.secondaryTime += secondaryTime
}

// BenchmarkMirroredWrite measures the stages of a 4 KiB write between the front end, the socket and the disk.
func BenchmarkMirroredWrite(b *testing.B) {
	for _, volumeCount := range []int{1, 40, 400} {
		b.Run(fmt.Sprint("volumes=", volumeCount), func(b *testing.B) {
			w := newNullWorkload(b, volumeCount)
			b.ReportAllocs()
			for b.Loop() {
				w.writeBlock()
			}
			b.ReportMetric(float64(w.primaryTime)/float64(b.N), "primary-ns/op")
			b.ReportMetric(float64(w.secondaryTime)/float64(b.N), "secondary-ns/op")
		})
	}
}
