package simulation

import (
	"bytes"
	"slices"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
)

// This file has every case in which the oracle accepts a failed read, wrong bytes or a lost write.

// noteFault must follow each fault. It finds the blocks that the fault has lost or made ambiguous.
func (o *oracle) noteFault() {
	g := o.g
	o.disturbedAt = g.Now()
	o.observeHosts()
	o.checkSoleReplica()
	// No listed replica is left that knows every write.
	areTailsLost := g.lostCacheAt[g.record.Primary] != 0 && (g.record.Degraded || g.lostCacheAt[g.record.Primary.Peer()] != 0)
	// A node that cannot find its unsynced writes after a crash must assume that a sync has failed.
	mayReportUnclean := areTailsLost || slices.ContainsFunc(bothNodes, func(id membership.Node) bool {
		return g.lostCacheAt[id.Peer()] != 0 && o.mayMissUnsyncedWrites(id)
	})
	o.noteApparentRollbacks()
	for b := range o.iterateBlocks() {
		if b.isUncertain && mayReportUnclean {
			b.allowCauses(bothNodes, divergence.UncleanRestart)
		}
		for _, id := range bothNodes {
			if b.isUncertain && o.replicas[id].mayLackCommittedRecords() {
				b.allowCauses([]membership.Node{id}, divergence.OldDisk, divergence.ChecksumMismatch) // The node has lost the records of these writes.
			}
			// Several damaged blocks look like a rollback, after which a torn or unlogged write is no longer accepted.
			if b.isUncertain && slices.Contains(o.replicas[id].apparentRollbacks, b.volume) {
				if b.allowCauses([]membership.Node{id}, divergence.OldDisk); areTailsLost && !g.isExcluded(id) {
					o.markLost(b)
				}
			}
		}
		for _, d := range b.damages {
			if d.isRepaired = d.isRepaired || o.isRepaired(b, d); d.isRepaired {
				continue
			}
			if mayReportUnclean && g.lostCacheAt[d.node] != 0 {
				b.allowCauses(bothNodes, divergence.UncleanRestart) // The damage may be in an intent region.
			}
			if g.isExcluded(d.node) {
				continue
			}
			if g.record.Degraded {
				b.allowCauses(bothNodes, divergence.NoGoodCopy) // The intact copy may be out of reach.
			}
			hasIntactCopy := o.holdsIntactCopy(nodeA, b, d) || o.holdsIntactCopy(nodeB, b, d)
			// Without its tail and its copy, the only listed replica cannot tell whether the peer's copy is the newest flushed version.
			isUnprovable := d.content == nil && b.isUncertain && g.lostCacheAt[d.node] != 0 && !o.hasEvidence(d.node.Peer()) && !o.holdsLastFlushedWrites(d.node.Peer(), b)
			if !hasIntactCopy || isUnprovable {
				o.markLost(b)
			}
			if o.isAmbiguous(b, d, hasIntactCopy) {
				o.acceptAmbiguity(b, d)
			}
		}
	}
}

// markLost lets reads of b fail. Both nodes may then hold content that does not match their checksums.
func (o *oracle) markLost(b *blockState) {
	b.lostAt = o.g.Now()
	b.allowCauses(bothNodes, divergence.NoGoodCopy, divergence.ChecksumMismatch)
}

// mayBeLost reports whether b had no intact copy at some time, and no flushed write has replaced all of it since.
func (o *oracle) mayBeLost(b *blockState) bool {
	return b.lostAt != 0 && !slices.ContainsFunc(o.g.histories[b.volume].list(b.index*block.Size/block.SectorSize), func(w *write) bool {
		return w.startedAt > b.lostAt && w.isSaved && w.isFlushed && w.offset+w.length >= (b.index+1)*block.Size
	})
}

// isListed reports whether the witness lists id, and id still has the metadata that it had then.
func (o *oracle) isListed(id membership.Node) bool {
	return !o.g.isExcluded(id) && !o.replicas[id].hasLostEvidence
}

