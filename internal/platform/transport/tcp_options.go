package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxRetransmissionMilliseconds bounds the backoff. The kernel accepts no lower value.
const maxRetransmissionMilliseconds = 1000

// minRetransmissionMicroseconds replaces the 200 ms that a lost packet costs if no later one reveals the loss.
// The kernel refuses less than two of its ticks, so the last value that it accepts counts.
var minRetransmissionMicroseconds = []int{20_000, 5_000}

// setTCPOptions prepares a socket that dials or listens, whose accepted sockets inherit the options.
// journal/design/separate-machines.md and lossy-link.md have each option's effect.
func setTCPOptions(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		// Only latency depends on the options, so a sandbox may refuse them, as Linux before 6.15 does the timeouts.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, maxRetransmissionMilliseconds)
		for _, timeout := range minRetransmissionMicroseconds {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, timeout)
		}
	})
}
