package replica

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"

	syscpu "golang.org/x/sys/cpu"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
)

// This file lets a write put its data into the log instead of the image, so that it ends after one disk operation.
//
// Its record stays an ordinary one. The payload is a further entry, which counts until a release entry or a settlement:
//   - A payload is released only when the image durably has it and its record has ended. So a block whose
//     newest record has a payload always has a copy that matches, and needs no close entry before a flush.
//   - A write changes the image only after the earlier payloads of its blocks are durably released.
//   - A replay restores the unreleased payloads in memory. They reach the image only after AcceptPayloads.

const (
	// DefaultMaxPayloadSize is the size of the largest write that is logged. See journal/design/payload-path.md.
	DefaultMaxPayloadSize = 32 << 10
	// maxNodeShare bounds the memory of all payloads. They also take at most 1/ringShareDivisor of the ring.
	maxNodeShare, ringShareDivisor = 32 << 20, 8
	// One volume takes at most 1/volumeShareDivisor of that, so a stalled image leaves room for the others.
	volumeShareDivisor = 4
)

var allBlocks = rangeset.Range{Count: maxBlockCount}

func (s *Store) getRingShare() int64 { return s.log.GetSize() / ringShareDivisor }

// getNodeShare returns the number of blocks that all payloads may have.
func (s *Store) getNodeShare() int64 { return min(maxNodeShare, s.getRingShare()) / block.Size }

func (s *Store) getVolumeShare() int64 { return s.getNodeShare() / volumeShareDivisor }

// payloadState is a store's part of the payload path. Any goroutine may use it.
type payloadState struct {
	// MayBeRestored means that the witness has lost its state since the log was written, and so exposes no restore.
	MayBeRestored atomic.Bool
	// payloadCount is the sum of the replicas' payloadSet.usedCount, and releaseOffset that of the latest release entry.
	payloadCount  atomic.Int64
	releaseOffset atomic.Uint64
	// Each write changes writeGap, and reads the fields around it.
	_        syscpu.CacheLinePad
	writeGap writeGap
	_        syscpu.CacheLinePad
}

// GetPayloadBytes returns the size of the unreleased payloads. It is 0 only if a replay would find none.
// Any goroutine may call it.
func (s *Store) GetPayloadBytes() int64 {
	count := s.payloadCount.Load()
	if offset := wal.Offset(s.releaseOffset.Load()); offset != 0 && offset >= s.log.GetDurable().Offset {
		count = max(count, 1)
	}
	return count * block.Size
}

// takesPayloadPath reports that w is to be logged once its blocks are allocated. A write over a payload is logged
// whatever its size, since it would otherwise wait for that payload's write-back.
func (r *Replica) takesPayloadPath(w *Write) bool {
	s, count := r.store, w.Blocks.Count
	isUseful := len(w.Data) <= s.options.MaxPayloadSize && r.writeBack.gain.exceedsCost(count, r.pending.Len()-1, s.writeGap.getMean())
	if !w.MayLog || len(w.Sums) == 0 || !isUseful && !w.overlapsPayload {
		return false
	}
	isHealthy := w.err == nil && r.writeBack.err == nil && r.GetCondition() == volumestate.Current && r.writer.HasRoom()
	hasShare := r.Image.payloads.usedCount+count <= s.getVolumeShare() && s.payloadCount.Load()+count <= s.getNodeShare()
	return isHealthy && (hasShare || faultpoint.IsActive("payloads-without-share"))
}

func (r *Replica) logPayload(w *Write) {
	r.Image.payloads.addUsage(w.Blocks.Count)
	r.logEntry(&entry{kind: kindPayload, position: w.Position, blocks: w.Blocks, content: w.Data}, w.onPayloadLogged)
	r.writeBack.appended.Push(r.lastOffset)
}

// handlePayloadLogged keeps the payload after an error too, because the log still writes it when it recovers.
func (w *Write) handlePayloadLogged(err error) {
	r, payloads := w.replica, &w.replica.Image.payloads
	payloads.addUsage(-w.Blocks.Count)
	payloads.insert(w.Blocks.First, w.Data, w.Position, r.writeBack.appended.Pop())
	if w.syncEpoch != 0 {
		payloads.markUnsynced(w.Blocks, w.Position, w.syncEpoch)
	}
	r.queueWriteBack(w.Blocks)
	w.finishStep(err)
}

// releaseBlocks is releasePayloads for the payloads of blocks.
func (r *Replica) releaseBlocks(blocks rangeset.Range, isSuperseded bool) {
	if payloads := &r.Image.payloads; payloads.writtenCount > 0 {
		r.writeBack.scratch = payloads.retain(r.writeBack.scratch[:0], blocks)
		r.releasePayloads(r.writeBack.scratch, isSuperseded)
		payloads.dropReferences(r.writeBack.scratch)
	}
}

// releasePayloads ends those of a sorted list that the image has. It keeps those of unclosed records, unless
// isSuperseded says that a later record names their blocks.
func (r *Replica) releasePayloads(list []*payload, isSuperseded bool) {
	released := entry{kind: kindRelease}
	commit := func() {
		if released.blocks.Count > 0 {
			r.commitEntry(released)
			r.store.releaseOffset.Store(uint64(r.lastOffset))
		}
	}
	for _, found := range list {
		isUnclosed := r.findPending(found.position) != nil || r.open.blocks.Contains(found.index)
		if found.stage != stageWritten || isUnclosed && !isSuperseded && !faultpoint.IsActive("release-payload-of-open-record") {
			continue
		}
		// A higher position could release a later payload that is on its way to the log.
		if found.position != released.position || found.index != released.blocks.End() {
			commit()
			released.position, released.blocks = found.position, rangeset.Range{First: found.index}
		}
		released.blocks.Count++
	}
	commit()
}

