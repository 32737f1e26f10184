package hooks

import (
	"context"
	"errors"
)

// StartVM runs on_promote once for the VM called name, and returns the end of its output. It waits for a
// running role hook, and a demotion kills it. getServingTerm fails unless the node serves the volumes.
//
// It runs in the daemon, so that the VM has the same user and control group whoever has asked for it.
func (r *Runner) StartVM(ctx context.Context, name string, getServingTerm func() (uint64, error)) (string, error) {
	if len(r.config.OnPromote) == 0 {
		return "", errors.New("the configuration has no such hook")
	}
	if err := r.roleSemaphore.Acquire(ctx, 1); err != nil {
		return "", err
	}
	defer r.roleSemaphore.Release(1)
	attemptContext, cancel := context.WithCancel(r.ctx)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	r.mutex.Lock()
	r.cancelVMStart = cancel
	r.mutex.Unlock()

	term, err := getServingTerm()
	if err != nil {
		return "", err
	}
	hook := newPromotion(r.config, term, OffState{})
	hook.environment = append(hook.environment, "TWINDISK_VM="+name)
	output, err := runProcess(attemptContext, r.config, r.withRoleRecord(hook))
	if err != nil && attemptContext.Err() != nil && ctx.Err() == nil {
		err = errInterrupted
	}
	return output, err
}
