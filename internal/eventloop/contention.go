package eventloop

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// contentionPeriod is how often the machine's load is read.
const contentionPeriod = 20 * time.Millisecond

// contentionMonitor tells when polling would take a CPU from a thread that has work.
type contentionMonitor struct {
	isContended atomic.Bool

	mutex       sync.Mutex
	loadAverage *os.File
	// cpuCount is what the runnable threads compete for, and runnableCount their average number.
	cpuCount      int
	runnableCount float64
	sampledAt     time.Duration
}

func (m *contentionMonitor) open() {
	m.loadAverage, _ = os.Open("/proc/loadavg") // Without it, workers do not poll.
	m.cpuCount = countSharedCPUs()
}

func (m *contentionMonitor) close() { _ = m.loadAverage.Close() }

// sample reads the load if that is due. Any worker may call it.
func (m *contentionMonitor) sample(now time.Duration) {
	if !m.mutex.TryLock() {
		return
	}
	defer m.mutex.Unlock()
	if now-m.sampledAt >= contentionPeriod {
		m.sampledAt = now
		m.runnableCount += (float64(min(countRunnable(m.loadAverage), 2*m.cpuCount)) - m.runnableCount) / 4
		m.isContended.Store(4*m.runnableCount > 3*float64(m.cpuCount))
	}
}

// countRunnable parses the fourth field of /proc/loadavg, "runnable/total". If
// that fails, it returns a count high enough to disable spinning.
func countRunnable(loadAverage *os.File) int {
	var buffer [128]byte
	length, _ := loadAverage.ReadAt(buffer[:], 0)
	text, _, _ := bytes.Cut(buffer[:length], []byte("/"))
	count, err := strconv.Atoi(string(text[bytes.LastIndexByte(text, ' ')+1:]))
	if err != nil {
		return 1 << 20
	}
	return count
}

// countSharedCPUs returns the machine's CPUs, also for a process that is pinned to a few: the
// runnable count covers them all. Under a CPU quota, which spinning uses up, it returns the quota.
func countSharedCPUs() int {
	if quota := runtime.GOMAXPROCS(0); quota < runtime.NumCPU() {
		return quota
	}
	cpus, _ := filepath.Glob("/sys/devices/system/cpu/cpu[0-9]*") // The pattern is valid.
	return max(len(cpus), runtime.NumCPU())
}
