package simulation

import (
	"bytes"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// This file requires that reports are neither false nor incomplete, and that no overwrite destroys evidence.

const quarantineDirectory = metadataDirectory + "quarantine/"

func (b *blockState) allowCause(cause divergence.Cause, ids ...block.NodeID) {
	for _, id := range ids {
		b.copies[id].causes[cause] = true
	}
}

// requireSafeOverwrite is rule 4. The product must not spread damage or replace the last valid copy, and it must
// keep the bytes that no record explains. content is about to replace the copy of b on id.
func (o *oracle) requireSafeOverwrite(id block.NodeID, b *blockState, content []byte) {
	state := &b.copies[id]
	if bytes.Equal(content, state.content) {
		return
	}
	if !o.isValid(b, content) {
		require(o.isGenuine(b, content), "node %s writes bytes to block %d of %s that no guest has sent", id, b.index, b.volume)
		// A write-back may start just before a later payload is acknowledged.
		mayWriteBack := b.hasOpenWrite(id.Peer(), func(w *write, _ writeState) bool { return w.mayBeLogged && w.process == o.g.Hosts[id].Process() })
		require(b.lostAt != 0 || mayWriteBack || !o.isValid(b, state.content) || o.isValid(b, b.copies[id.Peer()].content) ||
			o.mayReplayPayload(id.Peer(), b) || o.mayReplayPayload(id, b) && !o.nodes[id].hasLostMetadata,
			"node %s overwrites the last intact copy of block %d of %s", id, b.index, b.volume)
	}
	isLateReplay := state.mayHaveUnreleasedPayload && !bytes.Equal(content, b.copies[id.Peer()].content) && o.g.isExcluded(id)
	losesDamage := state.isDamaged() && (isLateReplay || !o.isExplainedByWrite(id, b)) && !o.mayOverwriteDamage(b, state.damage)
	require(!losesDamage && (!o.isLastTraceOfWrite(id, b, content) || o.mayBeInQuarantine(state.content) || o.isUnnoticedReplay(id, b, content)),
		"node %s overwrites block %d of %s, whose bytes no record explains, without keeping them", id, b.index, b.volume)
}

// mayOverwriteDamage reports whether the bytes of d are kept, or need not be. A repair cannot see damage that follows its read of the copy.
func (o *oracle) mayOverwriteDamage(b *blockState, d *damage) bool {
	isUnreadable := b.copies[d.node].hasFailedOwnRead && b.copies[d.node].readFailedAt > max(0, o.g.Now()-10*diskTime)
	return d.isExcused || d.content == nil || isUnreadable || o.isGenuine(b, d.content) || o.mayBeInQuarantine(d.content) ||
		d.previous != nil && d.time > o.g.Now()-diskTime && o.mayOverwriteDamage(b, d.previous)
}

// mayBeInQuarantine reports whether a quarantine holds content, or a failing disk may have prevented that.
func (o *oracle) mayBeInQuarantine(content []byte) bool {
	return slices.ContainsFunc(o.g.Hosts[:], func(host *world.Host) bool {
		mayHaveFailed := host.Disk.Faults.IsFull || host.Disk.Faults.WriteErrorRate+host.Disk.Faults.SyncErrorRate > 0 || o.nodes[host.Node].metadataWriteFailedAt > max(0, o.g.Now()-10*diskTime)
		return mayHaveFailed || host.Disk.ContainsBytes(quarantineDirectory, content)
	})
}

// isLastTraceOfWrite reports whether content undoes the last copy of a flushed write whose record the node has lost.
func (o *oracle) isLastTraceOfWrite(id block.NodeID, b *blockState, content []byte) bool {
	if len(b.writes) == 0 || o.hasForcedPromotion && o.g.isExcluded(id) {
		return false
	}
	w := b.writes[len(b.writes)-1]
	offset := max(w.offset, b.index*block.Size)
	holdsWrite := func(content []byte) bool {
		return content != nil && w.matches(offset/block.SectorSize, content[offset%block.Size:][:block.SectorSize])
	}
	return w.stamp != 0 && w.states[id].isForgotten &&
		!b.hasOpenWrite(id, func(w *write, _ writeState) bool { return w.startedAt <= o.nodes[id].rolledBackTo }) &&
		holdsWrite(b.copies[id].content) && !holdsWrite(content) && !holdsWrite(b.copies[id.Peer()].content)
}

// requireNoFalseReport is rule 5. Each block of a report needs a fault on the node that the report names.
func (o *oracle) requireNoFalseReport(reports []divergence.Report) {
	for _, report := range reports {
		require(report.Cause != divergence.Unverified || !report.Repaired, "an unverified block counts as repaired: %+v", report)
		if o.isPromotionWithoutChecksums(report) {
			continue
		}
		ids := bothNodes
		if report.DamagedNode != nil {
			ids = []block.NodeID{*report.DamagedNode}
		}
		isExplained := func(index int64) bool {
			return slices.ContainsFunc(ids, func(id block.NodeID) bool { return o.explains(id, report.Volume, index, report.Cause) })
		}
		if (o.mayNeedOperator || o.hasForcedPromotion) && (report.Cause == divergence.ForcedPromotion || report.Cause == divergence.Undecided) {
			continue // Without its metadata, the node cannot name the blocks.
		}
		if o.isLossOfExtraVolume(report) {
			continue
		}
		if report.Coarse {
			blocks := o.listBlocks(report.Volume, report.Offset, report.Length)
			require(slices.ContainsFunc(blocks, func(b *blockState) bool { return isExplained(b.index) }), "false report %+v", report)
			continue
		}
		for index := report.FirstBlock; index < report.FirstBlock+report.BlockCount; index++ {
			if !isExplained(index) {
				require(false, "false report of %s for block %d of %s on %v: %+v", report.Cause, index, report.Volume, ids, report)
			}
		}
	}
}

// isLossOfExtraVolume reports whether report may concern a volume that was lost with a forced promotion, or under inherent limit 4.
func (o *oracle) isLossOfExtraVolume(report divergence.Report) bool {
	return (o.hasForcedPromotion || o.g.mayRepeatTerms) && (report.Cause == divergence.NoGoodCopy || report.Cause == divergence.AcceptedLoss) && o.blocks[report.Volume] == nil
}

// explains reports whether a fault of node id explains the report of one block with cause.
func (o *oracle) explains(id block.NodeID, volume string, index int64, cause divergence.Cause) bool {
	offset := index * block.Size
	switch cause {
	case divergence.SizeMismatch:
		return o.nodes[id].mayHaveShortImage
	case divergence.Unverifiable:
		return o.nodes[id].hadDiskError
	case divergence.NoGoodCopy:
		if o.hasLostChecksums(id, volume) {
			return true // Without its peer, the node can prove no block, even one that was never written.
		}
	case divergence.AcceptedLoss:
		if slices.ContainsFunc(o.releasedHoles, func(r volumeRange) bool { return r.contains(volume, offset) }) {
			return true
		}
	case divergence.Unverified:
		if len(o.listBlocks(volume, offset, block.Size)) == 0 {
			return o.hasLackedChecksums(volume) // The block is a hole on both nodes.
		}
	case divergence.ReadError:
		return o.nodes[id].checksums.hadReadError || slices.ContainsFunc(o.nodes[id].failedReads, func(r volumeRange) bool { return r.contains(volume, offset) })
	}
	return slices.ContainsFunc(o.listBlocks(volume, offset, block.Size), func(b *blockState) bool { return b.copies[id].causes[cause] })
}

func isReported(reports []divergence.Report, b *blockState, causes ...divergence.Cause) bool {
	return slices.ContainsFunc(reports, func(report divergence.Report) bool {
		return report.Volume == b.volume && report.FirstBlock <= b.index && b.index < report.FirstBlock+report.BlockCount &&
			(len(causes) == 0 || slices.Contains(causes, report.Cause))
	})
}

// requireCompleteReports is rule 6. It requires a report for all damage that no write has replaced.
func (o *oracle) requireCompleteReports(reports []divergence.Report) {
	for b := range o.iterateBlocks() {
		require(!b.isAcceptanceObserved || o.hasForcedPromotion || isReported(reports, b, divergence.Unverified),
			"damaged content of block %d of %s was served without a report of unverified", b.index, b.volume)
		for _, d := range b.damages {
			d.needsReport = d.needsReport || d == b.copies[d.node].damage && !d.isExcused && !o.isValid(b, b.copies[d.node].content)
			require(!d.needsReport || isReported(reports, b), "the damage to block %d of %s on node %s at %v was not reported", b.index, b.volume, d.node, d.time)
		}
	}
}
