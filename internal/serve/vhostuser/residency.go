package vhostuser

import (
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// This file bounds the pages of guest memory that the daemon's page tables hold. Linux needs about 0.1 s
// to unmap each GiB, also when the process is killed, and closes its files only afterwards. Without a bound,
// a restart would take longer the more memory the guests have. journal/design/guest-memory.md has the alternatives.

const (
	maxResidentBytes = 2 << 30
	// dropStepSize bounds the time for which one system call holds the locks of the address space to about 1 ms.
	dropStepSize           = 8 << 20
	residencyCheckInterval = 250 * time.Millisecond
)

// guestPages covers all servers, because they share one address space.
var guestPages = residencyLimiter{maxBytes: maxResidentBytes}

// residencyLimiter drops the page table entries of shared mappings while the process has more than maxBytes
// of them. That changes no content: the next access maps the page again. It is safe for concurrent use.
type residencyLimiter struct {
	maxBytes int64

	// mutex is held during each step, so that no step reaches the address range of a removed mapping.
	mutex sync.Mutex
	// mappings is in the order of the next steps, which continue at nextOffset of the first one.
	mappings   [][]byte
	nextOffset int
	// timer is nil while no check is scheduled or running.
	timer *time.Timer
}

func (l *residencyLimiter) addMapping(pages []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.mappings = append(l.mappings, pages)
	if l.timer == nil {
		l.timer = time.AfterFunc(residencyCheckInterval, l.checkPeriodically)
	}
}

// removeMapping precedes munmap, and leaves it no pages to drop.
func (l *residencyLimiter) removeMapping(pages []byte) {
	l.mutex.Lock()
	index := slices.IndexFunc(l.mappings, func(other []byte) bool { return &other[0] == &pages[0] })
	if index >= 0 {
		l.mappings = slices.Delete(l.mappings, index, index+1)
	}
	if index == 0 {
		l.nextOffset = 0
	}
	l.mutex.Unlock()
	if index >= 0 {
		for step := range slices.Chunk(pages, dropStepSize) {
			dropPages(step)
		}
	}
}

// DropGuestPages follows Suspend on every server. It does the part of their Close whose duration grows with the guests' memory.
func DropGuestPages() { guestPages.removeAllMappings() }

func (l *residencyLimiter) removeAllMappings() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, pages := range l.mappings {
		for step := range slices.Chunk(pages, dropStepSize) {
			dropPages(step)
		}
	}
	l.mappings, l.nextOffset = nil, 0
}

func (l *residencyLimiter) checkPeriodically() {
	l.enforceLimit()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.mappings) == 0 {
		l.timer = nil
	} else {
		l.timer.Reset(residencyCheckInterval)
	}
}

// enforceLimit drops the ranges that it has left alone for longest. It passes over each mapping about once at most.
func (l *residencyLimiter) enforceLimit() {
	l.mutex.Lock()
	remainingCount := len(l.mappings)
	l.mutex.Unlock()
	for remainingCount >= 0 && countResidentSharedBytes() > l.maxBytes {
		if l.dropNextStep() {
			remainingCount--
		}
	}
}

// dropNextStep reports whether the step has reached the end of a mapping.
func (l *residencyLimiter) dropNextStep() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.mappings) == 0 {
		return true
	}
	pages := l.mappings[0]
	end := min(l.nextOffset+dropStepSize, len(pages))
	dropPages(pages[l.nextOffset:end])
	l.nextOffset = end % len(pages)
	if end == len(pages) {
		l.mappings = append(l.mappings[1:], pages)
	}
	return end == len(pages)
}

func dropPages(pages []byte) {
	_ = unix.Madvise(pages, unix.MADV_DONTNEED) // A failure leaves the pages mapped, which costs only time.
}

// countResidentSharedBytes returns the mapped pages of all files and shared memory, or 0 without /proc.
func countResidentSharedBytes() int64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	usage, _ := process.Statm()
	return int64(usage.Shared) * int64(os.Getpagesize())
}
