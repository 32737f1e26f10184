package replica

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
	"twindisk/test/simulation/world"
)

const (
	testBlockCount = 96
	testLogPath    = "/metadata/log"
)

var testLayout = Layout{SizeBytes: testBlockCount * block.Size, IsSparse: true}

// testNode is a simulated host with a store, whose log is small enough to wrap in most tests.
type testNode struct {
	testing.TB
	world      *world.World
	host       *world.Host
	store      *Store
	replicas   []*Replica
	schedulers []*task.Scheduler
	logSize    int64
}

func newTestWorld(seed uint64) *world.World {
	config := world.DefaultConfig()
	config.TornWriteRate = 0.9
	return world.New(seed, config)
}

func newTestNode(tb testing.TB, w *world.World, node block.NodeID, volumeCount int) *testNode {
	return newNodeWithLog(tb, w, node, volumeCount, wal.MinSize)
}

func newNodeWithLog(tb testing.TB, w *world.World, node block.NodeID, volumeCount int, logSize int64) *testNode {
	n := &testNode{TB: tb, world: w, host: w.Hosts[node], replicas: make([]*Replica, volumeCount), logSize: logSize}
	tb.Cleanup(n.abandonTasks)
	n.startProcess(func(t *task.Task, r *Replica) error { return r.Create(t, testLayout, volumestate.Current, true) })
	return n
}

func getTestPaths(index int) Paths {
	return Paths{Image: fmt.Sprintf("/volumes/%d.img", index), MetadataPrefix: fmt.Sprintf("/metadata/volumes/%d", index)}
}

func (n *testNode) newScheduler() *task.Scheduler {
	n.schedulers = append(n.schedulers, task.NewScheduler(n.host.Process().NewExecutor()))
	return n.schedulers[len(n.schedulers)-1]
}

func (n *testNode) abandonTasks() {
	for _, scheduler := range n.schedulers {
		scheduler.Abandon()
	}
	n.schedulers = nil
}

// startProcess opens the store, passes each replica to load, and starts the store.
func (n *testNode) startProcess(load func(t *task.Task, r *Replica) error) {
	process := n.host.StartProcess()
	logScheduler := n.newScheduler()
	options := Options{
		Files: process.FileSystem(), Volatile: process.VolatileStore(), Checksums: checksum.NewCache(1 << (12 + 6*n.world.Random.IntN(3))),
		Logger: slog.New(slog.DiscardHandler), LogPath: testLogPath, LogSize: n.logSize, DiskID: "disk",
		MaxPayloadSize: DefaultMaxPayloadSize,
		Random:         n.world.NewProcessRandom().Uint64,
	}
	n.mustRun(logScheduler, func(t *task.Task) (err error) {
		n.store, err = OpenStore(t, logScheduler, options)
		return err
	})
	for index := range n.replicas {
		r := New(n.store, n.newScheduler(), uint64(index+1), getTestPaths(index))
		n.replicas[index] = r
		n.mustRun(r.Scheduler, func(t *task.Task) error {
			if err := r.Image.Open(t, true); err != nil {
				return err
			}
			return load(t, r)
		})
	}
	n.mustRun(logScheduler, n.store.Start)
}

func (n *testNode) stopProcess(isPowerLoss bool) {
	if isPowerLoss {
		n.host.PowerOff()
	} else {
		n.host.Process().Crash()
	}
	n.abandonTasks()
}

func (n *testNode) reopen() {
	n.startProcess(func(t *task.Task, r *Replica) error { return r.Open(t, testLayout) })
}

func (n *testNode) restart(isPowerLoss bool) {
	n.stopProcess(isPowerLoss)
	n.reopen()
}

func (n *testNode) run(scheduler *task.Scheduler, body func(t *task.Task) error) (err error) {
	n.Helper()
	isDone := false
	scheduler.Post(func() { scheduler.Go(func(t *task.Task) { err = body(t); isDone = true }) })
	require.True(n, n.world.RunUntil(time.Minute, func() bool { return isDone }), "the task has not ended")
	return err
}

