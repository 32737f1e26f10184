package attachment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/platform/store"
)

func TestProcessesFollowTheDisksOfOwnersAndReaders(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	f.nextOptions.Volatile, f.nextOptions.VolatileDirectory = store.RunDirectory{Path: directory}, directory
	f.crashAndRestart()
	requireLists := func(attached, detached []int) {
		t.Helper()
		processes := ListProcesses(directory)
		require.ElementsMatch(t, attached, processes.Attached)
		require.ElementsMatch(t, detached, processes.Detached)
	}
	owner := f.newClient("qemu-system-x86_64")
	reader, exitReader := startClient(t, "qemu-system-x86_64")
	f.connectNBD(owner, true).Close(false)
	requireLists([]int{owner.PID}, nil)
	f.connectNBD(owner, true).Close(true)
	requireLists(nil, []int{owner.PID})

	f.connectNBD(owner, true)
	firstDisk, secondDisk := f.connectNBD(reader, false), f.connectNBD(reader, false)
	firstDisk.Close(true)
	requireLists([]int{owner.PID, reader.PID}, nil)
	require.Contains(t, ListProcesses(directory).Started, reader.PID)
	secondDisk.Close(true)
	requireLists([]int{owner.PID}, []int{reader.PID})

	f.nextOptions.Term++
	f.crashAndRestart()
	require.NoError(t, f.CloseForDeletion())
	requireLists([]int{owner.PID}, []int{reader.PID})
	exitReader()
	requireLists([]int{owner.PID}, nil)
}
