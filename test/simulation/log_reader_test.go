package simulation

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// This file reads the payloads in a node's log as docs/internals/format.md describes them, without the product's code.

const settlementKind, payloadKind, releaseKind = 3, 12, 13

type blockKey struct {
	volumeID uint64
	index    int64
}

type loggedBlock struct {
	position uint64
	content  []byte
}

// logReader follows the batches that become durable on one disk.
type logReader struct {
	disk *world.Disk
	// secret and ringSize are from the header. end follows the latest batch, which has lastChecksum and lastRun.
	secret, ringSize, end, lastChecksum, lastRun uint64
	// interruptedEnd is the value of end before the latest readFromStart that has stopped short of it, at damage.
	interruptedEnd uint64
	// payloads holds each block's newest payload, until its release.
	payloads map[blockKey]loggedBlock
}

var littleEndian = binary.LittleEndian

// observeOperation reads the whole log again when a process syncs it, since a fault may have changed it.
func (l *logReader) observeOperation(path string, op *store.Op) {
	if path != logPath || op.Kind == store.Read {
		return
	}
	header := l.disk.GetDurableBlock(logPath, 0)
	if secret, previousEnd := littleEndian.Uint64(header[24:]), l.end; secret != l.secret || op.Kind == store.Sync {
		isSameLog := secret == l.secret
		l.readFromStart(header)
		if !isSameLog || l.end < previousEnd { // Otherwise a checkpoint may hold the earlier payloads.
			clear(l.payloads)
			l.readFromStart(header)
		}
	}
	if littleEndian.Uint64(header[40:]) > l.end { // A start has repaired an old file from its mirror.
		l.readFromStart(header)
	}
	if op.Kind == store.Write && op.Offset >= 2*block.Size && l.ringSize > 0 {
		// After a write error, the batches that were in flight are written again, with other checksums.
		offset := littleEndian.Uint64(op.Data[8:])
		if offset < l.end && int64(offset%l.ringSize) == op.Offset-2*block.Size { //nolint:gosec // It fits.
			l.readFromStart(header)
		}
		if offset == l.interruptedEnd && offset > l.end { // The running process does not know of the damage.
			l.end, l.lastRun = offset, 0
		}
	}
	for l.readBatch() {
	}
}

func (l *logReader) readFromStart(header []byte) {
	previousEnd := l.end
	l.secret, l.ringSize = littleEndian.Uint64(header[24:]), littleEndian.Uint64(header[32:])
	l.end, l.lastRun = littleEndian.Uint64(header[40:]), 0
	for l.readBatch() {
	}
	if l.end < previousEnd {
		l.interruptedEnd = previousEnd
	}
}

// readBatch applies the batch at end, and reports whether that is whole.
func (l *logReader) readBatch() bool {
	if l.ringSize == 0 {
		return false
	}
	offset := l.end
	readNext := func() []byte {
		offset += block.Size
		return l.disk.GetDurableBlock(logPath, 2+int64((offset-block.Size)%l.ringSize/block.Size)) //nolint:gosec // It fits.
	}
	content := readNext()
	checksum, run := littleEndian.Uint64(content), littleEndian.Uint64(content[16:])
	previousChecksum, entriesEnd := littleEndian.Uint64(content[24:]), int(littleEndian.Uint32(content[40:]))
	isChained := l.lastRun == 0 || previousChecksum == l.lastChecksum || previousChecksum == 0 && run != l.lastRun
	if littleEndian.Uint64(content[8:]) != l.end || !isChained || entriesEnd < 48 || entriesEnd > 1<<20 {
		return false
	}
	for len(content) < entriesEnd {
		content = slices.Concat(content, readNext())
	}
	if xxh3.HashSeed(content[8:entriesEnd], l.secret) != checksum {
		return false
	}
	var entries [][]byte
	var payloads [][][]byte
	for remaining := content[48:entriesEnd]; len(remaining) > 0; {
		length, blockCount, start := int(littleEndian.Uint32(remaining)&0xffffff), int(remaining[3]), 4
		var blocks [][]byte
		for range blockCount {
			blocks, start = append(blocks, readNext()), 12
		}
		if blockCount > 0 && xxh3.Hash(slices.Concat(blocks...)) != littleEndian.Uint64(remaining[4:]) {
			return false
		}
		entries, payloads = append(entries, remaining[start:start+length]), append(payloads, blocks)
		remaining = remaining[start+length:]
	}
	for index, entry := range entries {
		l.applyEntry(entry, payloads[index])
	}
	l.end, l.lastChecksum, l.lastRun = offset, checksum, run
	return true
}

func (l *logReader) applyEntry(entry []byte, blocks [][]byte) {
	getField := func(index int) uint64 { return littleEndian.Uint64(entry[2+8*index:]) }
	volumeID, position, first, count := getField(0), getField(1), int64(getField(3)), int64(getField(4))
	switch entry[0] {
	case payloadKind:
		for offset, content := range blocks {
			l.payloads[blockKey{volumeID, first + int64(offset)}] = loggedBlock{position, content}
		}
	case settlementKind, releaseKind:
		const keepsPayloadsFlag = 16
		if entry[1]&keepsPayloadsFlag != 0 {
			return
		}
		for key, logged := range l.payloads {
			if key.volumeID == volumeID && first <= key.index && key.index < first+count && logged.position <= position {
				delete(l.payloads, key)
			}
		}
	}
}

// getPayload returns the content that a replay on node id would give a block, or nil.
func (s *simulation) getPayload(id block.NodeID, volume string, index int64) []byte {
	return s.logs[id].payloads[blockKey{s.volumeIDs[volume], index}].content
}
