package vmhistory_test

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/vmhistory"
)

// startVM returns a process that stands for the VM called name.
func startVM(t *testing.T, name string) (client attachment.Client, kill func()) {
	command := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, command.Start())
	client = attachment.IdentifyClient(command.Process.Pid)
	client.IsHypervisor, client.VMName = true, name
	return client, func() { _, _ = command.Process.Kill(), command.Wait() }
}

func TestNBDVMThatExitsWithoutAWriteIsOff(t *testing.T) {
	directory := t.TempDir()
	history := vmhistory.Open(directory, slog.Default())
	orderly, killOrderly := startVM(t, "orderly")
	crashing, killCrashing := startVM(t, "crashing")
	first, second := history.Connect(orderly, "data+1", vmhistory.NBDWriter), history.Connect(orderly, "data+1", vmhistory.NBDWriter)
	reader := history.Connect(crashing, "data+1", vmhistory.NBDReader)
	first.Close(true)
	reader.Close(false)
	require.Equal(t, []int{orderly.PID, crashing.PID}, history.ListPIDs("data+1"))
	second.Close(true)
	require.Equal(t, []int{crashing.PID}, history.ListPIDs("data+1"))
	killOrderly()
	killCrashing()

	history = vmhistory.Open(directory, slog.Default())
	vms := history.ListVMs()
	require.Equal(t, []bool{true, false, true, true}, []bool{vms[0].HasStarted, vms[0].HasCrashed, vms[1].HasStarted, vms[1].HasCrashed})
	successor, _ := startVM(t, "crashing")
	history.Connect(successor, "other+2", vmhistory.VhostUser)
	vms = history.ListVMs()
	require.Equal(t, []int{orderly.PID, successor.PID}, []int{vms[0].PID, vms[1].PID})
	require.False(t, vms[1].HasStarted)
}

func TestOnlyAKeptVMEntersTheNextTerm(t *testing.T) {
	for _, keepsVMs := range []bool{false, true} {
		directory := t.TempDir()
		history := vmhistory.Open(directory, slog.Default())
		client, kill := startVM(t, "guest")
		defer kill()
		history.SetTerm(1, keepsVMs)
		history.Connect(client, "data+1", vmhistory.VhostUser)

		history = vmhistory.Open(directory, slog.Default())
		history.SetTerm(2, keepsVMs)
		require.Equal(t, keepsVMs, history.ListVMs()[0].IsOfThisTerm, "before the reconnection")
		history.Connect(client, "data+1", vmhistory.VhostUser)
		require.Equal(t, keepsVMs, history.ListVMs()[0].IsOfThisTerm, "after the reconnection")
	}
}

func FuzzOpen(f *testing.F) {
	f.Add([]byte(`[null, {"disks": {"a": null}}, {"pid": 1, "disks": {"a+1": {"access": "nbd-reader"}}}]`), false)
	f.Add([]byte("\x00\x00\x00\x00"+`{"vm": {"pid": 1, "is_hypervisor": true}, "owner": null}`), true)
	f.Fuzz(func(t *testing.T, content []byte, isOldRecord bool) {
		directory := t.TempDir()
		paths := []string{filepath.Join(directory, "vm00.attachment")}
		if isOldRecord {
			content = append(content, make([]byte, 20<<10)...)
		} else {
			vmhistory.Open(directory, slog.Default()).Store()
			paths, _ = filepath.Glob(directory + "/*")
		}
		require.NoError(t, os.WriteFile(paths[0], content, 0o600))
		history := vmhistory.Open(directory, slog.Default())
		history.RecordStop()
		for _, vm := range history.ListVMs() {
			require.False(t, vm.HasCrashed || vm.MustRestart)
		}
	})
}
