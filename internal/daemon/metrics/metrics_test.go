package metrics

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
	"twindisk/internal/serve/throttle"
)

const monitoringDirectory = "../../../packaging/monitoring/"

// nullDevice completes nothing: the tests play the front end.
type nullDevice struct{}

func (nullDevice) Size() int64               { return block.Size }
func (nullDevice) Admit(*block.Request) bool { return true }
func (nullDevice) Submit(*block.Request)     {}
func (nullDevice) Release(*block.Request)    {}

func runRequest(device block.Device, request *block.Request) {
	device.Admit(request)
	device.Submit(request)
	device.Release(request)
}

func startLoop(t testing.TB) *eventloop.Loop {
	group, err := eventloop.NewGroup()
	require.NoError(t, err)
	t.Cleanup(group.Close)
	return group.NewLoop()
}

func addMeter(recorder *Recorder, volumeName string, loop *eventloop.Loop) *Meter {
	return recorder.AddMeter(volumeName, loop, throttle.NewDevice(nullDevice{}, loop))
}

func startServer(t *testing.T, cfg *config.Node, recorder *Recorder) *Server {
	status := admin.Status{Role: admin.Primary, State: admin.Degraded, DirtyBytes: 8192, Verify: admin.VerifyStatus{OldestUncompared: time.Now()}}
	status.Certificates = []admin.Certificate{{Name: "node a", Error: "no such file"}, {Name: "witness w:1", ExpiresAt: time.Unix(1234, 0)}}
	server, err := Listen(cfg, Sources{
		GetStatus:        func(context.Context) (admin.Status, error) { return status, nil },
		ListHookFailures: func() []string { return nil },
		Recorder:         recorder,
	}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server
}

func fetchText(tlsConfig *tls.Config, url string) (string, error) {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	response, err := client.Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return string(text), err
}

func scrape(t *testing.T, recorder *Recorder) string {
	server := startServer(t, &config.Node{Pair: "p", MetricsAddress: "127.0.0.1:0"}, recorder)
	text, err := fetchText(nil, "http://"+server.Addr().String()+"/metrics")
	require.NoError(t, err)
	return text
}

func runPromtool(t *testing.T, input string, arguments ...string) {
	command := exec.Command("promtool", arguments...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "`make test` installs promtool:\n%s", output)
}

func TestScrapeShowsStatusAndRequests(t *testing.T) {
	recorder, loop := new(Recorder), startLoop(t)
	device, removed, request := addMeter(recorder, "vm00", loop), addMeter(recorder, "vm01", loop), &block.Request{Op: block.OpWrite, Length: 4096}
	loop.Call(func() {
		device.Admit(request)
		device.Submit(request)
	})
	time.Sleep(3 * time.Millisecond)
	loop.Call(func() {
		device.Release(request)
		device.Admit(request)
		device.Release(request) // Never submitted, so not counted.
		device.Admit(request)
		device.device.SetLimits(admin.Limits{IOPS: 100, BurstSeconds: 1})
		runRequest(removed, &block.Request{Op: block.OpRead, Length: 512, Err: block.ErrIO})
	})
	recorder.RemoveMeter(removed)

	text := scrape(t, recorder)
	for _, line := range []string{
		`state{node="a",pair="p",state="degraded"} 1`,
		`state{node="a",pair="p",state="in-sync"} 0`,
		`certificate_expiry_timestamp_seconds{certificate="node a",node="a",pair="p"} 0`,
		`certificate_expiry_timestamp_seconds{certificate="witness w:1",node="a",pair="p"} 1234`,
		`dirty_bytes{node="a",pair="p"} 8192`,
		`request_duration_seconds_bucket{node="a",operation="write",pair="p",le="0.002048"} 0`,
		`request_duration_seconds_count{node="a",operation="write",pair="p"} 1`,
		`request_bytes_total{node="a",operation="write",pair="p"} 4096`,
		`request_errors_total{node="a",operation="read",pair="p"} 1`,
		`volume_requests_total{node="a",operation="write",pair="p",volume="vm00"} 1`,
		`volume_request_bytes_total{node="a",operation="write",pair="p",volume="vm00"} 4096`,
		`volume_requests_in_flight{node="a",pair="p",volume="vm00"} 1`,
		`volume_limit_requests_per_second{node="a",pair="p",volume="vm00"} 100`,
	} {
		require.Contains(t, text, "twindisk_"+line+"\n")
	}
	require.NotContains(t, text, "vm01")
	runPromtool(t, text, "check", "metrics")
}

func TestScrapeEvictsIdleConnection(t *testing.T) {
	address := startServer(t, &config.Node{Pair: "p", MetricsAddress: "127.0.0.1:0"}, new(Recorder)).Addr().String()
	var idleConnections []net.Conn
	for range maxConnections {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer connection.Close()
		idleConnections = append(idleConnections, connection)
	}
	_, err := fetchText(nil, "http://"+address+"/metrics")
	require.NoError(t, err)

	// The scrape has displaced the oldest connection, and has not waited for the others' timeout.
	_, err = idleConnections[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	newest := idleConnections[maxConnections-1]
	require.NoError(t, newest.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
	_, err = newest.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestRulesAndDashboardUseExportedMetrics(t *testing.T) {
	recorder := new(Recorder)
	addMeter(recorder, "vm00", startLoop(t))
	text := scrape(t, recorder)
	for _, file := range []string{"alerts.yml", "dashboard.json"} {
		content, err := os.ReadFile(monitoringDirectory + file)
		require.NoError(t, err)
		names := regexp.MustCompile(`twindisk_\w+`).FindAllString(string(content), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			require.Contains(t, text, "\n"+name+"{", file)
		}
	}
}

func TestAlertRules(t *testing.T) {
	runPromtool(t, "", "test", "rules", monitoringDirectory+"alerts_test.yml", monitoringDirectory+"alerts_long_test.yml")
}

func TestDashboardCountsSilentPairAsUnableToFailOver(t *testing.T) {
	content, err := os.ReadFile(monitoringDirectory + "dashboard.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	require.NoError(t, json.Unmarshal(content, &dashboard))
	panel := dashboard.Panels[0]
	require.Equal(t, "Pairs that cannot fail over", panel.Title)
	path := filepath.Join(t.TempDir(), "dashboard_test.yml")
	require.NoError(t, os.WriteFile(path, []byte(`tests:
  - interval: 1m
    input_series:
      - { series: 'twindisk_status_available{pair="healthy"}', values: '1x20' }
      - { series: 'twindisk_can_fail_over{pair="healthy"}', values: '1x20' }
      - { series: 'twindisk_status_available{pair="degraded"}', values: '1x20' }
      - { series: 'twindisk_can_fail_over{pair="degraded"}', values: '0x20' }
      - { series: 'twindisk_status_available{pair="silent"}', values: '1x3 stale' }
      - { series: 'twindisk_can_fail_over{pair="silent"}', values: '1x3 stale' }
    promql_expr_test:
      - expr: '`+strings.ReplaceAll(panel.Targets[0].Expr, "$pair", ".+")+`'
        eval_time: 20m
        exp_samples: [{ labels: '{}', value: 2 }]
`), 0o600))
	runPromtool(t, "", "test", "rules", path)
}

func TestOtherAddressesRequireAClientCertificate(t *testing.T) {
	directory := t.TempDir()
	authority, err := pki.CreateAuthority(directory)
	require.NoError(t, err)
	cfg := &config.Node{Pair: "p", MetricsAddress: ":0", TLS: pki.NewFiles(t.TempDir(), "node")}
	require.NoError(t, authority.Issue(cfg.TLS, pki.NewNodeIdentity("p", cfg.Node), time.Hour))
	scraper := pki.NewFiles(t.TempDir(), "metrics")
	require.NoError(t, authority.Issue(scraper, pki.Identity{CommonName: pki.MetricsCommonName}, time.Hour))
	keyPair, err := tls.LoadX509KeyPair(scraper.Certificate, scraper.Key)
	require.NoError(t, err)
	_, port, err := net.SplitHostPort(startServer(t, cfg, new(Recorder)).Addr().String())
	require.NoError(t, err)
	url := "https://127.0.0.1:" + port + "/metrics"

	_, err = fetchText(&tls.Config{InsecureSkipVerify: true}, url)
	require.Error(t, err)
	text, err := fetchText(&tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{keyPair}}, url)
	require.NoError(t, err)
	require.Regexp(t, `twindisk_certificate_expiry_timestamp_seconds\{.*\} [1-9]`, text)
}

func TestBlockedLoopDoesNotBlockStatistics(t *testing.T) {
	recorder, loop, unblock := new(Recorder), startLoop(t), make(chan struct{})
	defer close(unblock)
	addMeter(recorder, "vm00", loop)
	loop.Post(func() { <-unblock })
	volumes, _ := recorder.ReadStatistics()
	require.Len(t, volumes, 1)
}

func TestRatesCoverTheTimeBetweenSamples(t *testing.T) {
	start := admin.VolumeStatistics{Name: "vm00", StartedAt: time.Second, SampledAt: 3 * time.Second, ThrottledTime: time.Second}
	start.Operations[block.OpWrite] = admin.RequestCounters{Bytes: 4096, LatencySum: 1, Buckets: [admin.LatencyBucketCount]uint64{0: 1}}
	end := start
	end.SampledAt, end.ThrottledTime = 5*time.Second, 1500*time.Millisecond
	end.Operations[block.OpWrite].Add(&admin.RequestCounters{Bytes: 100 * 4096, LatencySum: 1e9, Buckets: [admin.LatencyBucketCount]uint64{6: 98, 15: 2}})
	rates := ComputeRates([]admin.VolumeStatistics{start}, []admin.VolumeStatistics{end})[0]
	require.InDelta(t, 0.393216, rates.Write.P99LatencySeconds, 1e-9, "the middle of the bucket from 262 to 524 ms")
	expected := OperationRates{RequestsPerSecond: 50, BytesPerSecond: 50 * 4096, MeanLatencySeconds: 0.01, P99LatencySeconds: rates.Write.P99LatencySeconds}
	require.Equal(t, VolumeRates{Name: "vm00", Write: expected, Total: expected, QueueDepth: 0.5, ThrottledFraction: 0.25}, rates)

	end.StartedAt = 4 * time.Second // The counters have restarted.
	require.InDelta(t, 101, ComputeRates([]admin.VolumeStatistics{start}, []admin.VolumeStatistics{end})[0].Write.RequestsPerSecond, 1e-9)
}

func TestRecordingDoesNotAllocate(t *testing.T) {
	device, request := addMeter(new(Recorder), "vm00", startLoop(t)), &block.Request{Op: block.OpWrite}
	require.Zero(t, testing.AllocsPerRun(100, func() { runRequest(device, request) }))
}

func BenchmarkRequest(b *testing.B) {
	for name, device := range map[string]block.Device{"plain": nullDevice{}, "metered": addMeter(new(Recorder), "vm00", startLoop(b))} {
		b.Run(name, func(b *testing.B) {
			for request := (&block.Request{Op: block.OpWrite}); b.Loop(); {
				runRequest(device, request)
			}
		})
	}
}
