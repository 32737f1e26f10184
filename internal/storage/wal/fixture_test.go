package wal

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

const (
	testPath    = "/data/log"
	mirrorPath  = testPath + MirrorSuffix
	testSize    = MinSize
	writerCount = 3
	timeout     = time.Minute
)

// testEntry is an entry that a test has appended.
type testEntry struct {
	offset        Offset
	data, payload []byte
	isDone        bool
	err           error
}

// fixture runs a log on a simulated host.
type fixture struct {
	testing.TB
	world  *world.World
	host   *world.Host
	disk   *world.Disk
	random *rand.Rand

	process   *world.Process
	scheduler *task.Scheduler
	log       *Log
	writers   []*Writer
	// summary and found are the results of the latest Open.
	summary Summary
	found   []*testEntry

	owner         string
	hasVolatile   bool
	entryCount    uint64
	errors        []error
	pressureCount int
}

func newEmptyFixture(t testing.TB, seed uint64) *fixture {
	config := world.DefaultConfig()
	config.TornWriteRate = 0.3
	w := world.New(seed, config)
	f := &fixture{TB: t, world: w, host: w.Hosts[0], disk: w.Hosts[0].Disk, random: w.Random, owner: "owner"}
	t.Cleanup(f.crash)
	return f
}

// newFixture returns a fixture with a new, writable log.
func newFixture(t testing.TB, seed uint64) *fixture {
	f := newEmptyFixture(t, seed)
	f.requireOpen(Missing)
	f.requireSuccess(func(t *task.Task) error { return f.log.Reset(t, testSize) })
	return f
}

// operation is a task on the log's scheduler.
type operation struct {
	isDone bool
	err    error
}

func (f *fixture) startTask(body func(t *task.Task) error) *operation {
	started, scheduler := &operation{}, f.scheduler
	scheduler.Post(func() {
		scheduler.Go(func(t *task.Task) {
			started.err = body(t)
			started.isDone = true
		})
	})
	return started
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	require.True(f, f.world.RunUntil(timeout, condition), "timeout while waiting for %s", description)
}

func (f *fixture) runTask(body func(t *task.Task) error) error {
	f.Helper()
	started := f.startTask(body)
	f.waitUntil("a task", func() bool { return started.isDone })
	return started.err
}

func (f *fixture) requireSuccess(body func(t *task.Task) error) {
	f.Helper()
	require.NoError(f, f.runTask(body))
}

// runEvents runs count events, or all if there are fewer.
func (f *fixture) runEvents(count int) {
	end := f.world.EventCount() + uint64(count)
	f.world.RunUntil(time.Second, func() bool { return f.world.EventCount() >= end })
}

func (f *fixture) crash() {
	if f.process != nil {
		f.process.Crash()
		f.scheduler.Abandon()
		f.process = nil
	}
}

func (f *fixture) losePower() {
	f.crash()
	f.host.PowerOff()
}

// open crashes any previous process, and opens the log in a new one.
func (f *fixture) open() error {
	f.Helper()
	f.crash()
	f.process, f.found, f.writers, f.errors = f.host.StartProcess(), nil, nil, nil
	f.scheduler = task.NewScheduler(f.process.NewExecutor())
	options := Options{
		Files: f.process.FileSystem(), Path: testPath, Owner: f.owner, Random: f.world.NewProcessRandom().Uint64,
		OnError: func(err error) { f.errors = append(f.errors, err) }, OnPressure: func() { f.pressureCount++ },
	}
	if f.hasVolatile {
		options.Volatile = f.process.VolatileStore()
	}
	err := f.runTask(func(t *task.Task) (err error) {
		f.log, f.summary, err = Open(t, f.scheduler, options, func(e Entry) {
			f.found = append(f.found, &testEntry{
				offset: e.Offset, data: slices.Clone(e.Data), payload: slices.Clone(e.Payload),
			})
		})
		return err
	})
	for index := 0; err == nil && index < writerCount; index++ {
		f.writers = append(f.writers, f.log.NewWriter(f.process.NewExecutor()))
	}
	return err
}

func (f *fixture) requireOpen(expected Condition) {
	f.Helper()
	require.NoError(f, f.open())
	require.Equal(f, expected, f.summary.Condition, "cause: %v", f.summary.Cause)
	require.Equal(f, expected == Damaged, f.summary.Cause != nil)
}

