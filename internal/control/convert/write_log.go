package convert

import (
	"hash/crc32"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
)

// This file tells from a volume's write log whether anything has happened since its state file was stored.
// Each process commits its first entry to both files of the log, and a clean stop ends with a new state file.
//
// A file has two slots for the open page, and then a ring of closed pages. An offset is 4,096 times a page's index,
// plus the bytes of entries before it in that page.
const pageHeaderSize, logSlotCount = 48, 2

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type logLayout struct {
	ID        uint64 `json:"id"`
	PageCount int64  `json:"page_count"`
	// Start precedes the entries whose effect the state file lacks.
	Start uint64 `json:"start"`
}

// fragment is whole entries of one page.
type fragment struct {
	logID, openCount uint64
	offset, end      uint64
	entries          []byte
}

// decodeFragment takes the header of a page, and its bytes from start on. It returns their number, or -1.
func decodeFragment(header []byte, start int, content []byte) (f fragment, size int) {
	length, pageOffset := int(littleEndian.Uint16(header[4:])), littleEndian.Uint64(header[16:])*block.Size
	if start < pageHeaderSize || length < start || length > block.Size || len(content) < length-start {
		return f, -1
	}
	f = fragment{
		logID: littleEndian.Uint64(header[8:]), openCount: littleEndian.Uint64(header[24:]),
		offset: pageOffset + uint64(start-pageHeaderSize), end: pageOffset + uint64(length-pageHeaderSize),
		entries: content[:length-start],
	}
	if isClosed := header[6] != 0; isClosed {
		f.end = pageOffset + block.Size
	}
	return f, len(f.entries)
}

// readPages returns the open pages of both files, and the closed ones that the log may have reached since a clean stop.
func (c *converter) readPages(t *task.Task, v *oldVolume, layout logLayout) (pages []fragment, err error) {
	startIndex := int64(layout.Start / block.Size)
	err = c.readCopies(t, v.prefix+".log", []string{"", metadata.MirrorSuffix}, func(file *oldFile) error {
		ring := func(index int64) int64 { return logSlotCount + index%layout.PageCount }
		for _, index := range []int64{0, 1, ring(max(startIndex-1, 0)), ring(startIndex), ring(startIndex + 1)} {
			content, err := file.read(t, index*block.Size, block.Size)
			if err != nil {
				return err
			}
			page, size := decodeFragment(content, pageHeaderSize, content[pageHeaderSize:])
			if size >= 0 && page.logID == layout.ID &&
				littleEndian.Uint32(content) == crc32.Checksum(content[4:pageHeaderSize+size], castagnoli) {
				pages = append(pages, page)
			}
		}
		return nil
	})
	return pages, err
}

// checkLogEnd refuses a log that goes on after state, apart from the last steps of a clean stop.
func (c *converter) checkLogEnd(t *task.Task, v *oldVolume, state *stateFile, group groupLog) error {
	pages, err := c.readPages(t, v, state.Log)
	if err != nil {
		return err
	}
	var openCount, end uint64
	for _, f := range slices.Concat(pages, group.fragments) {
		if f.logID == state.Log.ID {
			openCount, end = max(openCount, f.openCount), max(end, f.end)
		}
	}
	if minEnd := max(state.Log.Start, c.superblock.LogOffsets[v.entry.ID]); end < minEnd {
		return refuseCrashed("its write log ends at offset %d, and has once reached %d", end, minEnd)
	}
	isConnected := state.IsConnected
	for _, f := range slices.Concat(pages, group.fragments) {
		// A torn commit of an earlier process may have left pages after the end at which the latest one has started.
		if f.logID != state.Log.ID || f.openCount < openCount {
			continue
		}
		skippedSize := min(max(state.Log.Start, f.offset)-f.offset, uint64(len(f.entries)))
		entries, err := decodeEntries(f.entries[skippedSize:])
		isLate := f.offset/block.Size > state.Log.Start/block.Size+1
		if err != nil || isLate || slices.ContainsFunc(entries, state.isOutdatedBy) {
			return refuseCrashed("the node was not stopped cleanly")
		}
		isConnected = isConnected &&
			!slices.ContainsFunc(entries, func(e logEntry) bool { return e.kind == kindDisconnected })
	}
	if isConnected {
		return refuseCrashed("the node was not stopped cleanly")
	}
	return nil
}

// isOutdatedBy reports whether e cannot be part of a clean stop that has stored s.
func (s *stateFile) isOutdatedBy(e logEntry) bool {
	isOwnSnapshot := e.kind == kindSnapshot && e.position <= s.Generation
	return !isOwnSnapshot && e.kind != kindSyncStarted && e.kind != kindSynced && e.kind != kindDisconnected
}
