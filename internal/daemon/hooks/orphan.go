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

	"twindisk/internal/serve/attachment"
)

// This file ends the role hook that a crashed daemon has left running.

// roleRecordName is the file in the run directory that holds the roleRecord of the latest role hook.
const roleRecordName = "role-hook.json"

type roleRecord struct {
	Event string `json:"event"`
	// Process is the hook's first process, which leads its process group.
	attachment.Process
}

// isRunning is false if /proc hides the process, which is then no hook of this user.
func (h roleRecord) isRunning() bool {
	return h.StartTime != 0 && attachment.IdentifyClient(h.PID).Process == h.Process && h.IsRunning()
}

// withRoleRecord returns hook, changed to store its roleRecord at each start.
func (r *Runner) withRoleRecord(hook invocation) invocation {
	hook.onStart = func(pid int) {
		content, err := json.Marshal(roleRecord{Event: hook.event, Process: attachment.IdentifyClient(pid).Process})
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
