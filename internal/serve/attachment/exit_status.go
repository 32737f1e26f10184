package attachment

import (
	"os"

	"golang.org/x/sys/unix"
)

// A pause and a power-off both stop a vhost-user disk, so only the exit status shows that a paused VM was killed.
// From Linux 6.15 on, a pidfd returns it once the process has been reaped.

// watchLatestVM replaces vmPIDFD by that of the latest VM, if that is a running hypervisor.
func (r *Registry) watchLatestVM() {
	r.closeVMPIDFD()
	if vm := r.record.VM; vm.IsHypervisor {
		if fd, err := unix.PidfdOpen(vm.PID, 0); err == nil {
			r.vmPIDFD = os.NewFile(uintptr(fd), "pidfd")
		}
		if !vm.IsRunning() { // Its ID may have been reused.
			r.closeVMPIDFD()
		}
	}
}

// recordExitStatus sets HasVMFailed, once the kernel has the exit status of the latest VM.
func (r *Registry) recordExitStatus() {
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	if r.vmPIDFD == nil || unix.IoctlPidfdInfo(int(r.vmPIDFD.Fd()), &info) != nil || info.Mask&unix.PIDFD_INFO_EXIT == 0 {
		return
	}
	r.closeVMPIDFD()
	if info.Exit_code != 0 {
		r.record.HasVMFailed = true
		r.storeOrWarn()
	}
}

func (r *Registry) closeVMPIDFD() {
	if r.vmPIDFD != nil {
		_ = r.vmPIDFD.Close() // It fails only for a closed file.
		r.vmPIDFD = nil
	}
}
