package volumestate

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

const (
	testPath       = "/metadata/volumes/1"
	testBlockCount = 3*checksum.SegmentBlockCount + 100
)

var (
	seedCount  = flag.Int("seeds", 20, "number of seeds for each scenario of TestStateSurvivesFaults")
	statePaths = ListPaths(testPath)[:2]
)

// fixture is a simulated host with one state.
type fixture struct {
	testing.TB
	world     *world.World
	host      *world.Host
	scheduler *task.Scheduler
	options   Options
	state     *State
}

func newFixture(t testing.TB, seed uint64) *fixture {
	config := world.DefaultConfig()
	config.TornWriteRate = 0.9
	f := &fixture{TB: t, world: world.New(seed, config), options: Options{Path: testPath, ID: 7}}
	f.host = f.world.Hosts[0]
	f.startProcess()
	t.Cleanup(func() { f.scheduler.Abandon() })
	return f
}

func (f *fixture) startProcess() {
	process := f.host.StartProcess()
	f.scheduler = task.NewScheduler(process.NewExecutor())
	f.options.FileSystem, f.options.Scheduler = process.FileSystem(), f.scheduler
	f.options.Cache = checksum.NewCache(1 << (14 + 4*f.world.Random.IntN(4)))
}

// runFor runs body for at most timeout, and reports whether it has ended.
func (f *fixture) runFor(timeout time.Duration, body func(t *task.Task)) (isDone bool) {
	f.scheduler.Post(func() { f.scheduler.Go(func(t *task.Task) { body(t); isDone = true }) })
	return f.world.RunUntil(timeout, func() bool { return isDone })
}

func (f *fixture) run(body func(t *task.Task) error) (err error) {
	require.True(f, f.runFor(time.Hour, func(t *task.Task) { err = body(t) }))
	return err
}

func (f *fixture) restart(isPowerLoss bool) {
	if isPowerLoss {
		f.host.PowerOff()
	} else {
		f.host.Process().Crash()
	}
	f.scheduler.Abandon()
	f.startProcess()
}

func (f *fixture) create(initial Initial) error {
	return f.run(func(t *task.Task) (err error) {
		initial.TableID = f.world.Random.Uint64()
		f.state, err = Create(t, f.options, initial)
		return err
	})
}

func (f *fixture) reopen() error {
	f.restart(true)
	return f.run(func(t *task.Task) (err error) {
		f.state, err = Open(t, f.options)
		return err
	})
}

func (f *fixture) storePosition(position uint64) {
	f.state.Position = position
	require.NoError(f, f.run(f.state.Store))
}

func (f *fixture) lookUpSum(t *task.Task, index int64) checksum.Sum {
	lookup := &checksum.Lookup{First: index, Sums: make([]checksum.Sum, 1)}
	t.Await(func(resume func()) {
		lookup.OnDone = resume
		if f.state.Table.Lookup(lookup) {
			resume()
		}
	})
	return lookup.Sums[0]
}

// countWrittenBytes returns the number of bytes that body writes to the state files.
func (f *fixture) countWrittenBytes(body func()) (count int) {
	f.host.Disk.OnApply = func(path string, op *store.Op) {
		if op.Kind == store.Write && slices.Contains(statePaths, path) {
			count += len(op.Data)
		}
	}
	body()
	f.host.Disk.OnApply = nil
	return count
}

// step is the change that leads to one value of Header.Position.
type step struct {
	setIndex       int
	added, removed rangeset.Set
	sums           map[int64]checksum.Sum
}

// history changes a state, and keeps its steps as a node's log would.
type history struct {
	*fixture
	steps []step
	// durablePosition is the highest position that Store or Open has returned.
	durablePosition uint64
}

func (h *history) getSet(s *State, index int) *Set {
	return []*Set{&s.Dirty, &s.Bad, &s.Changed[0], &s.Changed[MaxBitmapCount-1]}[index]
}

