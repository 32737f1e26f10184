package payload

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/statefile"
)

// This file handles the blocks of a replay in which the file holds neither a payload nor the version before one.
// That is a torn write-back, damage, or a later write if the log was rolled back. The content can only rule out the first.

// ErrUnconfirmedLog is the result of a write-back between a Replay that waits and ConfirmLog or PreferFile.
var ErrUnconfirmedLog = errors.New("the image may be newer than the group log, which neither the witness nor the peer has confirmed: let the node reach one of them, or else start it and run `twindisk promote --force`")

// KeepFunc reports blocks with cause, and returns whether it has durably saved contents.
type KeepFunc func(t *task.Task, contents []divergence.Content, blocks *rangeset.Set, cause divergence.Cause) (isKept bool)

type conflictState uint8

const (
	noConflict conflictState = iota
	// awaitingConfirmation prevents every write-back.
	awaitingConfirmation
	// confirmed makes the next write-back keep and report the content of the conflicts first.
	confirmed
)

// conflict is a block whose content in the file may be newer than its payloads.
type conflict struct {
	index int64
	// content is nil if the block is unreadable.
	content []byte
	// isMismatch means that the content is readable, and that it is a recorded version or the block's previous checksum is known.
	isMismatch bool
}

// ConfirmLog reports that no evidence of a rollback is outstanding, so the payloads may replace any content, unless they are retained or withheld.
func (m *Image) ConfirmLog() {
	if m.conflictState == awaitingConfirmation && !m.writeBack.isRetaining {
		m.conflictState = confirmed
		m.StartWriteBack()
	}
}

// PreferFile reports that the log may have been rolled back, has lost its checksums or is discarded. In each conflict, the file's content stays,
// and the payload's is kept and reported with cause. An unreadable block may hold a later write or need the payload, so that is saved too.
// Superseded payloads replace nothing at all. No acknowledged flush had covered them, so a file that was restored with them may lack them.
// One may have covered a payload of format 3, so reads of a block that lacks such a payload fail.
func (m *Image) PreferFile(t *task.Task, cause divergence.Cause) {
	savedCount := len(m.saved)
	maps.DeleteFunc(m.saved, func(_ int64, saved statefile.SavedBlock) bool {
		return m.options.Evidence.isSuperseded(saved.Checkpoint)
	})
	if len(m.saved) < savedCount {
		_ = m.options.StoreState(t)
	}
	if m.conflictState == noConflict || faultpoint.IsActive("replay-rolled-back-log") {
		return
	}
	m.writeBack.mutex.Lock(t)
	defer m.writeBack.mutex.Unlock()
	if m.conflictState == noConflict {
		return
	}
	isSuperseded := m.options.Evidence.isSuperseded(m.getNewestCheckpoint())
	conflicts, earlierVersions := m.compareBlocks(t)
	if !isSuperseded {
		earlierVersions = nil
	} else if m.getNewestCheckpoint() == 0 {
		for _, c := range earlierVersions {
			m.requirePayload(c.index)
		}
		conflicts, earlierVersions = append(conflicts, earlierVersions...), nil
	}
	m.keepVersions(t, conflicts, cause, m.getPayload)
	m.keepVersions(t, earlierVersions, divergence.Unverified, m.getPayload)
	recordedSums := m.collectRecordedSums()
	for _, c := range conflicts {
		if c.content == nil && !isSuperseded {
			m.saveNewest(c.index, recordedSums[c.index])
		} else if c.content != nil && m.hasLostTable && m.hasNoSignOfRollback() {
			// Nothing suggests a later write, so a table that was lost must not let a read accept a torn block.
			m.requirePayload(c.index)
		}
	}
	for _, c := range earlierVersions {
		m.options.GetTable().Set(c.index, []checksum.Sum{checksum.Compute(c.content)})
	}
	m.lostStateCheckpoint = 0
	dropped := slices.Concat(conflicts, earlierVersions)
	for _, c := range dropped {
		delete(m.queue.newest, c.index)
	}
	if len(dropped) > 0 {
		_ = m.options.StoreState(t)
	}
	m.conflictState = noConflict
	m.scheduleWriteBack()
}

func (m *Image) getPayload(c conflict) []byte { return m.queue.newest[c.index].getBlock(c.index) }

// requirePayload makes reads of the block at index fail while the file lacks its payload.
func (m *Image) requirePayload(index int64) {
	m.options.GetTable().Set(index, []checksum.Sum{checksum.Compute(m.queue.newest[index].getBlock(index))})
}

// keepDiscarded precedes each write-back, which alone replaces a conflict or releases a payload.
// It returns nil once every version that the replay discards is durable in the quarantine or the state file.
func (m *Image) keepDiscarded(t *task.Task) error {
	if m.conflictState == confirmed {
		m.keepConfirmedConflicts(t)
	}
	err := m.storeUnkept(t)
	if err == nil {
		m.conflictState = noConflict
	}
	return err
}

