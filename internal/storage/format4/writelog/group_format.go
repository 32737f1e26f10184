package writelog

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/fifo"
)

// This file encodes the batches of a Group, and the records in them.

const (
	batchHeaderSize  = 4 + 4 + 4 + 8 + 8 + 8
	recordHeaderSize = 8 + 8 + 8 + 1
	// maxRecordPageSize is the largest encoding of one page in a record.
	maxRecordPageSize = 2 + block.Size
)

// The kinds of records. The values are stored. A kind up to maxGroupPageCount is the number of log pages that follow.
const (
	// firstFileOnlyRecord states that the later batches of the generation go only to the first file.
	firstFileOnlyRecord = 128 + iota
	// legacyPayloadRecord is the payloadRecord of format 3, whose body has no checkpoint number.
	legacyPayloadRecord
	// releaseRecord has a volume ID, and the number up to which its payloads are in the image.
	releaseRecord
	// earlierGenerationRecord has the number, the segment and the size of a generation whose payloads are still needed.
	earlierGenerationRecord
	// payloadRecord has a volume ID, the payload's number and its position.
	payloadRecord
)

// batchHeader follows a batch's checksum and length.
type batchHeader struct {
	// offset is the batch's in its segment.
	offset uint32
	// owner is a hash of the store's ID. groupID changes only when every file was lost.
	owner, groupID, generation uint64
}

// finishBatch fills in the header of content, and pads it to whole blocks within its capacity.
func (h batchHeader) finishBatch(content []byte) []byte {
	header := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(content[:4], uint32(len(content))), h.offset)
	for _, field := range [...]uint64{h.owner, h.groupID, h.generation} {
		header = binary.LittleEndian.AppendUint64(header, field)
	}
	binary.LittleEndian.PutUint32(content, hashBatch(content))
	padded := content[:roundUpToBlocks(len(content))]
	clear(padded[len(content):])
	return padded
}

// decodeBatchHeader returns the unchecked header and length of the batch that starts with firstBlock.
func decodeBatchHeader(firstBlock []byte) (header batchHeader, length int) {
	return batchHeader{
		offset: binary.LittleEndian.Uint32(firstBlock[8:]), owner: binary.LittleEndian.Uint64(firstBlock[12:]),
		groupID: binary.LittleEndian.Uint64(firstBlock[20:]), generation: binary.LittleEndian.Uint64(firstBlock[28:]),
	}, int(binary.LittleEndian.Uint32(firstBlock[4:]))
}

// hashBatch is no CRC, which would miss a stale disk block that holds another version of a payload with its own CRC.
func hashBatch(batch []byte) uint32 { return uint32(xxh3.Hash(batch[4:])) }

// isBatchIntact also accepts the CRC32C of formats 2 and 3.
func isBatchIntact(batch []byte) bool {
	stored := binary.LittleEndian.Uint32(batch)
	return stored == hashBatch(batch) || stored == crc32.Checksum(batch[4:], castagnoli)
}

// recordHeader starts each record. The meaning of fields depends on kind.
type recordHeader struct {
	fields [3]uint64
	kind   uint8
}

func (h recordHeader) appendTo(buffer []byte) []byte {
	for _, field := range h.fields {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return append(buffer, h.kind)
}

func decodeRecordHeader(content []byte) (header recordHeader, body []byte, isValid bool) {
	if len(content) < recordHeaderSize {
		return header, nil, false
	}
	for index := range header.fields {
		header.fields[index] = binary.LittleEndian.Uint64(content[8*index:])
	}
	header.kind = content[recordHeaderSize-1]
	return header, content[recordHeaderSize:], true
}

// groupState is what a Group holds of one volume.
type groupState struct {
	logID uint64
	// mirroredEnd is an offset that both of the log's files have committed.
	mirroredEnd Offset
	// pages holds consecutive pages from that offset on. Those beyond its length are kept for reuse.
	pages []page
	// payloads holds the committed payloads, until their release is durable.
	payloads fifo.Queue[*Payload]
	// lastNumber is that of the newest payload, and releasedNumber that of the newest one in the image.
	lastNumber, releasedNumber uint64
}

// getPagesEnd returns the offset after the last entry in pages, or 0.
func (s *groupState) getPagesEnd() Offset {
	if len(s.pages) == 0 {
		return 0
	}
	return s.pages[len(s.pages)-1].getEnd()
}

func appendPagesHeader(buffer []byte, volumeID, logID uint64, mirroredEnd Offset, pageCount int) []byte {
	return recordHeader{[...]uint64{volumeID, logID, uint64(mirroredEnd)}, uint8(pageCount)}.appendTo(buffer)
}

// appendRecordPage appends the header of p and its bytes from start to length. An earlier record has those before start.
// It does not read the length of p, which another goroutine may be changing.
func appendRecordPage(buffer []byte, p page, start, length int) []byte {
	buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(start)), p[:lengthOffset]...)
	buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(length)), p[closedOffset:headerSize]...)
	return append(buffer, p[start:length]...)
}

