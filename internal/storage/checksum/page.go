package checksum

import (
	"encoding/binary"
	"hash/crc32"
	"unsafe"

	"twindisk/internal/base/block"
)

// The layout of a page, in bytes.
const (
	pageSize         = block.Size
	indexOffset      = 4
	tableIDOffset    = 8
	generationOffset = 16
	originOffset     = 24
	pageHeaderSize   = 32
	sumSize          = 4
	sumsPerPage      = (pageSize - pageHeaderSize) / sumSize
)

// pageState is what the table knows about a page without reading it.
type pageState struct {
	// generation is the lowest generation that the page in the file may have. If it
	// is 0, the file is ignored, and the entries are all Zero, all Unknown or all Lost.
	generation uint64
	// cachedLines has a bit for each line that may be in the line cache.
	cachedLines uint32
	// Every Unknown or Lost entry has an index in [unknownFirst, unknownEnd).
	unknownFirst, unknownEnd uint16
}

// lostEnd is the unknownEnd of a page that is not stored, and whose entries are all Lost.
const lostEnd = sumsPerPage + 1

// makeUniformState returns the state of a page whose entries all equal sum: Zero, Unknown or Lost.
func makeUniformState(sum Sum) pageState {
	switch sum {
	case Zero:
		return pageState{}
	case Lost:
		return pageState{unknownEnd: lostEnd}
	}
	return pageState{unknownEnd: sumsPerPage}
}

func (s pageState) isStored() bool { return s.generation != 0 }

// prefers reports whether the valid copy candidate is a better choice than other. The version
// that the state names is certain to fit the runs. A page that is not stored may still be
// named by an earlier summary, which accepts any later version.
func (s pageState) prefers(candidate, other page) bool {
	return s.isStored() == (candidate.getGeneration() < other.getGeneration())
}

// getUniformSum returns the value of every entry of a page that is not stored.
func (s pageState) getUniformSum() Sum {
	switch s.unknownEnd {
	case 0:
		return Zero
	case lostEnd:
		return Lost
	}
	return Unknown
}

// page is the pageSize bytes of one page of the file.
type page []byte

func (p page) getSum(entry int) Sum {
	return Sum(binary.LittleEndian.Uint32(p[pageHeaderSize+entry*sumSize:]))
}

func (p page) setSum(entry int, sum Sum) {
	binary.LittleEndian.PutUint32(p[pageHeaderSize+entry*sumSize:], uint32(sum))
}

// copySums fills sums from the entries that start at index first.
func (p page) copySums(sums []Sum, first int) {
	for index := range sums {
		sums[index] = p.getSum(first + index)
	}
}

func (p page) fillSums(first, end int, sum Sum) {
	for entry := first; entry < end; entry++ {
		p.setSum(entry, sum)
	}
}

func (p page) getGeneration() uint64 { return binary.LittleEndian.Uint64(p[generationOffset:]) }

// initializeSums gives every entry sum. Only for Lost, which no update produces, it records generation as the page's origin.
func (p page) initializeSums(sum Sum, generation uint64) {
	if sum != Lost {
		generation = 0
	}
	binary.LittleEndian.PutUint64(p[originOffset:], generation)
	p.fillSums(0, sumsPerPage, sum)
}

// isDerivedFrom reports whether p is the version with the given generation, or
// results from it by updates alone, with no entries lost.
func (p page) isDerivedFrom(generation uint64) bool {
	return p.getGeneration() == generation || binary.LittleEndian.Uint64(p[originOffset:]) <= generation
}

func (p page) writeHeader(tableID uint64, index int, generation uint64) {
	binary.LittleEndian.PutUint32(p[indexOffset:], uint32(index))
	binary.LittleEndian.PutUint64(p[tableIDOffset:], tableID)
	binary.LittleEndian.PutUint64(p[generationOffset:], generation)
	binary.LittleEndian.PutUint32(p, crc32.Checksum(p[indexOffset:], castagnoli))
}

// isValid reports whether p is an intact version of the given page, no older than minGeneration.
func (p page) isValid(tableID uint64, index int, minGeneration uint64) bool {
	return binary.LittleEndian.Uint32(p[indexOffset:]) == uint32(index) &&
		binary.LittleEndian.Uint64(p[tableIDOffset:]) == tableID &&
		p.getGeneration() >= minGeneration && p.getGeneration() <= maxGeneration &&
		binary.LittleEndian.Uint32(p) == crc32.Checksum(p[indexOffset:], castagnoli)
}

// computeState returns the state that describes p. A uniform page needs no storage.
func (p page) computeState(generation uint64) pageState {
	state := pageState{generation: generation}
	firstSum, isUniform := p.getSum(0), true
	for entry := range sumsPerPage {
		sum := p.getSum(entry)
		if isUniform = isUniform && sum == firstSum; sum >= Lost {
			if state.unknownEnd == 0 {
				state.unknownFirst = uint16(entry)
			}
			state.unknownEnd = uint16(entry + 1)
		}
	}
	if isUniform && (firstSum == Zero || firstSum >= Lost) {
		return makeUniformState(firstSum)
	}
	return state
}

// allocatePages returns a buffer of pageCount pages that is aligned for direct I/O.
func allocatePages(pageCount int) []byte {
	buffer := make([]byte, (pageCount+1)*pageSize)
	padding := int(-uintptr(unsafe.Pointer(&buffer[0])) % pageSize)
	return buffer[padding:][:pageCount*pageSize]
}
