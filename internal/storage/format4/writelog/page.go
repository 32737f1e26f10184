package writelog

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"

	"twindisk/internal/base/block"
)

// The offsets of a page's header fields.
const (
	crcOffset       = 0
	lengthOffset    = 4
	closedOffset    = 6
	logIDOffset     = 8
	indexOffset     = 16
	openCountOffset = 24
	committedOffset = 32
	groupIDOffset   = 40
	headerSize      = 48
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// page is one block of the log: a header, and whole entries.
type page []byte

func getPage(pages []byte, index int64) page { return pages[index*block.Size:][:block.Size] }

func (p page) getField(offset int) int64 { return int64(binary.LittleEndian.Uint64(p[offset:])) }

func (p page) setField(offset int, value int64) {
	binary.LittleEndian.PutUint64(p[offset:], uint64(value))
}

// getLength returns the number of bytes in use, with the header.
func (p page) getLength() int { return int(binary.LittleEndian.Uint16(p[lengthOffset:])) }

func (p page) setLength(length int) { binary.LittleEndian.PutUint16(p[lengthOffset:], uint16(length)) }

// isClosed reports that the log continues in the next page.
func (p page) isClosed() bool { return p[closedOffset] != 0 }

func (p page) getIndex() int64 { return p.getField(indexOffset) }

// getEnd returns the offset after the page's last entry.
func (p page) getEnd() Offset {
	if p.isClosed() {
		return getPageOffset(p.getIndex() + 1)
	}
	return getPageOffset(p.getIndex()) + Offset(p.getLength()-headerSize)
}

func (p page) computeCRC() uint32 { return crc32.Checksum(p[lengthOffset:p.getLength()], castagnoli) }

func (p page) updateCRC() { binary.LittleEndian.PutUint32(p[crcOffset:], p.computeCRC()) }

func (p page) belongsTo(logID uint64) bool {
	return uint64(p.getField(logIDOffset)) == logID && p.getLength() >= headerSize && p.getLength() <= block.Size
}

func (p page) isIntact(logID uint64) bool {
	return p.belongsTo(logID) && binary.LittleEndian.Uint32(p[crcOffset:]) == p.computeCRC()
}

// comparePages orders pages by age. nil is the oldest.
func comparePages(a, b page) int {
	if a == nil || b == nil {
		return cmp.Compare(len(a), len(b))
	}
	return cmp.Or(cmp.Compare(a.getField(openCountOffset), b.getField(openCountOffset)), cmp.Compare(a.getEnd(), b.getEnd()))
}