// evictPayloads precedes a write of blocks to the image, which no replay may undo.
func (r *Replica) evictPayloads(t *task.Task, blocks rangeset.Range) error {
	if err := r.writeBackBlocks(t, blocks); err != nil {
		return err
	}
	r.releaseBlocks(blocks, true)
	if faultpoint.IsActive("image-write-before-release") {
		return nil
	}
	return r.syncLog(t)
}

// findReplayOffset returns the offset from which the next checkpoint keeps the log. That includes the payloads within
// maxLag of durable, which the checkpoint then need not store. Older ones would keep the ring from being reused.
func (r *Replica) findReplayOffset(durable, maxLag wal.Offset) wal.Offset {
	offset := durable
	if appended := &r.writeBack.appended; appended.Len() > 0 && !faultpoint.IsActive("checkpoint-passes-appended-payload") {
		offset = min(offset, appended.Peek())
	}
	r.Image.payloads.forEach(allBlocks, func(found *payload) {
		if found.offset+maxLag >= durable && found.offset >= max(1, wal.Offset(r.state.ReplayOffset)) {
			offset = min(offset, found.offset)
		}
	})
	return offset
}

// listStoredPayloads returns an entry for each payload that is not in the log from start up to end.
// They are valid until the next wait.
func (r *Replica) listStoredPayloads(start, end wal.Offset) (entries []entry) {
	for _, payloads := range []*payloadSet{&r.Image.payloads, &r.rejected} {
		list := payloads.retain(nil, allBlocks)
		for _, found := range list {
			if (found.offset < start || found.offset >= end) && !faultpoint.IsActive("checkpoint-drops-payloads") {
				blocks := rangeset.Range{First: found.index, Count: 1}
				entries = append(entries, entry{kind: kindPayload, position: found.position, blocks: blocks, content: found.content})
			}
		}
		payloads.dropReferences(list)
	}
	return entries
}

// replayPayloads adds the payloads that the log has since the checkpoint. No write-back runs until AcceptPayloads.
func (r *Replica) replayPayloads() {
	if payloads := &r.Image.payloads; r.Image.offlineCause != nil { // They stay until a restart, so they take no share.
		payloads.nodeUsedCount.Add(-payloads.usedCount)
		payloads.nodeUsedCount = nil
	}
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	logged := r.store.unreplayed[r.volumeID].payloads
	logged.forEach(allBlocks, func(found *payload) {
		if found.offset >= wal.Offset(r.state.ReplayOffset) {
			r.Image.payloads.insert(found.index, found.content, found.position, found.offset)
		}
	})
	r.writeBack.isSuspended = true
	if faultpoint.IsActive("write-back-before-table-a") {
		r.AcceptPayloads()
	}
}

// VisitLoggedPayloads passes each payload that OpenStore has found to visit, ordered by volume and block. It precedes Start.
// visit must not wait.
func (s *Store) VisitLoggedPayloads(visit func(volumeID uint64, index int64, content []byte)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, volumeID := range slices.Sorted(maps.Keys(s.unreplayed)) {
		payloads := s.unreplayed[volumeID].payloads.byIndex
		for _, index := range slices.Sorted(maps.Keys(payloads)) {
			visit(volumeID, index, payloads[index].content)
		}
	}
}

// VisitReplacedBlocks passes each block of the image that AcceptPayloads will change to visit, unless it is unreadable.
func (r *Replica) VisitReplacedBlocks(t *task.Task, visit func(index int64, content []byte)) {
	if !r.writeBack.isSuspended {
		return
	}
	list, content := r.Image.payloads.retain(nil, allBlocks), bufferpool.AllocateAligned(block.Size)
	defer r.Image.payloads.dropReferences(list)
	for _, found := range list {
		err := r.Image.Run(t, &store.Op{Kind: store.Read, Offset: found.index * block.Size, Data: content})
		if err == nil && !bytes.Equal(content, found.content) {
			visit(found.index, content)
		}
	}
}

// AcceptPayloads starts the write-back of the replayed payloads, once table A has not found the log rolled back.
// Those of an earlier state would replace later writes.
func (r *Replica) AcceptPayloads() {
	r.store.isProvisional.Store(false)
	if r.writeBack.isSuspended {
		r.writeBack.isSuspended = false
		r.queueWriteBack(allBlocks)
	}
}

// RejectPayloads hides the payloads of a log that is rolled back. No write-back may be running.
func (r *Replica) RejectPayloads() {
	r.Image.payloads.forEach(allBlocks, func(found *payload) {
		r.rejected.insert(found.index, found.content, found.position, 0)
	})
	r.Image.payloads.clear()
}

// VisitRejectedPayloads passes each payload of a log that is rolled back to visit, in the order of their blocks.
// The content is valid during the call, which must not wait.
func (r *Replica) VisitRejectedPayloads(visit func(index int64, content []byte)) {
	list := r.rejected.retain(nil, allBlocks)
	for _, found := range list {
		visit(found.index, found.content)
	}
	r.rejected.dropReferences(list)
}

// DropRejectedPayloads forgets those payloads, once a current peer is known to have their blocks.
func (r *Replica) DropRejectedPayloads() { r.rejected.clear() }

// expectRejectedPayloads makes a block fail its reads unless it equals its rejected payload, whose
// write may have been acknowledged. It precedes the checkpoint that makes the replica current without a source.
func (r *Replica) expectRejectedPayloads() {
	r.VisitRejectedPayloads(func(index int64, content []byte) {
		if !faultpoint.IsActive("promotion-forgets-rejected-payloads") {
			r.state.Table.Set(index, []checksum.Sum{checksum.Compute(content)})
			r.state.Bad.Add(rangeset.Range{First: index, Count: 1})
		}
	})
	r.DropRejectedPayloads()
}
