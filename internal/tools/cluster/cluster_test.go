package cluster

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/tools/provision"
)

// TestMain also serves as the node and witness programs: the witness waits for
// SIGTERM, and so does a node unless its configuration has a sibling named "fail".
func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[2] != "--config" {
		os.Exit(m.Run())
	}
	if _, err := os.Stat(filepath.Join(filepath.Dir(os.Args[3]), "fail")); err == nil {
		fmt.Println("injected start-up failure")
		os.Exit(1)
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	<-ctx.Done()
}

func createCluster(t *testing.T) Options {
	directory, err := os.MkdirTemp("", "cluster")
	require.NoError(t, err)
	options := Options{Directory: directory}
	require.NoError(t, options.complete())
	require.NoError(t, createFiles(provision.Fleet(directory), options))
	t.Cleanup(func() {
		require.NoError(t, Down(context.Background(), directory))
		require.NoError(t, os.RemoveAll(directory))
	})
	return options
}

func TestDownStopsPausedNodeAndIgnoresStalePIDFile(t *testing.T) {
	own, other := createCluster(t), createCluster(t)
	paused, err := StartNode(own.Executable, NodeConfigPath(own.Directory, 0, block.NodeA))
	require.NoError(t, err)
	// StartNode can return before the kernel has set the command line, by which Down finds the process.
	require.Eventually(t, func() bool {
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", paused.Pid))
		return len(commandLine) > 0
	}, time.Minute, time.Millisecond)
	require.NoError(t, paused.Signal(syscall.SIGSTOP))
	unrelated, err := StartNode(other.Executable, NodeConfigPath(other.Directory, 0, block.NodeB))
	require.NoError(t, err)
	pidPath := filepath.Join(NodeDirectory(own.Directory, 0, block.NodeB), "node.pid")
	require.NoError(t, os.WriteFile(pidPath, []byte(strconv.Itoa(unrelated.Pid)), 0o600))

	require.NoError(t, Down(t.Context(), own.Directory))
	select {
	case <-paused.Exited:
	case <-time.After(time.Minute):
		require.Fail(t, "the paused node is still running")
	}
	require.NoError(t, unrelated.checkRunning())
}

func TestUpReportsLogOfFailedNode(t *testing.T) {
	options := createCluster(t)
	require.NoError(t, os.WriteFile(filepath.Join(NodeDirectory(options.Directory, 0, block.NodeB), "fail"), nil, 0o600))
	require.ErrorContains(t, Up(t.Context(), options), "injected start-up failure")
}
