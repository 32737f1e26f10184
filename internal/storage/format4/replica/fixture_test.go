package replica

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/storage/metadata"
	"twindisk/test/simulation/world"
)

var seedCount = flag.Uint64("seeds", 40, "the number of seeds of each seeded test")

const (
	testVolumeID   = 7
	testGroupPath  = "/group"
	testBlockCount = 4 * logstate.RegionBlocks
	soleFlags      = writelog.Unmirrored | writelog.LogFirst
)

var testPaths = Paths{Image: "/image", MetadataPrefix: "/volume"}

// fixture is one replica on a simulated host.
type fixture struct {
	*world.World
	t         *testing.T
	host      *world.Host
	disk      *world.Disk
	replica   *Replica
	cacheSize int64
	diskID    string
	lastStamp uint64
	// logsPayloads is Options.LogsPayloads. Seeded tests cover both values.
	logsPayloads bool
	// kept holds what replays have saved.
	kept []divergence.Content
}

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

func forEachSeed(t *testing.T, body func(f *fixture)) {
	for seed := range *seedCount {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { body(newEmptyFixture(t, seed)) }) {
			return
		}
	}
}

func newEmptyFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{World: world.New(seed, world.DefaultConfig()), t: t, cacheSize: 1 << 20, diskID: "disk", logsPayloads: seed%2 == 1}
	f.host, f.disk = f.Hosts[0], f.Hosts[0].Disk
	t.Cleanup(func() { f.replica.Scheduler.Abandon() })
	return f
}

// newFixture returns a connected replica of an empty volume.
func newFixture(t *testing.T) *fixture {
	f := newEmptyFixture(t, 1)
	f.create()
	return f
}

func (f *fixture) create() {
	f.startProcess()
	f.requireSuccess(func(t *task.Task) error { return f.replica.Create(t, testBlockCount*block.Size, Zeroed, 0) })
	f.connect()
}

// startProcess crashes the running process, if any, and opens the files in a new one.
func (f *fixture) startProcess() {
	if process := f.host.Process(); process != nil {
		process.Crash()
	}
	if f.replica != nil {
		f.replica.Scheduler.Abandon()
	}
	process := f.host.StartProcess()
	scheduler := task.NewScheduler(process.NewExecutor())
	options := &Options{
		Files: process.FileSystem(), Volatile: process.VolatileStore(), Checksums: checksum.NewCache(f.cacheSize),
		Logger: slog.New(slog.DiscardHandler), DiskID: f.diskID, LogsPayloads: f.logsPayloads, GroupLog: writelog.NewGroup(scheduler),
	}
	f.disk.Faults, f.disk.OnApply = world.DiskFaults{}, nil
	f.replica = New(options, scheduler, rand.New(rand.NewPCG(f.Random.Uint64(), 0)), testVolumeID, testPaths)
	f.replica.KeepReplayConflicts = func(_ *task.Task, contents []divergence.Content, _ *rangeset.Set, _ divergence.Cause) bool {
		f.kept = append(f.kept, contents...)
		return true
	}
	f.requireSuccess(func(t *task.Task) error {
		_, err := f.replica.OpenFiles(t, true)
		if err = errors.Join(err, options.GroupLog.Open(t, options.Files, testGroupPath, options.DiskID, time.Unix(1, int64(f.Now())))); err == nil {
			options.GroupLog.Start(t)
		}
		return err
	})
}

func (f *fixture) load(minOffset writelog.Offset) {
	f.startProcess()
	f.requireSuccess(func(t *task.Task) error { return f.replica.Load(t, testBlockCount*block.Size, minOffset) })
}

func (f *fixture) recover() {
	f.requireSuccess(func(t *task.Task) error { return f.replica.Recover(t, false) })
	if err := f.replica.GetFailure(); err != nil {
		require.ErrorContains(f.t, err, errLostWrite.Error())
		f.replica.ClearFailure()
	}
}

func (f *fixture) restart() {
	f.load(0)
	f.recover()
}

func (f *fixture) reboot() {
	f.host.PowerOff()
	f.restart()
}

func (f *fixture) start(body func(t *task.Task)) {
	r := f.replica
	r.Post(func() { r.Go(body) })
}

func (f *fixture) waitUntil(condition func() bool) {
	require.True(f.t, f.RunUntil(time.Minute, condition), "the condition never held")
}

// run advances the world until body has returned.
func (f *fixture) run(body func(t *task.Task) error) (err error) {
	isDone := false
	f.start(func(t *task.Task) { err, isDone = body(t), true })
	f.waitUntil(func() bool { return isDone })
	return err
}

