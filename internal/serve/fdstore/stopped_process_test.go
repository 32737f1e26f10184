package fdstore

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestNextDaemonResumesStoppedProcess(t *testing.T) {
	f := newFixture(t)
	clientFD := f.addConnection("vm")
	f.exchangeMessage(clientFD, []Item{{Key: "a", Data: []byte("1")}})
	pid := f.findProcess()
	require.NotZero(t, pid)
	require.NoError(t, unix.Kill(pid, unix.SIGSTOP))
	t.Cleanup(func() { _ = unix.Kill(pid, unix.SIGCONT) })
	require.NoError(t, unix.Waitid(unix.P_PID, pid, nil, unix.WSTOPPED, nil))
	f.restartDaemon()
	require.Equal(t, []string{"vm"}, f.ListNames())
	require.Equal(t, "vm a=1/0", f.describeItems("vm"))
	f.exchangeMessage(clientFD, nil)
	require.Equal(t, pid, f.findProcess())
}
