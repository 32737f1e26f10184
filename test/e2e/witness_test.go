package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	daemon "twindisk/internal/daemon/node"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

func TestWitnessIsRestoredWhileSoleNodeIsDown(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 1})
	configPath, backupDirectory := cluster.WitnessConfigPath(p.Directory), filepath.Join(t.TempDir(), "backup")
	settings, err := config.LoadWitness(configPath)
	require.NoError(t, err)
	p.StopWitness(syscall.SIGTERM)
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(settings.DataDirectory)))
	term := p.a.getStatus().Term
	p.StartWitness()
	p.WaitUntil("the pair has confirmed its record", func() bool { return p.b.pollStatus().Term > term })
	p.waitForSync()

	p.b.stop(syscall.SIGTERM)
	data := pairtest.GenerateData(1, mib)
	p.WriteVolume(pairtest.A, "vm00", 0, data)
	p.a.stop(syscall.SIGKILL)
	p.StopProcesses(syscall.SIGTERM, settings.PIDPath())
	require.NoError(t, os.RemoveAll(settings.DataDirectory))
	require.NoError(t, os.CopyFS(settings.DataDirectory, os.DirFS(backupDirectory)))
	_, err = cluster.StartWitness(p.Executable, configPath)
	require.NoError(t, err)

	p.b.start()
	p.WaitUntil("node b distrusts the witness", func() bool {
		return strings.Contains(strings.Join(p.b.getStatus().Problems, "\n"), "the witness has restarted or lost data")
	})
	p.a.start()
	p.WaitUntil("node a accepts confirm-pair", func() bool { return p.GetService(pairtest.A).ConfirmPair(t.Context()) == nil })
	p.RequireContent(p.AwaitInSync(), "vm00", 0, data)
	p.requireIdenticalCopies()
}

// A copy of the data directory that shared the run directory would continue the original's lease.
func TestRunDirectoryServesOneProcess(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{})
	settings := p.LoadConfig(pairtest.A)
	settings.DataDirectory = t.TempDir()
	require.ErrorContains(t, daemon.Run(t.Context(), settings), "lock "+settings.RunDirectory)
	p.waitForSync()
}
