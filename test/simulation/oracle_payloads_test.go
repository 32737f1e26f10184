package simulation

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

// This file allows the report of a payload that a restored or cloned node drops, because its image holds an earlier version.

// payloadLifetime bounds the time from the write-back of a payload to its release on a healthy disk.
const payloadLifetime = 400 * time.Millisecond

// payloadWrites holds the latest writes of each block whose payload a node's log may hold.
type payloadWrites map[*blockState][]*write

// collectPayloadWrites returns what a copy of the log of id may hold now, which includes the payloads of restored metadata.
func (o *oracle) collectPayloadWrites(id block.NodeID) payloadWrites {
	payloads := payloadWrites{}
	for b := range o.iterateBlocks() {
		if o.nodes[id].hasLostMetadata {
			payloads[b] = slices.Clone(o.nodes[id].restoredPayloads[b])
		}
		// A later write that was not acknowledged need not have replaced an earlier one.
		var supersededAt time.Duration
		for _, w := range b.writes {
			if w.isAcknowledged {
				supersededAt = max(supersededAt, w.startedAt)
			}
		}
		state := &b.copies[id]
		isReleased := o.g.Now() > state.writtenAt+payloadLifetime+diskTime && o.isHealthySince(id, state.writtenAt)
		for _, w := range b.copies[id.Peer()].open {
			mayBeLogged := w.process.Host.Node == id && (w.mayBeLogged || o.g.logsPayloads && !w.isAcknowledged && o.g.isSoleAuthority(id))
			if mayBeLogged && w.getEndTime() >= supersededAt && (!isReleased || !b.holdsWrite(w, state.content)) {
				payloads[b] = append(payloads[b], w)
			}
		}
	}
	return payloads
}

// holdsWrite reports that content, a copy of b, has each sector that w has written there.
func (b *blockState) holdsWrite(w *write, content []byte) bool {
	for offset := max(w.offset, b.index*block.Size); offset < min(w.offset+w.length, (b.index+1)*block.Size); offset += block.SectorSize {
		if content == nil || !w.matches(offset/block.SectorSize, content[offset%block.Size:][:block.SectorSize]) {
			return false
		}
	}
	return true
}

// isMissingFrom reports that content, a copy of b, lacks one of the payloads.
func (p payloadWrites) isMissingFrom(b *blockState, content []byte) bool {
	return slices.ContainsFunc(p[b], func(w *write) bool { return !b.holdsWrite(w, content) })
}

// expectDroppedPayloads returns a predicate for the reports of a clone of id that is made now. It excuses no report of the original.
func (o *oracle) expectDroppedPayloads(id block.NodeID) func(divergence.Report) bool {
	payloads, isDropped := o.collectPayloadWrites(id), map[*blockState]bool{}
	for b := range payloads {
		isDropped[b] = payloads.isMissingFrom(b, o.getCopy(id, b))
	}
	return func(report divergence.Report) bool {
		blocks := o.listBlocks(report.Volume, report.Offset, report.Length)
		return report.Cause == divergence.Unverified && !report.Repaired && int64(len(blocks)) == report.BlockCount &&
			!slices.ContainsFunc(blocks, func(b *blockState) bool { return !isDropped[b] })
	}
}

// isUnnoticedReplay reports that content is a payload of restored metadata whose rollback nothing can expose, and that the copy of b on id equals a write
// from before that payload. A later write that has repeated that content leaves the same evidence as a power loss before the write-back. This is an open bug.
func (o *oracle) isUnnoticedReplay(id block.NodeID, b *blockState, content []byte) bool {
	n := &o.nodes[id]
	return n.hasLostMetadata && o.leavesNoLaterState(id) && slices.ContainsFunc(n.restoredPayloads[b], func(payload *write) bool {
		return b.holdsWrite(payload, content) && slices.ContainsFunc(b.writes, func(w *write) bool {
			return w.startedAt < payload.startedAt && w.stamp == b.writes[len(b.writes)-1].stamp && b.holdsWrite(w, b.copies[id].content)
		})
	})
}
