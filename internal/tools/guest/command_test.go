package guest

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/guest/content"
	"twindisk/internal/tools/guest/workload"
	"twindisk/test/support/qemutest"
)

const (
	volumeCount = 3
	volumeSize  = 16 << 20
)

var protocols = []string{"vhost-user", "nbd"}

func TestMain(m *testing.M) {
	if os.Getenv(workerVariable) == "" {
		m.Run()
	} else if err := serveWorker(os.Stdin, os.Stdout); err != nil {
		os.Exit(2)
	}
}

// startGuest starts a small run, and returns a function that waits for its outcome.
func startGuest(t *testing.T, arguments ...string) func() (Result, error) {
	command, output, done := NewCommand(), &bytes.Buffer{}, make(chan error, 1)
	command.SetOut(output)
	command.SetErr(t.Output())
	command.SetArgs(append([]string{
		"--volumes=3", "--rate=1500", "--touched=6MiB", "--duration=500ms", "--warmup=0s", "--wait=sleep", "--threads=1", "--json", "--quiet",
		"--allow-torn-sectors", // QEMU's reads from the page cache are not atomic against its writes.
	}, arguments...))
	go func() { done <- command.ExecuteContext(t.Context()) }()
	return func() (result Result, err error) {
		if err = <-done; output.Len() > 0 {
			require.NoError(t, json.Unmarshal(output.Bytes(), &result))
		}
		return result, err
	}
}

func startDaemon(t *testing.T) (*qemutest.Daemon, []string) {
	images := qemutest.CreateImages(t, volumeCount, volumeSize)
	daemon := qemutest.NewDaemon(t, images)
	daemon.Start()
	return daemon, images
}

func readHistory(t *testing.T, path string) (events []historyEvent) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range bytes.Lines(data) {
		var event historyEvent
		require.NoError(t, json.Unmarshal(line, &event))
		events = append(events, event)
	}
	return events
}

// startRecordedGuest returns once the guests have had some hundred replies.
func startRecordedGuest(t *testing.T, arguments ...string) func() (Result, error) {
	path := filepath.Join(t.TempDir(), "history")
	wait := startGuest(t, append([]string{"--record", path, "--duration=3s"}, arguments...)...)
	waitForHistorySize(t, path, 2*historyBufferSize)
	return wait
}

// waitForHistorySize returns the size in bytes of the file at path, once that is at least minSize.
func waitForHistorySize(t *testing.T, path string, minSize int64) (size int64) {
	require.Eventually(t, func() bool {
		if info, err := os.Stat(path); err == nil {
			size = info.Size()
		}
		return size >= minSize
	}, time.Minute, 5*time.Millisecond)
	return size
}

func runForProtocols(t *testing.T, test func(t *testing.T, protocolFlag string)) {
	t.Parallel()
	for _, protocol := range protocols {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			test(t, "--protocol="+protocol)
		})
	}
}

func TestProfilesPassOnACorrectServer(t *testing.T) {
	runForProtocols(t, func(t *testing.T, protocolFlag string) {
		daemon, _ := startDaemon(t)
		for _, profile := range workload.Profiles {
			result, err := startGuest(t, protocolFlag, "--node-dir", daemon.Directory, "--profile", profile, "--prefill")()
			require.NoError(t, err, "%s: %v", profile, result.Problems)
			isAnyOf := func(profiles ...string) bool { return slices.Contains(profiles, profile) }
			expectedBytes := int64(6 << 20)
			if profile == "full" {
				expectedBytes = volumeCount * volumeSize
			}
			require.Equal(t, expectedBytes, result.ReadBackBytes, profile)
			require.Equal(t, !isAnyOf("saturate-read"), result.Write.Count > 0, profile)
			require.Equal(t, isAnyOf("peak", "full", "saturate-read"), result.Read.Count > 0, profile)
			require.Equal(t, isAnyOf("neighbor", "burst"), result.QuietWrite.Count > 0, profile)
			require.Equal(t, !isAnyOf("saturate", "saturate-read"), result.WriteFlush.Count > 0, profile)
			if profile == "burst" {
				require.Greater(t, result.Write.Count-result.QuietWrite.Count, int64(2000))
			}
		}
	})
}

