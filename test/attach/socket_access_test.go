package attach_test

import (
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVhostSocketIsCreatedOnceThatIsPossible(t *testing.T) {
	f := startFixture(t)
	f.StopNodes(syscall.SIGTERM, nodeA)
	path := f.GetPath(nodeA, "vhost/vm00.sock")
	require.NoError(t, os.MkdirAll(filepath.Join(path, "obstacle"), 0o700))
	f.StartNodes(nodeA)
	f.WaitUntil("status names the socket", func() bool { return f.GetStatus(nodeA).HasVMProblem })
	require.NoError(t, os.RemoveAll(path))
	f.WaitUntil("the socket accepts a connection", func() bool {
		conn, err := net.Dial("unix", path)
		return err == nil && conn.Close() == nil
	})
	require.False(t, f.GetStatus(nodeA).HasVMProblem)
}
