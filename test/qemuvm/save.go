package qemuvm

import (
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// StartSave begins a live migration to the file at path, for Options.SavePath. The guest keeps running.
func (vm *VM) StartSave(path string) {
	vm.t.Helper()
	require.Empty(vm.t, vm.RunMonitorCommand(`migrate -d "exec:cat >'`+path+`'"`))
}

// FinishSave waits until the migration is complete, and ends QEMU.
func (vm *VM) FinishSave() {
	vm.t.Helper()
	for deadline := time.Now().Add(Timeout); ; time.Sleep(20 * time.Millisecond) {
		status := vm.RunMonitorCommand("info migrate")
		if strings.Contains(status, "completed") {
			break
		}
		require.NotContains(vm.t, status, "failed")
		require.True(vm.t, time.Now().Before(deadline), "the migration did not complete within %v: %s", Timeout, status)
	}
	require.NotContains(vm.t, strings.Join(vm.Lines(), "\n"), "I/O error")
	require.NoError(vm.t, vm.process.Kill())
	<-vm.exited // cat holds QEMU's output open until it has written the whole file.
}
