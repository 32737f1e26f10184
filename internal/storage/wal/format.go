package wal

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/faultpoint"
)

// A file has two copies of the header in one block each, and then the ring. Integers are little-endian.
//
// A batch is a batchHeader, its entries, zeros up to a block boundary, and the entries' payloads. An entry is 32 bits
// with the payload's block count above the data's length, the payload's XXH3 if there is a payload, and the data.
const (
	slotCount      = 2
	ringFileOffset = slotCount * block.Size

	batchHeaderSize     = 48
	entryHeaderSize     = 4
	payloadChecksumSize = 8
	dataLengthBits      = 24

	headerMagic = "twlog\x00\x00\x05" // The last byte is the format.
	maxRunCount = 128
)

var littleEndian = binary.LittleEndian

// getMaxEntrySize also bounds the content of a batch with several entries.
func getMaxEntrySize(ringSize int64) int { return int(min(ringSize/8, 256<<10)) }

func getMaxBatchSize(ringSize int64) int { return getMaxEntrySize(ringSize) + 2*block.Size }

func roundUpToBlocks(size int) int { return (size + block.Size - 1) / block.Size * block.Size }

// batchHeader starts a batch.
type batchHeader struct {
	// checksum covers the other fields and the entries. The log's secret is its seed.
	checksum uint64
	offset   Offset
	run      uint64
	// previousChecksum is that of the preceding batch, or 0 in the first batch of a run.
	previousChecksum uint64
	// durable is the end of the batches that were durable when this one was submitted.
	durable Offset
	// entriesEnd is the length of the header and the entries.
	entriesEnd, payloadSize int
}

func (h *batchHeader) getSize() int { return roundUpToBlocks(h.entriesEnd) + h.payloadSize }

// encodeTo sets h.checksum, and writes h before the entries in content.
func (h *batchHeader) encodeTo(content []byte, secret uint64) {
	littleEndian.PutUint64(content[8:], uint64(h.offset))
	littleEndian.PutUint64(content[16:], h.run)
	littleEndian.PutUint64(content[24:], h.previousChecksum)
	littleEndian.PutUint64(content[32:], uint64(h.durable))
	littleEndian.PutUint32(content[40:], uint32(h.entriesEnd))
	littleEndian.PutUint32(content[44:], uint32(h.payloadSize))
	h.checksum = computeBatchChecksum(content[:h.entriesEnd], secret)
	littleEndian.PutUint64(content, h.checksum)
}

func decodeBatchHeader(content []byte) batchHeader {
	return batchHeader{
		checksum: littleEndian.Uint64(content), offset: Offset(littleEndian.Uint64(content[8:])),
		run: littleEndian.Uint64(content[16:]), previousChecksum: littleEndian.Uint64(content[24:]),
		durable:    Offset(littleEndian.Uint64(content[32:])),
		entriesEnd: int(littleEndian.Uint32(content[40:])), payloadSize: int(littleEndian.Uint32(content[44:])),
	}
}

func computeBatchChecksum(headerAndEntries []byte, secret uint64) uint64 {
	if faultpoint.IsActive("log-checksum-ignores-secret") {
		secret = 0
	}
	return xxh3.HashSeed(headerAndEntries[8:], secret)
}

func appendEntry(content, data []byte, payloadSize int, payloadChecksum uint64) []byte {
	content = littleEndian.AppendUint32(content, uint32(payloadSize/block.Size<<dataLengthBits|len(data)))
	if payloadSize > 0 {
		content = littleEndian.AppendUint64(content, payloadChecksum)
	}
	return append(content, data...)
}

