package hooks

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// This file keeps the node's privileges from the VMs that its hooks start.

// runWithoutAmbientCapabilities calls work on a thread whose child processes inherit no ambient capability.
// The node has CAP_KILL for the hooks that stop VMs. A VM must not inherit it.
func runWithoutAmbientCapabilities(work func() error) error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread() // Never unlocked, so that no other goroutine runs on this thread.
		if err := unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0); err != nil {
			result <- fmt.Errorf("clear the ambient capabilities: %w", err)
			return
		}
		result <- work()
	}()
	return <-result
}

const oomScorePath = "/proc/self/oom_score_adj"

// hasOOMProtection reports that the kernel spares this process, and would spare the VMs that its hooks start.
func hasOOMProtection() bool {
	adjustment, _ := os.ReadFile(oomScorePath) // Without the file there is no protection.
	return strings.HasPrefix(string(adjustment), "-")
}

// resetOOMScore makes command run with an OOM score adjustment of 0. Go runs no code between fork and exec, so a shell does it.
func resetOOMScore(command *exec.Cmd) {
	path, err := exec.LookPath(command.Path)
	if err != nil {
		return // Running the command reports it.
	}
	command.Args = append([]string{"sh", "-c", "echo 0 >" + oomScorePath + `; exec "$@"`, "sh", path}, command.Args[1:]...)
	command.Path = "/bin/sh"
}
