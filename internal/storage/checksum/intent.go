package checksum

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// An intent is the page after a file's last segment. Before a write-back overwrites pages of that file, it gets the
// CRC of each of their sectors, old and new. A page that a power loss has torn can then be told from a damaged one.
// It is as good as its old version, because the runs cover every difference from the new one.
//
// An intent has the header of a page, with intentPageIndex, and the segment's index as its origin. Each page of the
// segment then has an entry: its old generation and origin, or zeros, and two CRCs for each sector.
const (
	intentPageIndex  = 1<<32 - 1
	sectorsPerPage   = pageSize / block.SectorSize
	intentCRCsOffset = pageHeaderSize - generationOffset
	intentEntrySize  = intentCRCsOffset + 2*4*sectorsPerPage
)

// GetIntentOffset returns the offset of the last page in each file of a table with blockCount blocks.
func GetIntentOffset(blockCount int64) int64 {
	return (blockCount + blocksPerSegment - 1) / blocksPerSegment * SegmentSize
}

// SetBlockCount enables the intents, which must be allocated, and raises the cache's budget. A later call may only raise blockCount.
func (t *Table) SetBlockCount(blockCount int64) {
	previousOffset := t.intentOffset
	t.intentOffset = GetIntentOffset(blockCount)
	t.cache.segmentCount.Add((t.intentOffset - previousOffset) / SegmentSize)
}

func (p page) getIntentEntry(pageInSegment int) []byte {
	return p[pageHeaderSize+pageInSegment*intentEntrySize:][:intentEntrySize]
}

func (p page) computeSectorCRC(sector int) uint32 {
	return crc32.Checksum(p[sector*block.SectorSize:][:block.SectorSize], castagnoli)
}

// buildIntents describes the change from each file's copies to the output.
func (m *merge) buildIntents() {
	for fileIndex, intent := range m.intents {
		clear(intent)
		for index := m.span.first; index < m.span.end; index++ {
			old, next := m.copies[fileIndex].getPage(index), m.output.getPage(index)
			if !old.isValid(m.tableID, m.getPageIndex(index), 1) {
				continue
			}
			entry := append(intent.getIntentEntry(index)[:0], old[generationOffset:pageHeaderSize]...)
			for sector := range sectorsPerPage {
				entry = binary.LittleEndian.AppendUint32(entry, old.computeSectorCRC(sector))
				entry = binary.LittleEndian.AppendUint32(entry, next.computeSectorCRC(sector))
			}
		}
		binary.LittleEndian.PutUint64(intent[originOffset:], uint64(m.span.segmentIndex))
		intent.writeHeader(m.tableID, intentPageIndex, m.generation)
	}
}

// writeIntent ignores errors, because the pages are better stored without an intent than not at all.
func (t *Table) writeIntent(current *task.Task, file store.File, intent page) {
	if t.intentOffset != 0 {
		_ = runOp(current, file, store.Op{Kind: store.Write, Offset: t.intentOffset, Data: intent, IsDurable: true})
	}
}

// isTorn reports whether each sector of p is one of the two that an intent's entry names.
func (p page) isTorn(entry []byte) bool {
	for sector, crcs := range slices.Collect(slices.Chunk(entry[intentCRCsOffset:], 8)) {
		crc := p.computeSectorCRC(sector)
		if crc != binary.LittleEndian.Uint32(crcs) && crc != binary.LittleEndian.Uint32(crcs[4:]) {
			return false
		}
	}
	return true
}

// RepairTornPages makes the pages usable that the last write-back has left torn. It follows SetBlockCount, and
// precedes any lookup or update. A page that it cannot read or write stays damaged.
func (t *Table) RepairTornPages(current *task.Task) {
	for _, file := range t.files {
		// A process that has crashed may have left writes that a power loss can still tear.
		_ = runOp(current, file, store.Op{Kind: store.Sync})
		intent := page(allocatePages(1))
		err := runOp(current, file, store.Op{Kind: store.Read, Offset: t.intentOffset, Data: intent})
		segmentIndex := binary.LittleEndian.Uint64(intent[originOffset:])
		if err != nil || !intent.isValid(t.tableID, intentPageIndex, 1) || segmentIndex >= maxSegmentCount {
			continue
		}
		copies := pageCopies{buffer: allocatePages(pagesPerSegment)}
		copies.readSpan(current, file, pageSpan{int(segmentIndex), 0, pagesPerSegment})
		for index := range pagesPerSegment {
			content, entry := copies.getPage(index), intent.getIntentEntry(index)
			pageIndex, generation := int(segmentIndex)*pagesPerSegment+index, binary.LittleEndian.Uint64(entry)
			if generation == 0 || content.isValid(t.tableID, pageIndex, 1) || !content.isTorn(entry) {
				continue
			}
			copy(content[generationOffset:pageHeaderSize], entry)
			content.writeHeader(t.tableID, pageIndex, generation)
			_ = runOp(current, file, store.Op{Kind: store.Write, Offset: int64(pageIndex) * pageSize, Data: content, IsDurable: true})
		}
	}
}
