// Package tune is temporary: it alternates variants within one run, and records events.
package tune

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

//go:linkname nanotime runtime.nanotime
func nanotime() int64

const slot = 50_000_000

var (
	variants = strings.Split(os.Getenv("TUNE"), ";")
	current  atomic.Int32
	_        [64]byte
	count    struct {
		_ [64]byte
		atomic.Int64
		_ [64]byte
	}
	events  [][4]int64
	Tracing = os.Getenv("TUNE_TRACE") != ""
)

var Sums [4]atomic.Int64

type Value []int

func Int(name string, value int) (v Value) {
	for _, variant := range variants {
		x := value
		for _, pair := range strings.Split(os.Getenv("TUNE_ALL")+","+variant, ",") {
			if text, ok := strings.CutPrefix(pair, name+"="); ok {
				x, _ = strconv.Atoi(text)
			}
		}
		v = append(v, x)
	}
	return v
}
func (v Value) Get() int          { return v[current.Load()] }
func (v Value) On() bool          { return v.Get() != 0 }
func (v Value) Us() time.Duration { return time.Duration(v.Get()) * 1000 }

func Record(kind byte, a, b int64) {
	if i := count.Add(1) - 1; i < int64(len(events)) {
		events[i] = [4]int64{nanotime(), int64(kind), a, b}
	}
}

var stages = os.Getenv("TUNE_STAGE") != ""

func Now() int64 { return nanotime() }
func Stage(kind byte, key int, d int64) {
	if stages {
		Record(1, int64(kind)<<32|int64(key), d)
	}
}
func Trace(kind byte, a, b int) {
	if Tracing {
		Record(kind, int64(a), int64(b))
	}
}

func init() {
	directory, name := os.Getenv("TUNE_DIR"), "g"
	if directory == "" {
		return
	}
	if !strings.Contains(os.Args[0], "guest") && !strings.Contains(os.Args[0], "/proc/self") {
		if len(os.Args) < 4 || os.Args[1] != "node" {
			return
		}
		name = "a"
		if strings.Contains(os.Args[3], "/b/") {
			name = "b"
		}
	}
	size := 1 << 20
	if name == "g" {
		size = 64 << 20
	} else if Tracing || stages {
		size = 128 << 20
	}
	f, _ := os.Create(fmt.Sprintf("%s/%s.%d", directory, name, os.Getpid()))
	f.Truncate(int64(size))
	m, _ := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	events = unsafe.Slice((*[4]int64)(unsafe.Pointer(&m[0])), size/32)
	if name == "g" {
		return
	}
	go func() {
		for {
			time.Sleep(time.Duration(slot - nanotime()%slot))
			current.Store(int32(nanotime() / slot % int64(len(variants))))
			var t unix.Timespec
			unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t)
			var u unix.Rusage
			unix.Getrusage(0, &u)
			Record('C', t.Nano(), u.Nvcsw)
			for i := range Sums {
				Record('D', int64(i), Sums[i].Swap(0))
			}
		}
	}()
}
