package socket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxUnixPathLength = len(unix.RawSockaddrUnix{}.Path) - 1
	acceptRetryDelay  = 100 * time.Millisecond
)

// ListenUnix listens on a Unix socket whose permissions never exceed mode. It replaces
// a socket file that no process listens on, and no other file. Closing the listener
// removes the file.
func ListenUnix(path string, mode fs.FileMode) (*net.UnixListener, error) {
	if path == "" || path[0] == '@' {
		return nil, fmt.Errorf("socket path %q names an abstract socket, which has no permissions", path)
	}
	if len(path) > maxUnixPathLength {
		return nil, fmt.Errorf("socket path %q has %d bytes, and the limit is %d", path, len(path), maxUnixPathLength)
	}
	if err := removeStaleSocket(path); err != nil {
		return nil, err
	}
	// bind creates the file with the descriptor's mode less the umask.
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		var chmodErr error
		err := raw.Control(func(fd uintptr) { chmodErr = unix.Fchmod(int(fd), uint32(mode)) })
		return errors.Join(err, chmodErr)
	}}
	listener, err := config.Listen(context.Background(), "unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, mode); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	unixListener, _ := listener.(*net.UnixListener)
	return unixListener, nil
}

func removeStaleSocket(path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if info.Mode().Type() != fs.ModeSocket {
		return fmt.Errorf("socket path %q exists and is not a socket", path)
	}
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
	if err == nil {
		return errors.Join(fmt.Errorf("socket %q is in use by another process", path), connection.Close())
	}
	if !errors.Is(err, unix.ECONNREFUSED) {
		return fmt.Errorf("check whether socket %q is in use: %w", path, err)
	}
	return os.Remove(path)
}

// Serve passes each result of accept to handle until the listener is closed. Other
// failures, such as descriptor exhaustion, are logged and retried.
func Serve[C net.Conn](accept func() (C, error), logger *slog.Logger, handle func(C)) {
	for {
		connection, err := accept()
		switch {
		case err == nil:
			handle(connection)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			logger.Warn("accepting a connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}
