package convert

import (
	"bytes"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
)

// GroupLogName starts the names of the files in which formats 3 and 4 keep writes that the images lack.
const GroupLogName = "group-log"

// The group log of formats 2 to 4 has the newest entries of all write logs, and a sole node's payloads. Each of its
// three files has five segments, and each segment holds the batches of one generation.
const (
	segmentCount, segmentSize         = 5, 16 << 20
	batchHeaderSize, recordHeaderSize = 36, 25

	// A kind of record up to maxPageCount is the number of pages that follow.
	maxPageCount                                                                           = 16
	kindFirstFileOnly, kindFormat3Payload, kindRelease, kindEarlierGeneration, kindPayload = 128, 129, 130, 131, 132
)

// groupLog is what the records of a generation add up to.
type groupLog struct {
	fragments []fragment
	// lastPayloads and releasedPayloads hold, by volume ID, the numbers of the newest payload and of the newest one
	// that the image has.
	lastPayloads, releasedPayloads map[uint64]uint64
	// earlierGenerations had unreleased payloads when the generation began.
	earlierGenerations []uint64
}

// readGroupLog returns the newest generation. It refuses a payload that an image may lack.
func (c *converter) readGroupLog(t *task.Task) (groupLog, error) {
	generations := generationMap{}
	err := c.readCopies(t, c.getPath(GroupLogName), []string{"", ".mirror", ".mirror2"}, func(file *oldFile) error {
		return generations.readFile(t, file, xxh3.HashString(c.DiskID))
	})
	if err != nil {
		return groupLog{}, err
	}
	if len(generations) == 0 {
		return groupLog{}, refuseCrashed("the group log is lost")
	}
	newest := decodeGeneration(generations[slices.Max(slices.Collect(maps.Keys(generations)))])
	for _, generation := range newest.earlierGenerations {
		for volumeID, number := range decodeGeneration(generations[generation]).lastPayloads {
			newest.lastPayloads[volumeID] = max(newest.lastPayloads[volumeID], number)
		}
	}
	for _, volumeID := range slices.Sorted(maps.Keys(newest.lastPayloads)) {
		if newest.lastPayloads[volumeID] > newest.releasedPayloads[volumeID] {
			return groupLog{}, refuseCrashed("the image of volume %016x may lack logged writes", volumeID)
		}
	}
	return newest, nil
}

// generationMap holds the records of each batch of a generation, from its longest copy.
type generationMap map[uint64][][]byte

// readFile adds the newest generation of owner in file, and the earlier ones that it names.
func (m generationMap) readFile(t *task.Task, file *oldFile, owner uint64) error {
	offsets := map[uint64]int64{}
	for offset := int64(0); offset < segmentCount*segmentSize; offset += segmentSize {
		first, err := file.read(t, offset, block.Size)
		if err != nil {
			return err
		}
		if littleEndian.Uint64(first[12:]) == owner {
			offsets[littleEndian.Uint64(first[28:])] = offset
		}
	}
	var newest *groupLog
	for _, generation := range slices.Backward(slices.Sorted(maps.Keys(offsets))) {
		if newest != nil && !slices.Contains(newest.earlierGenerations, generation) {
			continue
		}
		batches, err := readSegment(t, file, offsets[generation])
		if err != nil {
			return err
		}
		if len(batches) > len(m[generation]) {
			m[generation] = batches
		}
		if newest == nil && len(batches) > 0 {
			newest = new(decodeGeneration(batches))
		}
	}
	return nil
}

// readSegment returns the records of the batches of a segment, up to the first invalid one.
func readSegment(t *task.Task, file *oldFile, offset int64) (batches [][]byte, err error) {
	content, err := file.read(t, offset, segmentSize)
	for start := 0; err == nil && start < segmentSize; {
		batch := cutBatch(content[start:])
		// The bytes from 12 to 36 are the owner, the group log's ID and the generation.
		if batch == nil || int(littleEndian.Uint32(batch[8:])) != start || !bytes.Equal(batch[12:36], content[12:36]) {
			break
		}
		batches = append(batches, batch[batchHeaderSize:])
		start += (len(batch) + block.Size - 1) / block.Size * block.Size
	}
	return batches, err
}

// cutBatch returns the batch at the start of content, or nil. Formats 2 and 3 have a CRC32C.
func cutBatch(content []byte) []byte {
	stored, length := littleEndian.Uint32(content), int(littleEndian.Uint32(content[4:]))
	if length < batchHeaderSize || length > len(content) ||
		stored != uint32(xxh3.Hash(content[4:length])) && stored != crc32.Checksum(content[4:length], castagnoli) {
		return nil
	}
	return content[:length]
}

func decodeGeneration(batches [][]byte) groupLog {
	g := groupLog{lastPayloads: map[uint64]uint64{}, releasedPayloads: map[uint64]uint64{}}
	for _, records := range batches {
		for len(records) >= recordHeaderSize {
			records = g.applyRecord(records[:recordHeaderSize], records[recordHeaderSize:])
		}
	}
	return g
}

// applyRecord returns the bytes that follow the record, or nil if it is invalid.
func (g *groupLog) applyRecord(header, body []byte) []byte {
	first, second := littleEndian.Uint64(header), littleEndian.Uint64(header[8:])
	switch kind := header[recordHeaderSize-1]; {
	case kind <= maxPageCount:
		return g.applyPages(body, int(kind))
	case kind == kindFirstFileOnly:
	case kind == kindRelease:
		g.releasedPayloads[first] = max(g.releasedPayloads[first], second)
	case kind == kindEarlierGeneration:
		g.earlierGenerations = append(g.earlierGenerations, first)
	case kind == kindPayload && len(body) >= 8:
		body = body[8:] // The checkpoint number.
		fallthrough
	case kind == kindFormat3Payload:
		g.lastPayloads[first] = max(g.lastPayloads[first], second)
		if len(body) < 8 {
			return nil
		}
		return body[min(8+int(littleEndian.Uint32(body[4:]))*(4+block.Size), len(body)):]
	default:
		return nil
	}
	return body
}

func (g *groupLog) applyPages(body []byte, pageCount int) []byte {
	const headerEnd = 2 + pageHeaderSize
	for range pageCount {
		if len(body) < headerEnd {
			return nil
		}
		page, size := decodeFragment(body[2:headerEnd], int(littleEndian.Uint16(body)), body[headerEnd:])
		if size < 0 {
			return nil
		}
		g.fragments, body = append(g.fragments, page), body[headerEnd+size:]
	}
	return body
}
