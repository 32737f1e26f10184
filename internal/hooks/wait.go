package hooks

import (
	"errors"
	"time"
)

// WaitForRole blocks until no role hook runs or is queued, which the hook timeout
// bounds, and returns the failure of the last one.
func (r *Runner) WaitForRole() error {
	for ; ; time.Sleep(5 * time.Millisecond) {
		r.mutex.Lock()
		isRunning, failure := r.isRoleRunning, r.failures["role"]
		r.mutex.Unlock()
		switch {
		case isRunning:
		case failure != "":
			return errors.New(failure)
		default:
			return nil
		}
	}
}
