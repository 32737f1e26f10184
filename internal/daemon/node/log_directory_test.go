package node

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
)

func TestLogCheckRefusesDirectoryWithoutRoom(t *testing.T) {
	settings := &config.Node{DataDirectory: t.TempDir(), LogDirectory: t.TempDir(), LogSize: 1 << 20}
	require.NoError(t, checkLogFiles(settings))
	settings.LogSize = 1 << 60
	require.ErrorContains(t, checkLogFiles(settings), "the log needs")
}

// The peer gets no notices before Pair.Start, so the copy of an existing log must wait for that.
func TestPreparationCopiesNoLog(t *testing.T) {
	settings := &config.Node{Pair: "pair0", DataDirectory: t.TempDir(), LogDirectory: t.TempDir()}
	path, content := filepath.Join(settings.MetadataDirectory(), "log"), bytes.Repeat([]byte{1}, 4096)
	require.NoError(t, os.Mkdir(settings.MetadataDirectory(), 0o700))
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.NoError(t, prepareLogFiles(settings))
	require.NoFileExists(t, filepath.Join(settings.LogDirectory, "pair0-a.log"))
	require.FileExists(t, filepath.Join(settings.LogDirectory, "pair0-a.log.mirror"))
}
