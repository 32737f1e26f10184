package operations_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

// A network manager removes the address of a direct cable while the other server is off. The node only binds these addresses.
func TestSoleNodeStartsWithoutItsAddresses(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, 1<<20)
	p.StopNodes(syscall.SIGTERM, pairtest.B)
	data := pairtest.GenerateData(1, 4096)
	p.WriteVolume(pairtest.A, "vm00", 0, data)
	p.KillNodes(pairtest.A)
	settings := p.LoadConfig(pairtest.A)
	settings.ListenAddress, settings.MetricsAddress = "192.0.2.10:7420", "192.0.2.10:9420"
	require.NoError(t, config.Save(p.GetPath(pairtest.A, "node.toml"), settings))

	p.StartNodes(pairtest.A)
	p.AwaitDegraded(pairtest.A)
	p.RequireContent(pairtest.A, "vm00", 0, data)
	p.RequireRefusal(pairtest.A, "listen_address 192.0.2.10:7420", "node", "--check")
}
