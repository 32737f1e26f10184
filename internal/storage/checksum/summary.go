package checksum

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
)

const (
	summaryHeaderSize = 16
	segmentHeaderSize = 7
	// maxPageStateSize holds for a generation below 1<<42.
	maxPageStateSize = 10
	// encodeStepSize and encodeStepCount are the bytes and the segments after which an encoding yields to the loop.
	encodeStepSize, encodeStepCount = 16 << 10, 256
	// maxInlineGrowth is the largest buffer whose page faults the loop takes.
	maxInlineGrowth = 64 << 10
	// maxGeneration keeps the generation counter far from overflow.
	maxGeneration = math.MaxInt64
)

// The kinds of segment record.
const (
	kindZero = iota
	kindUnknown
	kindPages
)

var errTruncated = errors.New("content is truncated")

var allSegments = rangeset.Range{Count: maxSegmentCount}

// AppendSummary appends a summary for Open. Every earlier update is durable once the caller has stored it atomically,
// with a checksum. It performs no I/O: the pages that the summary names are durable already, and it contains the runs,
// so its size can reach five eighths of the cache's budget. Neither Close nor another encoding may overlap it.
func (t *Table) AppendSummary(current *task.Task, content []byte) []byte {
	t.applyBatch()
	t.forgetChanges()
	var segments rangeset.Set
	segments.Add(rangeset.Range{Count: int64(len(t.segments))})
	start := len(content)
	content = t.appendSegments(current, append(content, make([]byte, summaryHeaderSize)...), &segments, false)
	t.putSummaryHeader(content[start:])
	return content
}

// appendSegments yields between segments, so each is consistent only by itself.
func (t *Table) appendSegments(current *task.Task, content []byte, indexes *rangeset.Set, includesZero bool) []byte {
	stepEnd, stepCount := len(content)+encodeStepSize, 0
	for run := range indexes.Runs(allSegments) {
		for index := int(run.First); index < int(run.End()); index++ {
			if stepCount++; stepCount > encodeStepCount || len(content) > stepEnd {
				current.Yield()
				stepEnd, stepCount = len(content)+encodeStepSize, 0
			}
			if includesZero || !t.segments[index].isZero() {
				content = growContent(current, content, t.segments[index].getMaxEncodedSize())
				content = appendSegment(content, index, t.segments[index])
			}
		}
	}
	return content
}

// growContent gives content room for size more bytes. It makes a large array, and takes its page faults, outside the loop.
func growContent(current *task.Task, content []byte, size int) []byte {
	if len(content)+size <= max(cap(content), maxInlineGrowth) {
		return slices.Grow(content, size)
	}
	var grown []byte
	_ = current.Offload(func() error {
		grown = make([]byte, 2*len(content)+size)
		for offset := copy(grown, content); offset < len(grown); offset += pageSize {
			grown[offset] = 0
		}
		return nil
	})
	return grown[:len(content)]
}

func (t *Table) putSummaryHeader(content []byte) {
	binary.LittleEndian.PutUint64(content, t.tableID)
	binary.LittleEndian.PutUint64(content[8:], t.generation)
}

func (s *segment) getMaxEncodedSize() int {
	size := segmentHeaderSize + runSize*len(s.runs)
	if s.pages != nil {
		size += maxPageStateSize * pagesPerSegment
	}
	return size
}

func (s *segment) isZero() bool { return s.pages == nil && s.background == Zero && len(s.runs) == 0 }

func (r run) appendTo(content []byte) []byte {
	return binary.LittleEndian.AppendUint64(content, uint64(r.first)|uint64(r.end)<<16|uint64(r.sum)<<32)
}

func decodeRun(content []byte) run {
	fields := binary.LittleEndian.Uint64(content)
	return run{uint16(fields), uint16(fields >> 16), Sum(fields >> 32)}
}

func (r run) isValid() bool { return r.first < r.end && r.end <= blocksPerSegment }

