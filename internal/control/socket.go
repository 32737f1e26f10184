package control

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"syscall"
)

// maxSocketPathLength is the size of sun_path, less its terminator.
const maxSocketPathLength = 107

// listenPrivate listens on a Unix socket that has mode 0600 from its creation.
func listenPrivate(path string) (net.Listener, error) {
	if len(path) > maxSocketPathLength {
		return nil, fmt.Errorf("the path has %d bytes, and Linux allows %d", len(path), maxSocketPathLength)
	}
	if err := removeStaleSocket(path); err != nil {
		return nil, err
	}
	// Linux gives the file that bind creates the mode of the unbound socket.
	config := net.ListenConfig{Control: func(_, _ string, conn syscall.RawConn) error {
		var chmodErr error
		err := conn.Control(func(fd uintptr) { chmodErr = syscall.Fchmod(int(fd), 0o600) })
		return errors.Join(err, chmodErr)
	}}
	return config.Listen(context.Background(), "unix", path)
}

func removeStaleSocket(path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if info.Mode().Type() != fs.ModeSocket {
		return errors.New("the path exists and is not a socket")
	}
	conn, err := net.Dial("unix", path)
	if err == nil {
		return errors.Join(errors.New("another process listens on it"), conn.Close())
	} else if !errors.Is(err, syscall.ECONNREFUSED) {
		return err
	}
	return os.Remove(path)
}
