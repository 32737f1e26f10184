package socket

import (
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// controlConn runs action with the file descriptor of conn, if that is open.
func controlConn(conn syscall.Conn, action func(fd int) error) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	if controlErr := raw.Control(func(fd uintptr) { err = action(int(fd)) }); controlErr != nil {
		return controlErr
	}
	return err
}

// GetPeerPID returns the ID of the process that made conn, or 0 if that is outside this PID namespace.
func GetPeerPID(conn *net.UnixConn) (int, error) {
	pid, _, err := GetPeerIDs(conn)
	return pid, err
}

// GetPeerIDs returns the result of GetPeerPID, and the effective user ID of that process.
func GetPeerIDs(conn *net.UnixConn) (pid, userID int, err error) {
	err = controlConn(conn, func(fd int) error {
		credentials, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
		if err != nil {
			return fmt.Errorf("identify the client's process: %w", err)
		}
		pid, userID = int(credentials.Pid), int(credentials.Uid)
		return nil
	})
	return pid, userID, err
}

// GetFD returns the file descriptor of conn, which is valid until conn is closed.
func GetFD(conn *net.UnixConn) (connFD int, err error) {
	err = controlConn(conn, func(fd int) error {
		connFD = fd
		return nil
	})
	return connFD, err
}

// IsClosed reports whether either side has closed conn.
func IsClosed(conn syscall.Conn) bool {
	isOpen := false
	_ = controlConn(conn, func(fd int) error {
		isOpen = PollHangUp(fd) == NotHungUp
		return nil
	})
	return !isOpen
}