// setMirroredEnd forgets the pages that a reader of the log with logID no longer needs.
func (s *groupState) setMirroredEnd(logID uint64, mirroredEnd Offset) {
	if logID != s.logID {
		s.pages = s.pages[:0]
	}
	s.logID, s.mirroredEnd = logID, mirroredEnd
	for len(s.pages) > 0 && s.pages[0].getIndex() < mirroredEnd.getPageIndex() {
		first, last := s.pages[0], len(s.pages)-1
		copy(s.pages, s.pages[1:])
		s.pages[last] = first
		s.pages = s.pages[:last]
	}
}

// extendTo makes the page at index the last one, and returns it. Unless it is the next page or a known one, it is the only one.
func (s *groupState) extendTo(index int64) page {
	var number int64
	if len(s.pages) > 0 {
		number = index - s.pages[0].getIndex()
	}
	if number < 0 || number > int64(len(s.pages)) {
		number = 0
	}
	s.pages = slices.Grow(s.pages[:number], 1)[:number+1]
	if s.pages[number] == nil {
		s.pages[number] = make(page, block.Size)
	}
	return s.pages[number]
}

// applyPages applies the body of a record of pageCount pages, and returns the remaining bytes.
func (s *groupState) applyPages(body []byte, pageCount int) (remaining []byte, isValid bool) {
	for range pageCount {
		if len(body) < 2+headerSize {
			return nil, false
		}
		start, header := int(binary.LittleEndian.Uint16(body)), page(body[2:][:headerSize])
		size, target := 2+headerSize+header.getLength()-start, s.extendTo(header.getIndex())
		isContinued := start > headerSize && start <= target.getLength() && target.getIndex() == header.getIndex()
		if start != headerSize && !isContinued || !header.belongsTo(s.logID) || start > header.getLength() || len(body) < size {
			return nil, false
		}
		copy(target, header)
		copy(target[start:], body[2+headerSize:size])
		body = body[size:]
	}
	return body, true
}

// groupStates is indexed by volume ID.
type groupStates map[uint64]*groupState

func (states groupStates) getOrCreate(volumeID uint64) *groupState {
	if states[volumeID] == nil {
		states[volumeID] = &groupState{}
	}
	return states[volumeID]
}

// appendRecords appends records that rebuild every state, with at most pageLimit pages of each.
func (states groupStates) appendRecords(buffer []byte, pageLimit int) []byte {
	size := 0
	for _, state := range states {
		size += 2*recordHeaderSize + len(state.pages)*maxRecordPageSize
	}
	buffer = slices.Grow(buffer, size) // Growing by append would leave five times that much garbage.
	for _, volumeID := range slices.Sorted(maps.Keys(states)) {
		state := states[volumeID]
		state.pages = state.pages[:min(len(state.pages), pageLimit)]
		buffer = appendPagesHeader(buffer, volumeID, state.logID, state.mirroredEnd, len(state.pages))
		for _, p := range state.pages {
			buffer = appendRecordPage(buffer, p, headerSize, p.getLength())
		}
		if state.releasedNumber > 0 {
			buffer = appendRelease(buffer, volumeID, state.releasedNumber)
		}
	}
	return buffer
}

func appendRelease(buffer []byte, volumeID, number uint64) []byte {
	return recordHeader{[...]uint64{volumeID, number, 0}, releaseRecord}.appendTo(buffer)
}

// groupContent is what the records of a Group add up to.
type groupContent struct {
	states          groupStates
	isFirstFileOnly bool
	// segmentIndex is the location of the records that are being applied.
	segmentIndex int
	// earlierGenerations is ordered by age.
	earlierGenerations []generationExtent
}

// generationExtent locates the batches of a generation.
type generationExtent struct {
	generation   uint64
	segmentIndex int
	size         int64
}

func (e generationExtent) appendRecord(buffer []byte) []byte {
	return recordHeader{[...]uint64{e.generation, uint64(e.segmentIndex), uint64(e.size)}, earlierGenerationRecord}.appendTo(buffer)
}

// applyRecords applies the records of one batch, up to the first invalid one.
func (c *groupContent) applyRecords(records []byte) {
	for len(records) > 0 {
		header, body, isValid := decodeRecordHeader(records)
		switch {
		case !isValid:
			return
		case header.kind <= maxGroupPageCount:
			state := c.states.getOrCreate(header.fields[0])
			state.setMirroredEnd(header.fields[1], Offset(header.fields[2]))
			records, isValid = state.applyPages(body, int(header.kind))
			if !isValid {
				state.pages = nil // It still has its bound.
			}
		case header.kind == firstFileOnlyRecord:
			records, c.isFirstFileOnly = body, true
		case header.kind == payloadRecord || header.kind == legacyPayloadRecord:
			var p *Payload
			p, records = decodePayload(header, body)
			if p != nil {
				state := c.states.getOrCreate(header.fields[0])
				p.segmentIndex, state.lastNumber = c.segmentIndex, max(state.lastNumber, p.number)
				state.payloads.Push(p)
			}
		case header.kind == releaseRecord:
			state := c.states.getOrCreate(header.fields[0])
			records, state.releasedNumber = body, max(state.releasedNumber, header.fields[1])
			state.lastNumber = max(state.lastNumber, state.releasedNumber)
		case header.kind == earlierGenerationRecord && header.fields[1] < segmentCount:
			extent := generationExtent{header.fields[0], int(header.fields[1]), int64(header.fields[2])}
			records, c.earlierGenerations = body, append(c.earlierGenerations, extent)
		default:
			return
		}
	}
}
