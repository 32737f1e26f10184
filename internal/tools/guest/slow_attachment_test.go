package guest

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/test/support/qemutest"
)

// startDelayingNode returns a node directory whose NBD connections each reach that of nodeDirectory after delay.
func startDelayingNode(t *testing.T, nodeDirectory string, delay time.Duration) string {
	directory, err := os.MkdirTemp("", "delay") // t.TempDir can be too long for a socket path.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	listener, err := net.Listen("unix", filepath.Join(directory, "nbd.sock"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	relayConnection := func(accepted net.Conn) {
		defer accepted.Close()
		time.Sleep(delay)
		server, err := net.Dial("unix", filepath.Join(nodeDirectory, "nbd.sock"))
		if err != nil {
			return // The guest tries again.
		}
		go func() { _, _ = io.Copy(server, accepted); _ = server.Close() }()
		_, _ = io.Copy(accepted, server)
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go relayConnection(accepted)
		}
	}()
	return directory
}

func TestGuestsWaitForASlowAttachmentOnTheOtherNode(t *testing.T) {
	t.Parallel()
	primary, images := startDaemon(t)
	secondary := qemutest.NewDaemon(t, images)
	// The delay exceeds the client's default HandshakeTimeout.
	failoverDirectory := startDelayingNode(t, secondary.Directory, 6*time.Second)
	wait := startRecordedGuest(t, "--protocol=nbd", "--node-dir", primary.Directory, "--failover-dir", failoverDirectory, "--duration=10s")
	primary.Kill()
	secondary.Start()
	result, err := wait()
	require.NoError(t, err, result.Problems)
	require.EqualValues(t, volumeCount, result.Restarts)
}
