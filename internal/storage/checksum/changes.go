package checksum

import (
	"encoding/binary"
	"fmt"
	"slices"

	"twindisk/internal/base/rangeset"
)

const (
	// updateSize is the size of a segment's index and one run.
	updateSize = 4 + runSize
	// minUpdateCount updates are always recorded one by one.
	minUpdateCount = 4096
)

// changes is what distinguishes a table from its latest flush.
type changes struct {
	isRecording bool
	// updates holds the encoded runs that were added, oldest first.
	updates []byte
	// segments holds the indexes of the segments that have changed in another way. They are stored whole.
	segments rangeset.Set
}

// RecordChanges enables FlushChanges, from the table's current content on.
func (t *Table) RecordChanges() {
	t.applyBatch()
	t.changes = changes{isRecording: true}
}

// HasChanges reports whether the table has changed since the start of the latest flush.
func (t *Table) HasChanges() bool {
	return t.batch.count > 0 || len(t.changes.updates) > 0 || !t.changes.segments.IsEmpty()
}

// FlushChanges is like Flush, but its result has only the changes since the start of the previous flush of either
// kind. It is valid for ApplyChanges only after the results of all flushes since the latest summary.
func (t *Table) FlushChanges(done func(changes []byte)) {
	taken := t.takeChanges()
	prefix := binary.LittleEndian.AppendUint32(nil, uint32(len(taken.updates)/updateSize))
	t.startFlush(&flush{prefix: append(prefix, taken.updates...), segments: taken.segments, isPartial: true, done: done})
}

func (t *Table) takeChanges() changes {
	t.applyBatch()
	taken := t.changes
	t.changes = changes{isRecording: taken.isRecording}
	return taken
}

// recordUpdates notes new runs. Once they exceed a quarter of the table's runs, it notes their segments instead, which
// bounds both their memory and the ratio of a flush's size to its updates.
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
		c.updates = nil
	}
}

func (t *Table) recordSegment(index int) {
	if t.changes.isRecording {
		t.changes.segments.Add(rangeset.Range{First: int64(index), Count: 1})
	}
}

// ApplyChanges applies a result of FlushChanges. It follows Open and SuspendWriteBack, and precedes any other use.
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
