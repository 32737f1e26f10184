package fdstore

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/cpu"
)

// CommandName is the subcommand with which a Store runs its own program. That must pass the next argument to RunProcess.
const CommandName = "fd-store"

const (
	// The store process inherits its listener, the connection to its first daemon, and an O_PATH descriptor of its socket file.
	listenerFD, firstConnFD, socketFileFD = 3, 4, 5
	listenBacklog                         = 1
	// sweepInterval bounds how long a table keeps a connection that listRemovals returns.
	sweepInterval = 200 * time.Millisecond
)

// startProcess starts a store process that listens on the absolute path, and returns a connection to it, and its ID.
func startProcess(path string) (*net.UnixConn, int, error) {
	var files []*os.File
	defer func() {
		for _, file := range files {
			_ = file.Close() // The process has its own.
		}
	}()
	adoptFD := func(fd int) *os.File {
		files = append(files, os.NewFile(uintptr(fd), path))
		return files[len(files)-1]
	}
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, 0, err
	}
	listener := adoptFD(fd)
	_ = os.Remove(path) // bind reports a file that remains.
	// bind creates the file with the descriptor's mode. Whoever can connect gets the guests' memory.
	if err := unix.Fchmod(fd, 0o600); err != nil {
		return nil, 0, err
	}
	if err := errors.Join(unix.Bind(fd, &unix.SockaddrUnix{Name: path}), unix.Listen(fd, listenBacklog)); err != nil {
		return nil, 0, err
	}
	if fd, err = unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0); err != nil {
		return nil, 0, err
	}
	socketFile := adoptFD(fd)
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, 0, err
	}
	local, remote := adoptFD(fds[0]), adoptFD(fds[1])
	// /proc/self/exe works also after an upgrade has replaced the program's file.
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{os.Args[0], CommandName, path}, Dir: "/", Env: []string{},
		ExtraFiles: []*os.File{listener, remote, socketFile}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err := cpu.RunUnrestricted(command.Start); err != nil {
		return nil, 0, err
	}
	go func() { _ = command.Wait() }() // The Store notices the end by its connection.
	conn, err := openConn(local)
	return conn, command.Process.Pid, err
}

// signalProcess sends signal to pid if that is a store process of path, and otherwise does nothing.
func signalProcess(pid int, path string, signal os.Signal) {
	process, _ := os.FindProcess(pid) // It does not fail on Linux. Its pidfd keeps signal from a later process with pid.
	defer func() { _ = process.Release() }()
	info, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	if arguments, _ := info.CmdLine(); len(arguments) > 0 && slices.Equal(arguments[1:], []string{CommandName, path}) {
		_ = process.Signal(signal) // The process may have ended.
	}
}

func openConn(file *os.File) (*net.UnixConn, error) {
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UnixConn), nil
}

// RunProcess is the store process. It serves one daemon after the other. Without a daemon, it ends
// once it holds no connection, or once path no longer leads to it, since no daemon can reach it then.
func RunProcess(ctx context.Context, path string) error {
	listener, err := net.FileListener(os.NewFile(listenerFD, "listener"))
	if err == nil {
		err = unix.Listen(listenerFD, listenBacklog) // SO_PEERCRED names the process that has called listen last.
	}
	if err != nil {
		return errors.Join(errors.New("only a node runs this command"), err)
	}
	conn, err := openConn(os.NewFile(firstConnFD, "daemon"))
	if err != nil {
		return err
	}
	socketFile := os.NewFile(socketFileFD, path)
	defer socketFile.Close() // While it is open, no later file has its inode number.
	original, err := socketFile.Stat()
	if err != nil {
		return err
	}
	isReachable := func() bool {
		current, err := os.Stat(path)
		return err == nil && os.SameFile(original, current)
	}
	result := make(chan error, 1)
	go func() { result <- serveDaemons(listener.(*net.UnixListener), conn, isReachable) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return nil
	}
}

func serveDaemons(listener *net.UnixListener, conn *net.UnixConn, isReachable func() bool) error {
	connections := table{}
	handleOperation := func(op operation) error {
		defer connections.applyOperation(op)
		if op.MessageLength == 0 {
			return nil
		}
		if !isReachable() {
			return errors.New("the daemon has abandoned this process")
		}
		connections.respond(op)
		_ = sendOperations(conn, 0, operation{Kind: endReply}) // If the daemon has ended, receiveOperations reports that.
		return nil
	}
	for {
		// A daemon that ends before it has read a reply resets the connection. It has sent nothing since its request.
		if err := receiveOperations(conn, handleOperation); !errors.Is(err, io.EOF) && !errors.Is(err, unix.ECONNRESET) {
			return err
		}
		_ = conn.Close()
		connections.discardUncommitted()
		connections.setExpiryTimes()
		for conn = nil; conn == nil; {
			for _, removal := range connections.listRemovals() {
				connections.applyOperation(removal)
			}
			if len(connections) == 0 || !isReachable() {
				return nil
			}
			_ = listener.SetDeadline(time.Now().Add(sweepInterval)) // Fails only if listener is closed.
			conn, _ = listener.AcceptUnix()
		}
		// If the daemon has ended, receiveOperations reports that. One that is merely stopped needs the whole table later.
		_ = sendOperations(conn, 0, append(connections.listOperations(), operation{Kind: endReply})...)
	}
}
