package eventloop

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"sync"
)

// countCPUs returns the machine's CPUs, also for a process that is pinned to a few.
var countCPUs = sync.OnceValue(func() int {
	cpus, _ := filepath.Glob("/sys/devices/system/cpu/cpu[0-9]*") // The pattern is valid.
	return len(cpus)
})

// isMachineCrowded reports that over three quarters of the CPUs have a runnable thread, or that /proc is unreadable.
func isMachineCrowded() bool {
	content, _ := os.ReadFile("/proc/loadavg") // Its fourth field is "runnable/total".
	text, _, _ := bytes.Cut(content, []byte("/"))
	runnableCount, err := strconv.Atoi(string(text[bytes.LastIndexByte(text, ' ')+1:]))
	return err != nil || 4*runnableCount > 3*countCPUs()
}
