package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/datamap"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
)

const (
	copySize    = 16 + 4*4 + 1 + 1 + 2
	versionSize = 8 + 4 + 1
)

// AppendCopies appends the payload that answers Examine.
func AppendCopies(payload []byte, copies []recovery.Copy) []byte {
	for _, found := range copies {
		payload = AppendSums(append(payload, found.Digest[:]...), []checksum.Sum{found.Actual, found.Stored, found.LegacySum, found.UnconfirmedSum})
		flags := encodeBool(found.IsUnreadable) | encodeBool(found.HasUnreadableSum)<<1 |
			encodeBool(found.MayHaveLegacySums)<<2 | encodeBool(found.IsStoredLegacy)<<3 | encodeBool(found.HasUnconfirmedSum)<<4 | encodeBool(found.IsUninitialized)<<5 |
			encodeBool(found.HasRejectedWrite)<<6
		payload = binary.LittleEndian.AppendUint16(append(payload, flags, byte(found.Sets)), uint16(len(found.Versions)))
		for _, version := range found.Versions {
			payload = binary.LittleEndian.AppendUint64(payload, uint64(version.Position))
			payload = append(binary.LittleEndian.AppendUint32(payload, uint32(version.Sum)), byte(version.Outcome))
		}
	}
	return payload
}

// DecodeCopies parses the result of AppendCopies for count blocks. It reuses the memory of copies.
func DecodeCopies(copies []recovery.Copy, payload []byte, count int64) ([]recovery.Copy, error) {
	copies = copies[:0]
	for len(payload) >= copySize && int64(len(copies)) < count {
		flags := payload[32]
		found := recovery.Copy{
			Digest: [16]byte(payload), Actual: decodeSum(payload[16:]), Stored: decodeSum(payload[20:]),
			LegacySum: decodeSum(payload[24:]), UnconfirmedSum: decodeSum(payload[28:]), Sets: blockset.Kinds(payload[33]),
			IsUnreadable: flags&1 != 0, HasUnreadableSum: flags&2 != 0,
			MayHaveLegacySums: flags&4 != 0, IsStoredLegacy: flags&8 != 0, HasUnconfirmedSum: flags&16 != 0, IsUninitialized: flags&32 != 0,
			HasRejectedWrite: flags&64 != 0,
		}
		end := copySize + versionSize*int(binary.LittleEndian.Uint16(payload[34:]))
		if len(payload) < end {
			break
		}
		for version := range slices.Chunk(payload[copySize:end], versionSize) {
			found.Versions = append(found.Versions, recovery.Version{
				Position: writelog.Position(binary.LittleEndian.Uint64(version)), Sum: decodeSum(version[8:]), Outcome: recovery.Outcome(version[12]),
			})
		}
		copies, payload = append(copies, found), payload[end:]
	}
	if int64(len(copies)) != count || len(payload) > 0 {
		return nil, fmt.Errorf("malformed frame: descriptions of %d blocks and %d more bytes, expected %d blocks", len(copies), len(payload), count)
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
