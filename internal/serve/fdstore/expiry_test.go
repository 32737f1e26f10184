package fdstore

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/platform/socket"
)

// addExpiringConnection returns the client's end. idleFlag is the value of each byte of the flag.
func (f *fixture) addExpiringConnection(name string, idleFlag byte, input string) (clientFD int) {
	fd, clientFD := f.createSocketPair()
	flagFD, err := unix.MemfdCreate("idle-flag", unix.MFD_CLOEXEC)
	require.NoError(f.t, err)
	defer socket.CloseFDs([]int{fd, flagFD})
	_, err = unix.Write(flagFD, bytes.Repeat([]byte{idleFlag}, IdleFlagSize))
	require.NoError(f.t, err)
	require.NoError(f.t, f.AddExpiring(name, fd, []byte(name), flagFD))
	_, err = unix.Write(clientFD, []byte(input))
	require.NoError(f.t, err)
	return clientFD
}

func TestOnlyUnservedConnectionWithWaitingClientExpires(t *testing.T) {
	for name, action := range map[string]func(*fixture){
		"no daemon":            (*fixture).Close,
		"a running daemon":     func(*fixture) {},
		"daemons that restart": func(f *fixture) { f.restartDaemon(); f.describeItems("served") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			idleFD, servedFD := f.addExpiringConnection("idle", 1, ""), f.addExpiringConnection("served", 0, "request")
			unreadFD, busyFD := f.addExpiringConnection("unread", 1, "request"), f.addExpiringConnection("busy", 0, "")
			f.restartDaemon()
			f.describeItems("served")
			f.waitUntil("the waiting clients are disconnected", func() bool {
				action(f)
				return socket.PollHangUp(unreadFD) == socket.FullyHungUp && socket.PollHangUp(busyFD) == socket.FullyHungUp
			})
			require.Equal(t, socket.NotHungUp, socket.PollHangUp(idleFD))
			if !f.isClosed {
				require.Equal(t, socket.NotHungUp, socket.PollHangUp(servedFD))
			}
			_, err := unix.Write(idleFD, []byte("request"))
			require.NoError(t, err)
			f.waitForClose(idleFD)
		})
	}
}
