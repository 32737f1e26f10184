package hooks

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

const waitForRelease = `until [ -e release ]; do sleep 0.01; done`

type fixture struct {
	*Runner
	t *testing.T
}

// newFixture makes script, which runs in a temporary directory, all three hooks.
func newFixture(t *testing.T, script string) fixture {
	cfg := config.NewDefaultNode()
	cfg.Pair, cfg.RunDirectory, cfg.DataDirectory = "pair0", t.TempDir(), t.TempDir()
	hook := []string{"sh", "-c", `cd "$TWINDISK_RUN_DIRECTORY"; ` + script, "hook", "$(literal) *"}
	cfg.OnPromote, cfg.OnDemote, cfg.OnDivergence = hook, hook, hook
	runner := NewRunner(cfg, slog.New(slog.DiscardHandler))
	disk, err := store.NewDisk()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disk.Close()) })
	runner.OpenReportQueue(disk)
	t.Cleanup(runner.Close)
	return fixture{runner, t}
}

func (f fixture) readFile(name string) string {
	content, _ := os.ReadFile(filepath.Join(f.config.RunDirectory, name))
	return string(content)
}

func (f fixture) waitForLog(expected string) {
	require.EventuallyWithT(f.t, func(t *assert.CollectT) { assert.Equal(t, expected, f.readFile("log")) }, time.Minute, 5*time.Millisecond)
}

func (f fixture) release() {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.config.RunDirectory, "release"), nil, 0o600))
}

func TestHookGetsFactsAndLiteralArguments(t *testing.T) {
	f := newFixture(t, `echo "$TWINDISK_EVENT $TWINDISK_PAIR $TWINDISK_NODE $TWINDISK_TERM $1" >>log`)
	f.NotifyPromoted(7, OffState{})
	f.waitForLog("promote pair0 a 7 $(literal) *\n")
}

func TestFailureIsRetriedAndReported(t *testing.T) {
	f := newFixture(t, `echo run >>log; echo broken >&2; [ -e release ]`)
	f.config.HookRetries = 1
	f.NotifyPromoted(1, OffState{})
	f.wait.Wait()
	require.Equal(t, "run\nrun\n", f.readFile("log"))
	require.Equal(t, []string{`on_promote failed: exit status 1, with output "broken"`}, f.ListFailures())
	f.release()
	f.NotifyPromoted(2, OffState{})
	f.wait.Wait()
	require.Empty(t, f.ListFailures())
}

func TestTimeoutIsReported(t *testing.T) {
	f := newFixture(t, `sleep 600`)
	f.config.HookTimeout = 50 * time.Millisecond
	require.ErrorContains(t, f.StopGuests(1), "killed after hook_timeout")
}

func TestDemotionKillsThePromotionsProcessGroup(t *testing.T) {
	f := newFixture(t, `if [ $TWINDISK_EVENT = promote ]; then sleep 600 & echo $! >pid; fi; echo $TWINDISK_EVENT >>log; wait`)
	f.NotifyPromoted(1, OffState{})
	f.waitForLog("promote\n")
	f.NotifyDemoted(2)
	f.waitForLog("promote\ndemote\n")
	require.Eventually(t, func() bool {
		commandLine, _ := os.ReadFile("/proc/" + strings.TrimSpace(f.readFile("pid")) + "/cmdline")
		return len(commandLine) == 0
	}, time.Minute, 5*time.Millisecond)
	require.Empty(t, f.ListFailures())
}

func TestDemotionFinishesOneAttemptBeforeAPromotion(t *testing.T) {
	f := newFixture(t, `echo start $TWINDISK_TERM >>log; `+waitForRelease+`; echo end >>log; [ $TWINDISK_EVENT = promote ]`)
	f.NotifyDemoted(1)
	f.waitForLog("start 1\n")
	f.NotifyPromoted(2, OffState{})
	f.NotifyDemoted(3)
	f.NotifyPromoted(4, OffState{})
	f.release()
	f.wait.Wait()
	require.Equal(t, "start 1\nend\nstart 3\nend\nstart 4\nend\n", f.readFile("log"))
}

func TestDemotionInterruptsAPlannedStop(t *testing.T) {
	f := newFixture(t, `echo "planned=$TWINDISK_PLANNED" >>log; [ -z "$TWINDISK_PLANNED" ] || sleep 600`)
	result := make(chan error)
	go func() { result <- f.StopGuests(1) }()
	f.waitForLog("planned=1\n")
	f.NotifyDemoted(2)
	require.ErrorIs(t, <-result, errInterrupted)
	f.waitForLog("planned=1\nplanned=\n")
}

func TestReportQueueIsBounded(t *testing.T) {
	f := newFixture(t, `cat >input; echo run >>log; `+waitForRelease)
	f.NotifyDivergences(divergence.Report{Volume: "vm00"})
	f.waitForLog("run\n")
	require.Contains(t, f.readFile("input"), `"volume":"vm00"`)
	f.NotifyDivergences(make([]divergence.Report, maxQueuedReports+5)...)
	f.release()
	f.wait.Wait()
	var batch struct {
		Divergences  []divergence.Report
		DroppedCount int `json:"dropped_count"`
	}
	require.NoError(t, json.Unmarshal([]byte(f.readFile("input")), &batch))
	require.Len(t, batch.Divergences, maxQueuedReports)
	require.Equal(t, 5, batch.DroppedCount)
}
