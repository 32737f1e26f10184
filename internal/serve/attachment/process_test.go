package attachment

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startClient runs a process under the name of program, until exit is called.
func startClient(t *testing.T, program string) (client Client, exit func()) {
	sleepPath, err := exec.LookPath("sleep")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), program)
	require.NoError(t, os.Symlink(sleepPath, path))
	command := exec.Command(path, "600")
	require.NoError(t, command.Start())
	exit = func() { _, _ = command.Process.Kill(), command.Wait() }
	t.Cleanup(exit)
	require.Eventually(t, func() bool {
		arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", command.Process.Pid))
		return len(arguments) > 0
	}, time.Minute, time.Millisecond)
	return IdentifyClient(command.Process.Pid), exit
}

func TestIdentifyClient(t *testing.T) {
	for program, expected := range map[string][2]bool{
		"qemu-system-x86_64": {true, true}, "qemu-kvm": {true, true}, "kvm": {true, true}, "qemu-storage-daemon": {true, true},
		"qemu-io": {false, true}, "qemu-img": {false, true}, "fio": {}, "nbdcopy": {},
	} {
		client, exit := startClient(t, program)
		require.Equal(t, expected, [2]bool{client.IsHypervisor, client.Reconnects}, program)
		require.True(t, client.IsRunning())
		require.False(t, Process{PID: client.PID, StartTime: client.StartTime + 1}.IsRunning(), "a reused process ID")
		exit()
		require.False(t, client.IsRunning())
	}
}

func TestOnlyAHiddenProcessIsAssumedToBeAHypervisor(t *testing.T) {
	for process, expected := range map[Process]bool{{PID: 7}: true, {PID: 7, StartTime: 1}: false, {}: false} {
		client := Client{Process: process}
		client.AssumeHypervisor()
		require.Equal(t, expected, client.IsHypervisor)
	}
}

func TestFormatDriverIsRecognized(t *testing.T) {
	for argument, expected := range map[string]bool{
		`{"node-name":"libvirt-1-format","driver":"luks"}`: true, "qcow2,node-name=disk": true, "if=virtio,format=qcow2": true,
		`{"driver":"raw"}`: false, "guest=qcow2,debug-threads=on": false, "file=/srv/seed.qcow2,format=raw": false,
	} {
		require.Equal(t, expected, formatDriverPattern.MatchString(argument), argument)
	}
}
