package recovery

import (
	"slices"

	"twindisk/internal/storage/checksum"
)

// RecordState is the state of a block's newest record in one node's log.
type RecordState uint8

const (
	// Logged is an open record that the node has appended for a write.
	Logged RecordState = iota
	// Adopted is an open record that the node has only from its peer's log. The write has not touched its image.
	Adopted
	// Closed is a record that the node has closed. It has no open one for the block.
	Closed
)

// OpenCopy is one listed node's copy of a block with an open record.
type OpenCopy struct {
	// Content is the checksum of the bytes that a reader sees, unless IsUnreadable.
	Content      checksum.Sum
	IsUnreadable bool
	// IsBad means that the block is in the replica's set of bad blocks.
	IsBad bool
	// IsReplaced means that the image is not the one that the write was changing. It is no previous or torn copy.
	IsReplaced bool
	// IsUnacknowledged means that the node knows that the write of its open record was not acknowledged.
	IsUnacknowledged bool
	Record           RecordState
	// Expected is the checksum in the node's table: the one from before the record, or with Closed its result.
	Expected checksum.Sum
}

// OpenBlock is one block whose newest record at least one listed node has not closed.
type OpenBlock struct {
	// New is the checksum in the record.
	New checksum.Sum
	// Copies holds one copy for each listed node, the primary's first.
	Copies []OpenCopy
}

// OpenAction is a result of table B.
type OpenAction uint8

const (
	// ChooseNew chooses the bytes of the write.
	ChooseNew OpenAction = iota + 1
	// ChoosePrevious chooses the bytes from before the write.
	ChoosePrevious
	// LeaveOpen fails reads of the block until a retry succeeds, or AbandonOpenBlock ends the record.
	LeaveOpen
	// AcceptTorn chooses bytes that match no checksum. The other copy's are kept, and the report is `unverified`.
	AcceptTorn
	// MarkBad writes no image. The block becomes bad, and the report is `no-good-copy`.
	MarkBad
)

// NoSource is the OpenDecision.Source of LeaveOpen and MarkBad.
const NoSource = -1

// OpenDecision says how a record ends for one block. The chosen bytes become durable on every listed node, then
// each node closes the record with Sum, and only then is the block served.
type OpenDecision struct {
	Action OpenAction
	// Source is the index in OpenBlock.Copies of the chosen bytes.
	Source int
	// Sum is the checksum for the close entry. LeaveOpen has none.
	Sum checksum.Sum
}

// DecideOpenBlock is table B.
func DecideOpenBlock(b OpenBlock) OpenDecision {
	newSum, previousSum := b.getNewSum(), b.getPreviousSum()
	newSource := slices.IndexFunc(b.Copies, func(c OpenCopy) bool { return c.has(newSum) })
	previousSource := slices.IndexFunc(b.Copies, func(c OpenCopy) bool { return c.has(previousSum) && !c.IsReplaced })
	isClosed := b.isClosed()
	isBad := slices.ContainsFunc(b.Copies, func(c OpenCopy) bool { return c.IsBad })
	switch {
	case newSource != NoSource: // Row 1.
		return OpenDecision{ChooseNew, newSource, newSum}
	case previousSource != NoSource && !isClosed: // Row 2.
		return OpenDecision{ChoosePrevious, previousSource, previousSum}
	case slices.ContainsFunc(b.Copies, func(c OpenCopy) bool { return c.IsUnreadable }): // Row 3.
		return OpenDecision{Action: LeaveOpen, Source: NoSource}
	case !isBad && !isClosed && previousSum != newSum && previousSum != checksum.Lost: // Row 4.
		source := b.findTornCopy()
		return OpenDecision{AcceptTorn, source, b.Copies[source].Content}
	default: // Row 5.
		return AbandonOpenBlock(b)
	}
}

// AbandonOpenBlock is row 5. It also ends LeaveOpen, before a write replaces the block or a node is readmitted.
// Only one checksum can stay, and that of an acknowledged write never yields to that of an unacknowledged one.
func AbandonOpenBlock(b OpenBlock) OpenDecision {
	isUnacknowledged := !b.isClosed() && slices.ContainsFunc(b.Copies, func(c OpenCopy) bool { return c.IsUnacknowledged })
	if previousSum := b.getPreviousSum(); isUnacknowledged && isKnown(previousSum) {
		return OpenDecision{MarkBad, NoSource, previousSum}
	}
	return OpenDecision{MarkBad, NoSource, b.getNewSum()}
}

func (b OpenBlock) isClosed() bool {
	return slices.ContainsFunc(b.Copies, func(c OpenCopy) bool { return c.Record == Closed })
}

// getNewSum returns N, which the checksum in a close entry replaces.
func (b OpenBlock) getNewSum() checksum.Sum {
	for _, c := range b.Copies {
		if c.Record == Closed && isKnown(c.Expected) {
			return c.Expected
		}
	}
	return b.New
}

// getPreviousSum returns E. A node that has adopted the record may have missed its predecessor too, so its table
// counts only if the writer's has no checksum.
func (b OpenBlock) getPreviousSum() checksum.Sum {
	writer := b.findWriter()
	if sum := b.Copies[writer].Expected; isKnown(sum) {
		return sum
	}
	return b.Copies[len(b.Copies)-1-writer].Expected
}

func (c OpenCopy) has(sum checksum.Sum) bool { return !c.IsUnreadable && c.Content == sum }

func (c OpenCopy) isWriter() bool { return c.Record == Logged && !c.IsReplaced }

// findWriter returns the first node that did not adopt the record, or else the primary.
func (b OpenBlock) findWriter() int {
	return max(0, slices.IndexFunc(b.Copies, OpenCopy.isWriter))
}

// findTornCopy is findWriter, except that a blank copy yields to another writer's.
func (b OpenBlock) findTornCopy() int {
	index := slices.IndexFunc(b.Copies, func(c OpenCopy) bool { return c.isWriter() && c.Content != checksum.Zero })
	if index < 0 {
		return b.findWriter()
	}
	return index
}
