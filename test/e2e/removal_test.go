package e2e_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/provision"
	"twindisk/test/pairtest"
)

// Node b's own record still lists it as in sync. Only the witness's record excludes it.
func TestStaleNodeOfRemovedPairDoesNotServe(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 1})
	runFleetCommand := func(arguments ...string) string {
		return runCommand(t, p.Executable, append([]string{"fleet", "--config", provision.Fleet(p.Directory).OperatorConfigPath()}, arguments...)...)
	}
	p.b.stop(syscall.SIGTERM)
	data := pairtest.GenerateData(1, mib)
	p.WriteVolume(pairtest.A, "vm00", 0, data)
	p.a.stop(syscall.SIGTERM)

	runFleetCommand("remove", "pair0", "--force")
	require.Contains(t, runFleetCommand("status"), "0 of 0 pairs")
	p.b.start()
	p.WaitUntil("the witness refuses node b", func() bool {
		return strings.Contains(strings.Join(p.b.getStatus().Problems, "\n"), "the pair is removed")
	})
	status := p.b.getStatus()
	require.False(t, status.Serving)
	runFleetCommand("register", "pair0")
	p.WaitUntil("node b learns of its exclusion", func() bool { return p.b.getStatus().Term > status.Term })
	require.False(t, p.b.getStatus().Serving)

	p.a.start()
	p.RequireContent(p.AwaitInSync(), "vm00", 0, data)
	p.requireIdenticalCopies()
}
