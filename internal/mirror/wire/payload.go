package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/datamap"
	"twindisk/internal/storage/replica"
)

// CopySize is the length of an encoded replica.Copy.
const CopySize = 16 + 3*4 + 8 + 1

// AppendCopies appends the payload that answers Examine.
func AppendCopies(payload []byte, copies []replica.Copy) []byte {
	for _, found := range copies {
		payload = AppendSums(append(payload, found.Digest[:]...), []checksum.Sum{found.Content, found.Stored, found.OpenSum})
		flags := encodeBool(found.IsUnreadable) | encodeBool(found.IsBad)<<1 | encodeBool(found.IsDirty)<<2 | encodeBool(found.IsAdopted)<<3
		flags |= encodeBool(found.MayBeVolatile) << 4
		payload = append(binary.LittleEndian.AppendUint64(payload, uint64(found.OpenPosition)), flags)
	}
	return payload
}

// DecodeCopies parses the result of AppendCopies for count blocks. It reuses the memory of copies.
func DecodeCopies(copies []replica.Copy, payload []byte, count int64) ([]replica.Copy, error) {
	if int64(len(payload)) != count*CopySize {
		return nil, fmt.Errorf("malformed frame: %d bytes describe %d blocks, expected %d", len(payload), count, count*CopySize)
	}
	copies = copies[:0]
	for encoded := range slices.Chunk(payload, CopySize) {
		flags := encoded[36]
		copies = append(copies, replica.Copy{
			Digest: [16]byte(encoded), Content: decodeSum(encoded[16:]), Stored: decodeSum(encoded[20:]), OpenSum: decodeSum(encoded[24:]),
			OpenPosition: replica.Position(binary.LittleEndian.Uint64(encoded[28:])),
			IsUnreadable: flags&1 != 0, IsBad: flags&2 != 0, IsDirty: flags&4 != 0, IsAdopted: flags&8 != 0,
			MayBeVolatile: flags&16 != 0,
		})
	}
	return copies, nil
}

// AppendSums appends the encoded sums to buffer.
func AppendSums(buffer []byte, sums []checksum.Sum) []byte {
	for _, sum := range sums {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(sum))
	}
	return buffer
}

// DecodeSums appends the sums in a result of AppendSums to sums.
func DecodeSums(sums []checksum.Sum, encoded []byte) []checksum.Sum {
	for ; len(encoded) >= 4; encoded = encoded[4:] {
		sums = append(sums, decodeSum(encoded))
	}
	return sums
}

func decodeSum(encoded []byte) checksum.Sum { return checksum.Sum(binary.LittleEndian.Uint32(encoded)) }

// EncodeDataMap returns the payload that answers Map.
func EncodeDataMap(m datamap.Map) []byte {
	summary := rangeset.Range{First: m.End, Count: int64(encodeBool(m.HasUnknownSums))}
	var payload []byte
	for _, r := range append([]rangeset.Range{summary, m.Missing}, m.Ranges...) {
		payload = binary.LittleEndian.AppendUint32(payload, uint32(r.First))
		payload = binary.LittleEndian.AppendUint32(payload, uint32(r.Count))
	}
	return payload
}

// DecodeDataMap parses the result of EncodeDataMap for the requested blocks.
func DecodeDataMap(payload []byte, requested rangeset.Range) (datamap.Map, error) {
	var ranges []rangeset.Range
	for ; len(payload) >= 8; payload = payload[8:] {
		ranges = append(ranges, rangeset.Range{
			First: int64(binary.LittleEndian.Uint32(payload)),
			Count: int64(binary.LittleEndian.Uint32(payload[4:])),
		})
	}
	if len(ranges) < 2 || ranges[0].First <= requested.First || ranges[0].First > requested.End() {
		return datamap.Map{}, fmt.Errorf("malformed frame: the data map does not cover block %d", requested.First)
	}
	return datamap.Map{End: ranges[0].First, HasUnknownSums: ranges[0].Count != 0, Missing: ranges[1], Ranges: ranges[2:]}, nil
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}
