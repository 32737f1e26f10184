package storecontract_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

func runCommand(t *testing.T, name string, arguments ...string) string {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s: %s", name, output)
	return strings.TrimSpace(string(output))
}

func createBackingFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "backing")
	require.NoError(t, os.WriteFile(path, make([]byte, fileSize), 0o600))
	return path
}

func attachLoopDevice(t *testing.T, backingPath string) string {
	device := runCommand(t, "losetup", "--find", "--show", backingPath)
	t.Cleanup(func() { runCommand(t, "losetup", "--detach", device) })
	return device
}

func (s subject) initialize(t *testing.T) subject {
	require.NoError(t, s.execute(&store.Op{Kind: store.Extend, Length: fileSize}))
	require.NoError(t, s.sync())
	return s
}

func openKernelFile(t *testing.T, path string) subject {
	group, err := eventloop.NewGroup()
	require.NoError(t, err)
	disk, err := store.NewDisk()
	require.NoError(t, err)
	loop := group.NewLoop()
	file, err := disk.Open(path, false, loop)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, file.Close())
		loop.Close()
		group.Close()
		require.NoError(t, disk.Close())
	})
	return subject{execute: func(op *store.Op) error {
		done := make(chan struct{})
		op.OnDone = func() { close(done) }
		loop.Post(func() { file.Submit(op) })
		<-done
		return op.Err
	}}.initialize(t)
}

func openFUSEFile(t *testing.T) subject {
	file, path := mountVolatileFile(t)
	s := openKernelFile(t, path)
	s.setSyncError = file.setSyncError
	return s
}

func openFUSELoopDevice(t *testing.T) subject {
	file, path := mountVolatileFile(t)
	s := openKernelFile(t, attachLoopDevice(t, path))
	s.setSyncError = file.setSyncError
	return s
}

// openSimulatedFile returns a subject whose syncs fail only with EIO.
func openSimulatedFile(t *testing.T) subject {
	w := world.New(1, world.DefaultConfig())
	process := w.Hosts[block.NodeA].StartProcess()
	executor := process.NewExecutor()
	file, err := process.FileSystem().Open("image", true, executor)
	require.NoError(t, err)
	return subject{
		execute: func(op *store.Op) error {
			isDone := false
			op.OnDone = func() { isDone = true }
			executor.Post(func() { file.Submit(op) })
			require.True(t, w.RunUntil(time.Minute, func() bool { return isDone }))
			return op.Err
		},
		setSyncError: func(errno unix.Errno) { process.Host.Disk.Faults.SyncErrorRate = float64(min(errno, 1)) },
	}.initialize(t)
}
