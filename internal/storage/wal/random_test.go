package wal

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/test/simulation/world"
)

var seedCount = flag.Uint64("seeds", 60, "the number of seeds of TestRandomHistories")

// history drives a log at random, and knows what each Open must find.
type history struct {
	*fixture
	// entries holds all entries in the log's order, and the first durableCount of them are known to be durable.
	entries      []*testEntry
	durableCount int
	// The log's start is from minStart to maxStart.
	minStart, maxStart Offset
	positions          []Position
	// isMirrored means that the latest SetMirrored has been true, and has returned.
	isMirrored  bool
	mirrorCount int
	// erasedEnd follows the entries whose payloads must be absent from the disk.
	erasedEnd Offset
}

func (h *history) markDurable(count int, err error) {
	if err == nil {
		h.durableCount = max(h.durableCount, count)
		h.positions = append(h.positions, h.log.GetDurable())
	}
}

func (h *history) appendEntry(w *Writer) {
	if !w.HasRoom() && h.log.GetFreeBytes() < -testSize/4 {
		return
	}
	e, count := h.newEntry(h.random.IntN(60), 0), len(h.entries)+1
	var payload []byte
	done := func(err error) {
		clear(payload)
		h.markDurable(count, err)
	}
	switch h.random.IntN(8) {
	case 0, 1:
		done = nil
	case 2, 3:
		e = h.newEntry(h.random.IntN(60), 1+h.random.IntN(6))
	case 4:
		e = h.newEntry(h.random.IntN(3*block.Size), 0)
	}
	if h.log.queue.getRefusal() != nil {
		return
	}
	payload = slices.Clone(e.payload)
	e.offset = w.Append(e.data, payload, done)
	h.entries = append(h.entries, e)
	if done == nil && h.random.IntN(3) == 0 {
		w.Flush(func(err error) { h.markDurable(count, err) })
	}
}

func (h *history) checkpoint(t *task.Task) error {
	start := h.log.GetEnd()
	if len(h.entries) > 0 && h.random.IntN(2) == 0 {
		start = h.entries[max(len(h.entries)-1-h.random.IntN(20), 0)].offset
	}
	h.maxStart = max(h.maxStart, start)
	minStart := min(start, h.log.GetDurable().Offset)
	err := h.log.Checkpoint(t, start)
	if err == nil {
		h.minStart = max(h.minStart, minStart)
	}
	return err
}

func (h *history) changeMirror(t *task.Task) error {
	isMirrored := h.random.IntN(3) > 0
	h.isMirrored = h.isMirrored && isMirrored
	h.mirrorCount++
	count := h.mirrorCount
	err := h.log.SetMirrored(t, isMirrored)
	if err == nil && count == h.mirrorCount {
		h.isMirrored = isMirrored
	}
	return err
}

func (h *history) erase(t *task.Task) error {
	start := h.log.GetStart()
	err := h.log.EraseRetired(t)
	if err == nil {
		h.erasedEnd = max(h.erasedEnd, start)
	}
	return err
}

func (h *history) flush(t *task.Task) error {
	count := len(h.entries)
	_, err := h.log.Flush(t)
	h.markDurable(count, err)
	return err
}

// runSteps returns the tasks that it has started.
func (h *history) runSteps() (operations []*operation) {
	for range h.random.IntN(150) {
		switch choice := h.random.IntN(100); {
		case choice < 6:
			operations = append(operations, h.startTask(h.checkpoint))
		case choice < 9:
			operations = append(operations, h.startTask(h.changeMirror))
		case choice < 11:
			operations = append(operations, h.startTask(h.erase))
		case choice < 13:
			operations = append(operations, h.startTask(h.flush))
		case choice < 18:
			operations = append(operations, h.startTask(h.log.Retry))
		default:
			w := h.writers[h.random.IntN(writerCount)]
			w.executor.Post(func() { h.appendEntry(w) })
		}
		h.runEvents(h.random.IntN(10))
	}
	return operations
}

