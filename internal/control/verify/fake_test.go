package verify

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/scan"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
	"twindisk/test/support/peertest"
)

const (
	testPeriod       = 10 * time.Minute
	volumeBlockCount = 1 << 21
	testDirectory    = "metadata"
)

var errInjected = errors.New("injected I/O error")

// fakeVolume is both copies of a volume.
type fakeVolume struct {
	Volume
	// A scan stops with an error at a block in failing. It repairs those in damaged, and
	// reports those in unreadable and undecided. A repair's job repairs the undecided ones.
	failing, damaged, unreadable, undecided rangeset.Set
	// A scan passes the blocks in unsynced without a report.
	unsynced           rangeset.Set
	failureDelay       time.Duration
	isHung             bool
	isOfflineAfterScan bool
	// compared holds the blocks that a scan has compared.
	compared  rangeset.Set
	scanCount int
}

// fakeNode is a Node, and the Reporter and the Scheduler that use it.
type fakeNode struct {
	*peertest.Node
	*Reporter
	scheduler *Scheduler
	fixture   *fixture
	registry  peer.Registry
	added     []divergence.Report
}

// fixture is a connected pair with the volumes vm0, vm1 and vm2.
type fixture struct {
	*world.World
	t                  *testing.T
	primary, secondary *fakeNode
	volumes            []*fakeVolume
	isResyncing        bool
	storedCursorCount  int
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{World: world.New(1, world.DefaultConfig()), t: t}
	for index := range uint64(3) {
		f.volumes = append(f.volumes, &fakeVolume{Volume: Volume{ID: 10 + index, Name: fmt.Sprintf("vm%d", index), BlockCount: volumeBlockCount}})
	}
	f.primary, f.secondary = &fakeNode{fixture: f}, &fakeNode{fixture: f}
	f.primary.Node, f.secondary.Node = peertest.Connect(t, f.World, &f.primary.registry, &f.secondary.registry)
	f.primary.openReporter()
	f.secondary.openReporter()
	return f
}

func (f *fixture) getWallTime() time.Time { return time.Unix(1e9, 0).Add(f.Now()) }

func (n *fakeNode) getFiles() store.FileSystem { return n.Process.FileSystem() }

// openReporter replaces the node's Reporter and Scheduler, as a restart does.
func (n *fakeNode) openReporter() {
	f, logger := n.fixture, slog.New(slog.DiscardHandler)
	n.registry = peer.Registry{}
	n.Reporter = NewReporter(ReporterOptions{
		Files: n.getFiles(), Directory: testDirectory, GetConnection: n.Connection, Tasks: n.Scheduler, Registry: &n.registry,
		OnAdded: func(reports []divergence.Report) { n.added = append(n.added, reports...) }, Logger: logger, WallClock: f.getWallTime,
	})
	n.scheduler = NewScheduler(Options{
		Period: testPeriod, Node: n, Reporter: n.Reporter, Tasks: n.Scheduler, Registry: &n.registry,
		Logger: logger, Random: f.Random, WallClock: f.getWallTime,
	})
	var err error
	n.RunTask(f.t, func(t *task.Task) { err = n.Open(t) })
	require.NoError(f.t, err)
}

func (n *fakeNode) runOnLoop(body func()) { n.RunTask(n.fixture.t, func(*task.Task) { body() }) }

func (n *fakeNode) GetState() State {
	isPrimary, connection := n == n.fixture.primary, n.Connection()
	return State{IsPrimary: isPrimary, IsServing: isPrimary, IsInSync: connection.IsReady() && !n.fixture.isResyncing, Connection: connection}
}

func (n *fakeNode) ListVolumes() []Volume { return n.listVolumes(false) }

func (n *fakeNode) listVolumes(isOffline bool) (volumes []Volume) {
	for _, volume := range n.fixture.volumes {
		if isOffline == (volume.isOfflineAfterScan && volume.scanCount > 0) {
			volumes = append(volumes, volume.Volume)
		}
	}
	return volumes
}

func (n *fakeNode) ListOfflineVolumes() []Volume { return n.listVolumes(true) }