func (n *testNode) mustRun(scheduler *task.Scheduler, body func(t *task.Task) error) {
	n.Helper()
	require.NoError(n, n.run(scheduler, body))
}

// runOnFirst runs body on the first replica's loop.
func (n *testNode) runOnFirst(body func(t *task.Task, r *Replica) error) {
	n.Helper()
	r := n.replicas[0]
	n.mustRun(r.Scheduler, func(t *task.Task) error { return body(t, r) })
}

// newContent returns blockCount blocks whose bytes all have value.
func newContent(value byte, blockCount int64) []byte {
	content := bufferpool.AllocateAligned(int(blockCount) * block.Size)
	copy(content, bytes.Repeat([]byte{value}, len(content)))
	return content
}

// contents holds the longest content for each value that the tests write. Nothing changes it.
var contents = func() (all [10][]byte) {
	for value := range all {
		all[value] = newContent(byte(value), MaxWriteBlockCount)
	}
	return all
}()

func getSum(value byte) checksum.Sum { return checksum.Compute(contents[value][:block.Size]) }

// newRecord returns the next record of r, for blocks whose bytes all have value.
func newRecord(r *Replica, blocks rangeset.Range, value byte) Record {
	record := Record{Position: r.GetPosition() + 1, Blocks: blocks}
	for value != 0 && int64(len(record.Sums)) < blocks.Count {
		record.Sums = append(record.Sums, getSum(value))
	}
	return record
}

// writePending fills blocks with value, and leaves the record pending. It returns the position 0 if it has appended none.
func writePending(t *task.Task, r *Replica, blocks rangeset.Range, value byte) (Position, error) {
	w := Write{}
	err := executeWrite(t, r, &w, blocks, value)
	return w.Position, err
}

// executeWrite is writePending with the options in w.
func executeWrite(t *task.Task, r *Replica, w *Write, blocks rangeset.Range, value byte) error {
	if err := r.MakeRoom(t); err != nil {
		return err
	}
	w.Record, w.Data = newRecord(r, blocks, value), contents[value][:blocks.Count*block.Size]
	return t.AwaitError(func(done func(error)) {
		w.OnDone = done
		r.Append(w)
		w.Apply()
	})
}

// writeClosed is writePending for a write that both nodes have, and whose close entry is durable.
func writeClosed(t *task.Task, r *Replica, blocks rangeset.Range, value byte) error {
	position, err := writePending(t, r, blocks, value)
	if err != nil {
		return err
	}
	r.CloseRecord(position, false)
	return t.AwaitError(r.Sync)
}

func getBlock(index int64) rangeset.Range { return rangeset.Range{First: index, Count: 1} }

func examineBlock(t *task.Task, r *Replica, index int64) Copy {
	return r.Examine(t, getBlock(index), newContent(0, 1), 0, false, &Examination{})[0]
}

// getCopy examines a block of the first replica.
func (n *testNode) getCopy(index int64) (found Copy) {
	n.runOnFirst(func(t *task.Task, r *Replica) error { found = examineBlock(t, r, index); return nil })
	return found
}

func (n *testNode) getSummary() (summary Summary) {
	n.runOnFirst(func(t *task.Task, r *Replica) (err error) { summary, err = r.GetSummary(t); return err })
	return summary
}

// wrapLog writes to r until the log has gone around twice.
func (n *testNode) wrapLog(r *Replica, blocks rangeset.Range) {
	n.mustRun(r.Scheduler, func(t *task.Task) (err error) {
		for end := n.store.GetLogPosition().Offset + 2*wal.Offset(n.logSize); err == nil && n.store.GetLogPosition().Offset < end; {
			err = writeClosed(t, r, blocks, 9)
		}
		return err
	})
}
