package checksum

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

const (
	benchmarkVolumeCount  = 40
	benchmarkVolumeBlocks = 100_000_000_000 / 4096
	coldWriteCount        = 1_200_000  // One minute at 20,000 writes/s.
	warmUpWriteCount      = 12_000_000 // Ten minutes.
	warmWriteCount        = 4_800_000
)

type costTable interface {
	Set(first int64, sums []Sum)
	Lookup(lookup *Lookup) bool
}

// costHost completes I/O at once. Its files keep only page headers and regenerate
// the rest, so that a table for 4 TB fits in memory and costs the real work.
type costHost struct {
	fakeHost
	callbacks      []func()
	completions    []func()
	readCount      int
	writeCount     int
	callbackTimes  []time.Duration
	offloadedTime  time.Duration
	transferred    int
	templateBuffer page
}

type costFile struct {
	*costHost
	generations []uint32
}

func (h *costHost) Post(callback func()) { h.callbacks = append(h.callbacks, callback) }

func (h *costHost) Defer(callback func()) { h.Post(callback) }

func (h *costHost) Offload(work, done func()) {
	h.completions = append(h.completions, func() {
		start := time.Now()
		work()
		h.offloadedTime += time.Since(start)
		h.Post(done)
	})
}

func (f costFile) Close() error { return nil }

func (f costFile) Submit(op *store.Op) {
	f.transferred += len(op.Data)
	switch op.Kind {
	case store.Read:
		f.readCount++
	case store.Write:
		f.writeCount++
	}
	f.completions = append(f.completions, func() {
		index := op.Offset / pageSize
		for data := range slices.Chunk(op.Data, pageSize) {
			if op.Kind == store.Read {
				copy(data, f.templateBuffer)
				page(data).writeHeader(testVolumeID, int(index), uint64(max(1, f.generations[index])))
			} else {
				f.generations[index] = uint32(page(data).getGeneration())
			}
			index++
		}
		f.Post(op.OnDone)
	})
}

func (h *costHost) drainCallbacks() {
	for len(h.callbacks)+len(h.completions) > 0 {
		for index := 0; index < len(h.completions); index++ {
			h.completions[index]()
		}
		h.completions = h.completions[:0]
		for index := 0; index < len(h.callbacks); index++ {
			start := time.Now()
			h.callbacks[index]()
			h.callbackTimes = append(h.callbackTimes, time.Since(start))
		}
		h.callbacks = h.callbacks[:0]
	}
}

// costRun issues one read per two writes, in batches, over 40 volumes of 100 GB.
type costRun struct {
	host   *costHost
	tables []costTable
	random *rand.Rand
	zipf   *rand.Zipf
}

func (r *costRun) chooseRequest() (table costTable, first int64, count int) {
	const blockCount = int64(benchmarkVolumeBlocks)
	if r.zipf == nil {
		return r.tables[r.random.IntN(benchmarkVolumeCount)], r.random.Int64N(blockCount), 1
	}
	volume := 4 + r.random.IntN(benchmarkVolumeCount-4)
	if r.random.IntN(2) == 0 {
		volume = r.random.IntN(4)
	}
	if count = 1; r.random.IntN(10) >= 6 {
		count = 2 + r.random.IntN(19)
	}
	return r.tables[volume], int64(r.zipf.Uint64()%uint64(blockCount)) * 2654435761 % blockCount, count
}

