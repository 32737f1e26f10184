package payload

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/faultpoint"
	"twindisk/internal/rangeset"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

// This file handles the blocks of a replay in which the file holds neither a payload nor the version before one.
// That is a torn write-back, damage, or a later write if the log was rolled back. The content cannot tell which.

// ErrUnconfirmedLog is the result of a write-back between a Replay with a conflict and ConfirmLog or PreferFile.
var ErrUnconfirmedLog = errors.New("the image may be newer than the group log, which neither the witness nor the peer has confirmed")

// KeepFunc durably saves contents, and reports blocks with cause.
type KeepFunc func(t *task.Task, contents []divergence.Content, blocks *rangeset.Set, cause divergence.Cause)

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
	// isMismatch means that the content is readable, and that the block's previous checksum is known.
	isMismatch bool
}

// ConfirmLog reports that no evidence of a rollback is outstanding, so the payloads may replace any content, unless they are retained.
func (m *Image) ConfirmLog() {
	if m.conflictState == awaitingConfirmation && !m.writeBack.isRetaining {
		m.conflictState = confirmed
		m.StartWriteBack()
	}
}

// PreferFile reports that the log was rolled back, has lost its checksums or is discarded. In each conflict, the file's content stays, and the payload's is kept and reported with cause.
// That includes an unreadable block, which may hold the only copy of a later write.
func (m *Image) PreferFile(t *task.Task, cause divergence.Cause) {
	if m.conflictState == noConflict || faultpoint.IsActive("replay-rolled-back-log") {
		return
	}
	m.writeBack.mutex.Lock(t)
	defer m.writeBack.mutex.Unlock()
	if m.conflictState == noConflict {
		return
	}
	conflicts := m.findConflicts(t)
	m.keepVersions(t, conflicts, cause, func(c conflict) []byte { return m.queue.newest[c.index].getBlock(c.index) })
	for _, c := range conflicts {
		delete(m.queue.newest, c.index)
	}
	m.conflictState = noConflict
	m.scheduleWriteBack()
}

// keepOverwritten precedes a write-back. Only an undetectable rollback can make the content a later write, so the report is no claim of a repair.
func (m *Image) keepOverwritten(t *task.Task) {
	if m.conflictState == confirmed {
		m.keepVersions(t, m.findConflicts(t), divergence.Unverified, func(c conflict) []byte { return c.content })
		m.conflictState = noConflict
	}
}

// keepVersions saves the version of each conflict that getContent selects, and reports the mismatches with cause.
func (m *Image) keepVersions(t *task.Task, conflicts []conflict, cause divergence.Cause, getContent func(conflict) []byte) {
	var contents []divergence.Content
	var mismatches rangeset.Set
	for _, c := range conflicts {
		if content := getContent(c); slices.ContainsFunc(content, func(value byte) bool { return value != 0 }) {
			contents = append(contents, divergence.Content{Offset: c.index * block.Size, Data: content})
		}
		if c.isMismatch {
			mismatches.Add(rangeset.Range{First: c.index, Count: 1})
		}
	}
	m.keep(t, contents, &mismatches, cause)
}

// findConflicts reads the blocks that a write-back would change, and returns their conflicts in the order of their indexes.
func (m *Image) findConflicts(t *task.Task) (conflicts []conflict) {
	recordedSums := map[int64][]checksum.Sum{}
	for _, p := range m.queue.payloads.Items() {
		for offset, previous := range p.PreviousSums {
			index := p.Blocks.First + int64(offset)
			recordedSums[index] = append(recordedSums[index], previous, checksum.Compute(p.getBlock(index)))
		}
	}
	_ = task.ForEach(t, slices.Sorted(maps.Keys(m.queue.newest)), replayParallelism, func(t *task.Task, index int64) error {
		read := store.Op{Kind: store.Read, Offset: index * block.Size, Data: bufferpool.AllocateAligned(block.Size)}
		err := m.runOnFile(t, &read)
		if sums := recordedSums[index]; err != nil {
			conflicts = append(conflicts, conflict{index: index})
		} else if !matchesAnySum(read.Data, sums) {
			conflicts = append(conflicts, conflict{index: index, content: read.Data, isMismatch: isKnown(sums[0])})
		}
		return nil
	})
	slices.SortFunc(conflicts, func(a, b conflict) int { return cmp.Compare(a.index, b.index) })
	return conflicts
}

// matchesAnySum also tries the legacy function, which a previous checksum may have. Zero then does not prove the content.
func matchesAnySum(content []byte, sums []checksum.Sum) bool {
	legacySum := checksum.ComputeLegacy(content)
	return slices.Contains(sums, checksum.Compute(content)) || legacySum != checksum.Zero && slices.Contains(sums, legacySum)
}

// HasConflict reports that the file may hold content which a write-back has yet to keep and report.
func (m *Image) HasConflict() bool { return m.conflictState != noConflict }
