package simulation

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

const never = time.Duration(math.MaxInt64)

// write is one write or zeroing that a guest submitted.
type write struct {
	// stamp fills each of its sectors. It is 0 for a zeroing.
	stamp uint64
	// content, unless it is nil, replaces stamp. It is a block that a node or an operator may accept.
	content []byte
	// isDamage means that no guest has written content.
	isDamage       bool
	offset, length int64
	// endedAt is when it was answered, or never.
	startedAt, endedAt time.Duration
	// process received it.
	process        *world.Process
	isAcknowledged bool
	// isSaved means that it was acknowledged, and that no fault of class 3 and no operator has given it up.
	isSaved bool
	// isFlushed means that a flush or its FUA flag has covered it, and isDegraded that a sole node has acknowledged it.
	isFlushed, isDegraded bool
}

// getEndTime returns the time after which a later write supersedes w.
func (w *write) getEndTime() time.Duration {
	if w.endedAt == never && !w.process.IsAlive() {
		return w.process.GetEndTime()
	}
	return w.endedAt
}

// matches reports whether w gives sector the 512 bytes of content.
func (w *write) matches(sector int64, content []byte) bool {
	if w.content != nil {
		return bytes.HasPrefix(w.content[sector*block.SectorSize%block.Size:], content)
	}
	return binary.LittleEndian.Uint64(content) == w.stamp && bytes.Equal(content[8:sectorCRCOffset], content[:sectorCRCOffset-8]) &&
		binary.LittleEndian.Uint32(content[sectorCRCOffset:]) == computeSectorCRC(content, w.stamp)
}

// history holds the writes of one volume, by sector, and knows which content each sector may have.
type history map[int64][]*write

// newInitialWrite stands for the zeros of a new volume.
func newInitialWrite() *write { return &write{isSaved: true, isFlushed: true} }

func (h history) add(w *write) {
	for sector := w.offset / block.SectorSize; sector < (w.offset+w.length)/block.SectorSize; sector++ {
		h[sector] = append(h.list(sector), w)
	}
}

// addContent lets the block at index hold content from now until a later write replaces it.
func (h history) addContent(index int64, content []byte, now time.Duration) *write {
	w := &write{content: content, offset: index * block.Size, length: block.Size, startedAt: now, endedAt: now}
	h.add(w)
	return w
}

// list returns the writes of sector in the order of their submission.
func (h history) list(sector int64) []*write {
	if h[sector] == nil {
		return []*write{newInitialWrite()}
	}
	return h[sector]
}

// find returns the latest write that may have given sector its content, else such a damaged block, or nil. The writes
// that were acknowledged until asOf and that satisfy counts supersede those that ended before their start.
func (h history) find(sector int64, content []byte, asOf time.Duration, counts func(*write) bool) (found *write) {
	writes := h.list(sector)
	var latestStart time.Duration
	for _, w := range slices.Backward(writes) {
		if w.isSaved && w.endedAt <= asOf && counts(w) {
			latestStart = w.startedAt
			break
		}
	}
	for _, w := range slices.Backward(writes) {
		if w.getEndTime() >= latestStart && w.matches(sector, content[:block.SectorSize]) {
			if found = w; w.content == nil {
				break
			}
		}
	}
	return found
}

// isAllowed reports whether find explains each sector of data, which starts at offset.
func (h history) isAllowed(offset int64, data []byte, asOf time.Duration, counts func(*write) bool) bool {
	for position := int64(0); position < int64(len(data)); position += block.SectorSize {
		if h.find((offset+position)/block.SectorSize, data[position:], asOf, counts) == nil {
			return false
		}
	}
	return true
}

func anyWrite(*write) bool { return true }

// Each sector ends with its own CRC32C, as the metadata of ext4 does. So a CRC32C does not tell the versions of a block apart.
const sectorCRCOffset = block.SectorSize - 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// computeSectorCRC starts from 0 for an even stamp, which gives the sector the CRC32C of zeros.
func computeSectorCRC(sector []byte, stamp uint64) uint32 {
	return ^crc32.Update(^uint32(stamp%2), castagnoli, sector[:sectorCRCOffset])
}

// fillStamp fills whole sectors.
func fillStamp(data []byte, stamp uint64) {
	for offset := 0; offset < block.SectorSize; offset += 8 {
		binary.LittleEndian.PutUint64(data[offset:], stamp)
	}
	binary.LittleEndian.PutUint32(data[sectorCRCOffset:], computeSectorCRC(data, stamp))
	for filled := block.SectorSize; filled < len(data); filled *= 2 {
		copy(data[filled:], data[:filled])
	}
}
