package checksum

import (
	"encoding/binary"
	"fmt"
	"slices"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
)

const (
	// updateSize is the size of a segment's index and one run.
	updateSize = 4 + runSize
	// minUpdateCount updates are always recorded one by one.
	minUpdateCount = 4096
)

// changes is what distinguishes a table from its latest encoding.
type changes struct {
	isRecording bool
	// updates holds the encoded runs that were added, oldest first.
	updates []byte
	// segments holds the indexes of the segments that have changed in another way. They are stored whole.
	segments rangeset.Set
}

// RecordChanges enables AppendChanges, from the table's current content on.
func (t *Table) RecordChanges() {
	t.applyBatch()
	t.changes = changes{isRecording: true}
}

// GetChangesSize returns the most that AppendChanges would append now, apart from its header. It is 0 without changes.
func (t *Table) GetChangesSize() int {
	t.applyBatch()
	size := len(t.changes.updates)
	for indexes := range t.changes.segments.Runs(allSegments) {
		for _, source := range t.segments[indexes.First:indexes.End()] {
			size += source.getMaxEncodedSize()
		}
	}
	return size
}

// AppendChanges is like AppendSummary, but appends only the changes since the start of the previous call of either.
// They are valid for ApplyChanges only after all others since the latest summary.
func (t *Table) AppendChanges(current *task.Task, content []byte) []byte {
	t.applyBatch()
	start := len(content)
	content = growContent(current, content, summaryHeaderSize+4+len(t.changes.updates))
	content = binary.LittleEndian.AppendUint32(content[:start+summaryHeaderSize], uint32(len(t.changes.updates)/updateSize))
	content = append(content, t.changes.updates...)
	segments := t.changes.segments
	t.forgetChanges()
	content = t.appendSegments(current, content, &segments, true)
	t.putSummaryHeader(content[start:])
	return content
}

func (t *Table) forgetChanges() {
	t.changes.updates, t.changes.segments = t.changes.updates[:0], rangeset.Set{}
}

// recordUpdates notes new runs. Once they exceed a quarter of the table's runs, it notes their segments instead, which
// bounds both their memory and the ratio of their encoded size to its updates.
func (t *Table) recordUpdates(segmentIndex int, updates []run) {
	c := &t.changes
	if !c.isRecording || c.segments.Contains(int64(segmentIndex)) {
		return
	}
	for _, update := range updates {
		c.updates = update.appendTo(binary.LittleEndian.AppendUint32(c.updates, uint32(segmentIndex)))
	}
	if int64(len(c.updates)/updateSize) > max(minUpdateCount, t.runBytes.Load()/runSize/4) {
		for encoded := range slices.Chunk(c.updates, updateSize) {
			t.recordSegment(int(binary.LittleEndian.Uint32(encoded)))
		}
		c.updates = c.updates[:0]
	}
}

func (t *Table) recordSegment(index int) {
	if t.changes.isRecording {
		t.changes.segments.Add(rangeset.Range{First: int64(index), Count: 1})
	}
}

// ApplyChanges applies a result of AppendChanges. It follows Open and SuspendWriteBack, and precedes any other use.
// After an error the table can only be closed.
func (t *Table) ApplyChanges(content []byte) error {
	content, err := t.decodeHeader(content)
	if err != nil {
		return err
	}
	if len(content) < 4 || int(binary.LittleEndian.Uint32(content)) > (len(content)-4)/updateSize {
		return errTruncated
	}
	end := 4 + int(binary.LittleEndian.Uint32(content))*updateSize
	for encoded := range slices.Chunk(content[4:end], updateSize) {
		index, update := int(binary.LittleEndian.Uint32(encoded)), decodeRun(encoded[4:])
		if index >= maxSegmentCount || !update.isValid() {
			return fmt.Errorf("segment %d: invalid update [%d, %d)", index, update.first, update.end)
		}
		t.spliceRuns(segmentRange{index, int(update.first), int(update.end)}, []run{update})
	}
	return t.decodeSegments(content[end:])
}
