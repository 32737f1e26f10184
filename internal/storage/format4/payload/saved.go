package payload

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/statefile"
)

// This file keeps blocks of payloads beyond their release, while it is unknown whether the image needs them:
// the file was unreadable there, or may be a copy of an image that returns. The owner stores them in its state file.

// LoadSaved precedes Replay.
func (m *Image) LoadSaved(blocks []statefile.SavedBlock) {
	for _, saved := range blocks {
		m.addSaved(saved)
	}
}

// ListSaved returns the saved blocks in the order of their indexes. Their content never changes.
func (m *Image) ListSaved() []statefile.SavedBlock {
	return slices.SortedFunc(maps.Values(m.saved), func(a, b statefile.SavedBlock) int { return cmp.Compare(a.Index, b.Index) })
}

// HasSaved reports that any block is saved.
func (m *Image) HasSaved() bool { return len(m.saved) > 0 }

// SaveLoaded saves the newest content of each block of the loaded payloads.
func (m *Image) SaveLoaded() {
	recordedSums := m.collectRecordedSums()
	for index := range m.queue.newest {
		m.saveNewest(index, recordedSums[index])
	}
}

// ForgetSaved precedes a write to blocks.
func (m *Image) ForgetSaved(blocks rangeset.Range) {
	if blocks.Count > int64(len(m.saved)) {
		maps.DeleteFunc(m.saved, func(index int64, _ statefile.SavedBlock) bool { return blocks.Contains(index) })
		return
	}
	for index := blocks.First; index < blocks.End(); index++ {
		delete(m.saved, index)
	}
}

// RestoreSaved durably writes the saved block at index, if that has the checksum required, and if the file's content is a version that it has replaced.
// No write may change the block meanwhile. It reports whether it has tried to change the file.
func (m *Image) RestoreSaved(t *task.Task, index int64, content []byte, required checksum.Sum) bool {
	saved, isSaved := m.saved[index]
	if !isSaved || m.queue.newest[index] != nil || bytes.Equal(content, saved.Data) {
		return false
	}
	if isKnown(required) && required != checksum.Compute(saved.Data) || !m.matchesAnySum(index, content, saved.ReplacedSums) {
		return false
	}
	m.options.Logger.Info("replaying a saved write", "path", m.options.Path, "block", index)
	write := store.Op{Kind: store.Write, Offset: index * block.Size, Data: bufferpool.AllocateAligned(block.Size)}
	copy(write.Data, saved.Data)
	_ = m.options.WriteAndSync(t, func() error { return m.runOnFile(t, &write) }) // The caller reads the block again.
	return true
}

func (m *Image) saveNewest(index int64, replacedSums []checksum.Sum) {
	p := m.queue.newest[index]
	// An image that returns may also lack the block that was saved before.
	if earlier, isSaved := m.saved[index]; isSaved {
		replacedSums = slices.Compact(slices.Sorted(slices.Values(slices.Concat(replacedSums, earlier.ReplacedSums))))
	}
	m.addSaved(statefile.SavedBlock{Index: index, Checkpoint: p.Checkpoint, ReplacedSums: replacedSums, Data: bytes.Clone(p.getBlock(index))})
}

func (m *Image) addSaved(saved statefile.SavedBlock) {
	if m.saved == nil {
		m.saved = map[int64]statefile.SavedBlock{}
	}
	m.saved[saved.Index] = saved
}
