package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/storage/metadata"
	"twindisk/test/simulation/world"
)

// The writes overlap within a few areas, which lie in different regions.
var areas = []rangeset.Range{{Count: 6}, {First: logstate.RegionBlocks - 3, Count: 6}, {First: testBlockCount - 6, Count: 6}}

// modelWrite is what the caller of a write knows about it.
type modelWrite struct {
	sum                    checksum.Sum
	isCompleted, isFlushed bool
}

// workload uses a replica as a node does, and remembers each block's writes since the last merge.
type workload struct {
	*fixture
	writes       map[int64][]*modelWrite
	locked       rangeset.Set
	unflushed    []*modelWrite
	flags        uint8
	runningCount int
	// hadMetadataFault means that one file may hold the only copy of a checksum page.
	hadMetadataFault bool
}

func (w *workload) startTask(body func(t *task.Task)) {
	w.runningCount++
	w.start(func(t *task.Task) {
		body(t)
		w.runningCount--
	})
}

func (w *workload) startWrite(blocks rangeset.Range, stamp uint64) {
	write := &modelWrite{sum: computeSum(stamp)}
	for index := blocks.First; index < blocks.End(); index++ {
		w.writes[index] = append(w.writes[index], write)
	}
	w.locked.Add(blocks)
	w.startTask(func(t *task.Task) {
		err := w.applyWrite(t, blocks, stamp, w.flags)
		if err == nil && w.flags == soleFlags {
			err = t.AwaitError(w.replica.SyncImage)
			write.isFlushed = err == nil
		}
		if w.locked.Remove(blocks); err == nil {
			write.isCompleted, w.unflushed = true, append(w.unflushed, write)
		}
	})
}

func (w *workload) startFlush() {
	w.startTask(func(t *task.Task) {
		covered, flush := slices.Clone(w.unflushed), w.applyFlush
		if w.locked.IsEmpty() && w.flags == 0 && w.replica.HasRoom() {
			flush = w.applyCheckpoint
		}
		if flush(t) == nil {
			for _, write := range covered {
				write.isFlushed = true
			}
		}
	})
}

// runRandomSteps returns with operations in flight.
func (w *workload) runRandomSteps() {
	for range w.Random.IntN(80) {
		switch step := w.Random.IntN(20); {
		case step < 13:
			area := areas[w.Random.IntN(len(areas))]
			blocks := rangeset.Range{First: area.First + w.Random.Int64N(area.Count), Count: 1 + w.Random.Int64N(3)}.Intersect(area)
			if w.lastStamp++; !w.locked.Overlaps(blocks) {
				w.startWrite(blocks, w.lastStamp*min(uint64(step), 1))
			}
		case step < 17:
			w.startFlush()
		case step == 17:
			w.startTask(func(t *task.Task) { _ = w.replica.StoreSnapshot(t) })
		case step == 18 && w.DrawBool(0.4):
			w.disk.Faults = []world.DiskFaults{{WriteErrorRate: 0.2}, {SyncErrorRate: 0.3}, {IsFull: true}}[w.Random.IntN(3)]
			w.disk.Faults.PathSuffix = []string{"", testPaths.Image}[w.Random.IntN(2)]
			w.hadMetadataFault = w.hadMetadataFault || w.disk.Faults.PathSuffix == ""
		case w.flags == soleFlags:
			w.replica.ClearFailure()
		}
		w.RunFor(time.Duration(w.Random.Int64N(int64(time.Millisecond))))
	}
}

// merge writes every block again, and ends a merge.
func (w *workload) merge() {
	w.connect()
	w.writes, w.locked, w.unflushed, w.flags, w.runningCount = map[int64][]*modelWrite{}, rangeset.Set{}, nil, 0, 0
	for _, area := range areas {
		w.lastStamp++
		w.startWrite(area, w.lastStamp)
	}
	w.waitUntil(func() bool { return w.runningCount == 0 })
	w.startFlush()
	w.waitUntil(func() bool { return w.runningCount == 0 })
	w.replica.MarkCompared(w.replica.GetBlocks())
	w.requireSuccess(w.applyCheckpoint)
	w.requireSuccess(w.replica.FinishMerge)
	w.requireSuccess(w.replica.StoreSnapshot)
	require.Zero(w.t, w.replica.CountAwaitingMerge())
	if w.DrawBool(0.3) {
		w.flags = soleFlags
		w.requireSuccess(w.replica.Disconnect)
	}
}

// stateSummary is the part of a logstate.State that a replay must reproduce.
type stateSummary struct {
	Position, Checkpoint       writelog.Position
	IsConnected, HasLostWrites bool
	Sets                       []blockset.Kinds
	Intent                     logstate.Regions
	// Records holds the positions of the writes that are in flight or unsynced, and SyncEntries their ends and the start of a sync.
	Records     []writelog.Position
	SyncEntries []writelog.Entry
	Versions    map[int64][]recovery.Version
}

