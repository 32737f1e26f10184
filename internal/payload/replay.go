package payload

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/faultpoint"
	"twindisk/internal/rangeset"
	"twindisk/internal/store"
	"twindisk/internal/task"
	"twindisk/internal/writelog"
)

// This file gives the image the payloads that an earlier process has left in the group log.

// replayParallelism bounds the reads of a replay.
const replayParallelism = 32

// SumLookup enters in sums, which are Unknown, the checksums that the log requires for the blocks of p.
type SumLookup func(t *task.Task, p *writelog.Payload, sums []checksum.Sum)

// Load makes reads see those payloads, within bounds. Unless lookUpRequired is nil, it skips each block for which the log requires
// other content, as after a failed commit or a rollback of the group log.
func (m *Image) Load(t *task.Task, volumeID uint64, bounds rangeset.Range, lookUpRequired SumLookup) {
	if faultpoint.IsActive("no-payload-replay") {
		return
	}
	var payloads []*payload
	for _, stored := range m.options.GroupLog.LoadPayloads(t, volumeID) {
		p := &payload{Payload: stored}
		p.Data = bufferpool.AllocateAligned(len(stored.Data))
		copy(p.Data, stored.Data)
		p.lookup.Sums = slices.Repeat([]checksum.Sum{checksum.Unknown}, int(p.Blocks.Count))
		payloads = append(payloads, p)
	}
	_ = task.ForEach(t, payloads, replayParallelism, func(t *task.Task, p *payload) error {
		if lookUpRequired != nil {
			lookUpRequired(t, &p.Payload, p.lookup.Sums)
		}
		return nil
	})
	for _, p := range payloads {
		m.queue.add(p, func(index int64) bool {
			required := p.lookup.Sums[index-p.Blocks.First]
			isRequired := !isKnown(required) || required == checksum.Compute(p.getBlock(index))
			return bounds.Contains(index) && (isRequired || faultpoint.IsActive("replay-outdated-payload"))
		})
	}
}

func isKnown(sum checksum.Sum) bool { return sum != checksum.Unknown && sum != checksum.Lost }

// ListPayloads returns the payloads that the group log has not released, oldest first.
func (m *Image) ListPayloads() (payloads []writelog.Payload) {
	for _, p := range m.queue.payloads.Items() {
		payloads = append(payloads, p.Payload)
	}
	return payloads
}

// ReplaceFunc saves contents and reports the blocks in mismatched. It calls overwrite once both are durable.
type ReplaceFunc func(t *task.Task, contents []divergence.Content, mismatched *rangeset.Set, overwrite func(*task.Task) error)

// Replay writes the loaded payloads to the file, or leaves them to a later write-back. From now on, log commits and releases payloads.
// Content that no payload explains is a torn write, damage, or a later write if the metadata was rolled back. It is passed to replace.
// A replica without checksums passes a nil replace, and that content then stays.
func (m *Image) Replay(t *task.Task, log *writelog.Log, replace ReplaceFunc) {
	m.log = log
	q := &m.queue
	if q.payloads.Len() == 0 {
		return
	}
	m.options.Logger.Info("replaying the logged writes", "path", m.options.Path, "write_count", q.payloads.Len())
	unexplained := m.findUnexplainedContent(t)
	if replace == nil {
		for _, content := range unexplained {
			delete(q.newest, content.Offset/block.Size)
		}
	} else if len(unexplained) > 0 && !faultpoint.IsActive("replay-destroys-unexplained-content") {
		replace(t, unexplained, m.findMismatchedBlocks(unexplained), m.WriteBackAll)
		return
	}
	_ = m.WriteBackAll(t)
}

// findMismatchedBlocks returns the blocks of contents that hold no sector of any of their payloads, and so are no torn write-back.
// It omits a block whose previous checksum is Lost, which may have held any content.
func (m *Image) findMismatchedBlocks(contents []divergence.Content) *rangeset.Set {
	mismatched, contentByIndex := &rangeset.Set{}, map[int64][]byte{}
	for _, content := range contents {
		contentByIndex[content.Offset/block.Size] = content.Data
		mismatched.Add(rangeset.Range{First: content.Offset / block.Size, Count: 1})
	}
	for _, p := range m.queue.payloads.Items() {
		for index := p.Blocks.First; index < p.Blocks.End(); index++ {
			if p.PreviousSums[index-p.Blocks.First] == checksum.Lost || sharesSector(contentByIndex[index], p.getBlock(index)) {
				mismatched.Remove(rangeset.Range{First: index, Count: 1})
			}
		}
	}
	return mismatched
}

// sharesSector reports that content, which may be empty, has a sector of written at the same offset.
func sharesSector(content, written []byte) bool {
	for offset := 0; offset < len(content); offset += block.SectorSize {
		if bytes.Equal(content[offset:][:block.SectorSize], written[offset:][:block.SectorSize]) {
			return true
		}
	}
	return false
}

// findUnexplainedContent returns the blocks that the replay would overwrite, if they hold neither zeros, a payload nor what preceded one.
func (m *Image) findUnexplainedContent(t *task.Task) (unexplained []divergence.Content) {
	q, explained := &m.queue, map[int64][]checksum.Sum{}
	for _, p := range q.payloads.Items() {
		for offset, previous := range p.PreviousSums {
			index := p.Blocks.First + int64(offset)
			explained[index] = append(explained[index], previous, checksum.Compute(p.getBlock(index)), checksum.Zero)
		}
	}
	var blocks rangeset.Set
	for _, index := range slices.Sorted(maps.Keys(q.newest)) {
		blocks.Add(rangeset.Range{First: index, Count: 1})
	}
	_ = task.ForEach(t, slices.Collect(blocks.Runs(rangeset.Range{Count: math.MaxUint32})), replayParallelism, func(t *task.Task, run rangeset.Range) error {
		read := store.Op{Kind: store.Read, Offset: run.First * block.Size, Data: bufferpool.AllocateAligned(int(run.Count) * block.Size)}
		if m.runOnFile(t, &read) != nil {
			return nil // An unreadable block has no bytes to keep.
		}
		for offset := range run.Count {
			content, sums := read.Data[offset*block.Size:][:block.Size], explained[run.First+offset]
			if sums[0] != checksum.Unknown && !slices.Contains(sums, checksum.Compute(content)) {
				unexplained = append(unexplained, divergence.Content{Offset: read.Offset + offset*block.Size, Data: content})
			}
		}
		return nil
	})
	slices.SortFunc(unexplained, func(a, b divergence.Content) int { return cmp.Compare(a.Offset, b.Offset) })
	return unexplained
}
