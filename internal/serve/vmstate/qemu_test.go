package vmstate

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// vm is a QEMU process without an operating system.
type vm struct {
	t       *testing.T
	pid     int
	command *exec.Cmd
	input   io.Writer
	output  *json.Decoder
	// errors is complete after requireFailure.
	errors bytes.Buffer
}

func (f *fixture) startQEMU(arguments ...string) *vm {
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*waitTimeout)
	common := []string{"-m", "16M", "-nodefaults", "-display", "none", "-qmp", "stdio"}
	v := &vm{t: f.t, command: exec.CommandContext(ctx, "qemu-system-x86_64", slices.Concat(common, arguments)...)}
	var err error
	v.input, err = v.command.StdinPipe()
	require.NoError(f.t, err)
	output, err := v.command.StdoutPipe()
	require.NoError(f.t, err)
	v.output, v.command.Stderr = json.NewDecoder(output), &v.errors
	require.NoError(f.t, v.command.Start(), "`make test` installs QEMU")
	v.pid = v.command.Process.Pid
	f.t.Cleanup(func() { cancel(); _ = v.command.Wait() })
	return v
}

// startVM returns a VM with the object.
func (f *fixture) startVM(arguments ...string) *vm {
	v := f.startQEMU(append(arguments, "-object", FormatObject(f.path))...)
	v.execute("qmp_capabilities", nil)
	f.requireCalls(v.pid, "Connect")
	return v
}

func (v *vm) sendCommand(name string, arguments map[string]any) {
	command := map[string]any{"execute": name}
	if arguments != nil {
		command["arguments"] = arguments
	}
	require.NoError(v.t, json.NewEncoder(v.input).Encode(command))
}

func (v *vm) execute(name string, arguments map[string]any) any {
	v.t.Helper()
	v.sendCommand(name, arguments)
	for {
		var message map[string]any
		require.NoError(v.t, v.output.Decode(&message), name)
		require.NotContains(v.t, message, "error", name)
		if result, isReply := message["return"]; isReply {
			return result
		}
	}
}

func (v *vm) runMonitorCommand(line string) {
	v.t.Helper()
	require.Empty(v.t, v.execute("human-monitor-command", map[string]any{"command-line": line}))
}

func (v *vm) waitForStatus(query, expected string) {
	v.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(10 * time.Millisecond) {
		actual := v.execute(query, nil).(map[string]any)["status"]
		if actual == expected {
			return
		}
		require.True(v.t, time.Now().Before(deadline), "%s returns %s, expected %s", query, actual, expected)
	}
}

func (v *vm) requireFailure(message string) {
	require.EqualError(v.t, v.command.Wait(), "exit status 1")
	require.Contains(v.t, v.errors.String(), message)
}

func (f *fixture) startSave(v *vm) {
	v.execute("migrate", map[string]any{"uri": "exec:cd " + f.directory + " && cat >save.new && mv save.new save"})
}

func (f *fixture) waitForSave(v *vm) {
	v.waitForStatus("query-migrate", "completed")
	require.Eventually(f.t, func() bool {
		_, err := os.Stat(filepath.Join(f.directory, "save"))
		return err == nil
	}, waitTimeout, 10*time.Millisecond)
}

// finishSave ends v.
func (f *fixture) finishSave(v *vm) {
	f.waitForSave(v)
	require.NoError(f.t, v.command.Process.Kill())
	f.requireCalls(v.pid, "Disconnect")
}

func (f *fixture) startRestore() *vm {
	v := f.startVM("-incoming", "defer")
	v.execute("migrate-incoming", map[string]any{"uri": "exec:cat " + f.directory + "/save"})
	return v
}

func (f *fixture) requireRestore() {
	restored := f.startRestore()
	f.requireCalls(restored.pid, "PrepareTransfer", "Load")
	restored.waitForStatus("query-status", "running")
	f.requirePayloadLoaded()
}

func (f *fixture) startMigration(source, destination *vm) {
	arguments := map[string]any{"uri": "unix:" + f.directory + "/migration.sock"}
	destination.execute("migrate-incoming", arguments)
	// As under libvirt, the source then learns of a failed load.
	source.runMonitorCommand("migrate_set_capability return-path on")
	source.execute("migrate", arguments)
}

func TestSaveAndRestoreCarryTheLargestPayload(t *testing.T) {
	f := newFixture(t)
	f.setSavedPayload(bytes.Repeat([]byte{0, 1, 0xfe, 0xff}, MaxPayloadSize/4))
	saved := f.startVM()
	f.startSave(saved)
	f.requireCalls(saved.pid, "PrepareTransfer", "Save")
	f.finishSave(saved)
	f.requireRestore()
}

func TestMigrationCarriesThePayload(t *testing.T) {
	for name, arguments := range map[string][]string{"running": nil, "prelaunch": {"-S"}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			source, destination := f.startVM(arguments...), f.startVM("-incoming", "defer")
			f.startMigration(source, destination)
			f.requireCalls(source.pid, "PrepareTransfer", "Save")
			f.requireCalls(destination.pid, "PrepareTransfer", "Load")
			source.waitForStatus("query-migrate", "completed")
			destination.waitForStatus("query-status", name)
			f.requirePayloadLoaded()
		})
	}
}