func (w *workload) summarizeState() stateSummary {
	s, copied := &w.replica.state, logstate.Copy{}
	summary := stateSummary{
		Position: s.Position, Checkpoint: s.Checkpoint, IsConnected: s.IsConnected, HasLostWrites: s.HasLostWrites,
		Intent: s.Intent, Versions: map[int64][]recovery.Version{},
	}
	copied.CopyFrom(s)
	_, entries := copied.Encode()
	isUnsynced := map[writelog.Position]bool{}
	for entry, err := range writelog.DecodeEntries(entries) {
		require.NoError(w.t, err)
		switch {
		case entry.Kind == writelog.Write:
			summary.Records = append(summary.Records, entry.Position)
		case entry.Kind == writelog.Done && entry.Flags == writelog.InSnapshot:
			summary.Records = summary.Records[:len(summary.Records)-1] // It follows the record of its synced write.
		case entry.Kind == writelog.Done || entry.Kind == writelog.SyncStarted:
			summary.SyncEntries = append(summary.SyncEntries, writelog.Entry{Kind: entry.Kind, Position: entry.Position})
			isUnsynced[entry.Position] = true
		}
	}
	for _, area := range areas {
		copies := make([]recovery.Copy, area.Count)
		s.Describe(area, make([]checksum.Sum, area.Count), copies)
		for offset, found := range copies {
			index := area.First + int64(offset)
			summary.Sets = append(summary.Sets, found.Sets)
			for _, version := range found.Versions {
				if !isUnsynced[version.Position] { // A replay enters a completed write only at its sync.
					summary.Versions[index] = append(summary.Versions[index], version)
				}
			}
		}
	}
	return summary
}

// checkBlock requires that the replica's evidence fits the block's content, and that the content is recent enough.
func (w *workload) checkBlock(index int64) {
	writes, health := w.writes[index], w.replica.GetHealth()
	required := 0
	for number, write := range writes {
		if write.isFlushed || write.isCompleted && !health.HasLostWrites {
			required = number
		}
	}
	found := w.examine(index)
	// The peer has failed in the same way, since an unlisted write stands only beside another copy.
	evidence := recovery.Evidence{Copy: found, VolumeEvidence: recovery.VolumeEvidence{IsListed: true}}
	decision, _ := recovery.Decide(&recovery.Block{Sides: [2]recovery.Evidence{evidence, evidence}, IsAlone: w.flags == soleFlags, EraStart: math.MaxUint64})
	require.Equal(w.t, recovery.Keep, decision.Action, "block %d is not damaged: %+v", index, found)

	hasSum := func(sum checksum.Sum) func(*modelWrite) bool {
		return func(write *modelWrite) bool { return write.sum == sum }
	}
	isTorn := !slices.ContainsFunc(writes, hasSum(found.Actual)) && required < len(writes)-1
	require.True(w.t, isTorn || slices.ContainsFunc(writes[required:], hasSum(found.Actual)), "block %d has lost write %d of %d: %+v", index, required, len(writes), found)
	isRecorded := slices.ContainsFunc(writes[required:], func(write *modelWrite) bool {
		return found.Stored == write.sum || slices.ContainsFunc(found.Versions, func(v recovery.Version) bool { return v.Sum == write.sum })
	})
	require.True(w.t, isRecorded, "block %d has lost the record of write %d of %d: %+v", index, required, len(writes), found)
	if w.flags == soleFlags && !isTorn {
		require.Empty(w.t, decision.Cause, "a sole replica records each write first: block %d, %+v", index, found)
	}
}

// interruptRestart ends a process at a random point of its start, and loads the replica in another.
func (w *workload) interruptRestart() {
	w.startProcess()
	r := w.replica
	w.start(func(t *task.Task) {
		if err := r.Load(t, testBlockCount*block.Size, 0); err == nil {
			_ = r.Recover(t, false)
		}
	})
	if w.RunFor(time.Duration(w.Random.Int64N(int64(20 * time.Millisecond)))); w.DrawBool(0.5) {
		w.host.PowerOff()
	}
	w.load(0)
}

// stop closes the replica while its background work may run.
func (w *workload) stop() {
	w.waitUntil(func() bool { return w.runningCount == 0 })
	w.requireSuccess(w.replica.Close)
	w.RunFor(2 * snapshotRetryDelay)
}

func TestReplicaSurvivesRandomFaults(t *testing.T) {
	forEachSeed(t, func(f *fixture) {
		f.cacheSize = []int64{0, 1 << 20}[f.Random.IntN(2)]
		f.create()
		w := &workload{fixture: f}
		for range 8 {
			w.merge()
			if w.runRandomSteps(); w.DrawBool(0.1) {
				w.stop()
			}
			for count := range 1 + w.Random.IntN(2) {
				live, hasPowerLoss, isInterrupted := w.summarizeState(), w.DrawBool(0.5), w.DrawBool(0.2)
				if w.host.Process().Crash(); hasPowerLoss {
					w.host.PowerOff()
				}
				if suffix := []string{stateSuffix, logSuffix, checksumsSuffix}[w.Random.IntN(3)]; count == 0 && w.DrawBool(0.3) && (suffix != checksumsSuffix || !w.hadMetadataFault) {
					// While the peer has the records, only the first log file is sure to have them.
					if suffix == logSuffix && (hasPowerLoss || isInterrupted) && w.flags == 0 || w.DrawBool(0.5) {
						suffix += metadata.MirrorSuffix
					}
					w.disk.RemoveFile(testPaths.MetadataPrefix + suffix)
				}
				if isInterrupted {
					w.interruptRestart()
				} else if w.load(0); !hasPowerLoss {
					require.Equal(w.t, live, w.summarizeState())
				}
				w.recover()
				require.Equal(w.t, Health{HasLostWrites: w.replica.state.HasLostWrites}, w.replica.GetHealth())
				for _, area := range areas {
					for index := area.First; index < area.End(); index++ {
						w.checkBlock(index)
					}
				}
				w.requireSuccess(func(t *task.Task) error { return w.replica.StoreProgress(t, false) })
			}
		}
	})
}
