package fdstore

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/platform/socket"
)

const clientCommandName = "client"

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == clientCommandName {
		if conn, err := net.Dial("unix", os.Args[2]); err == nil {
			_, _ = conn.Read(make([]byte, 1))
		}
		return
	}
	if len(os.Args) == 3 && os.Args[1] == CommandName {
		if err := RunProcess(context.Background(), os.Args[2]); err != nil {
			os.Exit(1)
		}
		return
	}
	m.Run()
}

// fixture is a daemon's Store.
type fixture struct {
	*Store
	t *testing.T
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	directory, err := os.MkdirTemp("", "fdstore") // t.TempDir can be too long for a socket path.
	require.NoError(t, err)
	f := &fixture{Open(filepath.Join(directory, "s"), slog.New(slog.DiscardHandler)), t}
	t.Cleanup(func() {
		f.Close()
		require.NoError(t, os.RemoveAll(directory))
	})
	return f
}

func (f *fixture) restartDaemon() {
	f.Close()
	f.Store = Open(f.path, f.logger)
}

// createSocketPair returns an end that the caller closes, and one that the test closes.
func (f *fixture) createSocketPair() (fd, peerFD int) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = unix.Close(fds[1]) })
	return fds[0], fds[1]
}

// addConnection returns the client's end of a connection that only the store keeps open.
func (f *fixture) addConnection(name string) (clientFD int) {
	fd, clientFD := f.createSocketPair()
	require.NoError(f.t, f.Add(name, fd, []byte(name)))
	require.NoError(f.t, unix.Close(fd))
	return clientFD
}

// startClientProcess adds the connection of another process, which is not reaped before the test ends.
func (f *fixture) startClientProcess(name string) *os.Process {
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: f.path + ".client"})
	require.NoError(f.t, err)
	defer listener.Close()
	command := exec.CommandContext(f.t.Context(), os.Args[0], clientCommandName, listener.Addr().String())
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() })
	conn, err := listener.AcceptUnix()
	require.NoError(f.t, err)
	defer conn.Close()
	fd, err := socket.GetFD(conn)
	require.NoError(f.t, err)
	require.NoError(f.t, f.Add(name, fd, []byte(name)))
	return command.Process
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, time.Minute, 5*time.Millisecond, description)
}

func (f *fixture) waitForClose(fd int) {
	f.t.Helper()
	f.waitUntil("the socket is closed", func() bool { return socket.PollHangUp(fd) == socket.FullyHungUp })
}

// findProcess returns the ID of the store process, or 0.
func (f *fixture) findProcess() int {
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if arguments, _ := process.CmdLine(); len(arguments) == 3 && arguments[2] == f.path {
			return process.PID
		}
	}
	return 0
}

func (f *fixture) describeItems(name string) string {
	stored, err := f.Get(name)
	require.NoError(f.t, err)
	defer stored.Socket.Close()
	defer CloseItems(stored.Items)
	descriptions := []string{string(stored.Data)}
	for _, item := range stored.Items {
		descriptions = append(descriptions, fmt.Sprintf("%s=%s/%d", item.Key, item.Data, len(item.FDs)))
	}
	return strings.Join(descriptions, " ")
}

// exchangeMessage sends a message on the connection vm, commits it with changes, and requires exactly one reply.
func (f *fixture) exchangeMessage(clientFD int, changes []Item) {
	f.t.Helper()
	stored, err := f.Get("vm")
	require.NoError(f.t, err)
	defer stored.Socket.Close()
	defer CloseItems(stored.Items)
	_, err = unix.Write(clientFD, []byte("request"))
	require.NoError(f.t, err)
	peeker, err := socket.NewPeeker(stored.Socket)
	require.NoError(f.t, err)
	buffer := make([]byte, 100)
	length, _, _, _, err := peeker.ReadMsgUnix(buffer, nil)
	require.NoError(f.t, err)
	require.Equal(f.t, "request", string(buffer[:length]))
	require.NoError(f.t, f.Commit("vm", changes, Response{MessageLength: length, Reply: []byte("reply")}))
	length, _, err = unix.Recvfrom(clientFD, buffer, unix.MSG_DONTWAIT)
	require.NoError(f.t, err)
	require.Equal(f.t, "reply", string(buffer[:length]))
}

