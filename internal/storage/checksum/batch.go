package checksum

// This file collects the sums of small writes, and inserts them into the segments together. One insertion waits for
// four cache misses in a row, and those of a batch overlap. journal/design/checksum-table.md has the measurements.

const (
	// maxBatchCount bounds the sums in a batch, and maxBatchedBlockCount the blocks of an update that joins one.
	maxBatchCount, maxBatchedBlockCount = 16, 2
	// minBatchBudget is the smallest soft limit of a Cache that leaves room for what a batch adds at once.
	minBatchBudget = 64 << 10
	runsPerLine    = 64 / runSize
)

// batch holds updates of single blocks, oldest first, that no segment has yet.
type batch struct {
	count  int
	blocks [maxBatchCount]uint32
	sums   [maxBatchCount]Sum
	// loadSum keeps the compiler from removing the loads of prefetchRuns.
	loadSum uint16
}

// overlaps reports whether the batch has one of count blocks from first.
func (b *batch) overlaps(first, count int64) bool {
	for _, index := range b.blocks[:b.count] {
		if uint64(int64(index)-first) < uint64(count) {
			return true
		}
	}
	return false
}

func (t *Table) addToBatch(first int64, sums []Sum) {
	b := &t.batch
	if b.count+len(sums) > maxBatchCount {
		t.applyBatch()
	}
	for offset, sum := range sums {
		b.blocks[b.count], b.sums[b.count] = uint32(first)+uint32(offset), sum
		b.count++
	}
}

// applyOverlappingBatch precedes every other access to count blocks from first.
func (t *Table) applyOverlappingBatch(first, count int64) {
	if t.batch.overlaps(first, count) {
		t.applyBatch()
	}
}

func (t *Table) applyBatch() {
	b, count := &t.batch, t.batch.count
	t.prefetchRuns()
	b.count = 0
	for index := range count {
		t.insertSums(int64(b.blocks[index]), b.sums[index:index+1])
	}
}

// prefetchRuns loads what the insertions will search. No load of one loop depends on another of the same loop.
func (t *Table) prefetchRuns() {
	b := &t.batch
	var targets [maxBatchCount]*segment
	var runs [maxBatchCount][]run
	for index := range b.count {
		targets[index] = t.getSegment(int(b.blocks[index] / blocksPerSegment))
	}
	for index := range b.count {
		runs[index] = targets[index].runs
	}
	for index := range b.count {
		estimate := int(b.blocks[index]%blocksPerSegment) * len(runs[index]) / blocksPerSegment
		for position := max(estimate-runsPerLine, 0); position < min(estimate+2*runsPerLine, len(runs[index])); position += runsPerLine {
			b.loadSum += runs[index][position].end
		}
	}
}
