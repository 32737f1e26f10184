package convert

import (
	"encoding/binary"
	"fmt"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
)

// The kinds of the entries of a volume's write log, in formats 2 to 4. Those up to lastRangeKind have blocks.
const (
	kindWrite, kindVersion, kindIntent, lastRangeKind = 1, 2, 3, 6
	kindDone, kindSyncStarted, kindSynced             = 7, 9, 10
	kindDisconnected, kindSnapshot, lastKind          = 15, 19, 22

	// flagInSnapshot marks the kindDone of a write whose checksums the table has.
	flagInSnapshot = 1
	// These are the flags of a kindVersion.
	outcomeApplied, outcomeUnacknowledged = 0, 1

	markSize, rangeSize = 10, 19
)

var littleEndian = binary.LittleEndian

type logEntry struct {
	kind, flags uint8
	position    uint64
	blocks      rangeset.Range
	// sums is empty for zeros.
	sums []checksum.Sum
}

func (e *logEntry) getSum(index int64) checksum.Sum {
	if len(e.sums) == 0 {
		return checksum.Zero
	}
	return e.sums[index-e.blocks.First]
}

func decodeEntries(content []byte) (entries []logEntry, err error) {
	for len(content) > 0 {
		e, size := logEntry{kind: content[0]}, markSize
		if e.kind <= lastRangeKind {
			size = rangeSize
			if len(content) >= rangeSize {
				size += 4 * int(content[rangeSize-1])
			}
		}
		if e.kind == 0 || e.kind > lastKind || len(content) < size {
			return nil, fmt.Errorf("entry %d of kind %d is malformed", len(entries), e.kind)
		}
		e.flags, e.position = content[1], littleEndian.Uint64(content[2:])
		if e.kind <= lastRangeKind {
			e.blocks.First = int64(littleEndian.Uint32(content[markSize:]))
			e.blocks.Count = int64(littleEndian.Uint32(content[markSize+4:]))
		}
		for offset := rangeSize; offset < size; offset += 4 {
			e.sums = append(e.sums, checksum.Sum(littleEndian.Uint32(content[offset:])))
		}
		if len(e.sums) > 0 && int64(len(e.sums)) != e.blocks.Count {
			return nil, fmt.Errorf("entry %d has %d checksums for %d blocks", len(entries), len(e.sums), e.blocks.Count)
		}
		entries, content = append(entries, e), content[size:]
	}
	return entries, nil
}