func (n *fakeNode) AwaitServing(*task.Task) error { return nil }

func (n *fakeNode) StoreCursor(*task.Task, *peer.Connection) { n.fixture.storedCursorCount++ }

func (n *fakeNode) ScanVolume(t *task.Task, c *peer.Connection, id uint64, spec scan.Spec, statistics *scan.Statistics) error {
	volume := n.fixture.volumes[slices.IndexFunc(n.fixture.volumes, func(candidate *fakeVolume) bool { return candidate.ID == id })]
	volume.scanCount++
	for t.Sleep(time.Millisecond); volume.isHung; {
		t.Sleep(time.Second)
	}
	if c != nil && c.Err() != nil {
		return c.Err()
	}
	blocks, err := spec.Blocks, error(nil)
	if failed := findRuns(&volume.failing, blocks); len(failed) > 0 {
		blocks, err = rangeset.Between(blocks.First, failed[0].First), errInjected
		t.Sleep(volume.failureDelay)
	}
	reports := volume.compareBlocks(blocks, spec, n.fixture.getWallTime())
	if !spec.Job.DryRun && len(reports) > 0 {
		n.AddReports(reports)
	}
	statistics.AddReports(reports)
	statistics.CoveredBytes.Add(blocks.Count * block.Size)
	if err == nil && volume.unsynced.Overlaps(blocks) {
		return &scan.UnsettledError{Blocks: volume.unsynced.Clone()}
	}
	return err
}

func (v *fakeVolume) compareBlocks(blocks rangeset.Range, spec scan.Spec, now time.Time) (reports []divergence.Report) {
	report := func(set *rangeset.Set, cause divergence.Cause, isRepairable bool) {
		for _, run := range findRuns(set, blocks) {
			isRepaired := isRepairable && !spec.Job.DryRun && !spec.Job.LocalOnly
			if reports = append(reports, makeReport(v.Name, run, cause, isRepaired, now)); isRepaired {
				set.Remove(run)
			}
		}
	}
	report(&v.damaged, divergence.ChecksumMismatch, true)
	report(&v.unreadable, divergence.NoGoodCopy, false)
	report(&v.undecided, divergence.Undecided, spec.Job.Chosen != nil)
	v.compared.Add(blocks)
	return reports
}

func findRuns(set *rangeset.Set, within rangeset.Range) (runs []rangeset.Range) {
	for position := within.First; position < within.End(); {
		run := set.FindRun(position, within.End()-position).Intersect(within)
		if run.Count == 0 {
			break
		}
		runs, position = append(runs, run), run.End()
	}
	return runs
}

func makeRange(first, count int64) rangeset.Range { return rangeset.Range{First: first, Count: count} }

func makeReport(volume string, blocks rangeset.Range, cause divergence.Cause, isRepaired bool, now time.Time) divergence.Report {
	return divergence.Report{Volume: volume, Offset: blocks.First * block.Size, Length: blocks.Count * block.Size, Cause: cause, Repaired: isRepaired, Time: now}
}

func formatReports(reports []divergence.Report) (lines []string) {
	for _, report := range reports {
		line := fmt.Sprintf("%s %d+%d %s", report.Volume, report.FirstBlock, report.BlockCount, report.Cause)
		if report.Repaired {
			line += " repaired"
		}
		lines = append(lines, line)
	}
	return lines
}

// requireReports compares both nodes' reports with expected, once the messages in flight have arrived.
func (f *fixture) requireReports(expected ...string) {
	f.t.Helper()
	f.RunFor(100 * time.Millisecond)
	require.Equal(f.t, expected, formatReports(f.primary.ListReports()))
	require.Equal(f.t, expected, formatReports(f.secondary.ListReports()))
}

func (f *fixture) startScheduler() { f.primary.runOnLoop(f.primary.scheduler.Start) }

func (n *fakeNode) runVerify(scope admin.Scope) (result admin.ScanResult, err error) {
	n.RunTask(n.fixture.t, func(t *task.Task) { result, err = n.scheduler.Run(t, scope, admin.Operation{}) })
	return result, err
}
