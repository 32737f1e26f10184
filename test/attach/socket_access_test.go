package attach_test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnotherUserMayUseEitherNameOverNBD(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can run a client as another user")
	}
	f := startFixture(t)
	f.RunCommand(nodeA, 0, "volume", "snapshot", "create", "vm00", "backup")
	socketPath := f.GetPath(nodeA, "nbd.sock")
	// The client starts in the socket's directory, since it may not search the parents.
	require.NoError(t, os.Chmod(filepath.Dir(socketPath), 0o751))
	runClient := func(name string, arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), "setpriv", append([]string{"--reuid=65534", "--keep-groups", name}, arguments...)...)
		command.Dir = filepath.Dir(socketPath)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	readExport := func(name string) (string, error) {
		return runClient("qemu-io", "-r", "-f", "raw", "-c", "read 0 4k", "nbd+unix:///"+name+"?socket=nbd.sock")
	}
	qualifiedName := f.GetStatus(nodeA).Volumes[0].QualifiedName
	for _, name := range []string{"vm00", "vm00@backup", qualifiedName, qualifiedName + "@backup"} {
		output, err := readExport(name)
		require.NoError(t, err, output)
	}
	output, err := runClient("nbdinfo", "--list", "nbd+unix://?socket=nbd.sock")
	require.NoError(t, err, output)
	require.Contains(t, output, "vm00")
}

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
