package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/cpu"
	"twindisk/internal/base/delay"
)

const (
	ballastBytes, gcPercent = 192 << 20, 50
	hugePageSize            = 2 << 20
	// timerInterval is far below the default peer_timeout.
	timerInterval = 100 * time.Millisecond
)

// ballast is never touched, so it occupies no memory. It makes the garbage collector
// wait for 96 MiB of garbage even while the live heap is small. Each cycle moves the
// event loops' workers to other threads, which stalls guests for milliseconds.
var ballast []byte

func tuneRuntime() {
	go keepTimerPending()
	ballast = make([]byte, ballastBytes)
	// The runtime writes zeros to all of ballast if any of its pages has been used before.
	_ = unix.Madvise(ballast, unix.MADV_DONTNEED) // A failure costs only memory.
	debug.SetGCPercent(gcPercent)
}

// keepTimerPending bounds a stall of the whole process. In Go 1.26, a stop of the world can miss a goroutine that is just entering
// a blocking system call. It then waits for the runtime's monitor thread, which sleeps until the next timer, or for a minute.
func keepTimerPending() {
	for {
		time.Sleep(timerInterval)
	}
}

// prefaultHeap allocates resident garbage until a collection has ended, which also removes that of the node's start.
// The heap then has the pages that it will reuse in each cycle. Otherwise the workers would take a page fault for each
// 4 KiB that they allocate in the first minutes, and in a virtual machine one of those can take a millisecond.
func prefaultHeap() {
	var previous []byte
	var end uintptr // The last step may reuse collected memory, far below the others.
	for cycleCount := countGCCycles(); countGCCycles() == cycleCount; {
		step := make([]byte, hugePageSize)
		end = max(end, getEndAddress(step))
		adviseHeap(end, unix.MADV_HUGEPAGE)
		// The last huge page of previous ends within step. Linux before 5.14 refuses the advice, which costs only latency.
		_ = unix.Madvise(previous, unix.MADV_POPULATE_WRITE)
		previous = step
	}
	// Otherwise khugepaged collapses a few more pages every 10 s, and blocks all threads meanwhile. Existing huge pages stay.
	adviseHeap(end, unix.MADV_COLLAPSE)
	adviseHeap(end, unix.MADV_NOHUGEPAGE)
}

// adviseHeap covers the heap from the end of ballast to end. With
// many volumes, huge pages save each request dozens of misses in the translation lookaside buffer.
func adviseHeap(end, advice uintptr) {
	if start := getEndAddress(ballast); start < end {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, advice) // A failure costs only latency.
	}
}

func getEndAddress(memory []byte) uintptr {
	return uintptr(unsafe.Pointer(&memory[0])) + uintptr(len(memory))
}

func countGCCycles() uint64 {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// reservedDescriptorCount covers the files, sockets and virtqueues of 1,024 volumes.
const reservedDescriptorCount = 16384

// growDescriptorTable grows the kernel's table of descriptors in one step. Linux otherwise doubles it on demand,
// and each time makes the caller wait for an RCU grace period of 10 to 30 ms. An error costs only those waits.
func growDescriptorTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	highest := int(min(limit.Cur, reservedDescriptorCount)) - 1
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest); err == nil {
		_ = unix.Close(fd)
	}
}

// awaitTick sleeps until the next multiple of interval, so that the periodic checks of an idle node share one wake-up.
func awaitTick(ctx context.Context, interval time.Duration) bool {
	return delay.Sleep(ctx, interval-cpu.ReadClock()%interval)
}