func (f *fixture) requireSuccess(body func(t *task.Task) error) { require.NoError(f.t, f.run(body)) }

// connect starts a connection to a peer that has lost its log too, and so proves nothing.
func (f *fixture) connect() { f.connectTo(Summary{HasLostRecords: true}, &rangeset.Set{}) }

func (f *fixture) connectTo(peer Summary, differences *rangeset.Set) {
	peer.Differences = *differences
	f.requireSuccess(func(t *task.Task) error {
		if _, err := f.replica.BeginMerge(t); err != nil {
			return err
		}
		return f.replica.JoinPeer(t, peer, max(f.replica.GetPosition(), peer.Position).GetNextEra())
	})
}

// makeContent returns blocks that differ from every other stamp's in each sector. Stamp 0 gives zeros.
func makeContent(stamp uint64, blockCount int64) []byte {
	content := make([]byte, blockCount*block.Size)
	for offset := 0; offset < len(content); offset += block.SectorSize {
		binary.LittleEndian.PutUint64(content[offset:], stamp)
	}
	return content
}

func computeSum(stamp uint64) checksum.Sum { return checksum.Compute(makeContent(stamp, 1)) }

// applyWrite records and applies a write of stamp, or a zeroing for stamp 0.
func (f *fixture) applyWrite(t *task.Task, blocks rangeset.Range, stamp uint64, flags uint8) error {
	r := f.replica
	if err := r.MakeRoom(t); err != nil {
		return err
	}
	write := Write{Entry: writelog.Entry{Position: r.GetPosition() + 1, Blocks: blocks, Flags: flags}}
	if stamp != 0 {
		write.Data, write.Entry.Sums = makeContent(stamp, blocks.Count), slices.Repeat([]checksum.Sum{computeSum(stamp)}, int(blocks.Count))
	}
	return t.AwaitError(func(done func(error)) {
		write.Bind(r, done)
		r.Record(&write)
		r.Apply(&write)
	})
}

func (f *fixture) applyFlush(t *task.Task) error {
	return t.AwaitError(func(done func(error)) {
		var sync Sync
		sync.Bind(f.replica, done)
		sync.Start()
	})
}

func (f *fixture) applyCheckpoint(t *task.Task) error {
	position := f.replica.ChooseCheckpoint()
	f.replica.BeginCheckpoint(position)
	err := f.applyFlush(t)
	if err == nil {
		f.replica.FinishCheckpoint(position)
	}
	return err
}

func getBlock(index int64) rangeset.Range { return rangeset.Range{First: index, Count: 1} }

// write writes new content to each of indexes, and returns its checksum.
func (f *fixture) write(flags uint8, indexes ...int64) checksum.Sum {
	f.lastStamp++
	for _, index := range indexes {
		f.requireSuccess(func(t *task.Task) error { return f.applyWrite(t, getBlock(index), f.lastStamp, flags) })
	}
	return computeSum(f.lastStamp)
}

// writeDurably is like write, followed by a checkpoint that both log files have.
func (f *fixture) writeDurably(indexes ...int64) checksum.Sum {
	sum := f.write(0, indexes...)
	f.requireSuccess(f.applyCheckpoint)
	f.requireSuccess(f.replica.commit)
	return sum
}

func (f *fixture) examine(index int64) (found recovery.Copy) {
	f.requireSuccess(func(t *task.Task) error {
		found = f.examineBlocks(t, getBlock(index))[0]
		return nil
	})
	return found
}

func (f *fixture) findSets(index int64) blockset.Kinds {
	return f.replica.state.Sets.Find(getBlock(index))
}

// listOutcomes returns what the replica knows about each of its versions of a block.
func (f *fixture) listOutcomes(index int64) map[checksum.Sum]recovery.Outcome {
	outcomes := map[checksum.Sum]recovery.Outcome{}
	for _, version := range f.examine(index).Versions {
		outcomes[version.Sum] = version.Outcome
	}
	return outcomes
}

// damageBoth applies damage to a metadata file and its mirror.
func damageBoth(suffix string, damage func(path string)) {
	damage(testPaths.MetadataPrefix + suffix)
	damage(testPaths.MetadataPrefix + suffix + metadata.MirrorSuffix)
}

func (f *fixture) examineBlocks(t *task.Task, blocks rangeset.Range) []recovery.Copy {
	return f.replica.Examine(t, blocks, bufferpool.AllocateAligned(int(blocks.Count)*block.Size), 0, false, &Examination{})
}
