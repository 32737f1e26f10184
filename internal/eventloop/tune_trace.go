package eventloop

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

var traceFile = func() *os.File {
	if os.Getenv("TRACE_FILE") == "" || len(os.Args) < 2 || os.Args[1] != "node" {
		return nil
	}
	f, _ := os.OpenFile(os.Getenv("TRACE_FILE"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	return f
}()

func trace(name string, start time.Duration) {
	if traceFile == nil {
		return
	}
	if elapsed := readMonotonic() - start; elapsed > 120*time.Microsecond {
		fmt.Fprintf(traceFile, "%d %d %s %s %d\n", time.Now().UnixMicro()-elapsed.Microseconds(), elapsed.Microseconds(), tuneNode(), name, unix.Gettid())
	}
}

func runTraced(callback func()) {
	if traceFile == nil {
		callback()
		return
	}
	start := readMonotonic()
	callback()
	if readMonotonic()-start > 120*time.Microsecond {
		trace(runtime.FuncForPC(reflect.ValueOf(callback).Pointer()).Name()[18:], start)
	}
}
