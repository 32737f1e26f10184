// Package forwarding_test checks with real processes that clients carry on when the role leaves their node.
package forwarding_test

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/guest"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
	"twindisk/test/program"
)

const (
	nodeA, nodeB = pairtest.A, pairtest.B
	volumeSize   = 16 << 20
)

var protocols = []client.Protocol{client.VhostUser, client.NBD}

func TestMain(m *testing.M) { pairtest.RunTests(m, program.PowerLoss) }

type fixture struct {
	*pairtest.Pair
	t *testing.T
}

// startFixture returns a pair without hooks, in which neither node takes over from a silent one.
func startFixture(t *testing.T, volumeCount int, configure ...func(*config.Node)) fixture {
	t.Parallel()
	configure = append([]func(*config.Node){pairtest.DelayTakeover}, configure...)
	return fixture{pairtest.Start(t, volumeCount, volumeSize, configure...), t}
}

// moveRole makes node the primary, and moves no client.
func (f fixture) moveRole(node block.NodeID) {
	f.t.Helper()
	require.Equal(f.t, node.Peer(), f.AwaitInSync())
	f.RunCommand(node, 0, "switchover", "--role-only")
	require.Equal(f.t, node, f.AwaitInSync())
}

// startGuests runs checked guests on the first volumes of node a, and waits for their first writes.
func (f fixture) startGuests(volumeCount int, protocol client.Protocol, flags ...string) *pairtest.Load {
	flags = append([]string{"--protocol", string(protocol), "--rate", "400", "--stall-timeout", "3m"}, flags...)
	load := f.StartGuests(nodeA, volumeCount, flags...)
	load.WaitForSeconds(1)
	return load
}

// finishGuests requires that no guest has seen an error, a wrong byte or a restart.
func (f fixture) finishGuests(load *pairtest.Load) guest.Result {
	f.t.Helper()
	load.WaitForSeconds(1)
	result := load.Finish()
	require.Zero(f.t, result.Errors+result.Mismatches+result.Restarts)
	return result
}

func (f fixture) openDisk(target client.Target, options client.Options) *client.Disk {
	f.t.Helper()
	disk, err := client.Open(target, options)
	require.NoError(f.t, err)
	f.t.Cleanup(disk.Close)
	return disk
}

func (f fixture) getTarget(node block.NodeID, protocol client.Protocol, volume string) client.Target {
	return client.NodeTarget(protocol, f.GetPath(node, ""), volume)
}

// attachVolume returns the export of a new URI on node.
func (f fixture) attachVolume(node block.NodeID, volume string) client.Target {
	var result struct{ URI string }
	require.NoError(f.t, json.Unmarshal(f.RunCommand(node, 0, "volume", "attach", volume, "--json"), &result))
	parsed, err := url.Parse(result.URI)
	require.NoError(f.t, err)
	return f.getTarget(node, client.NBD, strings.TrimPrefix(parsed.Path, "/"))
}

func (f fixture) writeData(disk *client.Disk, seed uint64) []byte {
	f.t.Helper()
	data := pairtest.GenerateData(seed, 300<<10)
	require.NoError(f.t, disk.Write(f.t.Context(), 512, data))
	return data
}
