package socket

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// AllowMissingAddress is a net.ListenConfig.Control. It lets a listener of either IP version bind an address
// that no interface has yet, as while a cable has no carrier.
func AllowMissingAddress(_, _ string, raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(fd uintptr) { optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_FREEBIND, 1) })
	return errors.Join(err, optionErr)
}
