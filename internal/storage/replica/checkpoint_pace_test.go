package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// slowStateNode has many volumes, whose states are slow to store.
type slowStateNode struct {
	*testNode
	// maxParallelism is the highest number of states that were written at once.
	maxParallelism int
}

func newSlowStateNode(t *testing.T, volumeCount int, logSize int64, stateDelay time.Duration) *slowStateNode {
	n := &slowStateNode{testNode: newNodeWithLog(t, newTestWorld(1), 0, volumeCount, logSize)}
	n.world.RunFor(time.Second)
	n.runOnFirst(func(t *task.Task, r *Replica) error { return writeClosed(t, r, getBlock(0), 1) })
	inFlight := map[*store.Op]bool{}
	n.host.Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
		if op.Kind != store.Write || !strings.HasSuffix(path, ".checkpoint") {
			return 0
		}
		inFlight[op] = true
		n.maxParallelism = max(n.maxParallelism, len(inFlight))
		return stateDelay
	}
	n.host.Disk.OnApply = func(_ string, op *store.Op) { delete(inFlight, op) }
	return n
}

// Two states at a time would take 3 s, and the writes use a quarter of the ring in about 1 s.
func TestCheckpointOfManyVolumesEndsBeforeWritersWait(t *testing.T) {
	n := newSlowStateNode(t, 400, 4<<20, 15*time.Millisecond)
	endCount, waitCount := n.store.checkpointCount.Load()+3, 0
	n.runOnFirst(func(t *task.Task, r *Replica) (err error) {
		for ; err == nil && n.store.checkpointCount.Load() < endCount; t.Sleep(8 * time.Millisecond) {
			if !r.HasRoom() {
				waitCount++
			}
			err = writeClosed(t, r, getBlock(0), 2)
		}
		return err
	})
	require.Zero(t, waitCount)
}

func TestCheckpointIsParallelOnlyWhenAwaited(t *testing.T) {
	n := newSlowStateNode(t, 100, 4<<20, 15*time.Millisecond)
	scheduler := n.store.log.Scheduler
	n.mustRun(scheduler, n.store.RetireEntries)
	require.Equal(t, minCheckpointParallelism, n.maxParallelism)

	n.runOnFirst(func(t *task.Task, r *Replica) error { return writeClosed(t, r, getBlock(0), 2) })
	n.mustRun(scheduler, func(t *task.Task) error { // The stop itself then finds no change.
		scheduler.Go(func(t *task.Task) { _ = n.store.RetireEntries(t) })
		t.Sleep(time.Millisecond)
		return n.store.Stop(t)
	})
	require.Equal(t, 64, n.maxParallelism)
}

// measureStallOfFullLog fills the ring, and observes the writer's wait for room for up to 20 s of simulated time.
func (n *slowStateNode) measureStallOfFullLog() (longestStall, duration time.Duration) {
	n.runOnFirst(func(t *task.Task, r *Replica) (err error) {
		for err == nil && r.HasRoom() {
			err = writeClosed(t, r, getBlock(0), 2)
		}
		return err
	})
	var monitor store.StallMonitor
	r, hasRoom := n.replicas[0], false
	r.Post(func() { r.Go(func(t *task.Task) { hasRoom = r.MakeRoom(t) == nil }) })
	for ; !hasRoom && duration < 20*time.Second; duration += 50 * time.Millisecond {
		n.world.RunFor(50 * time.Millisecond)
		longestStall = max(longestStall, monitor.Measure(n.world.Now(), []*store.StallMeter{&r.Image.Stall}).Duration)
	}
	return longestStall, duration
}

func TestWriteThatWaitsForACheckpointCountsItsStepsAsProgress(t *testing.T) {
	longestStall, duration := newSlowStateNode(t, 400, 256<<10, 500*time.Millisecond).measureStallOfFullLog()
	require.Greater(t, duration, 3*time.Second)
	require.Less(t, longestStall, time.Second)
}

func TestWriteThatWaitsForCheckpointsThatFreeNothingIsAStall(t *testing.T) {
	n := newSlowStateNode(t, 2, 256<<10, 0)
	n.replicas[1].writeBack.appended.Push(n.store.log.GetStart()) // It pins the start of the ring.
	longestStall, _ := n.measureStallOfFullLog()
	require.Greater(t, longestStall, 15*time.Second)
}
