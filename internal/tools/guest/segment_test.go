package guest

import (
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/test/support/qemutest"
)

func TestSegmentsDivideTheMeasuredRequests(t *testing.T) {
	daemon, _ := startDaemon(t)
	path, signals := filepath.Join(t.TempDir(), "history"), make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR2)
	defer signal.Stop(signals)
	wait := startGuest(t, "--node-dir", daemon.Directory, "--record", path, "--duration=1h")
	waitForHistorySize(t, path, 2*historyBufferSize)
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGUSR2))
	<-signals // SIGUSR1 would overtake a pending SIGUSR2.
	waitForHistorySize(t, path, waitForHistorySize(t, path, 1)+2*historyBufferSize)
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGUSR1))
	result, err := wait()
	require.NoError(t, err)
	require.Len(t, result.Segments, 2)
	first, second := result.Segments[0], result.Segments[1]
	require.Positive(t, first.Write.Count)
	require.Equal(t, result.Write.Count, first.Write.Count+second.Write.Count)
	require.Equal(t, result.Read.Count, first.Read.Count+second.Read.Count)
	require.InDelta(t, result.Seconds, first.Seconds+second.Seconds, 1e-6)
}

func TestFilesProtocolWritesBothCopies(t *testing.T) {
	images := qemutest.CreateImages(t, 2, volumeSize)
	var result Result
	var err error
	// The nodes of other tests can use up the machine's fs.aio-max-nr, which fails the set-up before any I/O.
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(time.Second) {
		result, err = startGuest(t, "--protocol=files", "--volumes=1", "--profile=commit", "--socket", strings.Join(images, ","))()
		if err == nil || !strings.Contains(err.Error(), "io_setup: "+syscall.EAGAIN.Error()) || time.Now().After(deadline) {
			break
		}
	}
	require.NoError(t, err)
	require.Positive(t, result.WriteFlush.Count)
	require.Positive(t, result.ReadBackBytes)
	first, err := os.ReadFile(images[0])
	require.NoError(t, err)
	second, err := os.ReadFile(images[1])
	require.NoError(t, err)
	require.True(t, string(first) == string(second), "the copies differ")
}

func TestSlowThresholdListsSlowerRequests(t *testing.T) {
	daemon, _ := startDaemon(t)
	result, err := startGuest(t, "--node-dir", daemon.Directory, "--slow-threshold=1ns")()
	require.NoError(t, err, result.Problems)
	require.Len(t, result.SlowRequests, int(result.Write.Count+result.Read.Count+result.WriteFlush.Count))
	// The checker cannot explain a sector that QEMU's read has torn between an earlier run's data and a write.
	daemon, _ = startDaemon(t)
	result, err = startGuest(t, "--node-dir", daemon.Directory, "--slow-threshold=1h")()
	require.NoError(t, err, result.Problems)
	require.Empty(t, result.SlowRequests)
}
