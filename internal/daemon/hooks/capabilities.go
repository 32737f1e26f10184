package hooks

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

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