func (h *history) addStep() {
	random := h.world.Random
	next := step{setIndex: random.IntN(4), sums: map[int64]checksum.Sum{}}
	for range []int{0, 1, 30, 3000}[random.IntN(4)] {
		next.added.Add(rangeset.Range{First: random.Int64N(testBlockCount - 3), Count: 1 + random.Int64N(3)})
	}
	next.removed.Add(rangeset.Range{First: random.Int64N(testBlockCount), Count: 1 << random.IntN(17)})
	for range []int{0, 1, 30, 1500}[random.IntN(4)] {
		next.sums[random.Int64N(testBlockCount/8)*8] = checksum.Sum(random.IntN(1000))
	}
	h.steps = append(h.steps, next)
}

// replaySteps applies the steps after the state's position.
func (h *history) replaySteps() {
	for _, next := range h.steps[h.state.Position:] {
		h.applySets(h.state, next)
		for _, index := range slices.Sorted(maps.Keys(next.sums)) {
			h.state.Table.Set(index, []checksum.Sum{next.sums[index]})
		}
	}
	h.state.Position = uint64(len(h.steps))
}

func (h *history) applySets(s *State, next step) {
	set, blocks := h.getSet(s, next.setIndex), rangeset.Range{Count: maxBlockCount}
	if next.added.Count()%8 == 1 { // These need a base.
		set.RemoveSet(&next.removed)
		set.AddSet(&next.added)
		return
	}
	for run := range next.removed.Runs(blocks) {
		set.Remove(run)
	}
	for run := range next.added.Runs(blocks) {
		set.Add(run)
	}
}

// checkOpenedState requires exactly the sets of the state's position, and after a replay the latest sums.
func (h *history) checkOpenedState() {
	require.GreaterOrEqual(h, h.state.Position, h.durablePosition)
	h.durablePosition = h.state.Position
	var expected State
	for _, next := range h.steps[:h.state.Position] {
		h.applySets(&expected, next)
	}
	for index := range 4 {
		expectedSet, actualSet := h.getSet(&expected, index), h.getSet(h.state, index)
		require.Equal(h, expectedSet.Count(), actualSet.Count(), "set %d", index)
		require.Equal(h, expectedSet.Count(), actualSet.CountShared(&expectedSet.Set), "set %d", index)
	}
	sums := map[int64]checksum.Sum{}
	for _, next := range h.steps {
		maps.Copy(sums, next.sums)
	}
	require.NoError(h, h.run(func(t *task.Task) error {
		h.replaySteps()
		for _, index := range slices.Sorted(maps.Keys(sums)) {
			if actual := h.lookUpSum(t, index); actual != sums[index] {
				return fmt.Errorf("block %d has sum %d, expected %d", index, actual, sums[index])
			}
		}
		return nil
	}))
}

// runUntilCrash changes and stores the state, and crashes at a random instant, and maybe again while it opens.
func (h *history) runUntilCrash() {
	random := h.world.Random
	h.runFor(time.Duration(random.Int64N(int64(30*time.Millisecond))), func(t *task.Task) {
		for range 8 {
			h.addStep()
			h.replaySteps()
			if err := h.state.Store(t); err == nil {
				h.durablePosition = h.state.Position
			}
		}
	})
	h.host.Disk.Faults = world.DiskFaults{}
	h.restart(random.IntN(2) == 0)
	if random.IntN(2) == 0 {
		h.runFor(time.Duration(random.Int64N(int64(10*time.Millisecond))), func(t *task.Task) {
			if opened, err := Open(t, h.options); err == nil {
				h.durablePosition = opened.Position
			}
		})
	}
}

// damageSectors overwrites every second sector of one state file, and the other sectors of its mirror.
func (h *history) damageSectors() {
	disk := h.host.Disk
	for fileIndex, path := range statePaths {
		for _, index := range disk.ListDataBlocks(path) {
			data := slices.Clone(disk.GetCurrentBlock(path, index))
			for offset := fileIndex * block.SectorSize; offset < block.Size; offset += 2 * block.SectorSize {
				data[offset+h.world.Random.IntN(block.SectorSize)] ^= 0x10
			}
			disk.SetBlock(path, index, data)
		}
	}
}

