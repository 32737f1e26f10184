package vhostuser

import (
	"fmt"
	"net"

	"golang.org/x/sys/unix"
)

// controlSocket runs action with the file descriptor of socket, if that is open.
func controlSocket(socket *net.UnixConn, action func(fd int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	if controlErr := raw.Control(func(fd uintptr) { err = action(int(fd)) }); controlErr != nil {
		return controlErr
	}
	return err
}

func getPeerPID(socket *net.UnixConn) (pid int32, err error) {
	err = controlSocket(socket, func(fd int) error {
		credentials, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
		if err != nil {
			return fmt.Errorf("identify the front end's process: %w", err)
		}
		pid = credentials.Pid
		return nil
	})
	return pid, err
}
