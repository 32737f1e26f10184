package vmhistory

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/serve/attachment"
)

func connectVolumes(h *History, count int) (connections []*Connection) {
	client := attachment.IdentifyClient(os.Getpid())
	client.IsHypervisor = true
	for index := range count {
		connection := h.Connect(client, fmt.Sprint("vm+", index), VhostUser)
		connection.SetRunning(true)
		connections = append(connections, connection)
	}
	return connections
}

func TestDaemonRestartDoesNotWriteTheHistoryForItsConnections(t *testing.T) {
	directory := t.TempDir()
	h := Open(directory, slog.Default())
	connections := connectVolumes(h, 10)
	restarted := Open(directory, slog.Default())
	require.NoError(t, os.Remove(h.path))
	for _, connection := range connections {
		connection.Close(false)
	}
	connectVolumes(restarted, 10)
	require.NoFileExists(t, h.path)
}

func TestConcurrentChangesShareOneWrite(t *testing.T) {
	directory := t.TempDir()
	h := Open(directory, slog.Default())
	connections := connectVolumes(h, 50)
	expectedCount := h.changeCount + uint64(len(connections))
	files := make([]os.FileInfo, len(connections))
	var closing sync.WaitGroup
	h.storeMutex.Lock() // It stands for a slow write.
	for index, connection := range connections {
		closing.Go(func() {
			connection.Close(true)
			if file, err := os.Open(h.path); err == nil { // An open file keeps its inode number from being reused.
				t.Cleanup(func() { _ = file.Close() })
				files[index], _ = file.Stat()
			}
		})
	}
	require.Eventually(t, func() bool {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return h.changeCount == expectedCount
	}, time.Minute, time.Millisecond)
	h.storeMutex.Unlock()
	closing.Wait()
	for _, file := range files {
		require.True(t, os.SameFile(files[0], file), "each Close must return after the one write")
	}
	require.Empty(t, Open(directory, slog.Default()).ListVMs()[0].OpenVolumes)
}

func TestUnchangedUpdateRepeatsAFailedWrite(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "missing")
	h := Open(directory, slog.New(slog.DiscardHandler))
	connection := connectVolumes(h, 1)[0]
	require.NoError(t, os.Mkdir(directory, 0o700))
	connection.Close(false)
	require.FileExists(t, h.path)
}
