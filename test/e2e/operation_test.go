package e2e_test

import (
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

func TestVolumeGrowsUnderLinuxGuest(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 1})
	vm := p.a.startVM("vm00", `
		for size in 80 96; do
			echo "waiting for size $size"
			until [ $(cat /sys/block/vda/size) = $((size * 2048)) ]; do sleep 0.1; done
			echo "size $size" | dd of=/dev/vda bs=1M seek=$((size - 1)) conv=fsync
		done`)
	vm.WaitForLine("waiting for size 80")
	p.a.runCommand("volume", "resize", "vm00", "--size", "80MiB")
	vm.WaitForLine("waiting for size 96")
	p.b.stop(syscall.SIGTERM)
	p.a.runCommand("volume", "resize", "vm00", "--size", "96MiB")
	vm.RequireSuccess()
	p.b.start()
	p.requireIdenticalCopies()
	image := pairtest.ReadText(p.b.settings.ImagePath("vm00"))
	require.Equal(t, 96*mib, len(image))
	require.Equal(t, "size 80 size 96", image[79*mib:][:7]+" "+image[95*mib:][:7])
}

func enableMetrics(t *testing.T) func(*config.Node) {
	return func(settings *config.Node) {
		addresses, err := cluster.ChooseAddresses(1)
		require.NoError(t, err)
		settings.MetricsAddress = addresses[0]
	}
}

func (n *node) scrapeMetrics() string {
	response, err := http.Get("http://" + n.settings.MetricsAddress + "/metrics")
	require.NoError(n.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(n.t, err)
	require.Equal(n.t, http.StatusOK, response.StatusCode, "%s", body)
	return string(body)
}

// getMetric returns the value of the first series of name whose labels contain label.
func (n *node) getMetric(name, label string) float64 {
	n.t.Helper()
	match := regexp.MustCompile(`(?m)^twindisk_` + name + `\{.*` + label + `.*\} (.*)$`).FindStringSubmatch(n.scrapeMetrics())
	require.NotNil(n.t, match, "no series of %s has label %q", name, label)
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(n.t, err)
	return value
}

func TestMetricsFollowSecondaryOutage(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 1, Configure: enableMetrics(t)})
	d := p.a.openNBD("vm00")
	d.writeAndFlush(0, pairtest.GenerateData(1, mib))
	check := exec.Command("promtool", "check", "metrics")
	check.Stdin = strings.NewReader(p.a.scrapeMetrics())
	output, err := check.CombinedOutput()
	require.NoError(t, err, "promtool failed, or is missing (run `make test`): %s", output)
	require.EqualValues(t, mib, p.a.getMetric("request_bytes_total", `operation="write"`))
	require.EqualValues(t, 1, p.a.getMetric("request_duration_seconds_count", `operation="flush"`))
	require.EqualValues(t, 1, p.a.getMetric("primary", `pair="pair0"`))
	require.EqualValues(t, 0, p.b.getMetric("primary", `node="b"`))
	require.EqualValues(t, 1, p.a.getMetric("can_fail_over", ""))

	p.b.stop(syscall.SIGKILL)
	d.writeAndFlush(8*mib, pairtest.GenerateData(2, 2*mib))
	require.EqualValues(t, 1, p.a.getMetric("state", `state="degraded"`))
	require.EqualValues(t, 0, p.a.getMetric("can_fail_over", ""))
	pairtest.WaitUntil(t, "dirty_bytes covers the write", func() bool { return p.a.getMetric("dirty_bytes", "") >= 2*mib })
	p.b.start()
	p.waitForSync()
	pairtest.WaitUntil(t, "dirty_bytes is 0", func() bool { return p.a.getMetric("dirty_bytes", "") == 0 })
}

func TestCertificatesAreRenewedUnderLoad(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 2, Configure: enableMetrics(t)})
	renew := func(validity string) time.Time {
		runCommand(t, p.Executable, "init", "renew", "--dir", p.Directory, "--validity", validity)
		expiry, err := pki.ReadExpiry(p.a.settings.TLS)
		require.NoError(t, err)
		require.EqualValues(t, expiry.Unix(), p.a.getMetric("certificate_expiry_timestamp_seconds", ""))
		return expiry
	}
	// Creating a volume makes both nodes load their certificates for a new connection.
	guests := p.a.startLoad(2)
	oldExpiry := renew("10s")
	p.a.runCommand("volume", "create", "before", "--size", "1MiB")
	renew("240h")
	time.Sleep(time.Until(oldExpiry.Add(time.Second)))
	p.a.runCommand("volume", "create", "after", "--size", "1MiB")
	require.Zero(t, guests.Finish().Reconnects)
	require.Zero(t, p.a.getStatus().Counters.Reconnects)
	p.b.stop(syscall.SIGTERM)
	p.b.start()
	p.requireIdenticalCopies()
}
