package replica

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/wal"
)

// payload is the logged content of one block. Its content never changes.
type payload struct {
	index    int64
	position Position
	// offset is that of its batch in the log, or 0 if it comes from a checkpoint.
	offset  wal.Offset
	content []byte
	stage   payloadStage
	// syncEpoch is 0, or the image's when a write without a sync gave it the content.
	syncEpoch int
	// referenceCount counts the set, and each list of a read or a write-back that has the payload.
	referenceCount int
}

type payloadStage uint8

const (
	stageLogged payloadStage = iota
	// stageWritten means that the image durably has the content.
	stageWritten
	// stageRemoved means that the payload is released or replaced.
	stageRemoved
)

var freePayloads = sync.Pool{New: func() any { return &payload{content: bufferpool.AllocateAligned(block.Size)} }}

// payloadSet holds each block's newest payload, from its entry in the log until its release. That is
// what a replay would find. Every read of the image sees these blocks. The zero value is empty.
type payloadSet struct {
	byIndex map[int64]*payload
	// usedCount counts the blocks in memory or on their way to the log. nodeUsedCount, unless it is nil, sums all sets.
	usedCount     int64
	nodeUsedCount *atomic.Int64
	// writtenCount counts the payloads in stageWritten.
	writtenCount int
}

func (s *payloadSet) addUsage(blockCount int64) {
	s.usedCount += blockCount
	if s.nodeUsedCount != nil {
		s.nodeUsedCount.Add(blockCount)
	}
}

// insert copies the content of the blocks from first, except where the set has a later payload.
func (s *payloadSet) insert(first int64, content []byte, position Position, offset wal.Offset) {
	if s.byIndex == nil {
		s.byIndex = map[int64]*payload{}
	}
	var addedCount int64
	for index := first; len(content) > 0; index, content = index+1, content[block.Size:] {
		previous := s.byIndex[index]
		if previous != nil && previous.position > position {
			continue
		}
		if previous != nil {
			s.markRemoved(previous)
		}
		added := freePayloads.Get().(*payload)
		*added = payload{index: index, position: position, offset: offset, content: added.content, referenceCount: 1}
		copy(added.content, content)
		s.byIndex[index] = added
		addedCount++
	}
	s.addUsage(addedCount)
}

// markUnsynced notes that the image has got the payloads of the write at position in syncEpoch.
func (s *payloadSet) markUnsynced(blocks rangeset.Range, position Position, syncEpoch int) {
	s.forEach(blocks, func(found *payload) {
		if found.position == position {
			found.syncEpoch = syncEpoch
		}
	})
}

func (s *payloadSet) markWritten(p *payload) {
	if p.stage == stageLogged {
		p.stage, p.syncEpoch = stageWritten, 0
		s.writtenCount++
	}
}

func (s *payloadSet) markUnwritten(p *payload) {
	if p.stage == stageWritten {
		p.stage = stageLogged
		s.writtenCount--
	}
}

func (s *payloadSet) markRemoved(p *payload) {
	if p.stage == stageWritten {
		s.writtenCount--
	}
	p.stage = stageRemoved
	s.dropReference(p)
}

// remove forgets the payloads of blocks up to position.
func (s *payloadSet) remove(blocks rangeset.Range, position Position) {
	s.forEach(blocks, func(found *payload) {
		if found.position <= position {
			delete(s.byIndex, found.index)
			s.markRemoved(found)
		}
	})
}

func (s *payloadSet) clear() { s.remove(allBlocks, math.MaxUint64) }

// forEach passes the payloads of blocks to visit, in any order. visit may remove them.
func (s *payloadSet) forEach(blocks rangeset.Range, visit func(*payload)) {
	if blocks.Count > int64(len(s.byIndex)) {
		for index, found := range s.byIndex {
			if blocks.Contains(index) {
				visit(found)
			}
		}
		return
	}
	for index := blocks.First; index < blocks.End(); index++ {
		if found := s.byIndex[index]; found != nil {
			visit(found)
		}
	}
}

func (s *payloadSet) overlaps(blocks rangeset.Range) (isFound bool) {
	s.forEach(blocks, func(*payload) { isFound = true })
	return isFound
}

// retain appends the payloads of blocks to list, in the order of their blocks. They stay valid until dropReferences.
func (s *payloadSet) retain(list []*payload, blocks rangeset.Range) []*payload {
	start := len(list)
	s.forEach(blocks, func(found *payload) {
		found.referenceCount++
		list = append(list, found)
	})
	if len(list) > start+1 {
		sortPayloads(list[start:])
	}
	return list
}

func sortPayloads(list []*payload) {
	slices.SortFunc(list, func(a, b *payload) int { return cmp.Compare(a.index, b.index) })
}

func (s *payloadSet) dropReferences(list []*payload) {
	for _, retained := range list {
		s.dropReference(retained)
	}
}

func (s *payloadSet) dropReference(p *payload) {
	p.referenceCount--
	if p.referenceCount == 0 {
		s.addUsage(-1)
		freePayloads.Put(p)
	}
}

// overlayPayloads copies each of list into buffer, which holds the blocks from first. Any goroutine may call it.
func overlayPayloads(list []*payload, first int64, buffer []byte) {
	for _, retained := range list {
		copy(buffer[(retained.index-first)*block.Size:], retained.content)
	}
}