func appendSegment(content []byte, index int, source *segment) []byte {
	kind := byte(kindZero)
	switch {
	case source.pages != nil:
		kind = kindPages
	case source.background == Unknown:
		kind = kindUnknown
	}
	content = binary.LittleEndian.AppendUint32(content, uint32(index))
	content = binary.LittleEndian.AppendUint16(content, uint16(len(source.runs)))
	content = append(content, kind)
	if source.pages != nil {
		for _, state := range source.pages {
			content = binary.AppendUvarint(content, state.generation)
			content = binary.AppendUvarint(content, uint64(state.unknownFirst))
			content = binary.AppendUvarint(content, uint64(state.unknownEnd))
		}
	}
	for _, update := range source.runs {
		content = update.appendTo(content)
	}
	return content
}

func (t *Table) decodeSummary(content []byte) error {
	content, err := t.decodeHeader(content)
	if err != nil {
		return err
	}
	return t.decodeSegments(content)
}

func (t *Table) decodeHeader(content []byte) (remaining []byte, err error) {
	if len(content) < summaryHeaderSize {
		return nil, errTruncated
	}
	t.tableID = binary.LittleEndian.Uint64(content)
	if t.generation = binary.LittleEndian.Uint64(content[8:]); t.generation > maxGeneration {
		return nil, fmt.Errorf("generation %d is out of range", t.generation)
	}
	return content[summaryHeaderSize:], nil
}

func (t *Table) decodeSegments(content []byte) (err error) {
	for minIndex := uint32(0); len(content) > 0 && err == nil; {
		if len(content) < segmentHeaderSize {
			return errTruncated
		}
		index := binary.LittleEndian.Uint32(content)
		if index < minIndex {
			return fmt.Errorf("segment %d is out of order", index)
		}
		minIndex = index + 1
		content, err = t.decodeSegment(content)
	}
	return err
}

// decodeSegment replaces a segment by the one at the start of content, and returns the remaining bytes.
func (t *Table) decodeSegment(content []byte) (remaining []byte, err error) {
	index, runCount, kind := int(binary.LittleEndian.Uint32(content)), int(binary.LittleEndian.Uint16(content[4:])), content[6]
	if index >= maxSegmentCount || runCount > blocksPerSegment || kind > kindPages {
		return nil, fmt.Errorf("invalid segment record: index %d, run count %d, kind %d", index, runCount, kind)
	}
	content = content[segmentHeaderSize:]
	if kind == kindUnknown && runCount == 0 && t.getSegment(index).isShared() {
		t.setSegment(index, unknownSegment)
		return content, nil
	}
	target := t.getOwnSegment(index)
	target.runs, target.pages, target.background = target.runs[:0], nil, Zero
	if kind == kindUnknown {
		target.background = Unknown
	}
	for pageInSegment := 0; kind == kindPages && pageInSegment < pagesPerSegment; pageInSegment++ {
		var state pageState
		if state, content, err = decodePageState(content, t.generation); err != nil {
			return nil, fmt.Errorf("segment %d, page %d: %w", index, pageInSegment, err)
		}
		target.setPageState(pageInSegment, state)
	}
	if len(content) < runCount*runSize {
		return nil, errTruncated
	}
	t.resizeRuns(target, runCount)
	for previousEnd := uint16(0); len(target.runs) < runCount; content = content[runSize:] {
		update := decodeRun(content)
		if update.first < previousEnd || !update.isValid() {
			return nil, fmt.Errorf("segment %d: invalid run [%d, %d)", index, update.first, update.end)
		}
		target.runs, previousEnd = append(target.runs, update), update.end
	}
	return content, nil
}

func decodePageState(content []byte, tableGeneration uint64) (state pageState, remaining []byte, err error) {
	var fields [3]uint64
	for index := range fields {
		value, size := binary.Uvarint(content)
		if size <= 0 {
			return state, nil, errTruncated
		}
		fields[index], content = value, content[size:]
	}
	generation, unknownFirst, unknownEnd := fields[0], fields[1], fields[2]
	state = pageState{generation: generation, unknownFirst: uint16(unknownFirst), unknownEnd: uint16(unknownEnd)}
	if generation > tableGeneration || unknownFirst > unknownEnd || unknownEnd > lostEnd || unknownEnd == lostEnd && state.isStored() ||
		!state.isStored() && state != makeUniformState(state.getUniformSum()) {
		return state, nil, fmt.Errorf("invalid state: generation %d, unknown entries [%d, %d)", generation, unknownFirst, unknownEnd)
	}
	return state, content, nil
}
