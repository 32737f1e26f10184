// Package imagecheck tells whether an image may lack writes that its volume's metadata lists. It writes nothing.
package imagecheck

import (
	"slices"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
)

// Monitor tells when an image may lack synced writes that no log names: after a start, unless the kernel confirms that
// the image is unchanged since a clean stop, and after a mismatch. Package verify then reads it. The zero value is ready.
type Monitor struct {
	// Opened describes the image before this process has written it.
	Opened store.Info
	// OnMismatch, unless it is nil, receives the blocks from the first to the last one of an examination that fail their checksums although no record explains it.
	OnMismatch func(blocks rangeset.Range)

	isUncheckedAtOpen bool
	cleanStop         CleanStop
	// resumedBlocks is CleanStop.UncheckedBlocks of an image that is unchanged since.
	resumedBlocks *rangeset.Set
	// UncheckedAtStop holds the blocks that the check has yet to read, or is nil. It is set before NoteCleanStop.
	UncheckedAtStop *rangeset.Set
	// mismatched holds the blocks whose latest examination found an unexplained mismatch.
	mismatched rangeset.Set
}

// CleanStop is the evidence that an image was checked, apart from UncheckedBlocks, when its process stopped. The zero value is no evidence.
type CleanStop struct {
	// ChangeToken is the image's store.Info.ChangeToken when the log was at Position.
	ChangeToken string
	Position    writelog.Position
	// UncheckedBlocks is an encoded rangeset.Set, or empty if the check had finished.
	UncheckedBlocks []byte
}

// getTokenAt returns the token unless the log has left its position, because a
// snapshot of the image's file system restores the change time too.
func (s CleanStop) getTokenAt(position writelog.Position) string {
	if position != s.Position {
		return ""
	}
	return s.ChangeToken
}

// NoteLoaded follows the loading of metadata that holds stored, and whose log is at position.
func (m *Monitor) NoteLoaded(stored CleanStop, position writelog.Position) {
	token := stored.getTokenAt(position)
	isUnchanged := token != "" && token == m.Opened.ChangeToken
	isPartial := len(stored.UncheckedBlocks) > 0
	m.isUncheckedAtOpen, m.resumedBlocks = (!isUnchanged || isPartial) && !faultpoint.IsActive("skip-image-check"), nil
	if blocks, err := rangeset.Decode(stored.UncheckedBlocks); isUnchanged && isPartial && err == nil {
		m.resumedBlocks = blocks
	}
}

// GetResumedBlocks returns the blocks that the previous process has left unchecked in an image that is unchanged since, or nil.
func (m *Monitor) GetResumedBlocks() *rangeset.Set { return m.resumedBlocks }

// IsUncheckedAtOpen reports that the image may have changed while it was closed, or that its check had not finished.
func (m *Monitor) IsUncheckedAtOpen() bool { return m.isUncheckedAtOpen }

// NoteCleanStop receives the description of the path of the image, which has synced the writes up to position.
func (m *Monitor) NoteCleanStop(info store.Info, position writelog.Position) {
	if info.Instance == m.Opened.Instance { // The path may lead to another image by now.
		m.cleanStop = CleanStop{ChangeToken: info.ChangeToken, Position: position}
		if m.UncheckedAtStop != nil {
			m.cleanStop.UncheckedBlocks = m.UncheckedAtStop.Encode()
		}
	}
}

// GetChangeToken returns the token for a state file at position. It is empty unless NoteCleanStop has preceded it.
func (m *Monitor) GetChangeToken(position writelog.Position) string {
	return m.cleanStop.getTokenAt(position)
}

// GetUncheckedBlocks returns the CleanStop.UncheckedBlocks that must be stored with the result of GetChangeToken.
func (m *Monitor) GetUncheckedBlocks() []byte { return m.cleanStop.UncheckedBlocks }

// HasMismatch reports that the latest examination of one of blocks has found an unexplained mismatch.
func (m *Monitor) HasMismatch(blocks rangeset.Range) bool { return m.mismatched.Overlaps(blocks) }

// NoteExamined calls OnMismatch. A block that stays bad causes one call, until an examination finds it good.
func (m *Monitor) NoteExamined(blocks rangeset.Range, copies []recovery.Copy) {
	if m.OnMismatch == nil {
		return
	}
	hadMismatch := m.mismatched.Overlaps(blocks)
	firstNew, lastNew := blocks.End(), int64(-1)
	for offset := range copies {
		found, examined := &copies[offset], rangeset.Range{First: blocks.First + int64(offset), Count: 1}
		switch {
		case found.IsUnreadable || found.Stored == checksum.Unknown:
		case found.Actual == found.Stored:
			if hadMismatch {
				m.mismatched.Remove(examined)
			}
		case !m.mismatched.Contains(examined.First) && !isMismatchExplained(found):
			m.mismatched.Add(examined)
			firstNew, lastNew = min(firstNew, examined.First), examined.First
		}
	}
	if firstNew <= lastNew {
		m.OnMismatch(rangeset.Between(firstNew, lastNew+1))
	}
}

// isMismatchExplained reports an interrupted write, an earlier verdict, or a block that awaits a comparison.
func isMismatchExplained(found *recovery.Copy) bool {
	return found.Sets&^blockset.Dirty != 0 || slices.ContainsFunc(found.Versions, isInterrupted)
}

func isInterrupted(v recovery.Version) bool { return v.Outcome != recovery.Applied }
