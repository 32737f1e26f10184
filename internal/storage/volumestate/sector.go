package volumestate

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
)

// The layout of a sector, in bytes. The bodies of a commit's sectors hold its size (4 bytes), its content, and zeros.
const (
	generationOffset = 4
	hashOffset       = 12
	sectorHeaderSize = 20
	sectorBodySize   = block.SectorSize - sectorHeaderSize
	sizeFieldSize    = 4
)

var littleEndian = binary.LittleEndian

// commitID is in each sector of a commit.
type commitID struct {
	// generation rises with each attempt to commit.
	generation uint64
	// hash is the XXH3 of the content. Its seed is the previous commit's hash, or for a base the owner's ID.
	hash uint64
}

// sector is block.SectorSize bytes of a file.
type sector []byte

// computeChecksum covers the owner and the sector's offset in its file, so a misplaced sector is invalid.
func (s sector) computeChecksum(ownerID uint64, offset int64) uint32 {
	return uint32(xxh3.HashSeed(s[generationOffset:], ownerID+uint64(offset)))
}

func (s sector) isValid(ownerID uint64, offset int64) bool {
	return littleEndian.Uint32(s) == s.computeChecksum(ownerID, offset)
}

func (s sector) getCommitID() commitID {
	return commitID{littleEndian.Uint64(s[generationOffset:]), littleEndian.Uint64(s[hashOffset:])}
}

func (s sector) getBody() []byte { return s[sectorHeaderSize:] }

// getCommitSize returns the size in a file of a commit with contentSize bytes.
func getCommitSize(contentSize int64) int64 {
	const blockBodySize = block.Size / block.SectorSize * sectorBodySize
	return divideRoundingUp(sizeFieldSize+contentSize, blockBodySize) * block.Size
}

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }

// encodeSectors fills blocks, which belong at start, with a commit's sectors from the one with the index firstSector.
func encodeSectors(blocks []byte, ownerID uint64, start location, id commitID, content []byte, firstSector int64) {
	for offset := int64(0); offset < int64(len(blocks)); offset += block.SectorSize {
		s, contentOffset := sector(blocks[offset:][:block.SectorSize]), (firstSector+offset/block.SectorSize)*sectorBodySize-sizeFieldSize
		body := s.getBody()
		if contentOffset < 0 {
			littleEndian.PutUint32(body, uint32(len(content)))
			body, contentOffset = body[sizeFieldSize:], 0
		}
		clear(body[copy(body, content[min(contentOffset, int64(len(content))):]):])
		littleEndian.PutUint64(s[generationOffset:], id.generation)
		littleEndian.PutUint64(s[hashOffset:], id.hash)
		littleEndian.PutUint32(s, s.computeChecksum(ownerID, start.add(offset).getFileOffset()))
	}
}

// stripeSize is the unit in which a file's two areas alternate, so that both grow with the file.
const stripeSize = 64 << 10

// location is an offset within one of a file's two areas.
type location struct{ area, offset int64 }

func (l location) add(size int64) location { return location{l.area, l.offset + size} }

func (l location) getFileOffset() int64 {
	return (l.offset/stripeSize*2+l.area)*stripeSize + l.offset%stripeSize
}