func (r *costRun) measurePhase(b *testing.B, name string, writeCount int) {
	const batchSize = 32
	host := r.host
	host.readCount, host.writeCount, host.transferred, host.offloadedTime, host.callbackTimes = 0, 0, 0, 0, nil
	var setTime, lookupTime, callbackTime time.Duration
	var tables [batchSize * 3 / 2]costTable
	var lookups [len(tables)]Lookup
	var sums [len(tables)][MaxLookupCount]Sum
	missCount := 0
	countMiss := func() { missCount++ }
	for range writeCount / batchSize {
		for index := range tables {
			table, first, count := r.chooseRequest()
			tables[index], lookups[index] = table, Lookup{First: first, Sums: sums[index][:count], OnDone: countMiss}
			for entry := range count {
				sums[index][entry] = min(Sum(r.random.Uint32()), Lost-1)
			}
		}
		start := time.Now()
		for index := range batchSize {
			tables[index].Set(lookups[index].First, lookups[index].Sums)
		}
		middle := time.Now()
		for index := batchSize; index < len(tables); index++ {
			tables[index].Lookup(&lookups[index])
		}
		setTime, lookupTime = setTime+middle.Sub(start), lookupTime+time.Since(middle)
		host.drainCallbacks()
	}
	for _, duration := range host.callbackTimes {
		callbackTime += duration
	}
	times := host.callbackTimes
	slices.Sort(times)
	percentile, longest := times[len(times)*999/1000], times[len(times)-1]
	host.callbackTimes = nil
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	writes := float64(writeCount)
	b.Logf("%s: Set %.0f ns, Lookup %.0f ns (%.1f%% wait); per write: %.4f reads, %.4f writes, %.0f bytes, "+
		"callbacks %.0f ns, offloaded %.0f ns; callback p99.9 %v, max %v; heap %d MiB",
		name, float64(setTime)/writes, 2*float64(lookupTime)/writes, 200*float64(missCount)/writes,
		float64(host.readCount)/writes, float64(host.writeCount)/writes, float64(host.transferred)/writes,
		float64(callbackTime)/writes, float64(host.offloadedTime)/writes, percentile, longest, memory.HeapAlloc>>20)
}

func measureCost(b *testing.B, profile string, open func(file costFile) costTable) *costRun {
	run := &costRun{host: &costHost{templateBuffer: make(page, pageSize)}, random: rand.New(rand.NewPCG(1, 2))}
	run.host.scheduler = task.NewScheduler(run.host)
	run.host.templateBuffer.fillSums(0, sumsPerPage, 1)
	if profile == "peak" {
		run.zipf = rand.NewZipf(run.random, 1.1, 1, benchmarkVolumeBlocks)
	}
	for range benchmarkVolumeCount {
		run.tables = append(run.tables, open(costFile{run.host, make([]uint32, benchmarkVolumeBlocks/sumsPerPage+pagesPerSegment)}))
	}
	run.measurePhase(b, "cold", coldWriteCount)
	run.measurePhase(b, "warm-up", warmUpWriteCount)
	run.measurePhase(b, "warm", warmWriteCount)
	return run
}

// BenchmarkCost measures full volumes, starting with an empty cache. Run it with -benchtime 1x.
func BenchmarkCost(b *testing.B) {
	// The small cache relates to 4 TB as one of DefaultCacheSize does to 30 TB.
	for _, name := range []string{"peak", "uniform", "peak-small", "uniform-small"} {
		b.Run(name, func(b *testing.B) {
			profile, isSmall := strings.CutSuffix(name, "-small")
			cache := NewCache(DefaultCacheSize)
			if isSmall {
				cache = NewCache(DefaultCacheSize * 4 / 30)
			}
			run := measureCost(b, profile, func(file costFile) costTable {
				table, _ := Open([2]store.File{file, file}, file.scheduler, cache, testVolumeID, nil)
				table.generation = 1
				for index := range benchmarkVolumeBlocks/blocksPerSegment + 1 {
					stored := &segment{index: int32(index)}
					for pageInSegment := range pagesPerSegment {
						stored.setPageState(pageInSegment, pageState{generation: 1})
					}
					table.setSegment(index, stored)
				}
				return table
			})
			start, summarySize := time.Now(), 0
			for _, table := range cache.tables {
				run.host.runTask(func(t *task.Task) { summary := table.AppendSummary(t, nil); summarySize += len(summary) })
			}
			run.host.drainCallbacks()
			b.Logf("flush: %v, summaries %d MiB, longest callback %v", time.Since(start), summarySize>>20, slices.Max(run.host.callbackTimes))
		})
	}
}
