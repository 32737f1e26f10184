package pair

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/export"
	"twindisk/internal/control/membership"
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

// fixture is one node in a simulated world, for orders of events that a whole pair reaches too rarely.
type fixture struct {
	*testing.T
	world *world.World
	pair  *Pair
}

// nullFrontend accepts exports. These tests call none of its other methods.
type nullFrontend struct{ Frontend }

func (nullFrontend) ApplyExports(export.Set) {}

func startFixture(t *testing.T) *fixture {
	w := world.New(1, world.DefaultConfig())
	process := w.Hosts[block.NodeA].StartProcess()
	options := Options{
		PairName: "pair0", MetadataDirectory: "/metadata", VolumeDirectory: "/volumes",
		PeerTimeout: time.Second / 2, TakeoverTimeout: 3 * time.Second, IOHoldTimeout: time.Minute, DiskTimeout: time.Minute, VerifyPeriod: time.Hour,
		Executor:    process.NewExecutor(),
		NewExecutor: func() eventloop.Executor { return process.NewExecutor() },
		Files:       process.FileSystem(), Volatile: process.VolatileStore(), Network: process.Network(), Witness: process.Witness(), Frontend: nullFrontend{},
		Checksums: checksum.NewCache(1 << 20), Logger: slog.New(slog.DiscardHandler), Random: w.Random,
		WallClock: func() time.Time { return time.Unix(1_800_000_000, 0).Add(w.Now()) },
	}
	require.NoError(t, options.CreatePools(4<<20))
	f := &fixture{T: t, world: w, pair: New(options)}
	t.Cleanup(func() {
		f.pair.Abandon()
		require.NoError(t, options.Pool.Close())
	})
	f.runTask(f.pair.Start)
	f.createVolume("vm00")
	return f
}

// runTask runs body on the control loop, and advances the world until it has succeeded.
func (f *fixture) runTask(body func(t *task.Task) error) {
	var err error
	var isDone bool
	f.pair.Post(func() { f.pair.Go(func(t *task.Task) { err = body(t); isDone = true }) })
	require.True(f, f.world.RunUntil(time.Minute, func() bool { return isDone }), "the task did not return")
	require.NoError(f, err)
}

func (f *fixture) createVolume(name string) {
	f.runTask(func(t *task.Task) error {
		_, err := f.pair.catalog.Create(t, admin.VolumeSpec{Name: name, Size: 1 << 20, Provisioning: admin.Sparse})
		return err
	})
}

// setDiskDelay applies to the operations that are submitted from now on.
func (f *fixture) setDiskDelay(delay time.Duration) {
	f.world.Hosts[block.NodeA].Disk.Faults.ExtraDelay = world.Delay{Min: delay, Max: delay}
}

// setState replaces the membership machine with one whose peer timeout has expired.
func (f *fixture) setState(state membership.State) {
	f.pair.machine = membership.New(membership.Config{Files: state.Files}, state, membership.VolatileState{Instance: 1, IsUpToDate: true}, f.pair.Now()-time.Second)
}

func TestAwaitStoredOutlastsWriteOfOtherState(t *testing.T) {
	f := startFixture(t)
	f.setDiskDelay(10 * time.Millisecond)
	p, original := f.pair, f.pair.machine.GetState()
	f.runTask(func(t *task.Task) error {
		p.machine.ReachCheckpoint(original.Checkpoint + 1)
		p.step()
		f.setState(original)
		return p.awaitStored(t)
	})
	isChanged := f.world.RunUntil(time.Second, func() bool { return p.stored.Membership != original })
	require.False(t, isChanged, "the state %+v became durable after awaitStored had returned for %+v", p.stored.Membership, original)
}

func TestAbandonedSyncDoesNotFinishLaterExclusion(t *testing.T) {
	f := startFixture(t)
	f.createVolume("vm01")
	p, state, volumes := f.pair, f.pair.machine.GetState(), f.pair.volumes
	empty := f.world.Witness.GetSnapshot()
	state.Record = membership.Record{PairID: "pair", Term: 1, Disks: [2]string{state.Disk, "disk-b"}, Instances: [2]membership.Instance{1, 2}, Incarnation: empty.Incarnation}
	f.runTask(func(t *task.Task) error {
		return t.Offload(func() error { _, err := p.options.Witness.Swap(empty, state.Record, membership.Lease{}); return err })
	})
	f.world.RunFor(100 * time.Millisecond) // A read from before the swap must not reach the next machine.
	startExclusion := func(syncDelay time.Duration) {
		f.setDiskDelay(syncDelay)
		v := p.volumes[len(p.volumes)-1]
		v.Post(func() { v.Go(func(t *task.Task) { _ = v.Replica.Advance(t, 1) }) }) // The sync must wait for this entry.
		exclusionCount := p.exclusionCount
		f.setState(state)
		require.True(t, f.world.RunUntil(time.Second, func() bool { return p.exclusionCount > exclusionCount }))
		f.world.RunFor(50 * time.Millisecond)
		f.setDiskDelay(0)
	}
	isPending := func() bool { return p.machine.GetState().Pending == membership.Exclusion }

	p.volumes = volumes[:1]
	startExclusion(time.Second)
	p.volumes = volumes // vm01 stands for the writes that the first sync does not cover.
	startExclusion(10 * time.Second)
	require.False(t, f.world.RunUntil(9*time.Second, isPending), "the swap is pending before vm01 is synced")
	require.True(t, f.world.RunUntil(time.Minute, isPending))
}

// The world panics if a file is closed during a write, or written after that.
func TestStopClosesSuperblockAfterItsLastWrite(t *testing.T) {
	f := startFixture(t)
	f.setDiskDelay(10 * time.Millisecond)
	p, changeCount := f.pair, 0
	var changeState func()
	changeState = func() {
		if len(p.volumes) == 0 { // Stop has stored its own state.
			changeCount++
			p.machine.ReachCheckpoint(p.machine.GetState().Checkpoint + 1)
			p.step()
		}
		p.After(50*time.Microsecond, changeState)
	}
	require.NotPanics(t, func() {
		f.runTask(func(t *task.Task) error {
			changeState()
			return p.Stop(t)
		})
		f.world.RunFor(100 * time.Millisecond)
	})
	require.Positive(t, changeCount)
}

func TestEachDifferingSettingIsAWarning(t *testing.T) {
	p := startFixture(t).pair
	peerSettings := p.listSharedSettings()
	peerSettings["peer_timeout"] = "1s"
	p.compareSettings(peerSettings)
	require.Len(t, p.settingWarnings, 1)
	require.Contains(t, p.settingWarnings[0], `peer_timeout is "500ms" on this node and "1s" on node b`)
	p.compareSettings(p.listSharedSettings())
	require.Empty(t, p.settingWarnings)
}