func TestStateSurvivesFaults(t *testing.T) {
	// Damage follows a completed Open, which has left the state in both files.
	damageOneFile := func(damage func(h *history, path string)) func(h *history) {
		return func(h *history) {
			h.runUntilCrash()
			require.NoError(h, h.reopen())
			h.durablePosition = h.state.Position
			h.restart(true)
			damage(h, statePaths[h.world.Random.IntN(2)])
		}
	}
	scenarios := map[string]func(h *history){
		"crashes": (*history).runUntilCrash,
		"errors": func(h *history) {
			suffix := []string{".checkpoint", ".checkpoint.mirror"}[h.world.Random.IntN(2)]
			h.host.Disk.Faults = world.DiskFaults{PathSuffix: suffix, WriteErrorRate: 0.2, SyncErrorRate: 0.2}
			h.runUntilCrash()
		},
		"lost file": damageOneFile(func(h *history, path string) { h.host.Disk.RemoveFile(path) }),
		"unreadable blocks": damageOneFile(func(h *history, path string) {
			for _, index := range h.host.Disk.ListDataBlocks(statePaths[0]) {
				if path == statePaths[0] && index%3 == 0 {
					h.host.Disk.MarkUnreadable(path, index)
				}
			}
		}),
		"damage after a tear": func(h *history) {
			h.runUntilCrash()
			durablePosition := h.durablePosition
			h.restart(true)
			h.host.Disk.ZeroFile(statePaths[h.world.Random.IntN(2)])
			h.durablePosition = durablePosition
		},
		"restored file": func(h *history) {
			snapshot := h.host.Disk.TakeSnapshot()
			damageOneFile(func(h *history, path string) { h.host.Disk.RestoreFile(snapshot, path) })(h)
		},
		"damage to both files": func(h *history) {
			h.restart(true)
			h.host.Disk.ZeroFile(statePaths[1]) // Open then rewrites the state, so no earlier damage matters.
			require.NoError(h, h.reopen())
			damageOneFile(func(h *history, _ string) { h.damageSectors() })(h)
		},
	}
	for name, injectFaults := range scenarios {
		for seed := range uint64(*seedCount) {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				t.Parallel()
				h := &history{fixture: newFixture(t, seed)}
				require.NoError(t, h.create(Initial{BlockCount: testBlockCount}))
				h.storePosition(0)
				for range 6 {
					injectFaults(h)
					require.NoError(t, h.reopen())
					h.checkOpenedState()
				}
			})
		}
	}
}

// Another table's updates make the shared cache ask for write-backs, which must not store the runs of an early commit.
func TestOpenBesideBusyTable(t *testing.T) {
	for seed := range uint64(10) {
		h := &history{fixture: newFixture(t, seed)}
		h.options.Cache = checksum.NewCache(checksum.DefaultCacheSize)
		require.NoError(t, h.create(Initial{BlockCount: testBlockCount}))
		require.NoError(t, h.run(func(t *task.Task) error {
			for sum := range checksum.Sum(5) {
				h.steps = append(h.steps, step{sums: map[int64]checksum.Sum{0: sum + 1}})
				h.replaySteps()
				require.NoError(h, h.state.Store(t))
			}
			// The last delta then has the page, and no run.
			h.state.Table.Set(1, slices.Repeat([]checksum.Sum{1, 2}, 3000))
			t.Sleep(time.Second)
			return h.state.Store(t)
		}))
		h.restart(true)
		h.options.Cache = checksum.NewCache(0)
		require.NoError(t, h.run(func(t *task.Task) error {
			options := h.options
			options.Path += "-busy"
			busy, err := Create(t, options, Initial{BlockCount: testBlockCount, TableID: 1})
			require.NoError(h, err)
			isOpen := false
			h.scheduler.Go(func(t *task.Task) {
				for index := int64(0); !isOpen; index++ {
					busy.Table.Set(index%3*checksum.SegmentBlockCount, []checksum.Sum{1})
					t.Sleep(20 * time.Microsecond)
				}
			})
			h.state, err = Open(t, h.options)
			isOpen = true
			t.Sleep(time.Second)
			return err
		}))
		h.checkOpenedState()
	}
}

