package replica

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/recovery"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
	"twindisk/test/simulation/world"
)

var seedCount = flag.Int("seeds", 20, "number of seeds for each scenario of TestAcknowledgedWritesSurviveFaults")

// blockHistory is what a guest and the peer know about one block.
type blockHistory struct {
	// acknowledged is the checksum of the latest acknowledged write or settlement.
	acknowledged checksum.Sum
	// unanswered holds the checksums of the writes since then, the newest last.
	unanswered []checksum.Sum
	// isSealed means that a Sync has followed the acknowledgement, and that no write has begun since.
	isSealed bool
	// isMissedByPeer means that a write or a settlement has been acknowledged without the peer.
	isMissedByPeer bool
	isLocked       bool
}

// workload writes to one volume, in several tasks.
type workload struct {
	*testNode
	index  int
	blocks [testBlockCount]blockHistory
}

func (w *workload) lockRandomBlocks() (blocks rangeset.Range, histories []blockHistory) {
	random := w.world.Random
	blocks = rangeset.Range{First: random.Int64N(testBlockCount), Count: 1 + random.Int64N(1<<random.IntN(5))}
	blocks = blocks.Intersect(rangeset.Range{Count: testBlockCount})
	histories = w.blocks[blocks.First:blocks.End()]
	if slices.ContainsFunc(histories, func(h blockHistory) bool { return h.isLocked }) {
		return blocks, nil
	}
	for index := range histories {
		histories[index].isLocked = true
	}
	return blocks, histories
}

func (w *workload) runWrites(t *task.Task) {
	for {
		t.Sleep(time.Duration(w.world.Random.Int64N(int64(time.Millisecond))))
		blocks, histories := w.lockRandomBlocks()
		if histories != nil && w.world.DrawBool(0.9) {
			w.writeBlocks(t, blocks, histories)
		} else if histories != nil {
			_ = w.checkBlock(t, blocks.First)
		}
		for index := range histories {
			histories[index].isLocked = false
		}
	}
}

func (w *workload) writeBlocks(t *task.Task, blocks rangeset.Range, histories []blockHistory) {
	r, value, isAlone := w.replicas[w.index], byte(w.world.Random.IntN(5)), w.world.DrawBool(0.02)
	if r.MakeRoom(t) != nil {
		return
	}
	for index := range histories {
		histories[index].unanswered, histories[index].isSealed = append(histories[index].unanswered, getSum(value)), false
	}
	write := Write{MayLog: !isAlone && w.world.DrawBool(0.8)}
	err := executeWrite(t, r, &write, blocks, value)
	position := write.Position
	if w.world.DrawBool(0.01) {
		t.Sleep(100 * time.Millisecond) // The peer is slow, so checkpoints meet the pending record.
	}
	if err != nil || w.world.DrawBool(0.05) {
		r.Abandon(position)
		return
	}
	r.CloseRecord(position, isAlone)
	isSealed := isAlone || w.world.DrawBool(0.2)
	if isSealed && t.AwaitError(r.Sync) != nil {
		return
	}
	for index := range histories {
		h := &histories[index]
		h.acknowledged, h.unanswered, h.isSealed, h.isMissedByPeer = getSum(value), nil, isSealed, h.isMissedByPeer || isAlone
	}
}

// checkBlock compares a block with its history, and settles an open record as a sole node would.
func (w *workload) checkBlock(t *task.Task, index int64) error {
	r, h := w.replicas[w.index], &w.blocks[index]
	found := examineBlock(t, r, index)
	description := fmt.Sprintf("volume %d, block %d: found %+v, history %+v", w.index, index, found, *h)
	if found.IsUnreadable {
		return nil
	}
	require.True(w, found.IsDirty || !h.isMissedByPeer, description)
	require.True(w, len(h.unanswered) > 0 || found.Content == h.acknowledged, description)
	permitted := append([]checksum.Sum{h.acknowledged}, h.unanswered...)
	if found.OpenPosition == 0 {
		require.Equal(w, found.Stored, found.Content, description)
		require.Contains(w, permitted, found.Content, description)
		return nil
	}
	require.False(w, h.isSealed, description)
	require.Contains(w, permitted, found.OpenSum, description)
	if len(h.unanswered) == 1 && found.OpenSum != h.acknowledged {
		require.Contains(w, permitted, found.Stored, description)
	}
	if w.world.DrawBool(0.3) {
		return nil
	}
	decision := recovery.DecideOpenBlock(recovery.OpenBlock{
		New: found.OpenSum, Copies: []recovery.OpenCopy{{Content: found.Content, Expected: found.Stored}},
	})
	record := Record{Position: r.GetPosition() + 1, Blocks: getBlock(index), Sums: []checksum.Sum{decision.Sum}}
	if decision.Action == recovery.MarkBad {
		require.Failf(w, "no good copy without damage", description)
	}
	r.Reach(record.Position)
	h.unanswered = append(h.unanswered, decision.Sum)
	err := r.Settle(t, Settlement{Record: record, IsAlone: true})
	if err == nil {
		h.acknowledged, h.unanswered, h.isSealed, h.isMissedByPeer = decision.Sum, nil, true, true
	}
	return err
}

func (w *workload) checkAfterRestart() {
	r := w.replicas[w.index]
	require.Equal(w, volumestate.Current, r.GetCondition())
	w.mustRun(r.Scheduler, func(t *task.Task) error {
		r.AcceptPayloads()
		for index := range w.blocks {
			w.blocks[index].isLocked = false
			if err := w.checkBlock(t, int64(index)); err != nil {
				return err
			}
		}
		return r.Advance(t, r.GetPosition().GetNextSeries())
	})
}

// TestAcknowledgedWritesSurviveFaults ends the process after a random number of events, so at any step of a write or a checkpoint.
func TestAcknowledgedWritesSurviveFaults(t *testing.T) {
	scenarios := map[string]world.DiskFaults{
		"healthy": {},
		"image":   {PathSuffix: ".img", WriteErrorRate: 0.05, SyncErrorRate: 0.1},
		"log":     {PathSuffix: testLogPath, WriteErrorRate: 0.01},
		"state":   {PathSuffix: ".checkpoint", WriteErrorRate: 0.2, SyncErrorRate: 0.1},
	}
	for name, faults := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(*seedCount) {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { runRandomFaults(t, seed, faults) })
			}
		})
	}
}

func runRandomFaults(t *testing.T, seed uint64, faults world.DiskFaults) {
	const volumeCount, taskCount, restartCount = 3, 4, 6
	n := newNodeWithLog(t, newTestWorld(seed), block.NodeA, volumeCount, wal.MinSize<<(seed%4))
	var workloads [volumeCount]workload
	for range restartCount {
		n.host.Disk.Faults = faults
		for index, r := range n.replicas {
			w := &workloads[index]
			w.testNode, w.index = n, index
			for range taskCount {
				r.Post(func() { r.Go(w.runWrites) })
			}
		}
		end := n.world.EventCount() + n.world.Random.Uint64N(1<<(4+n.world.Random.IntN(11)))
		n.world.RunUntil(time.Minute, func() bool { return n.world.EventCount() >= end })
		n.stopProcess(n.world.DrawBool(0.6))
		n.host.Disk.Faults = world.DiskFaults{}
		n.reopen()
		for index := range workloads {
			workloads[index].checkAfterRestart()
		}
	}
}
