// Package cpu keeps the threads that poll on CPUs of their own.
//
// Linux wakes a thread on a CPU that it considers available. In a virtual machine that excludes every halted CPU, so
// a thread often wakes beside its waker although most CPUs are idle. The two then take turns of several milliseconds.
package cpu

import (
	"math"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// displacedAfter is the absence from its CPU after which a spinning thread moves to another.
const displacedAfter = 200 * time.Microsecond

// rescheduleInterval is well below the Go runtime's 10 ms time slice. A goroutine that exceeds
// the slice loses its P in its next system call, after which the runtime's monitor thread
// wakes every 20 µs. Rescheduling also runs the timers and goroutines queued on that P.
const rescheduleInterval = 2 * time.Millisecond

// busyYieldInterval bounds the time for which a thread with a CPU of its own keeps a thread that has woken there waiting.
// The kernel's threads that serve or complete disk requests often do. See journal/design/main-job-on-disks.md.
const busyYieldInterval = 100 * time.Microsecond

var start = time.Now()

// Spinner belongs to one goroutine that rarely blocks in the Go runtime. The zero value is ready.
type Spinner struct {
	yieldedAt, rescheduledAt time.Duration
	reservation              reservation
}

// Reserve asks for a CPU on which no other thread of the process runs, until Release. It has no effect before
// StartPlacement. The runtime may move the goroutine to another thread, so the caller repeats the call often.
func (s *Spinner) Reserve() {
	if p := processPlacement.Load(); p != nil {
		p.reserve(&s.reservation, unix.Gettid())
	}
}

// Release undoes Reserve, if that has been called.
func (s *Spinner) Release() {
	if s.reservation.isHeld() {
		processPlacement.Load().release(&s.reservation)
	}
}

// WaitForSignal blocks until signal is raised. It keeps the reservation, unless that takes a whole placementPeriod.
func (s *Spinner) WaitForSignal(signal *Signal) {
	for timeout := placementPeriod; !signal.Wait(timeout); timeout = math.MaxInt64 {
		s.Release()
	}
}

// Relax belongs in the body of a spin loop. It lets a thread that waits for this CPU run. If that thread
// keeps it for long, Relax moves the caller to another CPU. It also calls RescheduleIfDue.
func (s *Spinner) Relax() {
	before := ReadClock()
	yieldCPU()
	now := ReadClock()
	s.yieldedAt = now
	switch {
	case now-before <= displacedAfter:
	case s.reservation.isHeld():
		processPlacement.Load().relocate(&s.reservation)
	default:
		leaveCPU()
	}
	s.RescheduleIfDue(now)
}

// IsRelaxDue reports whether a goroutine that has no time to spin must call Relax. now is a result of ReadClock.
// Without a CPU of its own it does so rarely, since each call could cost it another thread's whole time slice.
func (s *Spinner) IsRelaxDue(now time.Duration) bool {
	return s.isRescheduleDue(now) || now-s.yieldedAt > busyYieldInterval && s.reservation.hasCPU.Load()
}

func (s *Spinner) isRescheduleDue(now time.Duration) bool {
	return now-s.rescheduledAt > rescheduleInterval
}

// RescheduleIfDue passes through Go's scheduler. It precedes each system call that blocks the thread for a short time.
func (s *Spinner) RescheduleIfDue(now time.Duration) {
	if s.isRescheduleDue(now) {
		s.rescheduledAt = now
		rescheduleLocally()
	}
}

func yieldCPU() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

// leaveCPU moves the calling thread to another of its CPUs, if it has one.
func leaveCPU() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed unix.CPUSet
	err := unix.SchedGetaffinity(0, &allowed)
	others := allowed
	others.Clear(GetIndex())
	if err == nil && unix.SchedSetaffinity(0, &others) == nil {
		_ = unix.SchedSetaffinity(0, &allowed) // This fails only if a cpuset has replaced the affinity meanwhile.
	}
}

// ReadClock returns the monotonic time since the start of the process.
func ReadClock() time.Duration { return time.Since(start) }

// GetIndex returns the CPU that runs the caller, which may change at any time.
func GetIndex() int {
	var cpu uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0)
	return int(cpu)
}
