package node

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// ballast is never touched, so it occupies no memory. It makes the garbage collector
// wait for 64 MiB of garbage even while the live heap is small. Each cycle moves the
// event loops' workers to other threads, which stalls guests for milliseconds.
var ballast []byte

func tuneRuntime() {
	ballast = make([]byte, 128<<20)
	// The runtime writes zeros to all of ballast if any of its pages has been used before.
	_ = unix.Madvise(ballast, unix.MADV_DONTNEED) // A failure costs only memory.
	debug.SetGCPercent(50)
}
