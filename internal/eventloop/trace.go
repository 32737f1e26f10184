package eventloop

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"sort"
	"strings"
	"sync"
	"time"
)

var isTracing = os.Getenv("TUNE_TRACE") != ""
var traceMutex sync.Mutex
var traces = map[string][]time.Duration{}
var TraceName sync.Map

func init() {
	if isTracing {
		go func() {
			for {
				time.Sleep(2 * time.Second)
				traceMutex.Lock()
				old := traces
				traces = map[string][]time.Duration{}
				traceMutex.Unlock()
				var lines []string
				for name, all := range old {
					var sum, most time.Duration
					for _, d := range all {
						sum, most = sum+d, max(most, d)
					}
					lines = append(lines, fmt.Sprintf("%6d n=%d max=%d %s", sum.Microseconds(), len(all), most.Microseconds(), name[strings.LastIndex(name, "/")+1:]))
				}
				sort.Sort(sort.Reverse(sort.StringSlice(lines)))
				var s debug.GCStats
				debug.ReadGCStats(&s)
				f, _ := os.OpenFile(fmt.Sprintf("/tmp/turns-%d", os.Getpid()), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
				fmt.Fprintf(f, "== gc %d\n%s\n", s.NumGC, strings.Join(lines[:min(len(lines), 7)], "\n"))
				f.Close()
			}
		}()
	}
}

func traceCall(callback func()) {
	if !isTracing {
		callback()
		return
	}
	start := readMonotonic()
	callback()
	if d := readMonotonic() - start; d > 100*time.Microsecond {
		name := runtime.FuncForPC(reflect.ValueOf(callback).Pointer()).Name()
		traceMutex.Lock()
		traces[name] = append(traces[name], d)
		traceMutex.Unlock()
	}
}
