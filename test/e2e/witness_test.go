package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/cluster"
	"twindisk/internal/config"
	"twindisk/internal/provision"
	"twindisk/internal/witness"
	"twindisk/test/pairtest"
)

func TestWitnessIsRestoredWhileSoleNodeIsDown(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 1})
	configPath, backupDirectory := cluster.WitnessConfigPath(p.Directory), filepath.Join(t.TempDir(), "backup")
	settings, err := config.LoadWitness(configPath)
	require.NoError(t, err)
	// restartWitness returns once node b has read the new process.
	restartWitness := func(whileStopped func()) {
		p.StopProcesses(syscall.SIGTERM, settings.PIDPath())
		p.WaitUntil("node b notices the outage", func() bool { return !p.b.pollStatus().WitnessReachable })
		whileStopped()
		_, err := cluster.StartWitness(p.Executable, configPath)
		require.NoError(t, err)
		p.waitForSync()
	}
	restartWitness(func() { require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(settings.DataDirectory))) })
	backupTime := time.Now()
	fleet, err := config.LoadFleet(provision.Fleet(p.Directory).OperatorConfigPath())
	require.NoError(t, err)
	operator, err := witness.DialOperator(fleet.Witness)
	require.NoError(t, err)
	defer operator.Close()
	p.WaitUntil("node b has published its status since the backup", func() bool {
		entries, _ := operator.ListPairs(t.Context())
		return len(entries) > 0 && entries[0].Summaries[pairtest.B] != nil && entries[0].Summaries[pairtest.B].Time.After(backupTime)
	})
	restartWitness(func() {})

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
		return strings.Contains(strings.Join(p.b.getStatus().Problems, "\n"), "the witness has lost data")
	})
	p.a.start()
	p.RequireContent(p.AwaitInSync(), "vm00", 0, data)
	p.requireIdenticalCopies()
}