// endProcess stops the log at its current step, and may damage one file of a mirrored log.
func (h *history) endProcess() {
	switch h.random.IntN(5) {
	case 0:
		closing := h.startTask(h.log.Close)
		h.waitUntil("Close", func() bool { return closing.isDone })
		h.crash()
	case 1, 2:
		h.crash()
	default:
		h.losePower()
	}
	h.disk.Faults = world.DiskFaults{}
	h.requireErased()
}

func (h *history) requireErased() {
	for _, path := range []string{testPath, mirrorPath} {
		for _, index := range h.disk.ListDataBlocks(path) {
			content := h.disk.GetDurableBlock(path, index)
			if !slices.Equal(content[:block.Size-8], content[8:]) {
				continue
			}
			for _, e := range h.entries {
				isErased := e.offset < h.erasedEnd && len(e.payload) > 0
				require.False(h, isErased && slices.Equal(e.data[:8], content[:8]),
					"block %d of %s is not erased", index, path)
			}
		}
	}
}

// damageOneFile requires that both files have the log.
func (h *history) damageOneFile() {
	path := []string{testPath, mirrorPath}[h.random.IntN(2)]
	switch h.random.IntN(4) {
	case 0:
		h.disk.RemoveFile(path)
	case 1:
		h.disk.TruncateFile(path, h.random.Int64N(testSize))
	default:
		for range 1 + h.random.IntN(10) {
			damage := []func(string, int64){h.disk.DamageBlock, h.disk.MarkUnreadable}[h.random.IntN(2)]
			damage(path, h.random.Int64N(slotCount+testSize/block.Size))
		}
	}
}

// checkOpen requires a prefix of the unretired entries that includes the durable ones. All of it is then durable.
func (h *history) checkOpen() {
	h.requireOpen(Intact)
	start := h.summary.Start
	require.True(h, h.minStart <= start && start <= h.maxStart,
		"start %d is not from %d to %d", start, h.minStart, h.maxStart)
	first, _ := slices.BinarySearchFunc(h.entries, start, func(e *testEntry, start Offset) int {
		return int(e.offset - start)
	})
	count := first + len(h.found)
	require.True(h, h.durableCount <= count && count <= len(h.entries), "%d of %d entries were durable, and %d remain",
		h.durableCount, len(h.entries), count)
	h.requireEntries(h.entries[first:count], h.found)
	for _, position := range h.positions {
		require.True(h, h.log.Contains(position), "the log lacks %+v", position)
	}
	h.entries, h.durableCount, h.minStart = h.entries[:count], count, start
	h.positions = append(h.positions[max(len(h.positions)-50, 0):], h.summary.End)
}

// restart may interrupt Start several times.
func (h *history) restart() {
	for h.checkOpen(); h.random.IntN(3) == 0; h.checkOpen() {
		h.startTask(h.log.Start)
		h.runEvents(h.random.IntN(25))
		h.losePower()
	}
	h.requireSuccess(h.log.Start)
	h.maxStart = h.minStart // Until now, an unreadable header of an unfinished checkpoint could become readable.
}

// TestRandomHistories wraps a small ring under concurrent appends, checkpoints, mirror changes, erasures and retries.
// Each process ends at a random step. Some have write errors, and some leave a damaged file beside its mirror.
func TestRandomHistories(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, seed)
			f.hasVolatile = seed%2 == 0
			h := &history{fixture: f, minStart: f.log.GetStart(), maxStart: f.log.GetStart()}
			for range 12 {
				hasErrors := h.random.IntN(3) == 0
				if hasErrors {
					h.disk.Faults = world.DiskFaults{WriteErrorRate: 0.03, SyncErrorRate: 0.03}
				}
				maxDelay := time.Duration(h.random.IntN(20)) * time.Millisecond
				h.disk.Faults.ExtraDelay = world.Delay{SpikeRate: 0.1, SpikeMax: maxDelay}
				for _, finished := range h.runSteps() {
					require.True(t, hasErrors || finished.err == nil, "error %v", finished.err)
				}
				h.endProcess()
				if h.isMirrored && h.random.IntN(3) == 0 {
					h.damageOneFile()
				}
				h.restart()
			}
		})
	}
}
