package hooks

import (
	"context"
	"errors"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/daemon/config"
)

// This file runs the hooks for one VM. The caller orders the runs for the same VM.

const (
	receiveEvent = "receive"
	migrateEvent = "migrate"
	// killGroup holds the failure of the latest run of KillVM.
	killGroup  = "kill"
	vmVariable = "TWINDISK_VM="
	// migrationTimeout replaces hook_timeout for migrateEvent, whose duration depends on the VM's memory.
	migrationTimeout = time.Hour
	// maxParallelCount bounds the starts, and separately the kills. Both stay within maxServiceConnections.
	maxParallelCount = 32
)

// ErrStopping refuses a start.
var ErrStopping = errors.New("`twindisk vms stop` is shutting down all VMs of this server")

// BeginStop keeps every hook from starting a VM until end is called, or this process exits.
func BeginStop(cfg *config.Node) (end func()) {
	directory, err := os.Open(cfg.VolatileDirectory())
	if err != nil { // No daemon has run since the boot.
		return func() {}
	}
	_ = unix.Flock(int(directory.Fd()), unix.LOCK_EX) // It fails only without memory for the lock.
	return func() { _ = directory.Close() }
}

func isStopping(cfg *config.Node) bool {
	directory, err := os.Open(cfg.VolatileDirectory())
	if err != nil {
		return false
	}
	defer directory.Close()
	return errors.Is(unix.Flock(int(directory.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// runForVM runs hook once for the VM called name, and returns the end of its output.
func (r *Runner) runForVM(ctx context.Context, name string, hook invocation) (string, error) {
	if len(hook.arguments) == 0 {
		return "", errors.New("the configuration has no such hook")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	defer r.RequestChecks()
	hook.environment, hook.diesWithParent = append(hook.environment, vmVariable+name), true
	output, err := runProcess(ctx, r.config, hook)
	if err != nil && ctx.Err() != nil {
		err = errInterrupted
	}
	return output, err
}

// StartVM runs on_promote for one VM, beside the runs for others. It needs hooks with admin.PerVMFeature.
func (r *Runner) StartVM(ctx context.Context, name string, term uint64) (string, error) {
	if err := r.startSlots.Acquire(ctx, 1); err != nil {
		return "", errInterrupted
	}
	defer r.startSlots.Release(1)
	return r.runForVM(ctx, name, newPromotion(r.config, term, OffState{}))
}

// StartVMInRole is StartVM for hooks whose VMs follow the role. It waits for a running role hook, and a demotion kills it.
// getServingTerm fails unless the node serves the volumes.
func (r *Runner) StartVMInRole(ctx context.Context, name string, getServingTerm func() (uint64, error)) (string, error) {
	if err := r.roleSemaphore.Acquire(ctx, 1); err != nil {
		return "", err
	}
	defer r.roleSemaphore.Release(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.mutex.Lock()
	r.cancelVMStart = cancel
	r.mutex.Unlock()
	term, err := getServingTerm()
	if err != nil {
		return "", err
	}
	return r.runForVM(ctx, name, r.withRoleRecord(newPromotion(r.config, term, OffState{})))
}

// ShutDownVM runs a planned on_demote for one VM.
func (r *Runner) ShutDownVM(ctx context.Context, name string, term uint64) (string, error) {
	return r.runForVM(ctx, name, newDemotion(r.config, term, true))
}

// KillVM runs on_demote for one VM. Unless pid is 0, the hook spares the other processes of that name.
func (r *Runner) KillVM(name string, pid int, term uint64) error {
	if err := r.killSlots.Acquire(r.ctx, 1); err != nil {
		return errInterrupted
	}
	defer r.killSlots.Release(1)
	hook := newDemotion(r.config, term, false)
	if pid != 0 {
		hook.environment = append(hook.environment, "TWINDISK_VM_PID="+strconv.Itoa(pid))
	}
	_, err := r.runForVM(r.ctx, name, hook)
	r.recordResult(killGroup, demoteEvent, err)
	return err
}

// ReceiveVM prepares this server for a migration, and returns what the source's hook needs.
func (r *Runner) ReceiveVM(ctx context.Context, name string) (ticket string, err error) {
	var result strings.Builder
	_, err = r.runForVM(ctx, name, invocation{event: receiveEvent, arguments: r.config.OnPromote, result: &result})
	return strings.TrimSpace(result.String()), err
}

// MigrateVM moves a VM to the peer, whose ReceiveVM has returned ticket.
func (r *Runner) MigrateVM(ctx context.Context, name, ticket string) error {
	environment := []string{"TWINDISK_MIGRATION_TICKET=" + ticket}
	_, err := r.runForVM(ctx, name, invocation{event: migrateEvent, arguments: r.config.OnDemote, environment: environment})
	return err
}
