package wire

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/datamap"
	"twindisk/internal/storage/replica"
)

const volumeID = 0x1234_5678_9abc_def1

var writeHeader = Header{Type: Write, Flags: Repair, Lane: 2, VolumeID: volumeID, Sequence: 7, Position: 1<<63 + 5, ClosedPosition: 1<<63 + 4, Blocks: rangeset.Range{First: 1<<32 - 9, Count: 2}, PayloadLength: 2 * block.Size, PayloadDigest: 3}

func TestHeaderDetectsEveryBitFlip(t *testing.T) {
	var buffer [HeaderSize]byte
	var decoded Header
	writeHeader.Encode(&buffer)
	require.NoError(t, decoded.Decode(&buffer))
	require.Equal(t, writeHeader, decoded)
	for bit := range 8 * HeaderSize {
		flipped := buffer
		flipped[bit/8] ^= 1 << (bit % 8)
		require.ErrorIs(t, decoded.Decode(&flipped), ErrDigest)
	}
}

func TestOnlyAWriteHasALane(t *testing.T) {
	var buffer [HeaderSize]byte
	header := Header{Type: Done, Lane: 1}
	header.Encode(&buffer)
	require.ErrorContains(t, header.Decode(&buffer), "malformed frame")
}

// FuzzFrame gives its input a valid header digest, so that it reaches the validation behind it.
func FuzzFrame(f *testing.F) {
	var buffer [HeaderSize]byte
	writeHeader.Encode(&buffer)
	dataMap := datamap.Map{End: 9, HasUnknownSums: true, Ranges: []rangeset.Range{{First: 1, Count: 2}}}
	f.Add(buffer[:], EncodeDataMap(dataMap))
	f.Add([]byte{byte(Done), 0, 0, 0, 0xff, 0xff, 0xff, 0xff}, AppendCopies(nil, []replica.Copy{{Content: 2, Stored: 3, IsUnreadable: true, OpenPosition: 4, OpenSum: 5}}))
	f.Fuzz(func(t *testing.T, encodedHeader, payload []byte) {
		var buffer [HeaderSize]byte
		var header, again Header
		copy(buffer[:], encodedHeader)
		binary.LittleEndian.PutUint32(buffer[HeaderSize-4:], digestHeader(&buffer))
		if header.Decode(&buffer) == nil {
			require.LessOrEqual(t, header.PayloadLength, block.MaxChunkSize)
			require.True(t, header.Type != Write || int64(header.PayloadLength) == header.Blocks.Count*block.Size)
			header.Encode(&buffer)
			require.NoError(t, again.Decode(&buffer))
			require.Equal(t, header, again)
		}
		if copies, err := DecodeCopies(nil, payload, 1); err == nil {
			decoded, err := DecodeCopies(nil, AppendCopies(nil, copies), 1)
			require.NoError(t, err)
			require.Equal(t, copies, decoded)
		}
		require.True(t, bytes.Equal(payload[:len(payload)/4*4], AppendSums(nil, DecodeSums(nil, payload))))
		requested := rangeset.Range{Count: 1 << 20}
		if dataMap, err := DecodeDataMap(payload, requested); err == nil {
			require.True(t, dataMap.End > 0 && dataMap.End <= requested.End())
			decoded, err := DecodeDataMap(EncodeDataMap(dataMap), requested)
			require.NoError(t, err)
			require.Equal(t, dataMap, decoded)
		}
	})
}
