// Package api_test operates real pairs through the control API over TLS.
package api_test

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/provision"
	"twindisk/test/pairtest"
)

const nodeA, nodeB = pairtest.A, pairtest.B

func TestMain(m *testing.M) {
	pairtest.RaiseParallelism(9)
	pairtest.RunTests(m)
}

// fixture is a cluster whose nodes have a control_address. Its Pair is pair0.
type fixture struct {
	*pairtest.Pair
	t *testing.T
}

// startFixture takes options without a directory.
func startFixture(t *testing.T, options cluster.Options, configure ...func(*config.Node)) fixture {
	options.HasControlAPI, options.VolumeSize = true, 16<<20
	options.Configure = func(node *config.Node) {
		pairtest.SetModerateTimeouts(node)
		for _, edit := range configure {
			edit(node)
		}
	}
	return fixture{pairtest.StartCluster(t, options), t}
}

// runProgram requires exitCode of twindisk, and returns its standard output and its standard error.
func (f fixture) runProgram(exitCode int, arguments ...string) (output, errorOutput string) {
	f.t.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(f.t.Context(), f.Executable, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	_ = command.Run() // The exit code has the outcome.
	require.Equal(f.t, exitCode, command.ProcessState.ExitCode(), "%q: %s%s", arguments, &stdout, &stderr)
	return stdout.String(), stderr.String()
}

// runAsOperator is runProgram with the operator's fleet.toml.
func (f fixture) runAsOperator(exitCode int, arguments ...string) (output, errorOutput string) {
	f.t.Helper()
	return f.runProgram(exitCode, append([]string{"--fleet", provision.Fleet(f.Directory).OperatorConfigPath()}, arguments...)...)
}

// createClient returns the directory of a new client.
func (f fixture) createClient(name, role string) string {
	f.runProgram(0, "init", "client", name, "--role", role, "--dir", f.Directory)
	return filepath.Join(f.Directory, "clients.d", name)
}

// awaitReports waits until the witness has a report of every node.
func (f fixture) awaitReports() {
	f.WaitUntil("fleet status is healthy", func() bool {
		return exec.Command(f.Executable, "fleet", "status", "--config", provision.Fleet(f.Directory).OperatorConfigPath()).Run() == nil
	})
}
