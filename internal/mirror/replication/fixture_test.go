package replication

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/replica"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/test/simulation/world"
)

const testBlockCount = 16

var (
	testPaths    = replica.Paths{Image: "/image", MetadataPrefix: "/volume"}
	testBlocks   = rangeset.Range{First: 1, Count: 1}
	testEraStart = writelog.Position(0).GetNextEra()
)

// fixture is an empty volume of node a on a simulated host, at position testEraStart and without a link.
type fixture struct {
	*world.World
	t       *testing.T
	host    *world.Host
	volume  *Volume
	reports []divergence.Report
}

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{World: world.New(1, world.DefaultConfig()), t: t}
	f.host = f.Hosts[0]
	process := f.host.StartProcess()
	scheduler := task.NewScheduler(process.NewExecutor())
	t.Cleanup(scheduler.Abandon)
	options := &replica.Options{
		Files: process.FileSystem(), Volatile: process.VolatileStore(), Checksums: checksum.NewCache(1 << 20),
		Logger: slog.Default(), DiskID: "disk", GroupLog: writelog.NewGroup(scheduler),
	}
	pool, err := bufferpool.New(64 << 20)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, pool.Close()) })
	shared := &Shared{
		Self: block.NodeA, Replicas: options, Pool: pool, Logger: slog.Default(),
		WallClock:    func() time.Time { return time.Unix(1, 0) },
		OnDivergence: func(reports []divergence.Report) { f.reports = append(f.reports, reports...) },
	}
	f.volume = New(shared, scheduler, rand.New(rand.NewPCG(1, 0)), 1, "volume", testPaths)
	r := f.volume.Replica
	require.NoError(t, f.run(func(t *task.Task) error {
		if _, err := r.OpenFiles(t, true); err != nil {
			return err
		}
		if err := options.GroupLog.Open(t, options.Files, "/group", options.DiskID, shared.WallClock()); err != nil {
			return err
		}
		options.GroupLog.Start(t)
		if err := r.Create(t, testBlockCount*block.Size, replica.Zeroed, 0); err != nil {
			return err
		}
		return r.JoinPeer(t, replica.Summary{}, testEraStart)
	}))
	return f
}

// run advances the world until body has returned.
func (f *fixture) run(body func(t *task.Task) error) (err error) {
	isDone := false
	f.volume.Post(func() { f.volume.Go(func(t *task.Task) { err, isDone = body(t), true }) })
	require.True(f.t, f.RunUntil(time.Minute, func() bool { return isDone }), "the task did not return")
	return err
}
