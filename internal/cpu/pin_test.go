package cpu

import (
	"iter"
	"testing"

	"golang.org/x/sys/unix"
)

func getAffinity(t *testing.T, threadID int) (cpus unix.CPUSet) {
	t.Helper()
	if err := unix.SchedGetaffinity(threadID, &cpus); err != nil {
		t.Error(err)
	}
	return cpus
}

func selectOneCPU(allowed unix.CPUSet) (cpus unix.CPUSet) {
	index, _ := chooseCPU(allowed, &unix.CPUSet{})
	cpus.Set(index)
	return cpus
}

func TestUnpinThreadReleasesOnlyTheCallersPin(t *testing.T) {
	original := getAffinity(t, 0)
	var p pin
	p.acquire(selectOneCPU)
	threadID := unix.Gettid()

	done := make(chan struct{})
	go func() { UnpinThread(); close(done) }()
	<-done
	if cpus := getAffinity(t, threadID); !p.isHeld() || cpus.Count() != 1 {
		t.Errorf("after another goroutine's call, isHeld is %t with %d CPUs, expected true with 1", p.isHeld(), cpus.Count())
	}

	UnpinThread()
	if cpus := getAffinity(t, threadID); p.isHeld() || cpus != original {
		t.Errorf("isHeld is %t with %d CPUs, expected false with %d", p.isHeld(), cpus.Count(), original.Count())
	}
}

// The runtime aborts the process if a locked thread resumes the coroutine.
func TestUnpinnedThreadResumesCoroutine(t *testing.T) {
	next, stop := iter.Pull(func(yield func(int) bool) { yield(7) })
	defer stop()
	var p pin
	p.acquire(selectOneCPU)
	UnpinThread()
	if value, _ := next(); value != 7 {
		t.Errorf("value is %d, expected 7", value)
	}
}
