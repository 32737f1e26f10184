package operations

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// A node that serves alone has the only log, so it would not serve again if a step lost that.
func TestLogMovesToLogDirectoryAndIsNeverTakenForLost(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, 1<<20)
	p.MakePrimary(pairtest.A)
	p.StopNodes(syscall.SIGTERM, pairtest.B)
	p.AwaitDegraded(pairtest.A)
	configPath, first, second := p.GetPath(pairtest.A, "node.toml"), t.TempDir(), t.TempDir()
	original := pairtest.ReadText(configPath)
	for index, setting := range []string{"log_directory = '" + first + "'\n", "log_directory = '" + second + "'\n", ""} {
		data := pairtest.GenerateData(uint64(index), 8<<10)
		p.WriteVolume(pairtest.A, "vm00", 0, data)
		p.KillNodes(pairtest.A)
		require.NoError(t, os.WriteFile(configPath, []byte(setting+original), 0o600))
		p.StartNodes(pairtest.A)
		p.AwaitDegraded(pairtest.A)
		p.RequireContent(pairtest.A, "vm00", 0, data)
	}
	require.NoFileExists(t, filepath.Join(first, "pair0-a.log"))
	require.FileExists(t, filepath.Join(second, "pair0-a.log"))

	p.StopNodes(syscall.SIGTERM, pairtest.A)
	require.NoError(t, os.Rename(second, second+".unmounted"))
	p.RequireRefusal(pairtest.A, "the log is missing: mount its device", "node")
	require.NoError(t, os.Rename(second+".unmounted", second))
	p.StartNodes(pairtest.Nodes...)
	p.AwaitInSync()
}
