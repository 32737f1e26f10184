package e2e_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

func TestDifferentSettingsAreReported(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Configure: func(settings *config.Node) {
		if settings.Node == pairtest.B {
			settings.DegradedWrites = config.RefuseDegradedWrites
		}
	}})
	// A rolling change of the configuration depends on the exit status of --check.
	require.Regexp(t, `Warning: +degraded_writes is "allow" on this node and "refuse" on node b`, p.a.runCommand("status", "--check"))
	p.RestartNodes(syscall.SIGTERM, p.b.id)
	for _, n := range p.getNodes() {
		require.Len(t, n.getStatus().Warnings, 1)
	}
	require.Equal(t, 1, strings.Count(p.a.readLog(), "key=degraded_writes value=allow peer_value=refuse"))

	path := p.GetPath(p.b.id, "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(pairtest.ReadText(path), `"refuse"`, `"allow"`)), 0o600))
	p.RestartNodes(syscall.SIGTERM, p.b.id)
	for _, n := range p.getNodes() {
		require.Empty(t, n.getStatus().Warnings)
	}
}
