// Package tune is a throwaway: per-slot switches and a trace ring.
package tune

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var Slot = func() int64 {
	n, _ := strconv.ParseInt(os.Getenv("SLOT"), 10, 64)
	if n == 0 {
		n = 100
	}
	return n * 1e6
}()

var Variants = strings.Split(os.Getenv("TUNE"), ";")
var start, offset = func() (time.Time, int64) {
	var ts unix.Timespec
	unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts)
	time.Now()
	unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts)
	return time.Now(), ts.Nano()
}()

func Now() int64 { return int64(time.Since(start)) + offset }
func VariantAt(t int64) int {
	n, s := uint64(len(Variants)), uint64(t/Slot)
	h := (s/n + 1) * 0x9e3779b97f4a7c15 >> 33
	if h&1024 != 0 {
		return int((n - 1 - s%n + h) % n)
	}
	return int((s%n + h) % n)
}

type Knob []int

func New(name string, def int) (k Knob) {
	for _, v := range Variants {
		x := def
		for _, kv := range strings.Split(os.Getenv("TUNE0")+","+v, ",") {
			if s, ok := strings.CutPrefix(kv, name+"="); ok {
				x, _ = strconv.Atoi(s)
			}
		}
		k = append(k, x)
	}
	return
}
func (k Knob) Get() int {
	if len(k) == 1 {
		return k[0]
	}
	return k[VariantAt(Now())]
}
func (k Knob) On() bool              { return k.Get() != 0 }
func (k Knob) Micros() time.Duration { return time.Duration(k.Get()) * time.Microsecond }

type Event struct {
	T       int64
	Kind    [8]byte
	A, B, C int64
}

var ring []Event
var next atomic.Int64
var once sync.Once

func init() {
	dir, args := os.Getenv("TRACE"), strings.Join(os.Args, " ")
	name := ""
	switch {
	case dir == "":
	case strings.Contains(os.Args[0], "twindisk-guest") || os.Args[0] == "/proc/self/exe":
		name = fmt.Sprint("G", os.Getpid())
	case len(os.Args) > 1 && os.Args[1] == "node" && strings.Contains(args, "/a/"):
		name = "P"
	case len(os.Args) > 1 && os.Args[1] == "node":
		name = "S"
	}
	if name == "" {
		return
	}
	n := 20 << 20
	if name[0] == 'G' {
		n = 2 << 20
	}
	f, _ := os.Create(dir + "/" + name)
	f.Truncate(int64(n * 40))
	m, err := unix.Mmap(int(f.Fd()), 0, n*40, 3, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		panic(err)
	}
	clear(m)
	ring = unsafe.Slice((*Event)(unsafe.Pointer(&m[0])), n)
	if name[0] == 'G' {
		go func() {
			var last int64
			for {
				time.Sleep(time.Duration(Slot - Now()%Slot + 2e6))
				b, _ := os.ReadFile("/proc/stat")
				s, _ := strconv.ParseInt(strings.Fields(string(b[:200]))[8], 10, 64)
				T("steal", s-last, 0, 0)
				last = s
			}
		}()
	}
}

func T(kind string, a, b, c int64) {
	if ring == nil {
		return
	}
	if i := next.Add(1) - 1; i < int64(len(ring)) {
		e := &ring[i]
		e.T, e.A, e.B, e.C = Now(), a, b, c
		copy(e.Kind[:], kind)
	}
}