// hasEvidence is isListed for a node whose log is also complete.
func (o *oracle) hasEvidence(id membership.Node) bool {
	return o.isListed(id) && !o.replicas[id].mayLackCommittedRecords()
}

// holdsIntactCopy reports whether id holds the version that d destroyed, or is listed and holds the newest version.
// An older version will do if it is flushed, and the log of id can prove that no later one was acknowledged.
func (o *oracle) holdsIntactCopy(id membership.Node, b *blockState, d *damage) bool {
	content := o.getCopy(id, b)
	if id == d.node && bytes.Equal(content, d.content) || o.g.isExcluded(id) && b.lateWriter != nil && b.lateWriter == o.g.Hosts[id].Process() {
		return false
	}
	// A fault may have replaced a later version that both nodes had completed.
	isUndamaged := !slices.ContainsFunc(b.damages, func(d *damage) bool { return d.node == id && !d.isRepaired && bytes.Equal(d.content, content) })
	return (bytes.Equal(content, d.original) || (bytes.Equal(content, b.newest) || isUndamaged && o.g.lostCacheAt[id] == 0 && o.holdsFlushedVersion(id, b)) && o.isListed(id)) &&
		o.matchesWrites(b, content, func(w *write) bool { return w.content == nil })
}

// isAmbiguous reports whether no node can tell d from a torn or unlogged write: such a write may have hit
// the block, and no listed replica holds a version whose record is certain to have survived.
func (o *oracle) isAmbiguous(b *blockState, d *damage, hasIntactCopy bool) bool {
	g, peer := o.g, d.node.Peer()
	if !b.isUncertain {
		// Once both tails are lost, any block of an intent region may hold an unlogged write.
		return !hasIntactCopy && !g.record.Degraded && o.replicas[nodeA].hasLostTail && o.replicas[nodeB].hasLostTail
	}
	// A peer that cannot prove its image current is no evidence against a later write that d.node may have flushed.
	isUnproven := !o.hasEvidence(peer) && g.lostCacheAt[d.node] != 0 && !o.holdsLastFlushedWrites(peer, b)
	return !hasIntactCopy || !o.isListed(peer) || isUnproven || g.lostCacheAt[peer] != 0 && !o.holdsFlushedVersion(peer, b)
}

// holdsFlushedVersion reports whether only flushed writes can have given the copy of b on id its content. Unlike stamps, zeros can stem from several.
func (o *oracle) holdsFlushedVersion(id membership.Node, b *blockState) bool {
	content, history := o.getCopy(id, b), o.g.histories[b.volume]
	if slices.ContainsFunc(b.damages, func(d *damage) bool {
		return d.node == id && d.isAdoptable && bytes.Equal(d.content, content) && !d.isRepaired
	}) {
		return false // A restored image holds a flushed version, of which no log has a record any more.
	}
	for offset := int64(0); offset < int64(len(content)); offset += block.SectorSize {
		sector := (b.index*block.Size + offset) / block.SectorSize
		earliest := history.find(sector, content[offset:], o.g.Now(), anyWrite)
		if earliest == nil || !earliest.isFlushed || slices.ContainsFunc(history.list(sector), func(w *write) bool {
			return !w.isFlushed && w.content == nil && w.startedAt > earliest.startedAt && w.matches(sector, content[offset:][:block.SectorSize])
		}) {
			return false
		}
	}
	return content != nil
}

// acceptAmbiguity lets the nodes take d for a torn write. If the peer has lost them too, it may also
// stand for writes that never reached the disk, unless the log is certain to say that they were flushed.
func (o *oracle) acceptAmbiguity(b *blockState, d *damage) {
	if !d.isAdoptable {
		d.isAdoptable, d.needsReport = true, false
		o.allowAdoption(b, d.content)
	}
	peer := d.node.Peer()
	for w := range o.iterateWrites(b) {
		isLostOnPeer := w.startedAt <= o.g.lostCacheAt[peer] || w.isDegraded && o.g.isExcluded(peer)
		w.isSaved = w.isSaved && (w.isFlushed && !w.mayLookUnflushed[d.node] || !isLostOnPeer)
	}
}

