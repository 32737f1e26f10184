package operations

import (
	"errors"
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

func setLogDirectory(t *testing.T, p *pairtest.Pair, directory string) {
	t.Helper()
	path := p.GetPath(pairtest.A, "node.toml")
	require.NoError(t, os.WriteFile(path, []byte("log_directory = '"+directory+"'\n"+pairtest.ReadText(path)), 0o600))
}

func TestStartOnOtherDataDirectoryLeavesLogAlone(t *testing.T) {
	t.Parallel()
	for name, isEmpty := range map[string]bool{"empty": true, "from before the setting": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, directory, data := pairtest.Start(t, 1, 1<<20), t.TempDir(), pairtest.GenerateData(1, 64<<10)
			p.MakePrimary(pairtest.A)
			p.StopNodes(syscall.SIGTERM, pairtest.B)
			p.AwaitDegraded(pairtest.A)
			p.StopNodes(syscall.SIGTERM, pairtest.A)
			settings := p.LoadConfig(pairtest.A)
			metadata := settings.MetadataDirectory()
			require.NoError(t, os.Mkdir(metadata+".wrong", 0o700))
			if !isEmpty {
				require.NoError(t, os.CopyFS(metadata+".wrong", os.DirFS(metadata)))
			}
			setLogDirectory(t, p, directory)
			p.StartNodes(pairtest.A)
			p.AwaitDegraded(pairtest.A)
			p.WriteVolume(pairtest.A, "vm00", 0, data)
			rebootWithMetadata := func(unmountedSuffix, mountedSuffix string) {
				p.KillNodes(pairtest.A)
				require.NoError(t, errors.Join(os.Rename(metadata, metadata+unmountedSuffix), os.Rename(metadata+mountedSuffix, metadata),
					os.RemoveAll(settings.VolatileDirectory())))
				p.StartNodes(pairtest.A)
			}
			rebootWithMetadata(".right", ".wrong")
			require.FileExists(t, filepath.Join(directory, "pair0-a.2.log"))
			rebootWithMetadata(".wrong", ".right")
			p.AwaitDegraded(pairtest.A)
			p.RequireContent(pairtest.A, "vm00", 0, data)
		})
	}
}

func TestUnusableLogDirectoryFailsCheckButNoStart(t *testing.T) {
	t.Parallel()
	p, data := pairtest.Start(t, 1, 1<<20), pairtest.GenerateData(1, 8<<10)
	p.MakePrimary(pairtest.A)
	p.StopNodes(syscall.SIGTERM, pairtest.B)
	p.AwaitDegraded(pairtest.A)
	p.WriteVolume(pairtest.A, "vm00", 0, data)
	setLogDirectory(t, p, filepath.Join(t.TempDir(), "missing"))
	p.RequireRefusal(pairtest.A, "log_directory", "node", "--check")
	p.RestartSoleNode(pairtest.A)
	p.RequireContent(pairtest.A, "vm00", 0, data)
}