// decodeEntries appends the entries of the batch in content to entries. It returns false if a payload is invalid.
func decodeEntries(entries []Entry, h batchHeader, content []byte) ([]Entry, bool) {
	remaining, payloadStart := content[batchHeaderSize:h.entriesEnd], roundUpToBlocks(h.entriesEnd)
	for len(remaining) >= entryHeaderSize {
		lengths, dataStart := int(littleEndian.Uint32(remaining)), entryHeaderSize
		dataLength, payloadSize := lengths&(1<<dataLengthBits-1), lengths>>dataLengthBits*block.Size
		if payloadSize > 0 {
			dataStart += payloadChecksumSize
		}
		if dataStart+dataLength > len(remaining) || payloadStart+payloadSize > len(content) {
			return entries, false
		}
		entry := Entry{Offset: h.offset, Data: slices.Clip(remaining[dataStart:][:dataLength])}
		if payloadSize > 0 {
			entry.Payload = slices.Clip(content[payloadStart:][:payloadSize])
			isValid := xxh3.Hash(entry.Payload) == littleEndian.Uint64(remaining[entryHeaderSize:])
			if !isValid && !faultpoint.IsActive("log-accepts-torn-payload") {
				return entries, false
			}
		}
		entries = append(entries, entry)
		remaining, payloadStart = remaining[dataStart+dataLength:], payloadStart+payloadSize
	}
	return entries, len(remaining) == 0 && payloadStart == len(content)
}

// header describes the log. Its block is an XXH3 seeded by the owner, headerFields and the runs.
type header struct {
	// generation grows with each write of the header.
	generation, secret uint64
	size               int64
	// start is the first unretired batch, and durable a lower bound for the log's end.
	start, durable Offset
	// isStopped means that no batch has been submitted after durable.
	isMirrored, isStopped bool
	runs                  runList
}

type headerFields struct {
	Magic                                    [8]byte
	Generation, Secret, Size, Start, Durable uint64
	IsMirrored, IsStopped                    bool
	RunCount                                 uint32
}

func (h *header) encode(owner string) []byte {
	content := bufferpool.AllocateAligned(block.Size)
	encoded, _ := binary.Append(content[:8], littleEndian, headerFields{ // Only a variable-size type gives an error.
		Magic: [8]byte([]byte(headerMagic)), Generation: h.generation, Secret: h.secret, Size: uint64(h.size),
		Start: uint64(h.start), Durable: uint64(h.durable), IsMirrored: h.isMirrored, IsStopped: h.isStopped,
		RunCount: uint32(len(h.runs)),
	})
	for _, r := range h.runs {
		encoded = littleEndian.AppendUint64(littleEndian.AppendUint64(encoded, r.id), uint64(r.start))
	}
	littleEndian.PutUint64(content, computeHeaderChecksum(content, owner))
	return content
}

func computeHeaderChecksum(content []byte, owner string) uint64 {
	return xxh3.HashSeed(content[8:block.Size], xxh3.HashString(owner))
}

// decodeHeader returns false unless the block in content is a valid header of owner.
func decodeHeader(content []byte, owner string) (header, bool) {
	const maxOffset = 1 << 62
	var f headerFields
	fieldsSize, err := binary.Decode(content[8:], littleEndian, &f)
	if err != nil || littleEndian.Uint64(content) != computeHeaderChecksum(content, owner) ||
		string(f.Magic[:]) != headerMagic || f.Generation == 0 ||
		f.Size < MinSize || f.Size > MaxSize || (f.Size|f.Start|f.Durable)%block.Size != 0 ||
		f.Start == 0 || f.Start > f.Durable || f.Durable > maxOffset ||
		f.RunCount == 0 || f.RunCount > maxRunCount {
		return header{}, false
	}
	h := header{
		generation: f.Generation, secret: f.Secret, size: int64(f.Size),
		start: Offset(f.Start), durable: Offset(f.Durable), isMirrored: f.IsMirrored, isStopped: f.IsStopped,
	}
	remaining := content[8+fieldsSize:]
	for range f.RunCount {
		id, start := littleEndian.Uint64(remaining), littleEndian.Uint64(remaining[8:])
		h.runs = append(h.runs, run{id: id, start: Offset(start)})
		remaining = remaining[16:]
	}
	return h, true
}
