package eventloop

import (
	"os"
	"os/signal"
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

var tunePin, tuneRelax, tuneWarm, tunePinThreads, tuneBackground = 1, 1, 1, 0, 1
var tuneMaxWorkers = 1000

func init() {
	const us = time.Microsecond
	Tune(&bulkTurnBytes, "bulk", 1024)
	Tune(&maxQueueDelay, "qdelay", us)
	Tune(&spareLifetime, "linger", us)
	Tune(&denseGap, "densegap", us)
	Tune(&denseSpin, "densespin", us)
	Tune(&sparseSpin, "sparsespin", us)
	Tune(&contentionBackoff, "backoff", time.Millisecond)
	Tune(&stealDelay, "steal", us)
	Tune(&pollInterval, "poll", us)
	Tune(&yieldInterval, "yield", us)
	Tune(&tunePin, "pin", 1)
	Tune(&tuneRelax, "relax", 1)
	Tune(&tuneWarm, "warm", 1)
	Tune(&tunePinThreads, "pinthreads", 1)
	Tune(&tuneBackground, "background", 1)
	Tune(&tuneMaxWorkers, "max", 1)
	Tune(&minBulkLoad, "minbulk", 1)
	Tune(&shrinkMargin, "margin", 1)
	Tune(&parallelBytes, "parallel", 1024)
	Tune(&transferDuration, "transfer", us)
	Tune(&wakeDelay, "wakedelay", us)
	Tune(&spareSpin, "sparespin", us)
	Tune(&heavyBytes, "heavy", 1024)
	Tune(&heavyRate, "heavyrate", 1)
	Tune(&workerCapacity, "cap", 1)
	Tune(&bulkDelay, "bulkdelay", us)
	if os.Getenv("TUNE_FILE") == "" {
		return
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		for range signals {
			content, _ := os.ReadFile(os.Getenv("TUNE_FILE"))
			values := map[string]string{}
			for item := range strings.SplitSeq(string(content), ",") {
				key, value, _ := strings.Cut(item, "=")
				values[key] = value
			}
			for _, set := range tuneSetters {
				set(values)
			}
		}
	}()
}