// allowAdoption lets b hold content until a later write replaces it. content is nil for an unreadable copy.
func (o *oracle) allowAdoption(b *blockState, content []byte) {
	b.allowCauses(bothNodes, divergence.UncleanRestart)
	if now := o.g.Now(); content != nil {
		o.g.Tracef("oracle: block %d of %s is ambiguous", b.index, b.volume)
		o.g.histories[b.volume].add(&write{content: content, offset: b.index * block.Size, length: block.Size, startedAt: now, endedAt: now})
	}
}

// checkSoleReplica excuses what is inherent when the only listed replica loses its metadata: the need for
// an operator and, if it has also rebooted, the degraded writes of which the witness cannot know yet.
func (o *oracle) checkSoleReplica() {
	g := o.g
	r := &o.replicas[g.record.Primary]
	if !g.record.Degraded || !r.hasLostEvidence {
		return
	}
	o.mayNeedOperator = true
	if r.rolledBackTo < o.exclusionStoredAt || r.powerLostAt < g.excludedAt {
		return
	}
	var lastAcknowledgedAt time.Duration
	for b := range o.iterateBlocks() {
		for w := range o.iterateWrites(b) {
			if w.isFlushed && w.endedAt <= max(r.evidenceLostAt, r.powerLostAt) {
				lastAcknowledgedAt = max(lastAcknowledgedAt, w.endedAt)
			}
		}
	}
	if r.rolledBackTo < lastAcknowledgedAt-rollbackWindow {
		return
	}
	o.mayLoseCatalogChange = true
	for b := range o.iterateBlocks() {
		for w := range o.iterateWrites(b) {
			if w.getEndTime() > max(g.excludedAt, r.rolledBackTo-resultCommitTime) && w.startedAt <= max(r.evidenceLostAt, r.powerLostAt) {
				w.isSaved = false
				o.acceptLoss(b)
			}
		}
	}
}

// acceptLoss lets reads of b fail, and lets the nodes disagree about its version.
func (o *oracle) acceptLoss(b *blockState) {
	o.markLost(b)
	b.allowCauses(bothNodes, divergence.Undecided, divergence.OldDisk, divergence.UncleanRestart)
	for _, d := range b.damages {
		d.needsReport = false
	}
}

// noteForcedPromotion gives up the blocks that the promoted node id does not hold. All others must stay correct.
func (o *oracle) noteForcedPromotion(id membership.Node) {
	o.hasForcedPromotion = true
	for b := range o.iterateBlocks() {
		b.allowCauses(bothNodes, divergence.ForcedPromotion, divergence.Undecided, divergence.UncleanRestart)
		if content := o.getCopy(id, b); o.isValid(b, content) {
			// The excluded node has the checksum of a rejection, and cannot know that a later write has made its zeros valid again.
			if o.g.isExcluded(id) && b.lostAt > o.g.excludedAt && bytes.Equal(content, zeroContent) {
				o.markLost(b)
			}
			continue
		}
		o.acceptLoss(b)
		for _, holder := range bothNodes {
			o.allowAdoption(b, o.getCopy(holder, b))
		}
	}
}

// holdsLastFlushedWrites reports whether each sector of the copy of b on id holds the last write that a guest has submitted.
// That write must be flushed, since otherwise no log need have its checksum.
func (o *oracle) holdsLastFlushedWrites(id membership.Node, b *blockState) bool {
	content := o.getCopy(id, b)
	for offset := int64(0); offset < int64(len(content)); offset += block.SectorSize {
		sector := (b.index*block.Size + offset) / block.SectorSize
		if writes := o.g.histories[b.volume].list(sector); !writes[len(writes)-1].isFlushed || !writes[len(writes)-1].matches(sector, content[offset:][:block.SectorSize]) {
			return false
		}
	}
	return content != nil
}