func TestOpenReportsLoss(t *testing.T) {
	for name, damage := range map[string]func(f *fixture){
		"removed": func(f *fixture) {
			for _, path := range ListPaths(testPath) {
				f.host.Disk.RemoveFile(path)
			}
		},
		"zeroed":        func(f *fixture) { f.host.Disk.ZeroFile(statePaths[0]); f.host.Disk.ZeroFile(statePaths[1]) },
		"another owner": func(f *fixture) { f.options.ID++ },
	} {
		f := newFixture(t, 1)
		require.NoError(t, f.create(Initial{BlockCount: testBlockCount}))
		f.storePosition(1)
		damage(f)
		require.ErrorIs(t, f.reopen(), ErrLost, name)
	}
}

func TestUnreadableStateIsNotLost(t *testing.T) {
	f := newFixture(t, 1)
	require.NoError(t, f.create(Initial{BlockCount: testBlockCount}))
	f.storePosition(1)
	f.storePosition(2)
	for _, path := range statePaths {
		f.host.Disk.MarkUnreadable(path, slices.Max(f.host.Disk.ListDataBlocks(path)))
	}
	err := f.reopen()
	require.ErrorIs(t, err, unix.EIO)
	require.NotErrorIs(t, err, ErrLost)
}

func TestCreateReplacesEarlierState(t *testing.T) {
	f := newFixture(t, 1)
	require.NoError(t, f.create(Initial{BlockCount: testBlockCount}))
	for position := range uint64(30) {
		f.storePosition(position)
	}
	earlier := f.host.Disk.TakeSnapshot()
	f.restart(true)
	require.NoError(t, f.create(Initial{BlockCount: testBlockCount}))
	require.NoError(t, f.reopen())
	require.EqualValues(t, 29, f.state.Position, "only Store replaces the state")

	f.restart(true)
	require.NoError(t, f.create(Initial{BlockCount: testBlockCount}))
	f.state.Condition = RolledBack
	f.storePosition(0)
	f.host.Disk.RestoreFile(earlier, statePaths[0])
	require.NoError(t, f.reopen())
	require.Equal(t, Header{Condition: RolledBack}, f.state.Header)
}

// fillIrregularly gives blocks the sets and sums that take the most space.
func fillIrregularly(t *task.Task, s *State, blocks rangeset.Range) {
	for index := blocks.First; index < blocks.End(); index += 2 {
		s.Dirty.Add(rangeset.Range{First: index, Count: 1})
		s.Bad.Add(rangeset.Range{First: index, Count: 1})
		for backup := range s.Changed {
			s.Changed[backup].Add(rangeset.Range{First: index * block.Size / block.ExtentSize &^ 1, Count: 1})
		}
		if index%16 == 0 {
			s.Table.Set(index, []checksum.Sum{checksum.Sum(index + 1)})
		}
		for s.Table.IsCongested() {
			s.Table.StartWriteBack()
			t.Sleep(time.Millisecond)
		}
	}
}

// fillSums gives each of blocks a sum of its own.
func fillSums(t *task.Task, s *State, blocks rangeset.Range) {
	for index := blocks.First; index < blocks.End(); index++ {
		s.Table.Set(index, []checksum.Sum{checksum.Sum(index + 2)})
		for s.Table.IsCongested() {
			s.Table.StartWriteBack()
			t.Sleep(time.Millisecond)
		}
	}
}

