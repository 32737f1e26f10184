// Package tune is throwaway instrumentation.
package tune

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

type entry struct {
	tsc      uint64
	key      int64
	n        int32
	tag, cpu uint16
}

const capacity = 3 << 20

var Page *[512]int64
var entries *[capacity]entry
var count atomic.Int64

func mapFile(path string, size int, flags int) unsafe.Pointer {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		panic(err)
	}
	f.Truncate(int64(size))
	m, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|flags)
	if err != nil {
		panic(err)
	}
	f.Close()
	return unsafe.Pointer(&m[0])
}

func init() {
	Page = (*[512]int64)(mapFile("/dev/shm/dp-tune", 4096, 0))
	name := ""
	if len(os.Args) > 3 && os.Args[1] == "node" {
		name = os.Args[3][len(os.Args[3])-11:][:1]
	} else if len(os.Args) > 1 && os.Args[1] == "--node-dir" {
		name = "g"
	}
	if os.Getenv("DP_TRACE") != "" && name != "" {
		os.Remove(fmt.Sprint("/dev/shm/dp-trace-", name))
		entries = (*[capacity]entry)(mapFile(fmt.Sprint("/dev/shm/dp-trace-", name), capacity*24, unix.MAP_POPULATE))
	}
}

func Get(k int) int  { return int(atomic.LoadInt64(&Page[8+k])) }
func On(k int) bool { return Get(k) != 0 }
func Or[T ~int | ~int64](k int, d T, unit T) T {
	if v := Get(k); v != 0 {
		return T(v) * unit
	}
	return d
}
func rdtscp() (uint64, uint32)

func Mark(tag int, key int64, n int) {
	if atomic.LoadInt64(&Page[100]) == 0 || entries == nil {
		return
	}
	if i := count.Add(1) - 1; i < capacity {
		t, c := rdtscp()
		entries[i] = entry{t, key, int32(n), uint16(tag), uint16(c & 0xfff)}
	}
}
func PrefetchW(lines []*byte)
