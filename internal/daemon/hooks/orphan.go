package hooks

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// This file ends the role hook that a crashed daemon has left running.

// roleRecordName is the file in the run directory that holds the roleRecord of the latest role hook.
const roleRecordName = "role-hook.json"

type roleRecord struct {
	Event string `json:"event"`
	// PID is that of the hook's first process, and of its process group.
	PID int `json:"pid"`
	// StartTime is the result of getStartTime.
	StartTime uint64 `json:"start"`
}

// getStartTime returns the clock ticks from the boot to the start of the process pid, or 0 if it has ended.
func getStartTime(pid int) uint64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, err := process.Stat()
	if err != nil || status.State == "Z" {
		return 0
	}
	return status.Starttime
}

func (h roleRecord) isRunning() bool { return h.StartTime != 0 && getStartTime(h.PID) == h.StartTime }

// withRoleRecord returns hook, changed to store its roleRecord at each start.
func (r *Runner) withRoleRecord(hook invocation) invocation {
	hook.onStart = func(pid int) {
		content, err := json.Marshal(roleRecord{Event: hook.event, PID: pid, StartTime: getStartTime(pid)})
		if err == nil {
			err = os.WriteFile(filepath.Join(r.config.RunDirectory, roleRecordName), content, 0o600)
		}
		if err != nil {
			r.logger.Warn("cannot record the running hook, which would outlive a crash", "error", err)
		}
	}
	return hook
}

// endOrphan holds back the role hooks until that of an earlier daemon has ended. It kills
// that after hook_timeout, and an on_promote also at a demotion or CancelPromotion.
func (r *Runner) endOrphan() {
	var orphan roleRecord
	if err := readJSON(filepath.Join(r.config.RunDirectory, roleRecordName), &orphan); err != nil {
		r.logger.Warn("cannot read the record of an earlier daemon's hook", "error", err)
	}
	if !orphan.isRunning() || !r.roleSemaphore.TryAcquire(1) {
		return
	}
	r.logger.Warn("a hook of an earlier daemon is still running", "hook", formatHookName(orphan.Event), "pid", orphan.PID)
	ctx, cancel := context.WithTimeout(context.Background(), r.config.HookTimeout)
	if orphan.Event == promoteEvent {
		r.cancelVMStart = cancel
	}
	r.wait.Go(func() {
		defer r.roleSemaphore.Release(1)
		defer cancel()
		for orphan.isRunning() && ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-time.After(lockPollInterval):
			case <-r.ctx.Done():
				return
			}
		}
		if orphan.isRunning() {
			_ = syscall.Kill(-orphan.PID, syscall.SIGKILL) // It fails only if the hook has ended, or runs as another user.
		}
	})
}

// readJSON leaves value unchanged if there is no file at path.
func readJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}