func TestProcessesMergeResultsAndHistories(t *testing.T) {
	t.Parallel()
	daemon, _ := startDaemon(t)
	path := filepath.Join(t.TempDir(), "history")
	result, err := startGuest(t, "--socket", daemon.Directory+"/vhost/{volume}.sock", "--processes=3", "--record", path)()
	require.NoError(t, err)
	require.Len(t, result.Guests, volumeCount)
	eventCounts := map[string]int64{}
	for _, event := range readHistory(t, path) {
		eventCounts[event.Op+" "+event.Event]++
	}
	require.Positive(t, result.Write.Count)
	require.Equal(t, result.Write.Count, eventCounts["write request"])
	require.Equal(t, result.Write.Count, eventCounts["write reply"])
}

func TestMutationReachesTheServer(t *testing.T) {
	t.Parallel()
	for flag, expected := range map[string]bool{"--mutate=true": true, "--mutate=false": false} {
		daemon, images := startDaemon(t)
		_, err := startGuest(t, "--node-dir", daemon.Directory, "--profile=saturate", flag)()
		require.NoError(t, err)
		image, err := os.ReadFile(images[0])
		require.NoError(t, err)
		original := bytes.Clone(image)
		content.SetVersion(original, 0)
		require.Equal(t, expected, !bytes.Equal(image, original), flag)
	}
}

func TestLatencyCountsFromTheScheduledTime(t *testing.T) {
	t.Parallel()
	daemon, _ := startDaemon(t)
	// Only a stall that ends within the duration is measured, so that must outlast a slow restart.
	wait := startRecordedGuest(t, "--node-dir", daemon.Directory, "--reconnect", "--duration=10s")
	daemon.Kill()
	time.Sleep(time.Second)
	daemon.Start()
	result, err := wait()
	require.NoError(t, err, result.Problems)
	require.EqualValues(t, volumeCount, result.Reconnects)
	require.Zero(t, result.Restarts)
	require.Greater(t, result.LongestStallMs, 900.0)
	// A closed loop would have delayed only the few requests in flight.
	require.Greater(t, result.Write.P99, 500e3)
}

func TestLostServerIsAnError(t *testing.T) {
	runForProtocols(t, func(t *testing.T, protocolFlag string) {
		daemon, _ := startDaemon(t)
		wait := startRecordedGuest(t, protocolFlag, "--node-dir", daemon.Directory)
		daemon.Kill()
		result, err := wait()
		require.ErrorIs(t, err, ErrCheckFailed)
		require.EqualValues(t, volumeCount, result.Errors)
	})
}

func TestGuestsRestartOnTheOtherNode(t *testing.T) {
	for name, fault := range map[string]func(*qemutest.Daemon){"crash": (*qemutest.Daemon).Kill, "silence": (*qemutest.Daemon).Pause} {
		t.Run(name, func(t *testing.T) {
			runForProtocols(t, func(t *testing.T, protocolFlag string) {
				primary, images := startDaemon(t)
				secondary := qemutest.NewDaemon(t, images)
				wait := startRecordedGuest(t, protocolFlag, "--node-dir", primary.Directory, "--failover-dir", secondary.Directory)
				fault(primary)
				secondary.Start()
				result, err := wait()
				require.NoError(t, err, result.Problems)
				require.EqualValues(t, volumeCount, result.Restarts)
			})
		})
	}
}

func TestWritesMissingAfterFailoverAreMismatches(t *testing.T) {
	runForProtocols(t, func(t *testing.T, protocolFlag string) {
		primary, _ := startDaemon(t)
		empty, _ := startDaemon(t)
		wait := startRecordedGuest(t, protocolFlag, "--node-dir", primary.Directory, "--failover-dir", empty.Directory, "--profile=peak-4k", "--read-back=false")
		primary.Kill()
		result, err := wait()
		require.ErrorIs(t, err, ErrCheckFailed)
		require.Positive(t, result.Mismatches)
		require.Contains(t, result.Problems[0], "holds no data of this run")
	})
}

func TestBadFlagsAreRefused(t *testing.T) {
	for flag, expected := range map[string]string{
		"--profile=fast": `unknown profile "fast"`, "--protocol=iscsi": `unknown protocol "iscsi"`, "--block-size=1000": "block size 1000",
		"--processes=4": "--processes 4", "--server-pid=a=b": "--server-pid", "--socket=x": "exactly one", "--seed=2": "no such file",
	} {
		_, err := startGuest(t, "--node-dir", t.TempDir(), flag)()
		require.ErrorContains(t, err, expected)
	}
}
