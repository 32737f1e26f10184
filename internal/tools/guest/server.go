package guest

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// ServerResult is the resource use of one group of server processes.
type ServerResult struct {
	Name string `json:"name"`
	// Cores is the CPU time in the measured window, divided by its length.
	Cores float64 `json:"cores"`
	// PeakRSSBytes sums the processes' peaks since they started. It includes mapped guest memory.
	PeakRSSBytes uint64 `json:"peak_rss_bytes"`
	// PrivateRSSBytes is the anonymous memory at the end of the window, without guest memory.
	PrivateRSSBytes uint64 `json:"private_rss_bytes"`
	// DeviceWriteBytesPerSecond is what the processes sent to block devices in the measured window. It is 0 on tmpfs.
	DeviceWriteBytesPerSecond float64 `json:"device_write_bytes_per_second"`
	// Exited reports that a process ended early, so that the figures are missing.
	Exited bool `json:"exited"`
}

// serverGroup measures processes between two calls of sample.
type serverGroup struct {
	processes        []procfs.Proc
	sampleTime       time.Duration
	cpuSeconds       float64
	deviceWriteBytes uint64
	result           ServerResult
}

// parseServerGroup parses [NAME=]PID[,PID...].
func parseServerGroup(text string) (*serverGroup, error) {
	name, pids, hasName := strings.Cut(text, "=")
	if !hasName {
		pids = name
	}
	group := &serverGroup{result: ServerResult{Name: name}}
	for field := range strings.SplitSeq(pids, ",") {
		pid, err := strconv.Atoi(field)
		if err != nil {
			return nil, fmt.Errorf("--server-pid %q is not [NAME=]PID[,PID...]", text)
		}
		process, err := procfs.NewProc(pid)
		if err != nil {
			return nil, fmt.Errorf("--server-pid %q: %w", text, err)
		}
		group.processes = append(group.processes, process)
	}
	return group, nil
}

func (g *serverGroup) sample() {
	now, cpuSeconds, result := readClock(), 0.0, ServerResult{Name: g.result.Name}
	var deviceWriteBytes uint64
	for _, process := range g.processes {
		stat, statErr := process.Stat()
		status, statusErr := process.NewStatus()
		if statErr != nil || statusErr != nil || stat.State == "Z" {
			g.result = ServerResult{Name: result.Name, Exited: true}
			return
		}
		if counters, err := process.IO(); err == nil { // Only a process's owner may read them.
			deviceWriteBytes += counters.WriteBytes
		}
		cpuSeconds += stat.CPUTime()
		result.PeakRSSBytes += status.VmHWM
		result.PrivateRSSBytes += status.RssAnon
	}
	if g.sampleTime != 0 {
		seconds := (now - g.sampleTime).Seconds()
		result.Cores, result.DeviceWriteBytesPerSecond = (cpuSeconds-g.cpuSeconds)/seconds, float64(deviceWriteBytes-g.deviceWriteBytes)/seconds
	}
	g.sampleTime, g.cpuSeconds, g.deviceWriteBytes, g.result = now, cpuSeconds, deviceWriteBytes, result
}