func TestCommittedStateOutlivesDaemon(t *testing.T) {
	f := newFixture(t)
	clientFD := f.addConnection("vm")
	keptFD, keptPeerFD := f.createSocketPair()
	deletedFD, deletedPeerFD := f.createSocketPair()
	f.exchangeMessage(clientFD, []Item{{"c", []byte("1"), []int{deletedFD}}, {"b", []byte("2"), []int{keptFD}}, {"a", []byte("3"), nil}})
	socket.CloseFDs([]int{keptFD, deletedFD})
	f.exchangeMessage(clientFD, []Item{{Key: "c"}, {Key: "a", Data: []byte("4")}})
	for range 3 {
		f.restartDaemon()
		require.Equal(t, "vm a=4/0 b=2/1", f.describeItems("vm"))
	}
	f.waitForClose(deletedPeerFD)
	require.Equal(t, socket.NotHungUp, socket.PollHangUp(clientFD))
	require.Equal(t, socket.NotHungUp, socket.PollHangUp(keptPeerFD))
	info, err := os.Stat(f.path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())

	f.Disconnect("vm")
	f.waitForClose(clientFD)
	f.waitForClose(keptPeerFD)
}

func TestUncommittedChangeIsDiscarded(t *testing.T) {
	f := newFixture(t)
	clientFD := f.addConnection("vm")
	f.mutex.Lock()
	f.applyOperations(operation{Kind: changeItem, Name: "vm", Item: Item{Key: "a", Data: []byte("1")}})
	f.mutex.Unlock()
	f.restartDaemon()
	f.exchangeMessage(clientFD, nil)
	f.restartDaemon()
	require.Equal(t, "vm", f.describeItems("vm"))
}

func TestFailedProcessIsReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		signal     unix.Signal
		hasMessage bool
	}{"killed": {unix.SIGKILL, false}, "killed before a message": {unix.SIGKILL, true}, "stopped before a message": {unix.SIGSTOP, true}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			clientFD := f.addConnection("vm")
			f.exchangeMessage(clientFD, []Item{{Key: "a", Data: []byte("1")}})
			failedPID := f.findProcess()
			require.NotZero(t, failedPID)
			require.NoError(t, unix.Kill(failedPID, test.signal))
			f.waitUntil("the signal has taken effect", func() bool {
				status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", failedPID))
				return len(status) == 0 || strings.Contains(string(status), "State:\tT")
			})
			if test.hasMessage {
				f.exchangeMessage(clientFD, nil)
			}
			if test.signal == unix.SIGSTOP {
				f.waitUntil("the stopped process has been killed", func() bool { return unix.Kill(failedPID, 0) != nil })
			}
			f.waitUntil("another store process runs", func() bool { pid := f.findProcess(); return pid != 0 && pid != failedPID })
			f.restartDaemon()
			require.Equal(t, "vm a=1/0", f.describeItems("vm"))
			f.exchangeMessage(clientFD, nil)
		})
	}
}

func TestProcessEndsWithoutDaemon(t *testing.T) {
	for name, trigger := range map[string]func(f *fixture, client *os.Process) error{
		"the last client exits":  func(_ *fixture, client *os.Process) error { return client.Kill() },
		"its socket is unlinked": func(f *fixture, _ *os.Process) error { return os.Remove(f.path) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			client := f.startClientProcess("vm")
			f.restartDaemon()
			f.Close()
			require.NotZero(t, f.findProcess())
			require.NoError(t, trigger(f, client))
			f.waitUntil("the store process has ended", func() bool { return f.findProcess() == 0 })
		})
	}
}