func TestRefusedPreparationFailsTheSave(t *testing.T) {
	f := newFixture(t)
	v := f.startVM()
	f.refuseMethod("PrepareTransfer")
	v.execute("migrate", map[string]any{"uri": "exec:cat >/dev/null"})
	f.requireCalls(v.pid, "PrepareTransfer")
	v.waitForStatus("query-migrate", "failed")
	v.waitForStatus("query-status", "running")

	f.setOverride("PrepareTransfer", nil)
	f.startSave(v)
	f.requireCalls(v.pid, "PrepareTransfer", "Save")
	f.finishSave(v)
	f.requireRestore()
}

// QEMU reports such a save as completed, which is why the checks belong in PrepareTransfer.
func TestRefusedSaveCannotBeRestored(t *testing.T) {
	for name, breakSave := range map[string]func(*fixture){
		"error":     func(f *fixture) { f.refuseMethod("Save") },
		"too large": func(f *fixture) { f.setSavedPayload(make([]byte, MaxPayloadSize+1)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			breakSave(f)
			saved := f.startVM()
			f.startSave(saved)
			f.requireCalls(saved.pid, "PrepareTransfer", "Save")
			f.finishSave(saved)
			restored := f.startRestore()
			restored.requireFailure("dbus-vmstate")
			f.requireCalls(restored.pid, "PrepareTransfer", "Disconnect")
		})
	}
}

func TestRefusedLoadEndsOnlyTheDestination(t *testing.T) {
	f := newFixture(t)
	f.refuseMethod("Load")
	source, destination := f.startVM(), f.startVM("-incoming", "defer")
	f.startMigration(source, destination)
	destination.requireFailure("the test refuses Load")
	f.requireCalls(source.pid, "PrepareTransfer", "Save")
	f.requireCalls(destination.pid, "PrepareTransfer", "Load", "Disconnect")
	source.waitForStatus("query-migrate", "failed")
	source.waitForStatus("query-status", "running")
}

func TestRefusedConnectionFailsTheStart(t *testing.T) {
	f := newFixture(t)
	f.refuseMethod("Connect")
	v := f.startQEMU("-object", FormatObject(f.path))
	v.requireFailure("failed to connect to DBus")
	f.requireCalls(v.pid, "Connect")
	f.stopDaemon()
	require.Empty(t, f.calls, "Disconnect followed a refusal")
}

func TestObjectIsAddedToARunningVM(t *testing.T) {
	f := newFixture(t)
	v := f.startQEMU()
	v.execute("qmp_capabilities", nil)
	v.runMonitorCommand("object_add " + FormatObject(f.path))
	f.requireCalls(v.pid, "Connect")
	v.runMonitorCommand("object_del " + helperID)
	v.runMonitorCommand("object_add " + FormatObject(f.path))
	f.requireCalls(v.pid, "Disconnect", "Connect")
	require.Len(t, f.store.ListNames(), 1)
	f.startSave(v)
	f.requireCalls(v.pid, "PrepareTransfer", "Save")
	f.finishSave(v)
	f.requireRestore()
}

func TestSaveOutlastsARestartAtEachStep(t *testing.T) {
	f := newFixture(t)
	v := f.startVM()
	restartAndBlock := func(finished, next string) {
		f.stopDaemon()
		f.setOverride(finished, nil)
		f.blockMethod(next)
		f.startDaemon()
	}
	restartAndBlock("", "Connect")
	f.requireCalls(v.pid, "Connect")
	f.startSave(v)
	restartAndBlock("Connect", "PrepareTransfer")
	f.requireCalls(v.pid, "Connect", "PrepareTransfer")
	restartAndBlock("PrepareTransfer", "Save")
	f.requireCalls(v.pid, "Connect", "PrepareTransfer", "Save")
	restartAndBlock("Save", "Load")
	f.requireCalls(v.pid, "Connect", "Save")
	f.finishSave(v)

	restored := f.startRestore()
	f.requireCalls(restored.pid, "PrepareTransfer", "Load")
	restartAndBlock("Load", "")
	f.requireCalls(restored.pid, "Connect", "Load")
	restored.waitForStatus("query-status", "running")
	f.requirePayloadLoaded()
}

func TestExitOfQEMUInterruptsItsCall(t *testing.T) {
	f := newFixture(t)
	cause := make(chan error, 1)
	f.setOverride("PrepareTransfer", func(ctx context.Context) error {
		<-ctx.Done()
		cause <- ctx.Err()
		return ctx.Err()
	})
	v := f.startVM()
	f.startSave(v)
	f.requireCalls(v.pid, "PrepareTransfer")
	require.NoError(t, v.command.Process.Kill())
	f.requireCalls(v.pid, "Disconnect")
	require.ErrorIs(t, <-cause, context.Canceled)
	require.Empty(t, f.store.ListNames())
}
