//go:build !race

// The race detector takes page faults for its shadow memory.

package node

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func countThreadPageFaults(t *testing.T) int64 {
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &usage))
	return usage.Minflt
}

func TestPrefaultedHeapServesAllocationsWithFewPageFaults(t *testing.T) {
	const pageCount = 4096
	tuneRuntime()
	debug.FreeOSMemory()
	prefaultHeap()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	faultCount := countThreadPageFaults(t)
	for range pageCount {
		garbage = make([]byte, unix.Getpagesize())
		garbage[0] = 1
	}
	require.Less(t, countThreadPageFaults(t)-faultCount, int64(pageCount/4))
}
