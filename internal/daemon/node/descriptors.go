package node

import "golang.org/x/sys/unix"

// reservedDescriptorCount covers the files, sockets and virtqueues of 1,024 volumes.
const reservedDescriptorCount = 16384

// growDescriptorTable grows the kernel's table of descriptors in one step. Linux otherwise doubles it on demand,
// and each time makes the caller wait for an RCU grace period of 10 to 30 ms. An error costs only those waits.
func growDescriptorTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	highest := int(min(limit.Cur, reservedDescriptorCount)) - 1
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest); err == nil {
		_ = unix.Close(fd)
	}
}
