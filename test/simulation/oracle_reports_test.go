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
// keep the bytes that no write explains. content is about to replace the copy of b on id.
func (o *oracle) requireSafeOverwrite(id block.NodeID, b *blockState, content []byte) {
	state := &b.copies[id]
	if bytes.Equal(content, state.content) {
		return
	}
	if !o.isValid(b, content) {
		require(o.isGenuine(b, content), "node %s writes bytes to block %d of %s that no guest has sent", id, b.index, b.volume)
		isLogged := o.isValid(b, o.g.getPayload(id, b.volume, b.index))
		require(!o.isValid(b, state.content) || o.isValid(b, b.copies[id.Peer()].content) || isLogged,
			"node %s overwrites the last intact copy of block %d of %s", id, b.index, b.volume)
	}
	require(!state.isDamaged() || o.isExplainedByWrite(id, b) || o.mayOverwriteDamage(b, state.damage),
		"node %s overwrites block %d of %s, whose bytes no record explains, without keeping them", id, b.index, b.volume)
}

// mayOverwriteDamage reports whether the bytes of d are kept, or need not be. A repair cannot keep what it cannot
// read, or see damage that follows its read.
func (o *oracle) mayOverwriteDamage(b *blockState, d *damage) bool {
	readFailedAt := b.copies[d.node].readFailedAt
	followsFailedRead := max(0, o.g.Now()-diskTime) < readFailedAt && readFailedAt < d.time
	isUnreadable := d.content == nil || readFailedAt > max(d.time, o.g.Now()-10*diskTime) || followsFailedRead
	return d.isExcused || isUnreadable || o.isGenuine(b, d.content) || o.mayBeInQuarantine(d.content) ||
		d.previous != nil && d.time > o.g.Now()-diskTime && o.mayOverwriteDamage(b, d.previous)
}

// mayBeInQuarantine reports whether a quarantine holds content, or a failing disk may have prevented that.
func (o *oracle) mayBeInQuarantine(content []byte) bool {
	return slices.ContainsFunc(o.g.Hosts[:], func(host *world.Host) bool {
		faults := host.Disk.Faults
		hasFailed := o.nodes[host.Node].writeFailedAt > max(0, o.g.Now()-10*diskTime)
		return hasFailed || faults.IsFull || faults.WriteErrorRate+faults.SyncErrorRate > 0 ||
			host.Disk.ContainsBytes(quarantineDirectory, content)
	})
}

// requireCauseOfRefusal precedes `volume accept-image`, which only lost metadata or a replaced image may require.
func (o *oracle) requireCauseOfRefusal(id block.NodeID, volume string) {
	require(o.hasLostMetadataOf(id, volume) || slices.Contains(o.nodes[id].replacedImages, volume),
		"node %s refuses its own image of %s", id, volume)
}

// requireNoFalseReport is rule 5. Each block of a report needs a fault on the node that the report names.
func (o *oracle) requireNoFalseReport(reports []divergence.Report) {
	for _, report := range reports {
		require(report.Cause != divergence.Unverified || !report.Repaired, "an unverified block counts as repaired: %+v", report)
		ids := bothNodes
		if report.DamagedNode != nil {
			ids = []block.NodeID{*report.DamagedNode}
		}
		isExplained := func(index int64) bool {
			return slices.ContainsFunc(ids, func(id block.NodeID) bool { return o.explains(id, report.Volume, index, report.Cause) })
		}
		switch {
		case o.explainsWholeVolume(report):
		case report.Coarse:
			blocks := o.listBlocks(report.Volume, report.Offset, report.Length)
			require(slices.ContainsFunc(blocks, func(b *blockState) bool { return isExplained(b.index) }), "false report %+v", report)
		default:
			for index := report.FirstBlock; index < report.FirstBlock+report.BlockCount; index++ {
				if !isExplained(index) {
					require(false, "false report of %s for block %d of %s on %v: %+v", report.Cause, index, report.Volume, ids, report)
				}
			}
		}
	}
}

func (o *oracle) isUnproven(volume string) bool {
	if o.blocks[volume] == nil {
		volume = ""
	}
	return o.unprovenVolumes[volume]
}

// explainsWholeVolume reports whether report may name any block of its volume, even a hole.
func (o *oracle) explainsWholeVolume(report divergence.Report) bool {
	switch report.Cause {
	case divergence.ForcedPromotion:
		return o.hasForcedPromotion
	case divergence.NoGoodCopy, divergence.Undecided:
		return o.isUnproven(report.Volume)
	default:
		return false
	}
}

// explains reports whether a fault of node id explains the report of one block with cause.
func (o *oracle) explains(id block.NodeID, volume string, index int64, cause divergence.Cause) bool {
	n, offset := &o.nodes[id], index*block.Size
	contains := func(r volumeRange) bool { return r.contains(volume, offset) }
	switch cause {
	case divergence.SizeMismatch:
		return n.mayHaveShortImage
	case divergence.Unverifiable:
		return n.hadDiskError
	case divergence.AcceptedLoss:
		return slices.ContainsFunc(o.acceptedLosses, contains)
	case divergence.ReadError:
		mayLackImage := n.hadDiskError && slices.Contains(n.removedImages, volume) // Each read fails until it can be created.
		return mayLackImage || n.metadataReadFailedAt > 0 || slices.ContainsFunc(n.failedReads, contains)
	default:
		return slices.ContainsFunc(o.listBlocks(volume, offset, block.Size), func(b *blockState) bool { return b.copies[id].causes[cause] })
	}
}

// noteAcceptedLoss precedes `repair --accept-loss`, after which the blocks in r may hold the bytes of source.
func (o *oracle) noteAcceptedLoss(r volumeRange, source block.NodeID) {
	if o == nil {
		return
	}
	o.acceptedLosses = append(o.acceptedLosses, r)
	for _, b := range o.listBlocks(r.volume, r.offset, r.length) {
		if content := o.getReplayedCopy(source, b); b.lostAt != 0 && content != nil {
			o.g.histories[b.volume].addContent(b.index, content, o.g.Now())
			b.served = nil
		}
	}
}

func isReported(reports []divergence.Report, b *blockState, causes ...divergence.Cause) bool {
	return slices.ContainsFunc(reports, func(report divergence.Report) bool {
		return report.Volume == b.volume && report.FirstBlock <= b.index && b.index < report.FirstBlock+report.BlockCount &&
			(len(causes) == 0 || slices.Contains(causes, report.Cause))
	})
}

// requireCompleteReports is rule 6. It requires a report for all damage that no write has replaced.
func (o *oracle) requireCompleteReports(reports []divergence.Report) {
	for _, b := range o.allBlocks {
		require(!b.isAcceptanceObserved || isReported(reports, b, divergence.Unverified, divergence.AcceptedLoss),
			"damaged content of block %d of %s was served without a report of unverified", b.index, b.volume)
		for _, d := range b.damages {
			state := &b.copies[d.node]
			isLogged := o.isValid(b, o.g.getPayload(d.node, b.volume, b.index))
			d.needsReport = d.needsReport || d == state.damage && !d.isExcused && !o.isValid(b, state.content) && !isLogged
			require(!d.needsReport || isReported(reports, b),
				"the damage to block %d of %s on node %s at %v was not reported", b.index, b.volume, d.node, d.time)
		}
	}
}
