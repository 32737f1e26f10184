package wal

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// This file runs the log on real event loops and disks. The benchmarks use $TWINDISK_BENCH_DIRECTORY, or /var/tmp.

const benchmarkRingSize, benchmarkWriterCount, recordSize = 256 << 20, 40, 48

type realFixture struct {
	testing.TB
	group     *eventloop.Group
	scheduler *task.Scheduler
	options   Options
	log       *Log
}

func newRealFixture(t testing.TB, parent string) *realFixture {
	group, err := eventloop.NewGroup()
	require.NoError(t, err)
	disk, err := store.NewDisk()
	require.NoError(t, err)
	directory, err := os.MkdirTemp(parent, "twindisk-wal-")
	require.NoError(t, err)
	f := &realFixture{TB: t, group: group, scheduler: task.NewScheduler(group.NewLoop())}
	f.options = Options{Files: disk, Path: filepath.Join(directory, "log"), Random: rand.Uint64}
	f.options.OnPressure = func() {
		f.scheduler.Go(func(t *task.Task) { _ = f.log.Checkpoint(t, f.log.GetEnd()) }) // Appends report errors.
	}
	t.Cleanup(func() {
		f.runTask(f.log.Close)
		group.Close()
		require.NoError(t, disk.Close())
		require.NoError(t, os.RemoveAll(directory))
	})
	return f
}

func newBenchmarkFixture(b *testing.B) *realFixture {
	return newRealFixture(b, cmp.Or(os.Getenv("TWINDISK_BENCH_DIRECTORY"), "/var/tmp"))
}

func (f *realFixture) runTask(body func(t *task.Task) error) {
	result := make(chan error)
	f.scheduler.Post(func() { f.scheduler.Go(func(t *task.Task) { result <- body(t) }) })
	require.NoError(f, <-result)
}

func (f *realFixture) open(visit func(Entry)) (summary Summary) {
	f.runTask(func(t *task.Task) (err error) {
		f.log, summary, err = Open(t, f.scheduler, f.options, visit)
		return err
	})
	return summary
}

func (f *realFixture) create(size int64, isMirrored bool) {
	f.open(func(Entry) {})
	f.runTask(func(t *task.Task) error { return f.log.Reset(t, size) })
	f.runTask(func(t *task.Task) error { return f.log.SetMirrored(t, isMirrored) })
}

// newWriters returns writers on loops of their own.
func (f *realFixture) newWriters(count int) (writers []*Writer) {
	for range count {
		writers = append(writers, f.log.NewWriter(f.group.NewLoop()))
	}
	return writers
}

// appendInSeries has each writer append count entries, one at a time. Each entry's data starts with its number.
func (f *realFixture) appendInSeries(writers []*Writer, count int, payload []byte, hasLazyEntries bool) {
	var finished sync.WaitGroup
	for _, w := range writers {
		finished.Add(1)
		data, number := make([]byte, recordSize), uint64(0)
		var appendNext func(error)
		appendNext = func(err error) {
			if err != nil {
				f.Error(err)
			}
			if number++; number > uint64(count) {
				finished.Done()
				return
			}
			littleEndian.PutUint64(data, number)
			if hasLazyEntries {
				w.Append(data, nil, nil)
			}
			w.Append(data, payload, appendNext)
		}
		w.executor.Post(func() { appendNext(nil) })
	}
	finished.Wait()
}

func TestRealDisks(t *testing.T) {
	const entryCount = 200
	for _, parent := range []string{"/dev/shm", "/var/tmp"} {
		f := newRealFixture(t, parent)
		f.create(2<<20, true)
		payload := bufferpool.AllocateAligned(3 * block.Size)
		copy(payload, bytes.Repeat([]byte("payload"), len(payload)))
		f.appendInSeries(f.newWriters(8), entryCount, payload, false)
		require.Positive(t, f.log.GetStart()/(2<<20), "the ring has not wrapped")
		f.runTask(func(t *task.Task) error { return f.log.Checkpoint(t, f.log.GetEnd()) })
		f.appendInSeries(f.newWriters(8), 5, payload, false)
		f.runTask(f.log.EraseRetired)
		f.runTask(f.log.Close)
		require.NoError(t, os.Remove(f.options.Path))
		var counts [6]int
		summary := f.open(func(e Entry) {
			if bytes.Equal(payload, e.Payload) {
				counts[littleEndian.Uint64(e.Data)]++
			}
		})
		require.Equal(t, Intact, summary.Condition)
		require.Equal(t, [6]int{0, 8, 8, 8, 8, 8}, counts)
	}
}

// nullFiles opens files that read as zeros, and on which each operation costs only its callback.
type nullFiles struct{ store.FileSystem }

