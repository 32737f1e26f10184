// Package cpu keeps a spinning thread from sharing its CPU with another.
//
// Linux often wakes a thread on its waker's CPU although others are idle, above all in
// a virtual machine, where a halted CPU does not count as available. Two threads that
// both spin then take turns of several milliseconds.
package cpu

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// displacedAfter is the absence from its CPU after which a spinning thread moves to another.
const displacedAfter = 200 * time.Microsecond

// rescheduleInterval is shorter than the Go runtime's 10 ms time slice. A goroutine that
// exceeds the slice loses its P in its next system call, after which the runtime's monitor
// thread wakes every 20 µs. Rescheduling also runs the timers and goroutines queued on that P.
const rescheduleInterval = 8 * time.Millisecond

var start = time.Now()

// Spinner belongs to one goroutine that never blocks. The zero value is ready.
type Spinner struct{ rescheduledAt time.Duration }

// Relax belongs in the body of a spin loop. It lets a thread that waits for this CPU
// run, and moves the caller to another CPU if that thread keeps it for long.
func (s *Spinner) Relax() {
	before := time.Since(start)
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	if time.Since(start)-before > displacedAfter {
		runWithAffinity(func(cpus *unix.CPUSet) { cpus.Clear(GetIndex()) }, func() {})
	}
	s.Reschedule()
}

// Reschedule passes through Go's scheduler when that is due.
func (s *Spinner) Reschedule() {
	if now := time.Since(start); now-s.rescheduledAt > rescheduleInterval {
		s.rescheduledAt = now
		runtime.Gosched()
	}
}

// GetIndex returns the CPU that runs the caller, which may change at any time.
func GetIndex() int {
	var cpu uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0)
	return int(cpu)
}

// runWithAffinity runs body with this thread's affinity narrowed by restrict. If the
// affinity cannot be changed, body runs all the same.
func runWithAffinity(restrict func(*unix.CPUSet), body func()) {
	thread := unix.Gettid() // The goroutine may be preempted and continue on another thread.
	var allowed unix.CPUSet
	err := unix.SchedGetaffinity(thread, &allowed)
	narrowed := allowed
	if restrict(&narrowed); err == nil {
		err = unix.SchedSetaffinity(thread, &narrowed)
	}
	body()
	if err == nil {
		_ = unix.SchedSetaffinity(thread, &allowed)
	}
}

// RunPinned runs wait, which blocks briefly, such that the thread wakes on its own CPU and not on its waker's.
func RunPinned(wait func()) {
	runWithAffinity(func(cpus *unix.CPUSet) {
		cpus.Zero()
		cpus.Set(GetIndex())
	}, wait)
}