// keepConfirmedConflicts keeps the withheld payloads, and the content that the others replace.
// Only an undetectable rollback can make that a later write, so its report is no claim of a repair.
func (m *Image) keepConfirmedConflicts(t *task.Task) {
	var withheld, overwritten []conflict
	hasChangedState := false
	for _, c := range m.findConflicts(t) {
		if m.isWithheld(c.index) {
			withheld = append(withheld, conflict{index: c.index, isMismatch: true})
			if m.hasLostTable {
				m.requirePayload(c.index)
			}
			m.withholding.RejectBlocks(rangeset.Range{First: c.index, Count: 1})
			hasChangedState = true
			continue
		}
		overwritten = append(overwritten, c)
		if _, isSaved := m.saved[c.index]; isSaved && c.content != nil { // The original of a copy has the same torn content.
			m.saveNewest(c.index, []checksum.Sum{checksum.Compute(c.content)})
			hasChangedState = true
		}
	}
	m.withheldCount = len(withheld)
	m.keepVersions(t, withheld, divergence.ChecksumMismatch, m.getPayload)
	m.keepVersions(t, overwritten, divergence.Unverified, func(c conflict) []byte { return c.content })
	if hasChangedState {
		_ = m.options.StoreState(t)
	}
}

// keepVersions saves the version of each conflict that getContent selects, and reports the mismatches with cause.
func (m *Image) keepVersions(t *task.Task, conflicts []conflict, cause divergence.Cause, getContent func(conflict) []byte) {
	var contents []divergence.Content
	var mismatches rangeset.Set
	for _, c := range conflicts {
		if content := getContent(c); hasData(content) {
			contents = append(contents, divergence.Content{Offset: c.index * block.Size, Data: content})
		}
		if c.isMismatch {
			mismatches.Add(rangeset.Range{First: c.index, Count: 1})
		}
	}
	if len(conflicts) > 0 && !m.keep(t, contents, &mismatches, cause) {
		m.addUnkept(contents)
	}
}

// collectRecordedSums returns the checksums of each block's payloads, and of the versions before them. The earliest comes first.
func (m *Image) collectRecordedSums() map[int64][]checksum.Sum {
	recordedSums := map[int64][]checksum.Sum{}
	for _, p := range m.queue.payloads.Items() {
		for offset, previous := range p.PreviousSums {
			index := p.Blocks.First + int64(offset)
			recordedSums[index] = append(recordedSums[index], previous, checksum.Compute(p.getBlock(index)))
		}
	}
	return recordedSums
}

// CountConflicts returns the number of the conflicts, and of all blocks that have a payload.
func (m *Image) CountConflicts(t *task.Task) (conflictCount, blockCount int) {
	return len(m.findConflicts(t)), len(m.queue.newest)
}

func (m *Image) findConflicts(t *task.Task) []conflict {
	conflicts, _ := m.compareBlocks(t)
	return conflicts
}

// compareBlocks reads the blocks that a write-back would write. It returns their conflicts, and those
// that hold a recorded version other than the newest, each in the order of their indexes. It updates unexplained, in which an unreadable block stays.
func (m *Image) compareBlocks(t *task.Task) (conflicts, earlierVersions []conflict) {
	recordedSums, loggedVersions := m.collectRecordedSums(), m.collectLoggedVersions()
	_ = task.ForEach(t, slices.Sorted(maps.Keys(m.queue.newest)), replayParallelism, func(t *task.Task, index int64) error {
		read := store.Op{Kind: store.Read, Offset: index * block.Size, Data: bufferpool.AllocateAligned(block.Size)}
		err := m.runOnFile(t, &read)
		single := rangeset.Range{First: index, Count: 1}
		if err == nil {
			m.unexplained.Remove(single)
		}
		switch sums := recordedSums[index]; {
		case err != nil:
			conflicts = append(conflicts, conflict{index: index})
		case !m.matchesAnySum(index, read.Data, sums):
			conflicts = append(conflicts, conflict{index: index, content: read.Data, isMismatch: isKnown(sums[0])})
			if !mayBeTorn(read.Data, loggedVersions[index], sums) {
				m.unexplained.Add(single)
			}
		case !bytes.Equal(read.Data, m.queue.newest[index].getBlock(index)):
			earlierVersions = append(earlierVersions, conflict{index: index, content: read.Data, isMismatch: true})
		}
		return nil
	})
	compareIndexes := func(a, b conflict) int { return cmp.Compare(a.index, b.index) }
	slices.SortFunc(conflicts, compareIndexes)
	slices.SortFunc(earlierVersions, compareIndexes)
	return conflicts, earlierVersions
}

// matchesAnySum also tries the legacy function, which a previous checksum may have.
// Zero stands only for zeros, unless the block at index may have a legacy checksum.
func (m *Image) matchesAnySum(index int64, content []byte, sums []checksum.Sum) bool {
	legacySum := checksum.ComputeLegacy(content)
	mayBeLegacy := legacySum != checksum.Zero || m.options.MayHaveLegacySum(index)
	return slices.Contains(sums, checksum.Compute(content)) || mayBeLegacy && slices.Contains(sums, legacySum)
}

// HasConflict reports that the file may hold content which a write-back has yet to keep and report.
func (m *Image) HasConflict() bool { return m.conflictState != noConflict }