type nullFile struct{ executor eventloop.Executor }

func (nullFiles) Open(_ string, _ bool, executor eventloop.Executor) (store.File, error) {
	return nullFile{executor}, nil
}

func (f nullFile) Submit(op *store.Op) { f.executor.Defer(op.OnDone) }

func (nullFile) Close() error { return nil }

func TestAppendDoesNotAllocate(t *testing.T) {
	const writerCount, entryCount = 4, 5000
	f := newRealFixture(t, t.TempDir())
	f.options.Files = nullFiles{}
	f.create(MaxSize, false)
	writers, payload := f.newWriters(writerCount), bufferpool.AllocateAligned(block.Size)
	allocationCount := testing.AllocsPerRun(1, func() { f.appendInSeries(writers, entryCount, payload, true) })
	require.Less(t, allocationCount, writerCount*entryCount/10.0)
}

func getCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkAppend measures the CPU time of a record and its close entry without a disk, including the event loops.
func BenchmarkAppend(b *testing.B) {
	for _, test := range []struct {
		name                     string
		writerCount, payloadSize int
	}{
		{"one-writer", 1, 0}, {"record", benchmarkWriterCount, 0},
		{"4KiB", benchmarkWriterCount, 4 << 10}, {"64KiB", benchmarkWriterCount, 64 << 10},
	} {
		b.Run(test.name, func(b *testing.B) {
			f := newBenchmarkFixture(b)
			f.options.Files = nullFiles{}
			f.create(benchmarkRingSize, false)
			writers, payload := f.newWriters(test.writerCount), bufferpool.AllocateAligned(test.payloadSize)
			b.ReportAllocs()
			b.ResetTimer()
			start := getCPUTime(b)
			f.appendInSeries(writers, b.N/test.writerCount+1, payload, true)
			b.ReportMetric(float64(getCPUTime(b)-start)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkLatency appends 20,000 entries per second at random times from 40 loops, and measures until their callbacks.
func BenchmarkLatency(b *testing.B) {
	const meanInterval = time.Second / 20_000
	for _, test := range []struct {
		name        string
		payloadSize int
		isMirrored  bool
	}{{"record", 0, false}, {"record-mirrored", 0, true}, {"4KiB", 4 << 10, false}} {
		b.Run(test.name, func(b *testing.B) {
			f := newBenchmarkFixture(b)
			f.create(benchmarkRingSize, test.isMirrored)
			writers, payload := f.newWriters(benchmarkWriterCount), bufferpool.AllocateAligned(test.payloadSize)
			data, latencies, startOffset := make([]byte, recordSize), make([]time.Duration, b.N), f.log.GetEnd()
			var finished sync.WaitGroup
			finished.Add(b.N)
			b.ResetTimer()
			for index, due := 0, time.Now(); index < b.N; index++ {
				for due = due.Add(time.Duration(rand.ExpFloat64() * float64(meanInterval))); time.Now().Before(due); {
					_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // The disk's threads may need this CPU.
				}
				w, start := writers[rand.N(len(writers))], time.Now()
				w.executor.Post(func() {
					w.Append(data, payload, func(err error) {
						if latencies[index] = time.Since(start); err != nil {
							b.Error(err)
						}
						w.Append(data, nil, nil)
						finished.Done()
					})
				})
			}
			finished.Wait()
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64(f.log.GetEnd()-startOffset)/float64(b.N), "log-B/op")
		})
	}
}

// BenchmarkOpen reads a ring of 256 MiB.
func BenchmarkOpen(b *testing.B) {
	for _, test := range []struct {
		name                    string
		entryCount, payloadSize int
		isStopped               bool
	}{
		{"stopped", 1, 0, true}, {"crashed-empty", 1, 0, false},
		{"crashed-full-records", 60_000, 0, false}, {"crashed-full-4KiB", 60_000, 4 << 10, false},
	} {
		b.Run(test.name, func(b *testing.B) {
			f := newBenchmarkFixture(b)
			f.options.OnPressure = nil
			f.create(benchmarkRingSize, false)
			writers, payload := f.newWriters(benchmarkWriterCount), bufferpool.AllocateAligned(test.payloadSize)
			for range test.entryCount {
				if f.log.GetFreeBytes() < 1<<20 {
					break
				}
				f.appendInSeries(writers, 1, payload, false)
			}
			if test.isStopped {
				f.runTask(f.log.Close)
			}
			entryCount := 0
			for b.Loop() {
				f.runTask(f.log.closeFiles)
				entryCount = 0
				require.Equal(b, Intact, f.open(func(Entry) { entryCount++ }).Condition)
			}
			b.ReportMetric(float64(entryCount), "entries")
		})
	}
}
