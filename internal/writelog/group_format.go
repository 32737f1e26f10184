package writelog

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"

	"twindisk/internal/block"
)

// This file encodes the batches of a Group, and the records in them.

const (
	batchHeaderSize       = 4 + 4 + 4 + 8 + 8 + 8
	groupRecordHeaderSize = 8 + 8 + 8 + 1
	// maxGroupPageCount bounds the pages of one log in a Group.
	maxGroupPageCount  = 2
	maxGroupRecordSize = groupRecordHeaderSize + maxGroupPageCount*(2+block.Size)
)

// batchHeader follows a batch's CRC and length.
type batchHeader struct {
	// offset is the batch's in its half.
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
	binary.LittleEndian.PutUint32(content, crc32.Checksum(content[4:], castagnoli))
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

func isBatchIntact(batch []byte) bool {
	return binary.LittleEndian.Uint32(batch) == crc32.Checksum(batch[4:], castagnoli)
}

// groupState is what a Group holds of one log.
type groupState struct {
	logID uint64
	// mirroredEnd is an offset that both of the log's files have committed.
	mirroredEnd Offset
	// pages holds the pages from that offset on. A page's index selects its element.
	pages     [maxGroupPageCount][block.Size]byte
	pageCount int
}

func (s *groupState) getPage(number int) page {
	return s.pages[(uint64(s.mirroredEnd.getPageIndex())+uint64(number))%maxGroupPageCount][:]
}

// groupStates is indexed by volume ID.
type groupStates map[uint64]*groupState

func appendRecordHeader(buffer []byte, volumeID, logID uint64, mirroredEnd Offset, pageCount int) []byte {
	for _, field := range [...]uint64{volumeID, logID, uint64(mirroredEnd)} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return append(buffer, byte(pageCount))
}

// appendRecordPage appends the header of p, and its bytes from start on. The previous record has the others.
func appendRecordPage(buffer []byte, p page, start int) []byte {
	return append(append(binary.LittleEndian.AppendUint16(buffer, uint16(start)), p[:headerSize]...), p[start:p.getLength()]...)
}

// appendRecords appends records that rebuild every state.
func (states groupStates) appendRecords(buffer []byte) []byte {
	for _, volumeID := range slices.Sorted(maps.Keys(states)) {
		state := states[volumeID]
		buffer = appendRecordHeader(buffer, volumeID, state.logID, state.mirroredEnd, state.pageCount)
		for number := range state.pageCount {
			buffer = appendRecordPage(buffer, state.getPage(number), headerSize)
		}
	}
	return buffer
}

// applyRecord applies the record at the start of content, and returns the remaining bytes. After an invalid one the state has no pages.
func (states groupStates) applyRecord(content []byte) (remaining []byte, isValid bool) {
	if len(content) < groupRecordHeaderSize || content[groupRecordHeaderSize-1] > maxGroupPageCount {
		return nil, false
	}
	volumeID, pageCount := binary.LittleEndian.Uint64(content), int(content[groupRecordHeaderSize-1])
	state := states[volumeID]
	if state == nil {
		state = &groupState{}
		states[volumeID] = state
	}
	state.logID, state.mirroredEnd, state.pageCount = binary.LittleEndian.Uint64(content[8:]), Offset(binary.LittleEndian.Uint64(content[16:])), 0
	content = content[groupRecordHeaderSize:]
	for number := range pageCount {
		if len(content) < 2+headerSize {
			return nil, false
		}
		start, header, target := int(binary.LittleEndian.Uint16(content)), page(content[2:][:headerSize]), state.getPage(number)
		size := 2 + headerSize + header.getLength() - start
		isContinued := start == headerSize || start > headerSize && start <= target.getLength() && target.getIndex() == header.getIndex()
		if !isContinued || !header.belongsTo(state.logID) || start > header.getLength() || len(content) < size {
			return nil, false
		}
		copy(target, header)
		copy(target[start:], content[2+headerSize:size])
		content = content[size:]
	}
	state.pageCount = pageCount
	return content, true
}
