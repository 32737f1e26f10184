package replication

import (
	"errors"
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
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
	"twindisk/test/simulation/world"
)

const testBlockCount = 16

var (
	testPaths  = replica.Paths{Image: "/image", MetadataPrefix: "/volume"}
	testBlocks = rangeset.Range{First: 1, Count: 1}
)

// fixture is an empty volume of node a on a simulated host, without a link.
type fixture struct {
	*world.World
	t         *testing.T
	host      *world.Host
	scheduler *task.Scheduler
	volume    *Volume
	reports   []divergence.Report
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
	options := replica.Options{
		Files: process.FileSystem(), Checksums: checksum.NewCache(1 << 20), Logger: slog.Default(),
		LogPath: "/log", LogSize: wal.MinSize, Random: rand.New(rand.NewPCG(1, 0)).Uint64,
	}
	pool, err := bufferpool.New(64 << 20)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, pool.Close()) })
	shared := &Shared{
		Self: block.NodeA, Pool: pool, Logger: slog.Default(),
		WallClock:    func() time.Time { return time.Unix(1, 0) },
		OnDivergence: func(reports []divergence.Report) { f.reports = append(f.reports, reports...) },
	}
	f.scheduler = scheduler
	require.NoError(t, f.run(func(t *task.Task) (err error) {
		if shared.Store, err = replica.OpenStore(t, scheduler, options); err != nil {
			return err
		}
		f.volume = New(shared, scheduler, 1, "volume", testPaths)
		return createReplica(t, f.volume, testBlockCount*block.Size)
	}))
	return f
}

func createReplica(t *task.Task, v *Volume, sizeBytes int64) error {
	if err := errors.Join(v.shared.Store.Start(t), v.Replica.Image.Open(t, true)); err != nil {
		return err
	}
	return v.Replica.Create(t, replica.Layout{SizeBytes: sizeBytes}, volumestate.Current, true)
}

// run advances the world until body has returned.
func (f *fixture) run(body func(t *task.Task) error) (err error) {
	isDone := false
	f.scheduler.Post(func() { f.scheduler.Go(func(t *task.Task) { err, isDone = body(t), true }) })
	require.True(f.t, f.RunUntil(time.Minute, func() bool { return isDone }), "the task did not return")
	return err
}
