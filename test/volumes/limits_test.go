package volumes_test

import (
	"encoding/json"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/metrics"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
)

func getStatistics(t *testing.T, p *pairtest.Pair, node block.NodeID) []admin.VolumeStatistics {
	volumes, err := p.GetService(node).GetStatistics(t.Context())
	require.NoError(t, err)
	return volumes
}

func TestLimitsSurviveFailoverAndRestart(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 2, 1<<20)
	p.RunCommand(pairtest.A, 0, "volume", "set", "vm00", "--iops", "500", "--burst", "5s")
	require.Equal(t, "Limits of volume vm00: 500 IOPS, 20 MiB/s, burst 5s.\n", string(p.RunCommand(pairtest.A, 0, "volume", "set", "vm00", "--bandwidth", "20M")))
	for message, arguments := range map[string][]string{
		"iops must be 0":      {"vm00", "--iops", "-1"},
		"bandwidth must be 0": {"vm00", "--bandwidth", "100"},
		"burst must be from":  {"vm00", "--burst", "0"},
		"burst requires":      {"vm01", "--burst", "1s"},
		"does not exist":      {"vm02", "--iops", "10"},
		"is required":         {"vm00"},
	} {
		p.RequireRefusal(pairtest.A, message, append([]string{"volume", "set"}, arguments...)...)
	}
	p.RequireRefusal(pairtest.B, "node b is the secondary", "volume", "set", "vm00", "--iops", "10")

	p.KillNodes(pairtest.A)
	p.AwaitDegraded(pairtest.B)
	require.Equal(t, admin.Limits{IOPS: 500, Bandwidth: 20 << 20, BurstSeconds: 5}, getStatistics(t, p, pairtest.B)[0].Limits)
	p.RunCommand(pairtest.B, 0, "volume", "set", "vm00", "--iops", "0") // Node a misses this change.
	p.StartNodes(pairtest.A)
	p.MakePrimary(pairtest.A)
	expected := admin.Limits{Bandwidth: 20 << 20, BurstSeconds: 5}
	require.Equal(t, expected, getStatistics(t, p, pairtest.A)[0].Limits)

	primary := p.RestartNodes(syscall.SIGKILL, pairtest.Nodes...)
	volumes := getStatistics(t, p, primary)
	require.Equal(t, expected, volumes[0].Limits)
	require.Zero(t, volumes[1].Limits)
	require.Contains(t, string(p.RunCommand(primary.Peer(), 0, "volume", "list")), "20 MiB/s, burst 5s")
	p.WaitUntil("the secondary applies the limits to its own clients", func() bool {
		return strings.Contains(string(p.RunCommand(primary.Peer(), 0, "top", "--interval", "100ms")), "20 MiB/s, burst 5s")
	})
}

func TestLimitAppliesToAttachedGuest(t *testing.T) {
	t.Parallel()
	for _, protocol := range []client.Protocol{client.VhostUser, client.NBD} {
		t.Run(string(protocol), func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, 2, 1<<20)
			disk, err := client.Open(client.NodeTarget(protocol, p.GetPath(pairtest.A, ""), "vm01"), client.Options{})
			require.NoError(t, err)
			defer disk.Close()
			p.RunCommand(pairtest.A, 0, "volume", "set", "vm01", "--iops", "10")
			const requestCount = 2000 // They would take 200 s.
			results, data := make(chan error, requestCount), pairtest.GenerateData(1, block.Size)
			for range requestCount {
				disk.Submit(&client.Request{Op: client.OpWrite, Data: data, OnDone: func(request *client.Request) { results <- request.Err }})
			}
			p.WaitUntil("top shows the throttled volume first", func() bool {
				var sample struct{ Volumes []metrics.VolumeRates }
				require.NoError(t, json.Unmarshal(p.RunCommand(pairtest.A, 0, "top", "--json", "--interval", "200ms"), &sample))
				first := sample.Volumes[0]
				return first.Name == "vm01" && first.ThrottledFraction > 0.5 && first.Write.RequestsPerSecond > 0
			})
			require.Regexp(t, `vm01 .* 10 IOPS, burst 1s\n`, string(p.RunCommand(pairtest.A, 0, "top", "--interval", "100ms")))
			p.WriteVolume(pairtest.A, "vm00", 0, data)
			p.RunCommand(pairtest.A, 0, "status", "--check")
			require.Less(t, len(results), requestCount)

			p.RunCommand(pairtest.A, 0, "volume", "set", "vm01", "--iops", "0")
			p.WaitUntil("the writes complete", func() bool { return len(results) == requestCount })
			for range requestCount {
				require.NoError(t, <-results)
			}
			writes := getStatistics(t, p, pairtest.A)[1].Operations[block.OpWrite]
			require.EqualValues(t, requestCount, writes.CountRequests())
			require.EqualValues(t, requestCount*block.Size, writes.Bytes)
		})
	}
}
