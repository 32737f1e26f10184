package chains_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

func TestRefusedBackups(t *testing.T) {
	f := startFixture(t, 1)
	f.RequireRefusal(nodeB, "run the command on node a", f.listCreateArguments()...)
	f.RequireRefusal(nodeA, `volume "../vm00" does not exist`, "backup", "create", f.directory, "../vm00")
	f.RequireRefusal(nodeA, "different volumes", "backup", "create", f.directory, "vm00", "vm00")
	f.RequireRefusal(nodeA, "no such file or directory", "backup", "create", f.directory+"/a/b", "vm00")
	f.RequireRefusal(nodeA, "no such backup", "backup", "verify", f.directory)

	running := f.startSlowBackup()
	f.RequireRefusal(nodeA, "another `backup create`", f.listCreateArguments()...)
	f.RequireRefusal(nodeA, "another `backup create`", "backup", "prune", f.directory, "--keep", "1")
	require.NoError(t, running.Process.Signal(syscall.SIGTERM))
	require.Equal(t, 2, running.AwaitExitCode())
	require.Empty(t, f.listBackups())
	f.requireNoLeftovers()
}

func TestBackupHoldsItsInstantWhileGuestsWrite(t *testing.T) {
	f := startFixture(t, 1)
	contents := f.copyContents()
	command := f.StartCommand(nodeA, f.listCreateArguments("--rate", "8M")...)
	f.WaitUntil("the snapshots exist or have existed", func() bool {
		_, err := os.Stat(filepath.Join(f.directory, "vm00"))
		return err == nil
	})
	f.changeVolumes()
	require.Zero(t, command.AwaitExitCode(), "%s", &command.ErrorOutput)
	require.Contains(t, command.ErrorOutput.String(), "copying vm00: 100% of")
	f.requireImages(f.listBackups()[0], contents)
	f.createBackup()
}

func TestFailedSnapshotFailsTheBackupWithItsReason(t *testing.T) {
	f := startFixture(t, 1)
	command := f.StartCommand(nodeA, f.listCreateArguments("--rate", "1M", "--space", "1M")...)
	f.WaitUntil("the snapshots exist", func() bool { return len(f.GetStatus(nodeA).Snapshots) > 0 })
	require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
	f.write("vm00", 0, pairtest.GenerateData(2, 8<<20))
	require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	require.Equal(t, 2, command.AwaitExitCode())
	require.Contains(t, command.ErrorOutput.String(), "--space")
	f.requireNoLeftovers()
}

// The storage acknowledges the writes of the first L2 table and of its data, and then loses one of them.
func TestBackupFailsIfItsFileDoesNotReadBack(t *testing.T) {
	f := startFixture(t, 1)
	f.RunCommand(nodeA, 0, "volume", "resize", "vm00", "--size", "1G")
	f.WriteVolume(nodeA, "vm00", 512<<20, pairtest.GenerateData(2, 16<<20))
	for _, offset := range []int64{3 << 16, 4 << 16} {
		command := f.StartCommand(nodeA, f.listCreateArguments("--rate", "8M")...)
		var file *os.File
		f.WaitUntil("the backup is past its first L2 table", func() bool {
			paths, _ := filepath.Glob(f.getImagePath("vm00", "*") + ".partial")
			info, err := os.Stat(strings.Join(paths, ""))
			if err == nil && info.Size() > 9<<20 {
				file, _ = os.OpenFile(paths[0], os.O_WRONLY, 0)
			}
			return file != nil
		})
		_, err := file.WriteAt(make([]byte, 1<<16), offset)
		require.NoError(t, errors.Join(err, file.Close()))
		require.Equal(t, 2, command.AwaitExitCode())
		require.Contains(t, command.ErrorOutput.String(), "does not read back as it was written")
		require.Empty(t, f.listBackups())
		f.requireNoLeftovers()
	}
}

// Each attempt has 64 KiB more space, so the target fills in each file's data and tables, and in the manifest.
func TestFullTarget(t *testing.T) {
	f := startFixture(t, 1)
	require.NoError(t, os.Mkdir(f.directory, 0o700))
	f.runTool("mount", "-t", "tmpfs", "-o", "size=9M,mode=700", "tmpfs", f.directory)
	t.Cleanup(func() { assert.NoError(t, exec.Command("umount", "--lazy", f.directory).Run()) })
	first := f.createBackup()
	f.write("vm00", 0, pairtest.GenerateData(2, 512<<10))
	var failureCount int
	for size := 9 << 10; ; size, failureCount = size+64, failureCount+1 {
		f.runTool("mount", "-o", fmt.Sprintf("remount,size=%dk", size), f.directory)
		command := f.StartCommand(nodeA, f.listCreateArguments()...)
		if command.AwaitExitCode() == 0 {
			break
		}
		require.Contains(t, command.ErrorOutput.String(), "no space left on device")
		require.Len(t, f.listBackups(), 1)
		f.requireNoLeftovers()
	}
	require.Greater(t, failureCount, 10)
	second := f.listBackups()[1]
	require.Equal(t, first.Time, second.Volumes[0].Chain[0].Time)
	f.requireImages(second, f.contents)
}

