package eventloop

import (
	"fmt"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"twindisk/internal/cpu"
)

type traceEvent struct {
	start, end time.Duration
	kind       byte
	cpu, value int32
	loop       int32
}

var (
	traceEvents []traceEvent
	traceCount  atomic.Int64
	loopCount   atomic.Int32
)

func trace(kind byte, start time.Duration, loop int32, value int) {
	if traceEvents != nil {
		traceEvents[traceCount.Add(1)%int64(len(traceEvents))] = traceEvent{start, readMonotonic(), kind, int32(cpu.GetIndex()), int32(value), loop}
	}
}

func init() {
	path := os.Getenv("TRACE_FILE")
	if path == "" || len(os.Args) < 2 || os.Args[1] != "node" {
		return
	}
	region, _ := syscall.Mmap(-1, 0, 32<<19, 3, syscall.MAP_PRIVATE|syscall.MAP_ANONYMOUS|syscall.MAP_POPULATE)
	traceEvents = unsafe.Slice((*traceEvent)(unsafe.Pointer(&region[0])), 1<<19)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR2)
	go func() {
		<-signals
		events, offset := slices.Clone(traceEvents), time.Duration(time.Now().UnixNano())-readMonotonic()
		var text []byte
		for _, e := range events {
			if e.kind != 0 {
				text = fmt.Appendf(text, "%d %d %s %c %d %d %d\n", e.start+offset, e.end-e.start, tuneNode(), e.kind, e.cpu, e.loop, e.value)
			}
		}
		_ = os.WriteFile(path+tuneNode(), text, 0o600)
	}()
}
