package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// The connections of all volumes share one link. When it is saturated, TCP's defaults leave
// single connections in exponential backoff for seconds. journal/separate-machines.md has each option's effect.
const (
	// congestionControl backs off on loss, unlike BBR. It is the only one that Linux always permits.
	congestionControl = "reno"
	// The bounds of the retransmission timeout. The kernel accepts no lower maximum.
	minRetransmissionMicroseconds, maxRetransmissionMilliseconds = 20_000, 1000
)

// setTCPOptions prepares a socket that dials or listens. Accepted sockets inherit the options.
// Only latency depends on them, so one that the kernel lacks is skipped: the bounds need Linux 6.15.
func setTCPOptions(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(descriptor uintptr) {
		fd := int(descriptor)
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, minRetransmissionMicroseconds)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, maxRetransmissionMilliseconds)
	})
}
