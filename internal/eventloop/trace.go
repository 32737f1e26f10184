package eventloop

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

var traceLimit = time.Duration(tune("TRACE", 0)) * time.Microsecond
var traceLines = make(chan string, 10000)

func init() {
	if traceLimit > 0 {
		go func() {
			for {
				time.Sleep(500 * time.Millisecond)
				f, _ := os.OpenFile(fmt.Sprintf("/tmp/turns-%d", os.Getpid()), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
				for len(traceLines) > 0 {
					f.WriteString(<-traceLines)
				}
				f.Close()
			}
		}()
	}
}

type tracer struct {
	last, baseAt, denseSince time.Duration
	usage                    unix.Rusage
	tid, cpu                 int
	isDone                   bool
	sums                     map[string][3]int
	name                     string
	loadAt                   time.Duration
}

func (t *tracer) call(callback func()) {
	if traceLimit == 0 {
		callback()
		return
	}
	start := readMonotonic()
	callback()
	if readMonotonic()-start > traceLimit/2 {
		name := runtime.FuncForPC(reflect.ValueOf(callback).Pointer()).Name()
		t.name = strings.NewReplacer("(*", "", ")", "", "-fm", "").Replace(name[strings.LastIndex(name, ".(")+1:])
	}
}

func (t *tracer) check(p *policy, now time.Duration) {
	if traceLimit == 0 {
		return
	}
	gap := now - t.last
	if t.name == "" {
		t.name = "?"
	}
	if p.turnRate < 22000 {
		t.denseSince = now
	}
	if now-t.denseSince > 1500*time.Millisecond && !t.isDone {
		if t.sums == nil {
			t.sums = map[string][3]int{}
		}
		if gap > traceLimit {
			e := t.sums[t.name]
			t.sums[t.name] = [3]int{e[0] + int(gap.Microseconds()), e[1] + 1, max(e[2], int(gap.Microseconds()))}
		}
		if t.isDone = now-t.denseSince > 3500*time.Millisecond; t.isDone {
			traceLines <- fmt.Sprintf("load %.2f %.0f\n", p.load, p.turnRate)
			for name, e := range t.sums {
				traceLines <- fmt.Sprintf("n%d %d m%d %s\n", e[1], e[0], e[2], name)
			}
		}
	}
	t.name = ""
	t.last = now
}
