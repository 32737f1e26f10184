package cpu

import (
	"syscall"
	_ "unsafe" // For go:linkname.
)

// The Go runtime keeps the functions that this file links to available to other packages: see go.dev/issue/67401.

// rescheduleLocally starts a new time slice for the calling goroutine, on the same thread. runtime.Gosched also
// wakes another thread, which often preempts this one for 100 µs or takes the goroutine to a cold CPU.
//
//go:linkname rescheduleLocally runtime.goyield
func rescheduleLocally()

//go:linkname releaseProcessor runtime.entersyscallblock
func releaseProcessor()

//go:linkname acquireProcessor runtime.exitsyscall
func acquireProcessor()

// CallBlocking makes a system call that may block for any time, and returns its result, or -1 if it fails.
//
// It releases the goroutine's Go processor first. After an ordinary call that blocks for 10 ms, the
// runtime's monitor thread takes the processor, and then wakes about sixty times within milliseconds.
//
//go:uintptrescapes
func CallBlocking(trap, a1, a2, a3, a4 uintptr) int {
	result := callWithoutProcessor(trap, a1, a2, a3, a4)
	rescheduleLocally() // The time slice of the acquired processor may have expired long ago.
	return int(result)
}

//go:nosplit
//go:norace
func callWithoutProcessor(trap, a1, a2, a3, a4 uintptr) uintptr {
	releaseProcessor()
	result, _, _ := syscall.RawSyscall6(trap, a1, a2, a3, a4, 0, 0)
	acquireProcessor()
	return result
}
