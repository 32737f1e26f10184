package replica

import (
	"encoding/binary"
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
)

// entryKind is the first byte of an entry in the log. docs/internals/format.md describes each.
type entryKind uint8

const (
	kindRecord entryKind = iota + 1
	kindClose
	kindSettlement
	kindClean
	kindAdvance
	kindHole
	kindDirty
	kindFinish
	kindOwnSeries
	kindSharedSeries
	kindAttachment
	kindPayload
	kindRelease
	kindForgetBitmaps
	// kindStored has a generation of the state in place of a position.
	kindStored
)

type entryFlags uint8

const (
	// flagAdopted marks a record from the peer's log.
	flagAdopted entryFlags = 1 << iota
	// flagDirty marks a close or a settlement that the peer does not get.
	flagDirty
	// flagBad marks a settlement of blocks without a good copy.
	flagBad
	// flagMissed marks the close of a write that the image has failed. Only 0.5.0 has logged it.
	flagMissed
	// flagKeepsPayloads marks a settlement that ends no payload, because the image has failed their write-back.
	flagKeepsPayloads
)

var allowedFlags = map[entryKind]entryFlags{
	kindRecord: flagAdopted, kindClose: flagDirty | flagMissed, kindSettlement: flagDirty | flagBad | flagKeepsPayloads,
	kindClean: 0, kindAdvance: 0, kindHole: 0, kindDirty: 0, kindFinish: 0, kindOwnSeries: 0, kindSharedSeries: 0,
	kindAttachment: 0, kindPayload: 0, kindRelease: 0, kindForgetBitmaps: 0, kindStored: 0,
}

const (
	entryHeaderSize = 42
	sumSize         = 4
	// maxBlockCount is the size of the largest volume.
	maxBlockCount = 1 << 32
)

// entry is one change of a replica.
type entry struct {
	kind                   entryKind
	flags                  entryFlags
	volumeID               uint64
	position, peerPosition Position
	// blocks is the range that the entry changes. A close ends the blocks.Count positions from position.
	blocks rangeset.Range
	// sums has a checksum for each block of a record or a settlement, unless all are zeros.
	sums []checksum.Sum
	// attachment takes the place of sums in an entry of kindAttachment. It is nil in any other.
	attachment *block.AttachmentValue
	// content has the blocks of an entry of kindPayload. It is not a part of the encoding.
	content []byte
}

func (e *entry) appendTo(data []byte) []byte {
	data = append(data, byte(e.kind), byte(e.flags))
	data = binary.LittleEndian.AppendUint64(data, e.volumeID)
	data = binary.LittleEndian.AppendUint64(data, uint64(e.position))
	data = binary.LittleEndian.AppendUint64(data, uint64(e.peerPosition))
	data = binary.LittleEndian.AppendUint64(data, uint64(e.blocks.First))
	data = binary.LittleEndian.AppendUint64(data, uint64(e.blocks.Count))
	for _, sum := range e.sums {
		data = binary.LittleEndian.AppendUint32(data, uint32(sum))
	}
	if e.attachment != nil {
		data = append(data, e.attachment[:]...)
	}
	return data
}

// decodeEntry parses and validates a result of appendTo. It retains content, but not data.
func decodeEntry(data, content []byte) (entry, error) {
	if len(data) < entryHeaderSize || (len(data)-entryHeaderSize)%sumSize != 0 {
		return entry{}, fmt.Errorf("a log entry has the invalid length %d", len(data))
	}
	first, count := binary.LittleEndian.Uint64(data[26:]), binary.LittleEndian.Uint64(data[34:])
	e := entry{
		kind: entryKind(data[0]), flags: entryFlags(data[1]), volumeID: binary.LittleEndian.Uint64(data[2:]),
		position: Position(binary.LittleEndian.Uint64(data[10:])), peerPosition: Position(binary.LittleEndian.Uint64(data[18:])),
		blocks: rangeset.Range{First: int64(first), Count: int64(count)}, content: content,
	}
	encoded := data[entryHeaderSize:]
	if e.kind == kindAttachment && len(encoded) == block.AttachmentSize {
		e.attachment, encoded = new(block.AttachmentValue(encoded)), nil
	}
	for ; len(encoded) > 0; encoded = encoded[sumSize:] {
		e.sums = append(e.sums, checksum.Sum(binary.LittleEndian.Uint32(encoded)))
	}
	if first > maxBlockCount || count > maxBlockCount-first || !e.isWellFormed() {
		return entry{}, fmt.Errorf("unknown log entry of kind %d with flags %#x, %d blocks from %d and %d checksums",
			e.kind, e.flags, count, first, len(e.sums))
	}
	return e, nil
}

func (e *entry) isWellFormed() bool {
	allowed, isKnown := allowedFlags[e.kind]
	hasContent := e.kind == kindPayload
	if e.kind == kindAttachment && e.attachment == nil || hasContent != (len(e.content) > 0) ||
		hasContent && int64(len(e.content)) != e.blocks.Count*block.Size {
		return false
	}
	mayHaveSums := e.kind == kindRecord || e.kind == kindSettlement
	return isKnown && e.flags&^allowed == 0 && (len(e.sums) == 0 || mayHaveSums && int64(len(e.sums)) == e.blocks.Count)
}
