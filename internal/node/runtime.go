package node

import "runtime/debug"

// ballast is never touched, so it occupies no memory. It makes the garbage collector
// wait for 64 MiB of garbage even while the live heap is small. Each cycle moves the
// event loops' workers to other threads, which stalls guests for milliseconds.
var ballast []byte //nolint:unused // Only the garbage collector reads it.

func tuneRuntime() {
	ballast = make([]byte, 128<<20)
	debug.SetGCPercent(50)
}
