package node

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/hooks"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/holder"
)

// holderHost implements holder.Host. For VMs that follow the role it lists none, and leaves a fenced one to on_demote.
type holderHost struct {
	*vmManager
	startTime    time.Time
	hasListedVMs *atomic.Bool
	// pidFDs belongs to the control loop.
	pidFDs map[holder.Process]int
}

func (m *vmManager) newHolderHost() holderHost {
	return holderHost{vmManager: m, startTime: time.Now(), hasListedVMs: new(atomic.Bool), pidFDs: map[holder.Process]int{}}
}

// CheckVMs waits for the next run of on_check. A failure of the first run counts as an empty list,
// so that one server's broken manager does not keep the other from starting the VMs.
func (h holderHost) CheckVMs() (statuses []holder.VMStatus, _ error) {
	check := h.hooks.WaitForCheck(context.Background())
	if check.Err != nil && h.hasListedVMs.Load() {
		return nil, check.Err
	}
	h.hasListedVMs.Store(true)
	if !h.isPerVM.Load() {
		return nil, nil
	}
	var stoppedNames []string
	h.tokens.call(func(*task.Task) { stoppedNames = h.tokens.pair.ListStoppedVMs() })
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, vm := range check.VMs {
		state := holder.Off
		switch {
		case vm.State.HasProcess():
			state = holder.HasProcess
		case h.heldOff[vm.Name] || h.role.isSwitching || slices.Contains(stoppedNames, vm.Name):
			state = holder.Stopped
		case vm.State == admin.VMDown:
			state = holder.Absent
		}
		statuses = append(statuses, holder.VMStatus{Name: vm.Name, State: state})
	}
	return statuses, nil
}

// StartVM checks again what may have changed since the last result of CheckVMs.
func (h holderHost) StartVM(name string) error {
	ctx, end := h.beginOperation(h.ctx, name)
	defer end()
	var isStopped bool
	h.tokens.call(func(*task.Task) { isStopped = slices.Contains(h.tokens.pair.ListStoppedVMs(), name) })
	h.mutex.Lock()
	isStopped = isStopped || h.heldOff[name] || h.role.isSwitching
	h.mutex.Unlock()
	if isStopped || !h.isPerVM.Load() {
		return nil
	}
	output, err := h.bootVM(ctx, name)
	if errors.Is(err, hooks.ErrStopping) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.heldOff[name] = true
	} else if output != "" {
		h.logger.Warn("hook printed a message", "hook", "on_promote", "vm", name, "output", output)
	}
	return err
}

func (h holderHost) KillVM(vm holder.Identity) error {
	if !h.isPerVM.Load() || vm.VMName == "" {
		return nil
	}
	return h.hooks.KillVM(vm.VMName, vm.Process.PID, h.getTerm())
}

// SetSuspended gives a new daemon peer_timeout to find the primary, as a running one has.
func (h holderHost) SetSuspended(isSuspended bool) error {
	if !h.isPerVM.Load() || isSuspended && time.Since(h.startTime) < h.config.PeerTimeout {
		return nil
	}
	h.hooks.SetQuorum(!isSuspended)
	return nil
}

// IsRunning reads /proc only until it has the process's pidfd.
func (h holderHost) IsRunning(process holder.Process) bool {
	fd, isOpen := h.pidFDs[process]
	if !isOpen {
		opened, err := unix.PidfdOpen(process.PID, 0)
		isRunning := attachment.Process(process).IsRunning() // After the open, so that the ID cannot have been reused.
		if err == nil && isRunning {
			h.pidFDs[process] = opened
		} else if err == nil {
			_ = unix.Close(opened)
		}
		return isRunning
	}
	if readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); readyCount <= 0 {
		return true
	}
	h.closePIDFD(process)
	h.hooks.RequestChecks()
	return false
}

func (h holderHost) closePIDFD(process holder.Process) {
	if fd, isOpen := h.pidFDs[process]; isOpen {
		_ = unix.Close(fd)
		delete(h.pidFDs, process)
	}
}
