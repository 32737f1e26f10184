package e2e_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/cluster"
)

func TestCleanRestartFailsNoNBDRequest(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 2})
	guests := p.a.startLoad(2, "--protocol", "nbd", "--reconnect")
	for range 3 {
		p.a.stop(syscall.SIGTERM)
		p.a.start()
		p.waitForSync()
		guests.WaitForSeconds(1)
	}
	result := guests.Finish()
	require.Zero(t, result.Errors)
	require.Positive(t, result.Reconnects)
	p.requireIdenticalCopies()
}
