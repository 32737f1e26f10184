package simulation

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"twindisk/internal/block"
)

const never = time.Duration(math.MaxInt64)

// write is one write or zeroing that a guest submitted.
type write struct {
	// stamp fills each of its sectors. It is 0 for a zeroing.
	stamp uint64
	// endedAt is when it was acknowledged. A write that never was may take effect at any time.
	startedAt, endedAt time.Duration
	// isSaved means that it was acknowledged, and that no excusable loss has happened since.
	isSaved bool
	// isFlushed means that it was acknowledged as durable.
	isFlushed bool
}

// history holds the writes of one volume, by sector, and knows which content each sector may have.
type history map[int64][]*write

func (h history) add(offset, length int64, w *write) {
	for sector := offset / block.SectorSize; sector < (offset+length)/block.SectorSize; sector++ {
		if h[sector] == nil {
			h[sector] = []*write{{isSaved: true, isFlushed: true}} // A new volume reads as zeros.
		}
		h[sector] = append(h[sector], w)
	}
}

// allows reports whether sector may hold content, given the writes that were
// acknowledged until asOf and that satisfy counts.
func (h history) allows(sector int64, content []byte, asOf time.Duration, counts func(*write) bool) bool {
	stamp := binary.LittleEndian.Uint64(content)
	if !bytes.Equal(content[8:block.SectorSize], content[:block.SectorSize-8]) {
		return false
	}
	var latestStart time.Duration
	for _, w := range h[sector] {
		if w.isSaved && w.endedAt <= asOf && counts(w) {
			latestStart = max(latestStart, w.startedAt)
		}
	}
	return h[sector] == nil && stamp == 0 ||
		slices.ContainsFunc(h[sector], func(w *write) bool { return w.stamp == stamp && w.endedAt >= latestStart })
}

func anyWrite(*write) bool { return true }

func fillStamp(data []byte, stamp uint64) {
	binary.LittleEndian.PutUint64(data, stamp)
	for filled := 8; filled < len(data); filled *= 2 {
		copy(data[filled:], data[:filled])
	}
}