func TestScatteredSumsOfSparseVolumeTakeLittleSpaceAndSurviveFullDisk(t *testing.T) {
	const blockCount, writeCount = 4 << 40 / block.Size, 100_000
	f := newFixture(t, 1)
	f.options.Cache = checksum.NewCache(checksum.DefaultCacheSize)
	require.NoError(t, f.create(Initial{BlockCount: blockCount, IsSparse: true}))
	var allocatedBytes int64
	f.host.Disk.OnApply = func(_ string, op *store.Op) {
		if op.Kind == store.Allocate {
			allocatedBytes += op.Length
		}
	}
	var indexes []int64
	require.NoError(t, f.run(func(t *task.Task) error {
		for range writeCount {
			indexes = append(indexes, f.world.Random.Int64N(blockCount))
			fillSums(t, f.state, rangeset.Range{First: indexes[len(indexes)-1], Count: 1})
		}
		return f.state.Store(t)
	}))
	require.Positive(t, allocatedBytes)
	require.Less(t, allocatedBytes, int64(writeCount*block.Size/8))

	f.host.Disk.Faults.IsFull = true
	require.NoError(t, f.reopen())
	for _, index := range indexes {
		f.state.Table.Set(index, []checksum.Sum{1})
		f.state.Dirty.Add(rangeset.Range{First: index, Count: 1})
		f.state.Bad.Add(rangeset.Range{First: index, Count: 1})
		for backup := range f.state.Changed {
			f.state.Changed[backup].Add(rangeset.Range{First: index * block.Size / block.ExtentSize, Count: 1})
		}
	}
	require.False(t, f.state.Table.IsCongested())
	for range 3 {
		require.NoError(t, f.run(f.state.Rewrite))
	}
}

func TestStoreNeedsNoFreeSpace(t *testing.T) {
	const blockCount = 40 * checksum.SegmentBlockCount
	for _, isSparse := range []bool{false, true} {
		f := newFixture(t, 1)
		f.options.Cache = checksum.NewCache(checksum.DefaultCacheSize)
		require.NoError(t, f.create(Initial{BlockCount: blockCount / 2, IsSparse: isSparse}))
		require.NoError(t, f.run(func(t *task.Task) error { return f.state.Grow(t, blockCount) }))
		written := rangeset.Range{First: checksum.SegmentBlockCount, Count: blockCount - checksum.SegmentBlockCount}
		if isSparse { // A guest can overwrite only what it has written before.
			require.NoError(t, f.run(func(t *task.Task) error { fillSums(t, f.state, written); return nil }))
			f.world.RunFor(time.Second)
		}
		f.storePosition(1)
		require.NoError(t, f.reopen())
		require.EqualValues(t, blockCount, f.state.GetBlockCount())

		f.host.Disk.Faults.IsFull = true
		require.NoError(t, f.run(func(t *task.Task) error { fillIrregularly(t, f.state, written); return nil }))
		for range 3 {
			require.NoError(t, f.run(f.state.Rewrite))
		}
		require.NoError(t, f.state.Table.GetWriteBackError())
		require.ErrorIs(t, f.run(func(t *task.Task) error { return f.state.Grow(t, 100*blockCount) }), unix.ENOSPC)
		require.NoError(t, f.reopen())
		require.Equal(t, written.Count/2, f.state.Dirty.Count())
		require.EqualValues(t, blockCount, f.state.GetBlockCount())
	}
}

func TestCreateRefusesFullDisk(t *testing.T) {
	f := newFixture(t, 1)
	for _, path := range ListPaths(testPath) {
		f.host.Disk.TruncateFile(path, 0)
	}
	f.host.Disk.Faults.IsFull = true
	require.ErrorIs(t, f.create(Initial{BlockCount: testBlockCount}), unix.ENOSPC)
}

func TestStoreWritesOnlyChanges(t *testing.T) {
	const blockCount, writeCount, storeCount = 15 << 40 / block.Size, 2000, 50
	f := newFixture(t, 1)
	f.options.Cache = checksum.NewCache(checksum.DefaultCacheSize)
	require.NoError(t, f.create(Initial{BlockCount: blockCount}))
	f.storePosition(0)
	require.Zero(t, f.countWrittenBytes(func() { f.storePosition(0) }))
	require.Equal(t, 2*block.Size, f.countWrittenBytes(func() { f.storePosition(1) }))
	byteCount := f.countWrittenBytes(func() {
		for range storeCount {
			require.NoError(t, f.run(func(t *task.Task) error {
				for range writeCount {
					index := f.world.Random.Int64N(blockCount)
					f.state.Table.Set(index, []checksum.Sum{1})
					f.state.Dirty.Add(rangeset.Range{First: index, Count: 1})
				}
				return f.state.Store(t)
			}))
		}
	})
	t.Logf("%d bytes for each random write, in both files together", byteCount/writeCount/storeCount)
	require.Less(t, byteCount, 160*writeCount*storeCount)
	dirtyCount := f.state.Dirty.Count()
	require.NoError(t, f.reopen())
	require.Equal(t, dirtyCount, f.state.Dirty.Count())
}

