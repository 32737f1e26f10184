package wire

import (
	"encoding/binary"
	"fmt"

	"twindisk/internal/checksum"
	"twindisk/internal/rangeset"
)

// BlockState is what one node finds when it reads a block from its media.
type BlockState struct {
	// Digest is the seeded 128-bit digest of the content.
	Digest [16]byte
	// Actual is the checksum of the content, and Stored the one in the checksum table.
	Actual, Stored checksum.Sum
	// Unusable means that the block is unreadable, or is marked as lost.
	Unusable bool
}

const blockStateSize = 16 + 4 + 4 + 1

// EncodeStates returns the payload that answers Examine.
func EncodeStates(states []BlockState) []byte {
	payload := make([]byte, 0, len(states)*blockStateSize)
	for _, state := range states {
		payload = append(payload, state.Digest[:]...)
		payload = binary.LittleEndian.AppendUint32(payload, uint32(state.Actual))
		payload = binary.LittleEndian.AppendUint32(payload, uint32(state.Stored))
		payload = append(payload, encodeBool(state.Unusable))
	}
	return payload
}

// DecodeStates parses the result of EncodeStates for count blocks.
func DecodeStates(payload []byte, count int64) ([]BlockState, error) {
	if int64(len(payload)) != count*blockStateSize {
		return nil, fmt.Errorf("malformed frame: %d bytes of block states for %d blocks", len(payload), count)
	}
	states := make([]BlockState, count)
	for index := range states {
		entry := payload[index*blockStateSize:]
		states[index] = BlockState{
			Digest:   [16]byte(entry),
			Actual:   checksum.Sum(binary.LittleEndian.Uint32(entry[16:])),
			Stored:   checksum.Sum(binary.LittleEndian.Uint32(entry[20:])),
			Unusable: entry[24] != 0,
		}
	}
	return states, nil
}

// EncodeSums returns the payload of SetSums.
func EncodeSums(sums []checksum.Sum) []byte {
	payload := make([]byte, 0, 4*len(sums))
	for _, sum := range sums {
		payload = binary.LittleEndian.AppendUint32(payload, uint32(sum))
	}
	return payload
}

// DecodeSums parses the result of EncodeSums.
func DecodeSums(payload []byte) []checksum.Sum {
	sums := make([]checksum.Sum, len(payload)/4)
	for index := range sums {
		sums[index] = checksum.Sum(binary.LittleEndian.Uint32(payload[4*index:]))
	}
	return sums
}

// DataMap lists where one node may hold data. It answers Map.
type DataMap struct {
	// Ranges is complete from the start of the request up to End. They may overlap.
	Ranges []rangeset.Range
	End    int64
	// HasUnknownSums reports that some checksum in the range may be unknown.
	HasUnknownSums bool
	// Missing is the end of the image that a truncation had removed, if any.
	Missing rangeset.Range
}

// Encode returns the map as a payload.
func (m *DataMap) Encode() []byte {
	summary := rangeset.Range{First: m.End, Count: int64(encodeBool(m.HasUnknownSums))}
	var payload []byte
	for _, r := range append([]rangeset.Range{summary, m.Missing}, m.Ranges...) {
		payload = binary.LittleEndian.AppendUint32(payload, uint32(r.First))
		payload = binary.LittleEndian.AppendUint32(payload, uint32(r.Count))
	}
	return payload
}

// DecodeDataMap parses the result of DataMap.Encode for the requested blocks.
func DecodeDataMap(payload []byte, requested rangeset.Range) (DataMap, error) {
	var ranges []rangeset.Range
	for ; len(payload) >= 8; payload = payload[8:] {
		ranges = append(ranges, rangeset.Range{
			First: int64(binary.LittleEndian.Uint32(payload)),
			Count: int64(binary.LittleEndian.Uint32(payload[4:])),
		})
	}
	if len(ranges) < 2 || ranges[0].First <= requested.First || ranges[0].First > requested.End() {
		return DataMap{}, fmt.Errorf("malformed frame: the data map does not cover block %d", requested.First)
	}
	return DataMap{End: ranges[0].First, HasUnknownSums: ranges[0].Count != 0, Missing: ranges[1], Ranges: ranges[2:]}, nil
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}
