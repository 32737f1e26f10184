// Package imagecheck tells when an image may not be the one that its volume's metadata describes. It writes nothing.
package imagecheck

import (
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
)

// Monitor tells when an image may lack durable writes: after a start, unless the kernel confirms that the image
// is unchanged since a clean stop, and after a mismatch. Package verify then reads it. The zero value is ready.
type Monitor struct {
	// Opened describes the image before this process has written it.
	Opened store.Info
	// OnMismatch, unless it is nil, receives the blocks from the first to the last one of an examination that fail their checksums although no record explains it.
	OnMismatch func(blocks rangeset.Range)

	// mismatched holds the blocks whose latest examination found an unexplained mismatch.
	mismatched rangeset.Set
}

// FindUnchecked returns the part of blocks that needs a check after the start of a replica at position, which has stored stop.
//
// The token counts only at its position, because a snapshot of the image's file system restores the change time too.
func (m *Monitor) FindUnchecked(stop volumestate.CleanStop, position replica.Position, blocks rangeset.Range) rangeset.Range {
	isUnchanged := stop.ChangeToken != "" && stop.ChangeToken == m.Opened.ChangeToken && stop.Position == uint64(position)
	if isUnchanged || faultpoint.IsActive("skip-image-check") {
		return stop.Unchecked
	}
	return blocks
}

// DescribeCleanStop returns the evidence for a replica at position, whose path now leads to info. unchecked may be nil.
func (m *Monitor) DescribeCleanStop(info store.Info, position replica.Position, unchecked *rangeset.Set) volumestate.CleanStop {
	if info.Instance != m.Opened.Instance { // The path leads to another image by now.
		return volumestate.CleanStop{}
	}
	stop := volumestate.CleanStop{ChangeToken: info.ChangeToken, Position: uint64(position)}
	if unchecked != nil {
		first := unchecked.FindRun(0, 1).First
		for run := range unchecked.Runs(rangeset.Range{Count: 1 << 32}) {
			stop.Unchecked = rangeset.Between(first, run.End())
		}
	}
	return stop
}

// HasMismatch reports that the latest examination of one of blocks has found an unexplained mismatch.
func (m *Monitor) HasMismatch(blocks rangeset.Range) bool { return m.mismatched.Overlaps(blocks) }

// NoteExamined calls OnMismatch. A block that stays bad causes one call, until an examination finds it good.
func (m *Monitor) NoteExamined(blocks rangeset.Range, copies []replica.Copy) {
	if m.OnMismatch == nil {
		return
	}
	hadMismatch := m.mismatched.Overlaps(blocks)
	firstNew, lastNew := blocks.End(), int64(-1)
	for offset := range copies {
		found, examined := &copies[offset], rangeset.Range{First: blocks.First + int64(offset), Count: 1}
		switch {
		case found.IsUnreadable || found.Stored == checksum.Unknown || found.Stored == checksum.Lost:
		case found.Content == found.Stored:
			if hadMismatch {
				m.mismatched.Remove(examined)
			}
		case !m.mismatched.Contains(examined.First) && !found.IsBad && found.OpenPosition == 0:
			m.mismatched.Add(examined)
			firstNew, lastNew = min(firstNew, examined.First), examined.First
		}
	}
	if firstNew <= lastNew {
		m.OnMismatch(rangeset.Between(firstNew, lastNew+1))
	}
}
