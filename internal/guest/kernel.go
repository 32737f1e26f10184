package guest

import (
	"time"

	"github.com/prometheus/procfs"
)

// kernelThreadFlag is PF_KTHREAD.
const kernelThreadFlag = 0x00200000

// kernelMeter measures the CPU use of all kernel threads of the machine between two calls of sample.
// They run the servers' syncs, I/O completions and file system journals.
type kernelMeter struct {
	sampleTime time.Duration
	// cpuSeconds is indexed by process ID, because workers start and exit.
	cpuSeconds map[int]float64
	cores      float64
}

func (m *kernelMeter) sample() {
	processes, _ := procfs.AllProcs() // Without /proc, the result is 0.
	now, cpuSeconds, usedSeconds := readClock(), map[int]float64{}, 0.0
	for _, process := range processes {
		stat, err := process.Stat()
		if err == nil && stat.Flags&kernelThreadFlag != 0 {
			cpuSeconds[process.PID] = stat.CPUTime()
			usedSeconds += stat.CPUTime() - m.cpuSeconds[process.PID]
		}
	}
	if m.sampleTime != 0 {
		m.cores = usedSeconds / (now - m.sampleTime).Seconds()
	}
	m.sampleTime, m.cpuSeconds = now, cpuSeconds
}
