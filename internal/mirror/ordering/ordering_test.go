package ordering

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/rangeset"
)

const seedCount, stepCount = 100, 400

// scheduleModel checks that each item starts exactly when no earlier item that conflicts with it remains.
type scheduleModel struct {
	*testing.T
	random    *rand.Rand
	conflicts func(earlier, later int) bool
	release   func(item int)
	// remaining holds the items that have not been released, in arrival order.
	remaining, started []int
}

func (m *scheduleModel) isBlocked(item int) bool {
	return slices.ContainsFunc(m.remaining, func(other int) bool { return other < item && m.conflicts(other, item) })
}

func (m *scheduleModel) handleStart(item int) {
	require.False(m, m.isBlocked(item) || slices.Contains(m.started, item), "item %d started early or twice", item)
	m.started = append(m.started, item)
	if m.random.IntN(4) == 0 {
		m.releaseRandom() // From inside the callback.
	}
}

func (m *scheduleModel) releaseRandom() {
	item := m.started[m.random.IntN(len(m.started))]
	isItem := func(other int) bool { return other == item }
	m.started, m.remaining = slices.DeleteFunc(m.started, isItem), slices.DeleteFunc(m.remaining, isItem)
	m.release(item)
}

func (m *scheduleModel) runSteps(add func(item int)) {
	for step := 0; step < stepCount || len(m.remaining) > 0; step++ {
		if step < stepCount && (len(m.remaining) == 0 || m.random.IntN(2) == 0) {
			m.remaining = append(m.remaining, step)
			add(step)
		} else {
			m.releaseRandom()
		}
		for _, item := range m.remaining {
			require.True(m, m.isBlocked(item) || slices.Contains(m.started, item), "item %d waits for nothing", item)
		}
	}
}

func TestEpochsSeparateWritesFromFlushes(t *testing.T) {
	for seed := range uint64(seedCount) {
		var isFlush [stepCount]bool
		m := &scheduleModel{T: t, random: rand.New(rand.NewPCG(seed, 0))}
		epochs := Epochs[int]{Start: m.handleStart}
		m.conflicts = func(earlier, later int) bool { return isFlush[earlier] != isFlush[later] }
		m.release = func(int) { epochs.Leave() }
		m.runSteps(func(item int) {
			isFlush[item] = m.random.IntN(4) == 0
			epochs.Enter(item, isFlush[item])
		})
	}
}

func TestLocksOrderOverlappingRanges(t *testing.T) {
	for seed := range uint64(seedCount) {
		var masks [stepCount]uint64
		var ranges [stepCount]rangeset.Range
		m := &scheduleModel{T: t, random: rand.New(rand.NewPCG(seed, 0))}
		locks := Locks[int]{Grant: m.handleStart}
		m.conflicts = func(earlier, later int) bool { return masks[earlier]&masks[later] != 0 }
		m.release = locks.Unlock
		m.runSteps(func(item int) {
			blocks := rangeset.Range{First: m.random.Int64N(16), Count: 1 + m.random.Int64N(4)}
			masks[item] = (1<<blocks.Count - 1) << blocks.First
			ranges[item] = blocks
			locks.Lock(item, blocks)
			if len(m.remaining) == 0 {
				return
			}
			if shrunk := m.remaining[m.random.IntN(len(m.remaining))]; ranges[shrunk].Count > 1 {
				ranges[shrunk].Count--
				masks[shrunk] &^= 1 << ranges[shrunk].End()
				locks.Shrink(shrunk, ranges[shrunk])
			}
		})
	}
}