// requireRestart opens an intact log with exactly the expected entries, and starts it.
func (f *fixture) requireRestart(expected ...*testEntry) {
	f.Helper()
	f.requireOpen(Intact)
	f.requireEntries(expected, f.found)
	f.requireSuccess(f.log.Start)
}

func (f *fixture) requireEntries(expected, actual []*testEntry) {
	f.Helper()
	require.Equal(f, len(expected), len(actual), "number of entries")
	for index, e := range expected {
		a := actual[index]
		if e.offset != a.offset || !slices.Equal(e.data, a.data) || !slices.Equal(e.payload, a.payload) {
			require.Failf(f, "entries differ", "index %d: expected %x at offset %d, found %x at offset %d",
				index, e.data[:8], e.offset, a.data[:min(8, len(a.data))], a.offset)
		}
	}
}

// newEntry returns an entry whose data and payload repeat a unique tag. The data has 8 + dataSize bytes.
func (f *fixture) newEntry(dataSize, blockCount int) *testEntry {
	f.entryCount++
	tag := binary.BigEndian.AppendUint64(nil, 0xa5a5<<48|f.entryCount)
	return &testEntry{
		data:    slices.Repeat(tag, dataSize/8+2)[:8+dataSize],
		payload: slices.Repeat(tag, blockCount*block.Size/8),
	}
}

// runOnWriter runs body on a writer's executor, and waits for it.
func (f *fixture) runOnWriter(index int, body func(w *Writer)) {
	isDone, w := false, f.writers[index]
	w.executor.Post(func() { body(w); isDone = true })
	f.waitUntil("a writer's executor", func() bool { return isDone })
}

func (e *testEntry) appendTo(w *Writer) {
	e.offset = w.Append(e.data, e.payload, func(err error) { e.isDone, e.err = true, err })
}

// startAppend returns once the entry's batch has been submitted, unless it must wait.
func (f *fixture) startAppend(e *testEntry) *testEntry {
	f.runOnWriter(0, e.appendTo)
	f.world.RunUntil(50*time.Millisecond, func() bool { return f.log.pipeline.submitted > e.offset })
	return e
}

func (f *fixture) waitForEntries(entries ...*testEntry) {
	f.Helper()
	for _, e := range entries {
		f.waitUntil("an entry", func() bool { return e.isDone })
		require.NoError(f, e.err)
	}
}

// appendBatches durably appends count batches, each with one entry that has a payload of blockCount blocks.
func (f *fixture) appendBatches(count, blockCount int) (entries []*testEntry) {
	f.Helper()
	for range count {
		entries = append(entries, f.startAppend(f.newEntry(40, blockCount)))
		f.waitForEntries(entries[len(entries)-1])
	}
	return entries
}

func (f *fixture) checkpointAll() {
	f.Helper()
	f.requireSuccess(func(t *task.Task) error { return f.log.Checkpoint(t, f.log.GetEnd()) })
}

func (f *fixture) setMirrored(isMirrored bool) {
	f.Helper()
	f.requireSuccess(func(t *task.Task) error { return f.log.SetMirrored(t, isMirrored) })
}

func getBlockIndex(offset Offset) int64 {
	return (ringFileOffset + int64(offset%testSize)) / block.Size
}

// delayBatch delays the write of the next batch to path.
func (f *fixture) delayBatch(path string, delay time.Duration) {
	fileOffset := getBlockIndex(f.log.GetEnd()) * block.Size
	f.disk.GetExtraDelay = func(opPath string, op *store.Op) time.Duration {
		if opPath == path && (op.Kind == store.Write || op.Kind == store.WriteZeros) && op.Offset == fileOffset {
			f.disk.GetExtraDelay = nil
			return delay
		}
		return 0
	}
}

// damageBlock changes a byte that each checksum of the block covers.
func (f *fixture) damageBlock(path string, index int64) {
	content := slices.Clone(f.disk.GetCurrentBlock(path, index))
	content[batchHeaderSize+entryHeaderSize] ^= 1
	f.disk.SetBlock(path, index, content)
}

// GetEnd returns a lower bound for the results of later calls of Append.
func (l *Log) GetEnd() Offset {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	return l.queue.end
}
