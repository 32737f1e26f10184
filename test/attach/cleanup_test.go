package attach_test

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// killProcessesUsing kills each process with one of this test's paths in its arguments. That includes
// a QEMU that has no PID file yet, and a hook that has outlived its node and may still start one.
func (f fixture) killProcessesUsing(paths ...string) {
	usesPath := func(pid int) bool {
		commandLine := pairtest.ReadText(fmt.Sprintf("/proc/%d/cmdline", pid))
		return slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(commandLine, path) })
	}
	emptyScanCount := 0
	f.WaitUntil("the hooks and the VMs have exited", func() bool {
		processes, err := procfs.AllProcs()
		require.NoError(f.t, err)
		emptyScanCount++
		for _, listed := range processes {
			process, err := os.FindProcess(listed.PID) // Its pidfd never refers to a later process with that ID.
			require.NoError(f.t, err)
			if usesPath(listed.PID) {
				emptyScanCount, _ = 0, process.Kill()
			}
			_ = process.Release()
		}
		return emptyScanCount > 1 // One scan misses a process that is in execve, or whose parent forks and exits meanwhile.
	})
}
