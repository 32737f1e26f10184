package payload

import (
	"slices"

	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/writelog"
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
		p := &payload{Payload: stored, committedAt: m.options.Scheduler.Now()}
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

// Replay is WriteUndisputed for the loaded payloads. From now on, log commits and releases payloads. It writes nothing if the
// log is unconfirmed, since a later write may have returned a block to the version before its payload, as a discard does.
func (m *Image) Replay(t *task.Task, log *writelog.Log, keep KeepFunc, withholding Withholding) {
	m.log, m.keep, m.withholding = log, keep, withholding
	if !m.hasAnyPayload() {
		return
	}
	m.options.Logger.Info("replaying the logged writes", "path", m.options.Path, "write_count", m.queue.payloads.Len())
	m.conflictState = awaitingConfirmation
	if hasRestorable := m.markRestorable(); !m.options.Evidence.IsUnconfirmed {
		m.WriteUndisputed(t)
	} else if hasRestorable {
		m.compareBlocks(t) // No read may see a payload that the write-back will withhold.
	}
}

// WriteUndisputed writes the payloads of a waiting replay to the file, or leaves them to a later write-back.
// If a block has a conflict, it writes only the others, and releases nothing until ConfirmLog or PreferFile.
func (m *Image) WriteUndisputed(t *task.Task) {
	if m.conflictState != awaitingConfirmation {
		return
	}
	if isUndisputed := m.writeAroundConflicts(t); isUndisputed {
		_ = m.WriteBackAll(t)
	}
}

// writeAroundConflicts reports that it has found no conflict, and has left the writes to a write-back.
func (m *Image) writeAroundConflicts(t *task.Task) (isUndisputed bool) {
	m.writeBack.mutex.Lock(t)
	defer m.writeBack.mutex.Unlock()
	if m.conflictState != awaitingConfirmation {
		return false
	}
	var conflicting rangeset.Set
	for _, c := range m.findConflicts(t) {
		conflicting.Add(rangeset.Range{First: c.index, Count: 1})
	}
	if conflicting.IsEmpty() || faultpoint.IsActive("replay-destroys-unexplained-content") {
		m.conflictState = noConflict
		return true
	}
	m.writeBack.waiterCount++ // The caller waits, so the writes are not paced.
	_ = m.options.WriteAndSync(t, func() error { return m.writeToFile(t, m.queue.appendWrites(nil, &conflicting)) })
	m.writeBack.waiterCount--
	return false
}
