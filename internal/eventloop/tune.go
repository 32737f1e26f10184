package eventloop

import (
	"os"
	"os/signal"
	"runtime"
	"runtime/pprof"
	"strconv"
	"strings"
	"syscall"
	"time"
)

var tuneSetters []func(map[string]string)

// Tune binds an experiment's switch, which SIGUSR1 reads again from $TUNE_FILE.
func Tune[T ~int | ~int64](target *T, name string, unit T) {
	fallback := *target
	set := func(values map[string]string) {
		result := fallback
		for _, text := range []string{os.Getenv("TUNE_" + strings.ToUpper(name)), values[name], values[name+"_"+tuneNode()]} {
			if value, err := strconv.Atoi(text); err == nil {
				result = T(value) * unit
			}
		}
		*target = result
	}
	set(nil)
	tuneSetters = append(tuneSetters, set)
}

func tuneNode() string {
	if strings.Contains(strings.Join(os.Args, " "), "b/node.toml") {
		return "b"
	}
	return "a"
}

var bulkTurnBytes, minBulkLoad, tunePin, tuneBackground, TuneChunk, TuneFill, TuneLane = 48 << 10, 10, 1, 1, 256 << 10, 256 << 10, 64 << 10
var handOverDelay, tuneSpin = 10 * time.Microsecond, 500 * time.Microsecond

var tuneTotal = 1

var tuneSticky, tuneExtra, tuneResident, tuneProcs, tuneGC = 1, 0, 0, 0, 0

func init() {
	Tune(&tuneSticky, "sticky", 1)
	Tune(&tuneExtra, "extra", 1)
	Tune(&tuneResident, "resident", 1)
	Tune(&tuneProcs, "procs", 1)
	Tune(&tuneGC, "gc", 1)
	Tune(&tuneTotal, "total", 1)
	Tune(&bulkTurnBytes, "bulk", 1024)
	Tune(&minBulkLoad, "minbulk", 1)
	Tune(&tunePin, "pin", 1)
	Tune(&tuneBackground, "bg", 1)
	Tune(&TuneChunk, "chunk", 1024)
	Tune(&TuneFill, "fill", 1024)
	Tune(&TuneLane, "lane", 1024)
	Tune(&handOverDelay, "hand", time.Microsecond)
	Tune(&tuneSpin, "spin", time.Microsecond)
	Tune(&yieldInterval, "yield", time.Microsecond)
	if os.Getenv("TUNE_FILE") == "" {
		return
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		for range signals {
			if path := os.Getenv("HEAP_FILE"); path != "" {
				runtime.MemProfileRate = 4096
				runtime.GC()
				f, _ := os.Create(path + tuneNode())
				_ = pprof.Lookup("allocs").WriteTo(f, 0)
			}
			content, _ := os.ReadFile(os.Getenv("TUNE_FILE"))
			values := map[string]string{}
			for item := range strings.SplitSeq(string(content), ",") {
				key, value, _ := strings.Cut(item, "=")
				values[key] = value
			}
			for _, set := range tuneSetters {
				set(values)
			}
			runtime.GOMAXPROCS(tuneProcs)
			if tuneGC > 0 {
				time.AfterFunc(80*time.Millisecond, runtime.GC)
			}
		}
	}()
}
