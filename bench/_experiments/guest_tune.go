package guest

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/tune"
	"twindisk/internal/tools/guest/client"
)

type sample struct {
	slot, size int32
	op         client.Op
	quiet      bool
	us         float32
}

var samples = make([]sample, 12<<20)
var sampleCount, slot atomic.Int64
var once sync.Once
var variants = strings.Split(os.Getenv("DP_VARIANTS"), ";")
var cpuTimes, wallTimes = make([][2]time.Duration, len(variants)), make([]time.Duration, len(variants))
var stop atomic.Bool

func readCPU() (r [2]time.Duration) {
	i := 0
	for _, a := range os.Args {
		if strings.HasPrefix(a, "primary=") || strings.HasPrefix(a, "secondary=") {
			for _, p := range strings.Split(a[strings.Index(a, "=")+1:], ",") {
				pid, _ := strconv.Atoi(p)
				var ts unix.Timespec
				unix.ClockGettime(int32((^pid)<<3|2), &ts)
				r[i] += time.Duration(ts.Nano())
			}
			i++
		}
	}
	return
}

func flip() {
	for n := int64(0); !stop.Load(); n++ {
		v := int(n) % len(variants)
		var values [64]int64
		if _, s, ok := strings.Cut(variants[v], ":"); ok {
			for _, kv := range strings.Split(s, ",") {
				k, x, _ := strings.Cut(kv, "=")
				ki, _ := strconv.Atoi(k)
				values[ki], _ = strconv.ParseInt(x, 10, 64)
			}
		}
		slot.Store(0)
		for i, x := range values {
			atomic.StoreInt64(&tune.Page[8+i], x)
		}
		time.Sleep(4 * time.Millisecond)
		slot.Store(n + 1)
		if os.Getenv("DP_TRACE") != "" {
			tune.Page[100] = 0
			if n >= 30 && n < 66 {
				tune.Page[100] = 1
			}
		}
		c, t := readCPU(), time.Now()
		time.Sleep(30 * time.Millisecond)
		c2 := readCPU()
		if n < lastSlot.Load() {
			cpuTimes[v][0] += c2[0] - c[0]
			cpuTimes[v][1] += c2[1] - c[1]
			wallTimes[v] += time.Since(t)
		}
	}
}

var lastSlot atomic.Int64

func (op *operation) recordTune(now time.Duration) {
	if op.isSweep || !op.vm.loop.window.isMeasured(op.scheduled) {
		return
	}
	once.Do(func() { go flip() })
	if s := slot.Load(); s > 0 {
		if lastSlot.Load() != s {
			lastSlot.Store(s)
		}
		if i := sampleCount.Add(1) - 1; int(i) < len(samples) {
			samples[i] = sample{int32(s - 1), int32(len(op.Data)), op.Op, op.vm.isQuiet, float32(now-op.scheduled) / 1000}
		}
	}
}

func init() {
	for i := 0; i < 2<<20; i += 128 {
		samples[i].us = 1
	}
}

func q(v []float32, p float64) float32 {
	if len(v) == 0 {
		return 0
	}
	slices.Sort(v)
	return v[int(float64(len(v)-1)*p)]
}

func PrintTune() {
	stop.Store(true)
	for i := range 64 {
		tune.Page[8+i] = 0
	}
	tune.Page[100] = 0
	f, _ := os.OpenFile("/dev/shm/dp-out", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o666)
	stalled := map[int32]bool{}
	if limit, _ := strconv.Atoi(os.Getenv("DP_STALL")); limit > 0 {
		for _, s := range samples[:min(int(sampleCount.Load()), len(samples))] {
			if s.us > float32(limit) {
				stalled[s.slot] = true
			}
		}
		fmt.Fprintln(f, "stalled", len(stalled), "of", lastSlot.Load())
	}
	for v, name := range variants {
		var all, reads, flushes, p99s, quiet []float32
		bySlot, bySize := map[int32][]float32{}, map[int32][]float32{}
		for _, s := range samples[:min(int(sampleCount.Load()), len(samples))] {
			if int(s.slot)%len(variants) != v || stalled[s.slot] {
				continue
			}
			switch s.op {
			case client.OpWrite:
				all = append(all, s.us)
				bySlot[s.slot] = append(bySlot[s.slot], s.us)
				bySize[s.size] = append(bySize[s.size], s.us)
				if s.quiet {
					quiet = append(quiet, s.us)
				}
			case client.OpRead:
				reads = append(reads, s.us)
			default:
				flushes = append(flushes, s.us)
			}
		}
		for _, l := range bySlot {
			p99s = append(p99s, q(l, .99))
		}
		w := float64(wallTimes[v])
		fmt.Fprintf(f, "%s: %.0f %.0f g%.0f %.0f %.0f|4k %.0f/%.0f 64k %.0f 128k %.0f 256k %.0f/%.0f|rd %.0f/%.0f fl %.0f q %.0f|%.2f+%.2f %.0fk\n", strings.Split(name, ":")[0],
			q(all, .5), q(all, .9), geo(p99s), q(all, .99), q(all, .999), q(bySize[4096], .5), q(bySize[4096], .99), q(bySize[65536], .5), q(bySize[131072], .5), q(bySize[262144], .5), q(bySize[262144], .9),
			q(reads, .5), q(reads, .99), q(flushes, .99), q(quiet, .99), float64(cpuTimes[v][0])/w, float64(cpuTimes[v][1])/w, float64(len(all)+len(reads))/w*1e6)
	}
}

func geo(v []float32) float64 {
	slices.Sort(v)
	v = v[len(v)/10 : len(v)-len(v)/5]
	sum := 0.0
	for _, x := range v {
		sum += math.Log(float64(x))
	}
	return math.Exp(sum / float64(len(v)))
}
