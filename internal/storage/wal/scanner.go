package wal

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
)

// scanner reads the unretired batches, each from any file that has it. The first offset without a valid batch is:
//
//   - a gap, if the header or any later batch declares it durable;
//   - a possible gap, if no file that must have it can be read there;
//   - otherwise the end. Batches after it were in flight together with the missing one, and none was acknowledged.
type scanner struct {
	header header
	// known is the durable position in the run directory, or the zero value.
	known Position
	// readers has an element for each file that gets all batches.
	readers []*fileReader
	entries []Entry

	// damage describes the first loss.
	damage  error
	defects [fileCount]fileDefects
}

// newScanner takes the newest header, and that of each file.
func newScanner(r *ring, newest header, headers [fileCount]header, known Position) *scanner {
	s := &scanner{header: newest, known: known}
	for fileIndex, h := range headers {
		if fileIndex == firstFile || newest.isMirrored {
			hasHeader := h.generation > 0 && h.secret == newest.secret
			s.readers = append(s.readers, newFileReader(r, fileIndex, hasHeader))
		}
	}
	return s
}

// scanBatches returns the end of the last valid batch.
func (s *scanner) scanBatches(t *task.Task, visit func(Entry)) Offset {
	offset, previous := s.header.start, batchHeader{}
	for {
		if h := s.visitBatch(t, offset, previous, visit); h.offset != 0 {
			offset, previous = offset+Offset(h.getSize()), h
			continue
		}
		s.damage = cmp.Or(s.damage, s.checkEnd(t, offset))
		next, isGap := s.findBatchAfterGap(t, offset)
		if !isGap {
			s.collectUnreadableBlocks(offset)
			return offset
		}
		s.damage = cmp.Or(s.damage, fmt.Errorf("the batch at offset %d is lost, and later ones are durable", offset))
		offset, previous = next, batchHeader{}
	}
}

// visitBatch passes the entries of the batch at offset to visit. Its result is the zero value if there is none,
// and previous is if that batch is unknown.
func (s *scanner) visitBatch(t *task.Task, offset Offset, previous batchHeader, visit func(Entry)) batchHeader {
	var found batchHeader
	var hasBatch [fileCount]bool
	for _, r := range s.readers {
		h, content := r.readBatch(t, offset, s.header)
		if content == nil || !s.isSuccessor(h, previous) || found.offset != 0 && h != found {
			continue
		}
		s.entries, hasBatch[r.fileIndex] = decodeEntries(s.entries[:0], h, content)
		if hasBatch[r.fileIndex] && found.offset == 0 {
			found = h
			for _, entry := range s.entries {
				visit(entry)
			}
		}
	}
	if found.offset == 0 {
		return found
	}
	for _, r := range s.readers {
		if !hasBatch[r.fileIndex] {
			s.addMissingRange(r.fileIndex, offsetRange{offset, offset + Offset(found.getSize())})
		}
	}
	return found
}

// isSuccessor rejects a stale batch: one that an earlier run has left after the end at which a later run began.
func (s *scanner) isSuccessor(h, previous batchHeader) bool {
	isChained := previous.offset == 0 || h.previousChecksum == previous.checksum ||
		h.previousChecksum == 0 && h.run != previous.run
	return isChained && s.header.runs.isOwner(h.run, h.offset) || faultpoint.IsActive("log-accepts-stale-batch")
}

func (s *scanner) addMissingRange(fileIndex int, added offsetRange) {
	ranges := s.defects[fileIndex].missing
	if last := len(ranges) - 1; last >= 0 && ranges[last].end == added.start {
		ranges[last].end = added.end
		return
	}
	s.defects[fileIndex].missing = append(ranges, added)
}

// collectUnreadableBlocks covers the free space, which starts at end.
func (s *scanner) collectUnreadableBlocks(end Offset) {
	for _, r := range s.readers {
		offsets := slices.Sorted(maps.Keys(r.readErrors))
		s.defects[r.fileIndex].unreadable = slices.DeleteFunc(offsets, func(offset Offset) bool {
			return offset < end || offset >= s.header.start+Offset(s.header.size)
		})
	}
}

// checkEnd returns an error if the header, a lost file or a read error keeps end from being the log's end.
func (s *scanner) checkEnd(t *task.Task, end Offset) error {
	var readErrors []error
	for _, r := range s.readers {
		readErrors = append(readErrors, r.checkReadable(t, end, s.header))
	}
	if end < s.header.durable && !faultpoint.IsActive("log-ignores-header-position") {
		err := fmt.Errorf("the batch at offset %d is lost, and the log was durable up to %d", end, s.header.durable)
		return errors.Join(err, errors.Join(readErrors...))
	}
	if s.header.isStopped || slices.Contains(readErrors, nil) || faultpoint.IsActive("log-ends-at-unreadable-batch") {
		return nil
	}
	return fmt.Errorf("the batches from offset %d on may be lost: %w", end, errors.Join(readErrors...))
}

// findBatchAfterGap returns the first valid batch after missing, if any batch declares missing durable.
// It searches all the free space, because damage can have any length.
//
// The run directory gets each durable offset before any batch declares it. If that is not beyond missing, no batch
// can be, so the search only finds the unreadable blocks that the next batches will meet.
func (s *scanner) findBatchAfterGap(t *task.Task, missing Offset) (first Offset, isGap bool) {
	limit := s.header.start + Offset(s.header.size)
	if s.header.isStopped && missing == s.header.durable || faultpoint.IsActive("log-ends-at-gap") {
		return 0, false
	}
	if s.damage == nil && s.known.Run == s.header.runs.getLastID() && 0 < s.known.Offset && s.known.Offset <= missing {
		limit = min(limit, missing+windowSize)
	}
	for offset := missing + block.Size; offset < limit; offset += block.Size {
		for _, r := range s.readers {
			if h, content := r.readBatch(t, offset, s.header); content != nil {
				first = cmp.Or(first, offset)
				if max(h.durable, s.header.durable) > missing {
					return first, true
				}
			}
		}
	}
	return 0, false
}
