package node

import (
	"errors"

	"golang.org/x/sys/unix"

	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/holder"
)

// processHost implements holder.Host for VMs that follow the role. The hooks stop, start and suspend those at the
// pair's events, so it lists none, and leaves a fenced one to them. Only the control loop calls IsRunning.
type processHost struct{ pidFDs map[holder.Process]int }

func newProcessHost() processHost { return processHost{pidFDs: map[holder.Process]int{}} }

func (processHost) CheckVMs() ([]holder.VMStatus, error) { return nil, nil }
func (processHost) StartVM(string) error                 { return errors.ErrUnsupported }
func (processHost) KillVM(holder.Identity) error         { return nil }
func (processHost) SetSuspended(bool) error              { return nil }

// IsRunning reads /proc only until it has the process's pidfd.
func (h processHost) IsRunning(process holder.Process) bool {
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
	return false
}

func (h processHost) closePIDFD(process holder.Process) {
	if fd, isOpen := h.pidFDs[process]; isOpen {
		_ = unix.Close(fd)
		delete(h.pidFDs, process)
	}
}
