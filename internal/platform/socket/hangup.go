package socket

import (
	"os"

	"golang.org/x/sys/unix"
)

// HangUp is the extent to which the peer has closed a socket.
type HangUp uint8

// The values of HangUp.
const (
	NotHungUp HangUp = iota
	// InputHungUp means that no further input arrives, but that the peer may still read.
	InputHungUp
	FullyHungUp
)

// PollHangUp asks the kernel. With a timeout of 0, poll is interrupted only if it has found no event.
func PollHangUp(fd int) HangUp {
	fds := [1]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
	_, _ = unix.Poll(fds[:], 0)
	switch fds[0].Revents {
	case 0:
		return NotHungUp
	case unix.POLLRDHUP:
		return InputHungUp
	default:
		return FullyHungUp
	}
}

// PollHangUp returns the state of an open Conn, including a change whose event has not arrived yet.
func (c *Conn) PollHangUp() HangUp { return PollHangUp(c.fd) }

// HasHangUpEvent reports, without a system call, that an event has announced a hang-up.
func (c *Conn) HasHangUpEvent() bool { return c.watcher != nil && c.watcher.IsHungUp() }

// PeekInput appends all input that has arrived to buffer, and consumes none.
func (c *Conn) PeekInput(buffer []byte) ([]byte, error) {
	for _, segment := range c.input.segments {
		buffer = append(buffer, segment.GetBytes()...)
	}
	length, err := unix.IoctlGetInt(c.fd, unix.SIOCINQ)
	if err != nil || length == 0 {
		return buffer, os.NewSyscallError("ioctl SIOCINQ", err)
	}
	queued := make([]byte, length)
	length, _, err = unix.Recvfrom(c.fd, queued, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return append(buffer, queued[:max(length, 0)]...), os.NewSyscallError("recvfrom", err)
}
