package rpc

import (
	"context"
	"net"

	"golang.org/x/sys/unix"
)

// connectionKey is the context key of a request's *net.UnixConn.
type connectionKey struct{}

// callContext is the context of a call. net/http notices a closed connection only some time after the fact, and after
// a pause of this process a call could overtake that. So Err also asks the kernel.
type callContext struct {
	context.Context
	cancel context.CancelFunc
}

func (c callContext) Err() error {
	if c.Context.Err() == nil && hasPeerShutDown(c.Value(connectionKey{}).(*net.UnixConn)) {
		c.cancel()
	}
	return c.Context.Err()
}

// hasPeerShutDown reports that the other end of connection is closed, or shut down for writing. It does not block.
func hasPeerShutDown(connection *net.UnixConn) (isShutDown bool) {
	raw, err := connection.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			descriptors := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}} //nolint:gosec // A descriptor is an int32.
			// A signal interrupts only a poll that has found no event.
			readyCount, _ := unix.Poll(descriptors, 0)
			isShutDown = readyCount > 0
		})
	}
	return isShutDown || err != nil
}