func TestChainContinuesInAMovedDirectory(t *testing.T) {
	f := startFixture(t, 1)
	f.createBackup()
	require.NoError(t, os.Rename(f.directory, f.directory+"moved"))
	f.directory += "moved"
	f.changeVolumes()
	require.Empty(t, f.createBackup().Volumes[0].FullReason)
	f.requireNoLeftovers()
}

func TestMissingFileOrLongChainStartsANewChain(t *testing.T) {
	f := startFixture(t, 1)
	require.NoError(t, os.Remove(f.getImagePath("vm01", f.createBackup().Time)))
	second := f.createBackup()
	require.Empty(t, second.Volumes[0].FullReason)
	require.Contains(t, second.Volumes[1].FullReason, "is missing")
	for range 29 {
		f.RunCommand(nodeA, 0, f.listCreateArguments()...)
	}
	require.Equal(t, "the chain has 30 increments", f.createBackup().Volumes[0].FullReason)
	f.createBackup()
	output := f.RunCommand(nodeB, 0, "backup", "prune", f.directory, "--keep", "2")
	require.Equal(t, "Deleted 31 backups.\n", string(output))
	f.RunCommand(nodeB, 0, "backup", "verify", f.directory)
}

// fakeVirsh logs its arguments and the number of snapshots. A freeze waits for the file "proceed".
const fakeVirsh = `#!/bin/sh
cd "$(dirname "$0")"
echo "$* $(%q volume snapshot list --config %q | grep -c @)" >>log
case $1 in
domfsfreeze) until [ -e proceed ]; do sleep 0.01; done
	[ "$3" != agentless ] || { echo "agent is not responding"; exit 1; } ;;
domfsthaw) [ "$3" = rebooted ] && echo "Thawed 0 filesystem(s)" || echo "Thawed 2 filesystem(s)" ;;
esac`

func TestFreeze(t *testing.T) {
	f, toolDirectory := startFixture(t, 1), t.TempDir()
	script := fmt.Sprintf(fakeVirsh, f.Executable, f.GetPath(nodeA, "node.toml"))
	require.NoError(t, os.WriteFile(toolDirectory+"/script", []byte(script), 0o600))
	f.runTool("install", toolDirectory+"/script", toolDirectory+"/virsh") // A parallel test's fork would cause ETXTBSY.
	newCommand := func(domain string) *exec.Cmd {
		require.NoError(t, os.RemoveAll(toolDirectory+"/log"))
		arguments := f.listCreateArguments("--freeze", domain, "--config", f.GetPath(nodeA, "node.toml"))
		command := exec.Command(f.Executable, arguments...)
		command.Env = append(os.Environ(), "PATH="+toolDirectory+":"+os.Getenv("PATH"))
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		return command
	}
	readLog := func() string { return pairtest.ReadText(toolDirectory + "/log") }

	killed := newCommand("web")
	require.NoError(t, killed.Start())
	f.WaitUntil("the guest is being frozen", func() bool { return readLog() != "" })
	require.NoError(t, syscall.Kill(-killed.Process.Pid, syscall.SIGKILL))
	require.Error(t, killed.Wait())
	require.NoError(t, os.WriteFile(toolDirectory+"/proceed", nil, 0o600))
	f.WaitUntil("the guest is thawed", func() bool { return strings.Contains(readLog(), "domfsthaw --domain web") })

	for index, test := range []struct{ domain, warning string }{
		{"-web $(id)", ""}, {"agentless", "agent is not responding"}, {"rebooted", "Thawed 0"},
	} {
		output, err := newCommand(test.domain).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), test.warning)
		require.Equal(t, test.warning != "", strings.Contains(string(output), "only crash-consistent"))
		require.Equal(t, test.warning == "", f.listBackups()[index].IsFrozen)
		require.Equal(t, fmt.Sprintf("domfsfreeze --domain %s 0\ndomfsthaw --domain %[1]s 2\n", test.domain), readLog())
	}
}
