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
	// stealSeconds is the time for which a hypervisor has kept the machine's CPUs waiting.
	stealSeconds      float64
	cores, stealCores float64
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
	stealSeconds := readStealSeconds()
	if m.sampleTime != 0 {
		seconds := (now - m.sampleTime).Seconds()
		m.cores, m.stealCores = usedSeconds/seconds, (stealSeconds-m.stealSeconds)/seconds
	}
	m.sampleTime, m.cpuSeconds, m.stealSeconds = now, cpuSeconds, stealSeconds
}

func readStealSeconds() float64 {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := fileSystem.Stat() // A failure gives 0.
	return stat.CPUTotal.Steal
}
