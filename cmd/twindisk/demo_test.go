package main

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/demo"
	"twindisk/test/program"
)

// newDemoProcess returns a demo command that must leave no file and no process behind.
func newDemoProcess(t *testing.T, executable string, arguments ...string) *exec.Cmd {
	directory, err := os.MkdirTemp("", "cli")
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, os.Remove(directory))
		paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
		require.NoError(t, err)
		for _, path := range paths {
			commandLine, _ := os.ReadFile(path) // The process may have ended.
			require.NotContains(t, string(commandLine), directory)
		}
	})
	command := exec.Command(executable, append([]string{"demo", "--dir", directory, "--rate=1000"}, arguments...)...)
	command.Dir, command.Stderr = "/", t.Output()
	return command
}

func TestPackagedDemo(t *testing.T) {
	root := t.TempDir()
	for _, name := range []string{"twindisk", "twindisk-guest"} {
		require.NoError(t, os.Rename(program.Build(t, name), filepath.Join(root, name)))
	}
	output, err := exec.Command("sh", "-c", `dpkg-deb -x "$(../../packaging/build-deb.sh 1.0 "$0" "$0")" "$0"`, root).CombinedOutput()
	require.NoError(t, err, "%s", output)
	executable := filepath.Join(root, "usr/bin/twindisk")

	t.Run("complete", func(t *testing.T) {
		output, err := newDemoProcess(t, executable, "--duration=2s", "--json").Output()
		require.NoError(t, err)
		var summary demo.Summary
		require.NoError(t, json.Unmarshal(output, &summary))
		require.True(t, summary.Load.Mutated)
		require.True(t, summary.Divergence.Repaired)
		require.Positive(t, summary.FailoverLoad.Restarts)
	})
	t.Run("interrupted", func(t *testing.T) {
		command := newDemoProcess(t, executable, "--duration=10m")
		stdout, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		isInterrupted := false
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			if !isInterrupted && strings.Contains(lines.Text(), "writes/s") {
				require.NoError(t, command.Process.Signal(os.Interrupt))
				isInterrupted = true
			}
		}
		require.EqualError(t, command.Wait(), "exit status 2")
		require.True(t, isInterrupted)
	})
}
