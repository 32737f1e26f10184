package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxRetransmissionMilliseconds bounds the backoff, from Linux 6.15. The kernel accepts no lower value.
const maxRetransmissionMilliseconds = 1000

// setTCPOptions prepares a socket that dials or listens, whose accepted sockets inherit the options.
// All volumes share one link, and when it is saturated, the defaults can leave single connections in
// exponential backoff for seconds. journal/design/separate-machines.md has each option's effect.
func setTCPOptions(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		// Only latency depends on the options, so a sandbox or an older kernel may refuse them.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, maxRetransmissionMilliseconds)
	})
}
