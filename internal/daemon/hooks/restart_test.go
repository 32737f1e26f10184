package hooks

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

const logRoleUntilRelease = `echo start $TWINDISK_TERM >>log; [ $TWINDISK_TERM != 1 ] || ` + waitForRelease + `; echo end $TWINDISK_TERM >>log`

// startNextRunner returns the Runner of the node's next daemon. If f is not closed, its hooks are those that a crash has left.
func (f fixture) startNextRunner() fixture {
	next := NewRunner(f.config, slog.New(slog.DiscardHandler))
	next.OpenReportQueue(f.files)
	f.t.Cleanup(next.Close)
	return fixture{next, f.t}
}

func TestNextDemotionKillsOrphanedPromotion(t *testing.T) {
	f := newFixture(t, logRoleUntilRelease)
	f.config.HookRetries = 0
	f.NotifyPromoted(1, OffState{})
	f.waitForLog("start 1\n")
	f.waitForRoleRecord()
	f.startNextRunner().NotifyDemoted(2)
	f.waitForLog("start 1\nstart 2\nend 2\n")
	f.release()
	f.wait.Wait()
	require.Equal(t, "start 1\nstart 2\nend 2\n", f.readFile("log"))
}

func (f fixture) waitForRoleRecord() {
	require.Eventually(f.t, func() bool { return f.readFile(roleRecordName) != "" }, time.Minute, time.Millisecond)
}

func TestNextPromotionWaitsForOrphanedHook(t *testing.T) {
	for _, startOrphan := range []func(fixture){func(f fixture) { f.NotifyDemoted(1) }, func(f fixture) { f.NotifyPromoted(1, OffState{}) }} {
		f := newFixture(t, logRoleUntilRelease)
		f.config.HookRetries = 0
		startOrphan(f)
		f.waitForLog("start 1\n")
		f.waitForRoleRecord()
		f.startNextRunner().NotifyPromoted(2, OffState{})
		time.Sleep(3 * lockPollInterval)
		f.release()
		f.waitForLog("start 1\nend 1\nstart 2\nend 2\n")
	}
}

func TestNextDaemonKillsOrphanedDemotionAfterItsTimeout(t *testing.T) {
	f := newFixture(t, logRoleUntilRelease)
	f.config.HookRetries, f.config.HookTimeout = 0, time.Hour
	f.NotifyDemoted(1)
	f.waitForLog("start 1\n")
	f.waitForRoleRecord()
	settings := *f.config
	settings.HookTimeout = 50 * time.Millisecond
	t.Cleanup(NewRunner(&settings, slog.New(slog.DiscardHandler)).Close)
	require.Eventually(t, func() bool { return len(f.ListFailures()) > 0 }, time.Minute, time.Millisecond)
	require.Equal(t, []string{"on_demote failed: signal: killed"}, f.ListFailures())
}

func TestCloseLetsDemotionFinishItsAttempt(t *testing.T) {
	f := newFixture(t, logRoleUntilRelease)
	f.NotifyDemoted(1)
	f.waitForLog("start 1\n")
	time.AfterFunc(200*time.Millisecond, f.release)
	f.Close()
	require.Equal(t, "start 1\nend 1\n", f.readFile("log"))
}

func TestCancelledPromotionIsNotRetried(t *testing.T) {
	f := newFixture(t, logRoleUntilRelease)
	f.NotifyPromoted(1, OffState{})
	f.waitForLog("start 1\n")
	require.NoError(t, f.CancelPromotion(t.Context()))
	f.release()
	f.wait.Wait()
	require.Equal(t, "start 1\n", f.readFile("log"))
}

func TestUndeliveredReportsOutlastRestart(t *testing.T) {
	f := newFixture(t, `grep -o 'vm0.' >>log; `+waitForRelease)
	f.NotifyDivergences(divergence.Report{Volume: "vm00"})
	f.waitForLog("vm00\n")
	f.NotifyDivergences(divergence.Report{Volume: "vm01"})
	f.Close()
	f.release()
	for range 2 {
		next := f.startNextRunner()
		next.NotifyDivergences()
		next.wait.Wait()
		next.Close()
		require.Equal(t, "vm00\nvm00\nvm01\n", f.readFile("log"))
	}
}

func TestReportsOutlastCrashOnFullFileSystem(t *testing.T) {
	f := newFixture(t, waitForRelease)
	directory := f.config.DataDirectory
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=4m"); err != nil {
		t.Skipf("cannot mount a small file system: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	require.NoError(t, f.files.(*store.Disk).PrepareMetadataDirectory(directory))
	f.NotifyDivergences()
	require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 4<<20), 0o600), unix.ENOSPC)

	reports := []divergence.Report{{Volume: "vm00"}, {Volume: "vm01"}}
	for _, report := range reports {
		f.NotifyDivergences(report)
	}
	require.Equal(t, reports, f.startNextRunner().pendingReports.Divergences)
}

func TestPeerLearnsOfFailedDivergenceHook(t *testing.T) {
	f := newFixture(t, `false`)
	f.config.HookRetries = 0
	f.NotifyDivergences(divergence.Report{Volume: "vm00"})
	f.wait.Wait()
	require.Equal(t, []string{"on_divergence failed: exit status 1"}, f.DescribeHost().HookFailures)
}
