package server_test

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/membership"
	"twindisk/internal/witness/server"
)

// removeVolatileState does to the run directory of a stopped member what a reboot does.
func (w *testWitness) removeVolatileState(index int) {
	require.NoError(w, os.RemoveAll(filepath.Join(w.members[index].RunDirectory, "volatile")))
}

func TestOnlyMemberKeepsIncarnationUnlessItMayHaveLostState(t *testing.T) {
	w := startWitness(t, 1)
	settings := w.createPair("pair1")
	database, backup := filepath.Join(w.members[0].DataDirectory, "etcd"), t.TempDir()
	restartMember := func(change func()) membership.Snapshot {
		w.stops[0]()
		change()
		w.startMember(0)
		return w.read(w.dial(settings, "pair1"))
	}
	first := w.read(w.dial(settings, "pair1")).Incarnation
	require.Equal(t, first, restartMember(func() { require.NoError(t, os.CopyFS(backup, os.DirFS(database))) }).Incarnation)
	w.swap(w.dial(settings, "pair1"), membership.Record{}, firstRecord)
	require.Equal(t, first, restartMember(func() {}).Incarnation)

	require.Equal(t, first, restartMember(func() {
		listener, err := net.Listen("tcp", w.members[0].GetOwnMember().ClientAddress)
		require.NoError(t, err)
		defer listener.Close()
		time.Sleep(time.Second)
		require.ErrorContains(t, server.Run(t.Context(), w.members[0]), "address already in use")
	}).Incarnation, "a failed start loses nothing")

	restored := restartMember(func() {
		require.NoError(t, os.RemoveAll(database))
		require.NoError(t, os.CopyFS(database, os.DirFS(backup)))
	})
	require.Zero(t, restored.Record)
	require.NotEqual(t, first, restored.Incarnation)

	rebooted := restartMember(func() { w.removeVolatileState(0) })
	require.NotContains(t, []string{first, restored.Incarnation}, rebooted.Incarnation)

	// A backup of a data directory that contains the run directory is restored in place.
	regionPath := filepath.Join(w.members[0].RunDirectory, "volatile", "incarnation")
	overwritten := restartMember(func() {
		content, err := os.ReadFile(regionPath)
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.NoError(t, os.WriteFile(regionPath, content, 0o600))
	})
	require.NotEqual(t, rebooted.Incarnation, overwritten.Incarnation)
}
