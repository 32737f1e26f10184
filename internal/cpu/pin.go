package cpu

import (
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// pin narrows the affinity of one goroutine's thread. Meanwhile the goroutine is locked to
// that thread, so that no other goroutine and no new thread gets the affinity.
type pin struct {
	// threadID is 0 unless the pin is held.
	threadID int
	// allowed is the affinity that release restores.
	allowed unix.CPUSet
}

var (
	// heldPins maps thread IDs to pins. heldPinMutex guards it, and heldPinCount is its length.
	heldPins     = map[int]*pin{}
	heldPinMutex SpinMutex
	heldPinCount atomic.Int32
)

// UnpinThread undoes the calling goroutine's Spinner.PrepareSleep, if any. It must precede the creation
// and each resumption of a coroutine, which the runtime would bind to a locked thread.
func UnpinThread() {
	if heldPinCount.Load() == 0 {
		return
	}
	threadID := unix.Gettid()
	heldPinMutex.Lock()
	held := heldPins[threadID]
	// A caller without a pin may have left that thread to a goroutine that has then pinned it.
	isOwner := held != nil && unix.Gettid() == threadID
	heldPinMutex.Unlock()
	if isOwner {
		held.release()
	}
}

func (p *pin) isHeld() bool { return p.threadID != 0 }

// acquire sets the thread's affinity to the result of restrict, if the system allows that. p must not be held.
func (p *pin) acquire(restrict func(allowed unix.CPUSet) unix.CPUSet) {
	runtime.LockOSThread()
	err := unix.SchedGetaffinity(0, &p.allowed)
	if err == nil {
		narrowed := restrict(p.allowed)
		err = unix.SchedSetaffinity(0, &narrowed)
	}
	if err != nil {
		runtime.UnlockOSThread()
		return
	}
	p.threadID = unix.Gettid()
	heldPinMutex.Lock()
	heldPins[p.threadID] = p
	heldPinCount.Add(1)
	heldPinMutex.Unlock()
}

// release has no effect unless p is held.
func (p *pin) release() {
	if !p.isHeld() {
		return
	}
	heldPinMutex.Lock()
	delete(heldPins, p.threadID)
	heldPinCount.Add(-1)
	heldPinMutex.Unlock()
	p.threadID = 0
	_ = unix.SchedSetaffinity(0, &p.allowed) // This fails only if a cpuset has replaced the affinity meanwhile.
	runtime.UnlockOSThread()
}
