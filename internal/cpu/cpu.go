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

// rescheduleInterval and MaxKernelSleep together are shorter than the Go runtime's 10 ms time slice. A goroutine that
// exceeds the slice loses its P in its next system call, after which the runtime's monitor
// thread wakes every 20 µs. Rescheduling also runs the timers and goroutines queued on that P.
const rescheduleInterval, MaxKernelSleep = 2 * time.Millisecond, 7 * time.Millisecond

var start = time.Now()

// Spinner belongs to one goroutine that never blocks in the Go runtime. The zero value is ready.
type Spinner struct {
	rescheduledAt time.Duration
	// allowed is the affinity of the process's threads, if isAllowedKnown. It is read again after each rescheduling.
	allowed        unix.CPUSet
	isAllowedKnown bool
}

// Relax belongs in the body of a spin loop. It lets a thread that waits for this CPU run. If that thread keeps it for
// long, Relax moves the caller to another CPU, and returns true. It also passes through Go's scheduler when that is due.
func (s *Spinner) Relax() (isDisplaced bool) {
	before := ReadClock()
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	now := ReadClock()
	isDisplaced = now-before > displacedAfter
	if isDisplaced {
		s.runWithAffinity(func(cpus unix.CPUSet) unix.CPUSet { cpus.Clear(GetIndex()); return cpus }, func() {})
	}
	s.rescheduleIfDue(now)
	return isDisplaced
}

func (s *Spinner) rescheduleIfDue(now time.Duration) {
	if s.IsRescheduleDue(now) {
		s.rescheduledAt, s.isAllowedKnown = now, false
		rescheduleLocally()
	}
}

// IsRescheduleDue reports whether a goroutine that has no time to spin must call Relax. now is a result of ReadClock.
func (s *Spinner) IsRescheduleDue(now time.Duration) bool {
	return now-s.rescheduledAt > rescheduleInterval
}

// ReadClock returns the monotonic time since the start of the process.
func ReadClock() time.Duration { return time.Since(start) }

// GetIndex returns the CPU that runs the caller, which may change at any time.
func GetIndex() int {
	var cpu uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0)
	return int(cpu)
}

// runWithAffinity runs body with this thread's affinity narrowed by restrict. If the
// affinity cannot be changed, body runs all the same.
func (s *Spinner) runWithAffinity(restrict func(unix.CPUSet) unix.CPUSet, body func()) {
	runtime.LockOSThread() // A preemption must not leave the thread to another goroutine.
	s.isAllowedKnown = s.isAllowedKnown || unix.SchedGetaffinity(0, &s.allowed) == nil
	narrowed := restrict(s.allowed)
	isNarrowed := s.isAllowedKnown && unix.SchedSetaffinity(0, &narrowed) == nil
	if body(); isNarrowed {
		_ = unix.SchedSetaffinity(0, &s.allowed)
	}
	runtime.UnlockOSThread()
}

// SleepOnOwnCPU runs wait, which blocks the thread for at most MaxKernelSleep. The thread wakes on its own CPU, and not on its waker's.
func (s *Spinner) SleepOnOwnCPU(isPinned bool, wait func()) {
	s.rescheduleIfDue(ReadClock())
	if isPinned {
		s.runWithAffinity(func(unix.CPUSet) (cpus unix.CPUSet) { cpus.Set(GetIndex()); return cpus }, wait)
	} else {
		wait()
	}
}

// SleepAvoiding is SleepOnOwnCPU for a thread that may run on any CPU except for avoided, as long as one remains.
func (s *Spinner) SleepAvoiding(avoided *unix.CPUSet, wait func()) {
	s.rescheduleIfDue(ReadClock())
	s.runWithAffinity(func(cpus unix.CPUSet) unix.CPUSet {
		for index := range cpus {
			cpus[index] &^= avoided[index]
		}
		return cpus
	}, wait)
}
