package rangeset

import (
	"slices"
	"sort"
)

const (
	containerSize = 1 << 16
	// maxRunCount is the number of runs above which a container uses a bitmap.
	maxRunCount = 1024
	// Two containers are combined run by run if the operand has at most maxOperandRunCount, and otherwise as bitmaps.
	maxOperandRunCount = 16
)

// run is the offsets from first to last, inclusive.
type run struct{ first, last uint16 }

func newRun(first, end int) run { return run{uint16(first), uint16(end - 1)} }

func (r run) getBounds() (first, end int) { return int(r.first), int(r.last) + 1 }

// container is a set of offsets below containerSize. The zero value is empty.
type container struct {
	// runs is sorted, and no two touch. It is nil if bits is not.
	runs  []run
	bits  *bitmap
	count int32
	// isShared means that another container may have the same runs or bits, so they must be copied before a change.
	isShared bool
}

var fullContainer = container{runs: []run{newRun(0, containerSize)}, count: containerSize, isShared: true}

// share returns a container with the same memory.
func (c *container) share() container {
	if !c.isShared { // Several goroutines may read a clone.
		c.isShared = true
	}
	return *c
}

func (c *container) prepareChange() {
	if !c.isShared {
		return
	}
	c.runs, c.isShared = slices.Clone(c.runs), false
	if c.bits != nil {
		c.bits = new(*c.bits)
	}
}

// searchRun returns the position of the first run whose last offset is at least offset.
func (c *container) searchRun(offset int) int {
	return sort.Search(len(c.runs), func(position int) bool { return int(c.runs[position].last) >= offset })
}

// findPresent returns the first offset from first that the container has, but at most end.
func (c *container) findPresent(first, end int) int {
	if c.bits != nil {
		return c.bits.find(first, end, true)
	}
	if position := c.searchRun(first); position < len(c.runs) {
		return min(max(int(c.runs[position].first), first), end)
	}
	return end
}

// findAbsent returns the first offset from first that the container lacks, but at most end.
func (c *container) findAbsent(first, end int) int {
	if c.bits != nil {
		return c.bits.find(first, end, false)
	}
	if position := c.searchRun(first); position < len(c.runs) && int(c.runs[position].first) <= first {
		return min(int(c.runs[position].last)+1, end)
	}
	return first
}

func (c *container) countRange(first, end int) (count int) {
	switch {
	case end-first == containerSize:
		return int(c.count)
	case c.bits != nil:
		return c.bits.countRange(first, end)
	}
	for position := c.searchRun(first); position < len(c.runs) && int(c.runs[position].first) < end; position++ {
		runFirst, runEnd := c.runs[position].getBounds()
		count += min(runEnd, end) - max(runFirst, first)
	}
	return count
}

func (c *container) add(first, end int) {
	switch {
	case c.findAbsent(first, end) == end:
	case end-first == containerSize:
		*c = fullContainer
	case c.bits != nil:
		c.prepareChange()
		c.count += int32(c.bits.set(first, end))
	default:
		start := c.searchRun(first - 1)
		stop := start
		for ; stop < len(c.runs) && int(c.runs[stop].first) <= end; stop++ {
			first, end = min(first, int(c.runs[stop].first)), max(end, int(c.runs[stop].last)+1)
		}
		c.replaceRuns(start, stop, newRun(first, end))
	}
}

func (c *container) remove(first, end int) {
	switch {
	case c.findPresent(first, end) == end:
	case end-first == containerSize:
		*c = container{}
	case c.bits != nil:
		c.prepareChange()
		c.count -= int32(c.bits.unset(first, end))
	default:
		start := c.searchRun(first)
		stop := start
		for stop < len(c.runs) && int(c.runs[stop].first) < end {
			stop++
		}
		remainders := make([]run, 0, 2)
		if head := int(c.runs[start].first); head < first {
			remainders = append(remainders, newRun(head, first))
		}
		if tail := int(c.runs[stop-1].last) + 1; tail > end {
			remainders = append(remainders, newRun(end, tail))
		}
		c.replaceRuns(start, stop, remainders...)
	}
}

func (c *container) replaceRuns(start, stop int, runs ...run) {
	c.prepareChange()
	c.count += countOffsets(runs) - countOffsets(c.runs[start:stop])
	c.runs = slices.Replace(c.runs, start, stop, runs...)
	if len(c.runs) > maxRunCount {
		*c = container{bits: new(c.getBitmap()), count: c.count}
	}
}

func countOffsets(runs []run) (count int32) {
	for _, r := range runs {
		count += int32(r.last-r.first) + 1
	}
	return count
}

func (c *container) getBitmap() (bits bitmap) {
	if c.bits != nil {
		return *c.bits
	}
	for _, r := range c.runs {
		bits.set(r.getBounds())
	}
	return bits
}

// newContainer returns the offsets of bits, which it does not retain.
func newContainer(bits *bitmap) container {
	count, runCount := bits.count()
	if runCount > maxRunCount {
		return container{bits: new(*bits), count: int32(count)}
	}
	return container{runs: bits.appendRuns(make([]run, 0, runCount)), count: int32(count)}
}

func (c *container) hasFewRuns() bool { return c.bits == nil && len(c.runs) <= maxOperandRunCount }

// combine replaces each word of the container's bitmap by the result of operation.
func (c *container) combine(operand *container, operation func(word, operandWord uint64) uint64) {
	bits, operandBits := c.getBitmap(), operand.getBitmap()
	for index := range bits {
		bits[index] = operation(bits[index], operandBits[index])
	}
	*c = newContainer(&bits)
}

func (c *container) addContainer(operand *container) {
	if !operand.hasFewRuns() {
		c.combine(operand, func(word, operandWord uint64) uint64 { return word | operandWord })
		return
	}
	for _, r := range operand.runs {
		c.add(r.getBounds())
	}
}

func (c *container) removeContainer(operand *container) {
	if !operand.hasFewRuns() {
		c.combine(operand, func(word, operandWord uint64) uint64 { return word &^ operandWord })
		return
	}
	for _, r := range operand.runs {
		c.remove(r.getBounds())
	}
}

func (c *container) retainContainer(operand *container) {
	if !operand.hasFewRuns() {
		c.combine(operand, func(word, operandWord uint64) uint64 { return word & operandWord })
		return
	}
	gapFirst := 0
	for _, r := range operand.runs {
		c.remove(gapFirst, int(r.first))
		gapFirst = int(r.last) + 1
	}
	c.remove(gapFirst, containerSize)
}
