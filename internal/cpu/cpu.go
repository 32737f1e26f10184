// Package cpu keeps the threads that spin, or that sleep only briefly, on CPUs of their own.
//
// Linux wakes a thread on a CPU that it considers available. In a virtual machine that excludes every halted CPU, so
// a thread often wakes beside its waker although most CPUs are idle. The two then take turns of several milliseconds.
package cpu

import (
	"bytes"
	"math/rand/v2"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// displacedAfter is the absence from its CPU after which a spinning thread moves to another.
const displacedAfter = 200 * time.Microsecond

// rescheduleInterval and MaxKernelSleep together are shorter than the Go runtime's 10 ms time slice. A goroutine
// that exceeds the slice loses its P in its next system call, after which the runtime's monitor
// thread wakes every 20 µs. Rescheduling also runs the timers and goroutines queued on that P.
const rescheduleInterval, MaxKernelSleep = 2 * time.Millisecond, 7 * time.Millisecond

var start = time.Now()

var isVirtualMachine = sync.OnceValue(func() bool {
	description, _ := os.ReadFile("/proc/cpuinfo")
	return bytes.Contains(description, []byte(" hypervisor"))
})

// Spinner belongs to one goroutine that rarely blocks in the Go runtime. The zero value is ready.
type Spinner struct {
	rescheduledAt time.Duration
	pin           pin
	// home is the CPU on which the goroutine sleeps, if hasHome.
	home    int
	hasHome bool
}

// Relax belongs in the body of a spin loop. It lets a thread that waits for this CPU run. If that thread keeps it for
// long, Relax moves the caller to another CPU, and returns true. It also passes through Go's scheduler when that is due.
func (s *Spinner) Relax() (isDisplaced bool) {
	s.pin.release()
	before := ReadClock()
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	now := ReadClock()
	isDisplaced = now-before > displacedAfter
	if isDisplaced {
		s.pin.acquire(func(cpus unix.CPUSet) unix.CPUSet { cpus.Clear(GetIndex()); return cpus })
		s.pin.release()
		s.home, s.hasHome = GetIndex(), true
	}
	s.rescheduleIfDue(now)
	return isDisplaced
}

// IsRescheduleDue reports whether a goroutine that has no time to spin must call Relax. now is a result of ReadClock.
func (s *Spinner) IsRescheduleDue(now time.Duration) bool {
	return now-s.rescheduledAt > rescheduleInterval
}

func (s *Spinner) rescheduleIfDue(now time.Duration) {
	if s.IsRescheduleDue(now) {
		s.rescheduledAt = now
		s.pin.release() // Rescheduling a locked goroutine would wake another thread.
		rescheduleLocally()
	}
}

// PrepareSleep precedes a call that blocks the thread for at most MaxKernelSleep. In a virtual machine, it pins the
// thread to a CPU of its own, which is chosen at random and is not in avoided. With a nil avoided, Linux chooses.
// The thread stays pinned until Relax or Unpin, because changing the affinity costs as much as the sleep.
func (s *Spinner) PrepareSleep(avoided *unix.CPUSet) {
	s.rescheduleIfDue(ReadClock())
	if avoided == nil || avoided.IsSet(s.home) {
		s.pin.release()
	}
	if avoided == nil || s.pin.isHeld() || !isVirtualMachine() {
		return
	}
	s.pin.acquire(func(allowed unix.CPUSet) (cpus unix.CPUSet) {
		if !s.hasHome || avoided.IsSet(s.home) || !allowed.IsSet(s.home) {
			s.home, s.hasHome = chooseCPU(allowed, avoided)
		}
		if !s.hasHome {
			return allowed
		}
		cpus.Set(s.home)
		return cpus
	})
}

// Unpin undoes PrepareSleep.
func (s *Spinner) Unpin() { s.pin.release() }

// chooseCPU returns a random element of candidates that is not in avoided.
func chooseCPU(candidates unix.CPUSet, avoided *unix.CPUSet) (index int, isFound bool) {
	for word := range candidates {
		candidates[word] &^= avoided[word]
	}
	if candidates.Count() == 0 {
		return 0, false
	}
	for skipCount := rand.IntN(candidates.Count()); skipCount > 0 || !candidates.IsSet(index); index++ {
		if candidates.IsSet(index) {
			skipCount--
		}
	}
	return index, true
}

// ReadClock returns the monotonic time since the start of the process.
func ReadClock() time.Duration { return time.Since(start) }

// GetIndex returns the CPU that runs the caller, which may change at any time.
func GetIndex() int {
	var cpu uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0)
	return int(cpu)
}
