// Package qemutest runs qemu-storage-daemon, the reference server for the guest's tests.
package qemutest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/control/admin"
)

// Daemon serves raw images with the socket layout of a twindisk node.
type Daemon struct {
	// Directory holds nbd.sock and vhost/vmNN.sock.
	Directory string
	test      testing.TB
	images    []string
	command   *exec.Cmd
}

// CreateImages returns the paths of count new sparse images of size bytes.
func CreateImages(test testing.TB, count int, size int64) []string {
	directory := test.TempDir()
	paths := make([]string, count)
	for index := range paths {
		paths[index] = filepath.Join(directory, fmt.Sprintf("vm%02d.img", index))
		require.NoError(test, os.WriteFile(paths[index], nil, 0o600))
		require.NoError(test, os.Truncate(paths[index], size))
	}
	return paths
}

// NewDaemon returns a stopped daemon that exports images as vm00, vm01 and so on.
func NewDaemon(test testing.TB, images []string) *Daemon {
	// TempDir contains the test's name, which can exceed the length limit of socket paths.
	directory, err := os.MkdirTemp("", "qemutest")
	require.NoError(test, err)
	require.NoError(test, os.Mkdir(filepath.Join(directory, "vhost"), 0o700))
	daemon := &Daemon{Directory: directory, test: test, images: images}
	test.Cleanup(func() {
		daemon.Kill()
		require.NoError(test, os.RemoveAll(directory))
	})
	return daemon
}

// Start starts the process, and returns once it accepts connections.
func (d *Daemon) Start() {
	pidFile := filepath.Join(d.Directory, "node.pid")
	require.NoError(d.test, os.RemoveAll(pidFile))
	arguments := []string{"--pidfile", pidFile, "--nbd-server", "addr.type=unix,addr.path=" + d.Directory + "/nbd.sock"}
	for index, image := range d.images {
		name := fmt.Sprintf("vm%02d", index)
		arguments = append(arguments,
			"--blockdev", fmt.Sprintf("driver=file,node-name=%s,filename=%s,discard=unmap,locking=off", name, image),
			"--export", fmt.Sprintf("type=nbd,id=nbd-%s,node-name=%[1]s,writable=on", name),
			"--export", fmt.Sprintf("type=nbd,id=import-%s,node-name=%[1]s,name=%[1]s%s,writable=on", name, admin.ImportExportSuffix),
			"--export", fmt.Sprintf("type=vhost-user-blk,id=vhost-%s,node-name=%[1]s,writable=on,num-queues=4,addr.type=unix,addr.path=%s/vhost/%[1]s.sock", name, d.Directory))
	}
	command := exec.Command("qemu-storage-daemon", arguments...)
	command.Stderr = d.test.Output()
	command.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
	require.NoError(d.test, command.Start(), "run `make test` to install qemu-storage-daemon")
	d.command = command
	require.Eventually(d.test, func() bool {
		_, err := os.Stat(pidFile)
		return err == nil
	}, time.Minute, 5*time.Millisecond, "qemu-storage-daemon did not start")
}

// Pause stops the process without closing its connections.
func (d *Daemon) Pause() {
	require.NoError(d.test, d.command.Process.Signal(unix.SIGSTOP))
	require.NoError(d.test, unix.Waitid(unix.P_PID, d.command.Process.Pid, nil, unix.WSTOPPED, nil))
}

// Kill ends the process, if it runs, with SIGKILL.
func (d *Daemon) Kill() {
	if d.command != nil {
		require.NoError(d.test, d.command.Process.Kill())
		_ = d.command.Wait()
		d.command = nil
	}
}
