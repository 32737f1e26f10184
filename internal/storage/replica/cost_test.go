package replica

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
	"twindisk/test/support/replicatest"
)

// nullWorkload writes single blocks to the volumes of a node without system calls, one at a time.
type nullWorkload struct {
	executor *replicatest.Executor
	replicas []*Replica
	random   *rand.Rand
	ranks    *rand.Zipf
	write    Write
}

func newNullWorkload(tb testing.TB, volumeCount int) *nullWorkload {
	const volumeBytes, touchedBytes = 100 << 30, 1 << 30
	w := &nullWorkload{executor: replicatest.NewExecutor(), random: rand.New(rand.NewPCG(1, 0))}
	w.ranks = rand.NewZipf(w.random, 1.1, 1, uint64(touchedBytes/block.Size/volumeCount))
	options := Options{
		Files: replicatest.FileSystem{}, Checksums: checksum.NewCache(checksum.DefaultCacheSize), Logger: slog.Default(),
		LogSize: DefaultLogSize, Random: w.random.Uint64,
	}
	w.executor.RunTask(tb, func(t *task.Task) {
		s, err := OpenStore(t, task.NewScheduler(w.executor), options)
		require.NoError(tb, err)
		require.NoError(tb, s.Start(t))
		for id := range uint64(volumeCount) {
			r := New(s, task.NewScheduler(w.executor), id, Paths{})
			require.NoError(tb, r.Image.Open(t, true))
			require.NoError(tb, r.Create(t, Layout{SizeBytes: volumeBytes}, volumestate.Current, true))
			w.replicas = append(w.replicas, r)
		}
	})
	w.write = Write{Record: Record{Sums: []checksum.Sum{1}}, Data: newContent(1, 1)}
	w.write.OnDone = func(err error) {
		if err != nil {
			tb.Fatal(err)
		}
		w.write.replica.CloseRecord(w.write.Position, false)
	}
	for range 500 * volumeCount {
		w.writeBlock()
	}
	return w
}

func (w *nullWorkload) writeBlock() {
	const rankMultiplier = 2654435761
	r := w.replicas[w.random.IntN(len(w.replicas))]
	w.write.Position, w.write.Blocks = r.GetPosition()+1, getBlock(int64(w.ranks.Uint64())*rankMultiplier%r.blockCount)
	w.write.Sums[0] = checksum.Sum(w.random.Uint32N(1<<31) + 1)
	r.Append(&w.write)
	w.write.Apply()
	w.executor.RunFor(50 * time.Microsecond)
}

func TestWriteAllocatesNothing(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(2000, newNullWorkload(t, 4).writeBlock))
}

// BenchmarkWrite measures the CPU time of one write, with a batch of its own and its share of the checkpoints.
func BenchmarkWrite(b *testing.B) {
	for name, volumeCount := range map[string]int{"1-volume": 1, "40-volumes": 40, "200-volumes": 200} {
		b.Run(name, func(b *testing.B) {
			w := newNullWorkload(b, volumeCount)
			b.ReportAllocs()
			for b.Loop() {
				w.writeBlock()
			}
		})
	}
}
