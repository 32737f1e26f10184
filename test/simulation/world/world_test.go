package world_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

const seedCount = 200

// testNode is a process with one executor.
type testNode struct {
	world    *world.World
	process  *world.Process
	executor *world.Executor
}

var _ eventloop.Executor = (*world.Executor)(nil)

func startNode(w *world.World, node block.NodeID) *testNode {
	process := w.Hosts[node].StartProcess()
	return &testNode{world: w, process: process, executor: process.NewExecutor()}
}

func startWorld(seed uint64) (*world.World, *testNode) {
	w := world.New(seed, world.DefaultConfig())
	return w, startNode(w, block.NodeA)
}

// run runs the world until callback has run on the node's executor.
func (n *testNode) run(t testing.TB, callback func()) {
	isDone := false
	n.executor.Post(func() { callback(); isDone = true })
	require.True(t, n.world.RunUntil(time.Second, func() bool { return isDone }))
}

func TestEventsRunInTimeOrder(t *testing.T) {
	w, _ := startWorld(1)
	var times []time.Duration
	for range 1000 {
		delay := w.DrawDelay(world.Delay{Max: time.Second})
		w.After(delay, func() { require.Equal(t, delay, w.Now()); times = append(times, delay) })
	}
	w.RunFor(2 * time.Second)
	require.Len(t, times, 1000)
	require.True(t, slices.IsSorted(times))
	require.Equal(t, 2*time.Second, w.Now())
}

func TestPostAndDeferAreFIFO(t *testing.T) {
	for seed := range uint64(seedCount) {
		w, node := startWorld(seed)
		var order []int
		record := func(value int) func() { return func() { order = append(order, value) } }
		node.executor.Post(func() {
			node.executor.Post(record(5))
			node.executor.Defer(func() { node.executor.Defer(record(4)); record(2)() })
			node.executor.Defer(record(3))
		})
		node.executor.Post(record(1))
		require.Empty(t, order)
		w.RunFor(time.Second)
		require.Equal(t, []int{1, 2, 3, 4, 5}, order)
		require.Panics(t, func() { node.executor.Defer(func() {}) })
	}
}

func TestTimersFollowTheDriftingClock(t *testing.T) {
	var trueTimes []time.Duration
	for seed := range uint64(seedCount) {
		config := world.DefaultConfig()
		config.MaxDriftPPM, config.SchedulingDelay = 50_000, world.Delay{}
		w := world.New(seed, config)
		executor := startNode(w, block.NodeA).executor
		start := executor.Now()
		executor.After(10*time.Second, func() {
			require.GreaterOrEqual(t, executor.Now()-start, 10*time.Second)
			trueTimes = append(trueTimes, w.Now())
		})
		w.RunFor(time.Minute)
	}
	require.InDelta(t, 10/1.05, slices.Min(trueTimes).Seconds(), 0.001)
	require.InDelta(t, 10/0.95, slices.Max(trueTimes).Seconds(), 0.001)
}

func TestPauseHoldsCallbacksAndCrashDropsThem(t *testing.T) {
	w, node := startWorld(1)
	callCount := 0
	count := func() { callCount++ }
	scheduleAll := func() {
		node.executor.Post(count)
		node.executor.After(time.Millisecond, count)
		node.executor.Offload(count, count)
	}
	scheduleAll()
	node.process.Pause()
	w.RunFor(time.Second)
	require.Zero(t, callCount)
	node.process.Resume()
	w.RunFor(time.Second)
	require.Equal(t, 4, callCount)

	host := node.process.Host
	bootID := host.BootID()
	scheduleAll()
	node.process.Crash()
	host.StartProcess()
	w.RunFor(time.Second)
	require.Equal(t, 4, callCount)
	require.Equal(t, bootID, host.BootID())
	host.PowerOff()
	host.PowerOn()
	require.NotEqual(t, bootID, host.BootID())
}

func TestCrashBetweenBlockingCalls(t *testing.T) {
	w, node := startWorld(1)
	node.executor.Offload(func() {
		require.NoError(t, node.process.FileSystem().WriteFile("first", nil))
		node.process.BeforeBlockingCall = node.process.Crash
		require.Error(t, node.process.FileSystem().WriteFile("second", nil))
	}, func() { t.Error("done ran after the crash") })
	w.RunFor(time.Second)
	require.Equal(t, []string{"first"}, node.process.Host.Disk.ListPaths())
}

// runWorkload runs 30 s of 100 ms heartbeats, each with a disk write, and then a power loss.
func runWorkload(t testing.TB, seed uint64, config world.Config) *world.World {
	w := world.New(seed, config)
	for _, end := range connectNodes(t, w, 1) {
		file := end.openFile(t)
		heartbeat := make([]byte, 32)
		op := &store.Op{Kind: store.Write, Data: fillBlocks(1, 1)}
		sendHeartbeat := func() { end.stream.Write(heartbeat); end.received = end.received[:0]; file.Submit(op) }
		op.OnDone = func() { end.executor.After(100*time.Millisecond, sendHeartbeat) }
		end.executor.Post(sendHeartbeat)
	}
	w.RunFor(30 * time.Second)
	w.Hosts[0].PowerOff()
	return w
}

func TestSeedReplaysExactly(t *testing.T) {
	var traces [2]bytes.Buffer
	config := world.DefaultConfig()
	expected := runWorkload(t, 7, config).TraceHash()
	require.NotEqual(t, expected, runWorkload(t, 8, config).TraceHash())
	for index := range traces {
		config.Trace = &traces[index]
		require.Equal(t, expected, runWorkload(t, 7, config).TraceHash())
	}
	require.Contains(t, traces[0].String(), "a: power loss")
	require.Equal(t, traces[0].String(), traces[1].String())
}

func BenchmarkThirtySeconds(b *testing.B) {
	var seed, eventCount uint64
	for b.Loop() {
		seed++
		eventCount += runWorkload(b, seed, world.DefaultConfig()).EventCount()
	}
	b.ReportMetric(float64(eventCount)/float64(b.N), "events/op")
}