func TestSparseVolumeStartsSmall(t *testing.T) {
	f := newFixture(t, 1)
	require.NoError(t, f.create(Initial{BlockCount: 4 << 40 / block.Size, IsSparse: true}))
	require.Less(t, f.host.Disk.GetSize(statePaths[0]), int64(4<<20))
}

// A power loss tears the pages of one table file, and the other file is then lost. No sum may be.
func TestTornTableSurvivesLossOfItsMirror(t *testing.T) {
	tablePaths, tearCount := ListPaths(testPath)[2:], 0
	for seed := range uint64(20) {
		h := &history{fixture: newFixture(t, seed)}
		h.options.Cache = checksum.NewCache(1 << 14)
		require.NoError(t, h.create(Initial{BlockCount: testBlockCount}))
		tornPath, lostPath := tablePaths[seed%2], tablePaths[1-seed%2]
		remainingWriteCount := 12 + seed/2
		h.host.Disk.OnApply = func(path string, op *store.Op) {
			if path == tornPath && op.Kind == store.Write && !op.IsDurable {
				remainingWriteCount--
			}
		}
		h.host.Disk.OnTear = func(path string, _ int64) {
			if path == tornPath {
				tearCount++
			}
		}
		h.runFor(0, func(t *task.Task) {
			for {
				h.addStep()
				h.replaySteps()
				require.NoError(h, h.state.Store(t))
			}
		})
		require.True(t, h.world.RunUntil(time.Minute, func() bool { return remainingWriteCount == 0 }))
		h.restart(true)
		h.host.Disk.RemoveFile(lostPath)
		require.NoError(t, h.reopen())
		h.checkOpenedState()
	}
	require.Greater(t, tearCount, 100)
}

// FuzzOpen stores any content as a valid base and delta, and then overwrites the start of one file.
func FuzzOpen(f *testing.F) {
	valid := newFixture(f, 1)
	require.NoError(f, valid.create(Initial{BlockCount: testBlockCount}))
	var contents [2][]byte
	require.NoError(f, valid.run(func(t *task.Task) error {
		s := valid.state
		for index, appendRest := range []func(*task.Task, []byte) []byte{s.appendBase, s.appendDelta} {
			s.Dirty.Add(rangeset.Range{First: 5, Count: 100 << index})
			s.Table.Set(int64(index), []checksum.Sum{1})
			s.Table.Fill(checksum.SegmentBlockCount, checksum.SegmentBlockCount, checksum.Unknown*checksum.Sum(index))
			contents[index] = appendRest(t, s.appendHeader(nil, &storedHeader{BlockCount: testBlockCount}))
		}
		return nil
	}))
	f.Add(contents[0], contents[1], []byte{})
	f.Add(contents[0], contents[0][:50], []byte("damage"))
	f.Fuzz(func(t *testing.T, base, delta, damage []byte) {
		f := newFixture(t, 1)
		require.NoError(t, f.create(Initial{BlockCount: testBlockCount}))
		stripe := getCommitBuffer().stripe
		require.NoError(t, f.run(func(t *task.Task) error { return f.state.chain.writeBase(t, &commitBuffer{base, stripe}) }))
		require.NoError(t, f.run(func(t *task.Task) error { return f.state.chain.writeDelta(t, &commitBuffer{delta, stripe}) }))
		undamagedErr := f.reopen()
		f.host.Disk.SetBlock(statePaths[0], stripeSize/block.Size, damage)
		if err := f.reopen(); undamagedErr != nil {
			require.ErrorIs(t, err, ErrLost)
			return
		}
		f.storePosition(1)
		require.NoError(t, f.reopen())
		require.EqualValues(t, 1, f.state.Position)
	})
}
