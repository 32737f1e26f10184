package history

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// The units of the record. Requests are aligned to sectors; images are compared by block.
const (
	SectorSize      = 512
	BlockSize       = 4096
	sectorsPerBlock = BlockSize / SectorSize
)

// A written sector holds the write's tick, its barrier and its flags, then a pseudorandom
// pattern that depends on those, the volume and the sector index, the CRC32C of all that, and last the marker.
// So all versions of a block with equal markers have one CRC32C, as the metadata blocks of ext4 do.
// Only the marker changes while a write is in flight.
const (
	barrierOffset = 8
	flagsOffset   = 16
	patternOffset = 24
	crcOffset     = markerOffset - 4
	markerOffset  = SectorSize - 8

	flagMutated = 1 << 0
	flagFenced  = 1 << 1
)

// Content is a decoded sector. Equal sectors have equal Contents, and the zero Content
// stands for a sector of zeros.
type Content struct {
	// Write is the tick at which the write was submitted.
	Write Tick
	// Barrier is the tick of the last flush that the write's session submitted before it.
	Barrier Tick
	Flags   uint64
	// Marker is the mutable word, or the checksum of a corrupt sector.
	Marker uint64
	// Corrupt means that no write to this sector of this volume had these bytes.
	Corrupt bool
}

func (c Content) String() string {
	switch {
	case c.Corrupt:
		return fmt.Sprintf("bytes that were never written there (CRC %08x)", c.Marker)
	case c.Write == 0:
		return "zeros"
	}
	return fmt.Sprintf("write %d (marker %d)", c.Write, c.Marker)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// codec encodes the sectors of one volume.
type codec uint64

func newCodec(volume string) codec { return codec(crc32.ChecksumIEEE([]byte(volume))) }

func mixBits(value uint64) uint64 {
	value = (value ^ value>>32) * 0xd6e8feb86659fd93
	return value ^ value>>29
}

func (c codec) encodeSector(sector []byte, index int64, content Content) {
	binary.LittleEndian.PutUint64(sector, uint64(content.Write))
	binary.LittleEndian.PutUint64(sector[barrierOffset:], uint64(content.Barrier))
	binary.LittleEndian.PutUint64(sector[flagsOffset:], content.Flags)
	state := uint64(c)
	for _, field := range [...]uint64{uint64(index), uint64(content.Write), uint64(content.Barrier), content.Flags} {
		state = mixBits(state) + field
	}
	for offset := patternOffset; offset < markerOffset; offset += 8 {
		state += 0x9e3779b97f4a7c15
		binary.LittleEndian.PutUint64(sector[offset:], mixBits(state))
	}
	binary.LittleEndian.PutUint32(sector[crcOffset:], crc32.Checksum(sector[:crcOffset], castagnoli))
	binary.LittleEndian.PutUint64(sector[markerOffset:], content.Marker)
}

func (c codec) decodeSector(data []byte, index int64) Content {
	sector, expected := (*[SectorSize]byte)(data), [SectorSize]byte{}
	if *sector == expected {
		return Content{}
	}
	content := Content{
		Write:   Tick(binary.LittleEndian.Uint64(sector[:])),
		Barrier: Tick(binary.LittleEndian.Uint64(sector[barrierOffset:])),
		Flags:   binary.LittleEndian.Uint64(sector[flagsOffset:]),
	}
	if content.Flags&flagMutated != 0 {
		content.Marker = binary.LittleEndian.Uint64(sector[markerOffset:])
	}
	if c.encodeSector(expected[:], index, content); *sector != expected {
		return Content{Corrupt: true, Marker: uint64(crc32.ChecksumIEEE(sector[:]))}
	}
	return content
}

// setMarkers stores marker in every sector of a write's payload.
func setMarkers(payload []byte, marker uint64) {
	for offset := markerOffset; offset < len(payload); offset += SectorSize {
		binary.LittleEndian.PutUint64(payload[offset:], marker)
	}
}
