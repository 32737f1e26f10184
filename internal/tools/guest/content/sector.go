// Package content generates a guest's data, and decides what its reads may return.
//
// Each sector is a pseudo-random function of the volume, the sector number, the run and
// the write, and names the last two in its first word. One byte of it is the version,
// which the guest changes while the write is in flight.
package content

import (
	"encoding/binary"
	"math/bits"
)

const (
	// SectorSize is the unit that a server must write atomically.
	SectorSize = 512
	// MaxVersion is the last version, after which versions repeat.
	MaxVersion    = 255
	versionOffset = SectorSize - 1
)

// mix is the output function of the wyrand generator.
func mix(value uint64) uint64 {
	high, low := bits.Mul64(value, value^0xe7037ed1a0b428db)
	return high ^ low
}

const mixIncrement = 0xa0761d6478bd642f

// fillSector writes the sector that has addressKey and tag, at version 0.
func fillSector(sector *[SectorSize]byte, addressKey, tag uint64) {
	binary.LittleEndian.PutUint64(sector[:], tag^addressKey)
	state := mix(addressKey + tag*mixIncrement)
	for offset := 8; offset < SectorSize; offset += 8 {
		state += mixIncrement
		binary.LittleEndian.PutUint64(sector[offset:], mix(state))
	}
	sector[versionOffset] = 0
}

// decodeSector returns a sector's tag and version, and whether fillSector made the rest.
func decodeSector(sector *[SectorSize]byte, addressKey uint64) (tag uint64, version uint8, isValid bool) {
	tag, version = binary.LittleEndian.Uint64(sector[:])^addressKey, sector[versionOffset]
	var expected [SectorSize]byte
	fillSector(&expected, addressKey, tag)
	expected[versionOffset] = version
	return tag, version, expected == *sector
}

// SetVersion changes every sector of data to version.
func SetVersion(data []byte, version uint8) {
	for offset := versionOffset; offset < len(data); offset += SectorSize {
		data[offset] = version
	}
}
