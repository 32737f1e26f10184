package simulation

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
)

func (b *blockState) allowCauses(ids []membership.Node, causes ...divergence.Cause) {
	for _, id := range ids {
		for _, cause := range causes {
			if !slices.Contains(b.causes[id], cause) {
				b.causes[id] = append(b.causes[id], cause)
			}
		}
	}
}

// noteRollback lets a report name each block of volume on id that a guest has written since backupTime, and an image that is too short.
func (o *oracle) noteRollback(id membership.Node, volume string, backupTime time.Duration) {
	replica := &o.replicas[id]
	replica.backupTimes = append(replica.backupTimes, volumeBackup{volume, backupTime})
	if o.g.Hosts[id].Disk.GetSize(o.getPath(id, volume)) < wideVolumeSize {
		replica.truncatedVolumes = append(replica.truncatedVolumes, volume)
	}
}

// watchImageSizes returns a function that records which images of id have been removed or shortened since.
func (o *oracle) watchImageSizes(id membership.Node) func() {
	names := append(slices.Clone(volumeNames), getExtraName(0), getExtraName(1))
	disk, sizes := o.g.Hosts[id].Disk, map[string]int64{}
	for _, name := range names {
		sizes[name] = disk.GetSize(getImagePath(name))
	}
	return func() {
		for _, name := range names {
			if disk.GetSize(getImagePath(name)) < sizes[name] {
				o.replicas[id].truncatedVolumes = append(o.replicas[id].truncatedVolumes, name)
			}
		}
	}
}

// noteBlockWrite follows a write to b on the disk of id. A write that is repeated after a lost link replaces the damage of its first attempt.
func (o *oracle) noteBlockWrite(id membership.Node, b *blockState) {
	b.isUnsynced[id], b.writtenAt[id] = true, o.g.Now()
	for _, d := range b.damages {
		for w, volume := range o.inFlight {
			if d.node == id && d.time < o.g.Now() && slices.Contains(o.listBlocks(volume, w.offset, w.length), b) {
				d.needsReport = false
			}
		}
	}
}

// noteMetadataRollback lets a report name each block that the image of id holds in a later version than metadata of backupTime.
func (o *oracle) noteMetadataRollback(id membership.Node, backupTime time.Duration) {
	for b := range o.iterateBlocks() {
		if b.writtenAt[id] > backupTime {
			b.allowCauses([]membership.Node{id}, divergence.OldDisk, divergence.ChecksumMismatch)
		}
	}
}

// noteFailedMetadataRead lets reports follow from an unreadable file as from a damaged one, if its twin may be older.
func (o *oracle) noteFailedMetadataRead(id membership.Node, path string) {
	if r := &o.replicas[id]; strings.HasPrefix(path, metadataDirectory) && r.wouldImpair(path) {
		r.wasImpaired = true
		for _, name := range volumeNames {
			r.backupTimes = append(r.backupTimes, volumeBackup{name, o.healthyAt - logCommitTime})
		}
	}
}

// volumeBackup is the time of the state to which a fault has returned a volume's image or metadata.
type volumeBackup struct {
	volume string
	time   time.Duration
}

// isOldBlock reports whether old-disk describes the copy of b on id.
func (o *oracle) isOldBlock(id membership.Node, b *blockState) bool {
	for w := range o.iterateWrites(b) {
		if slices.ContainsFunc(o.replicas[id].backupTimes, func(backup volumeBackup) bool {
			return backup.volume == b.volume && w.getEndTime() > backup.time
		}) {
			return true
		}
	}
	// Several damaged blocks look like a rollback, and so does one on a node whose metadata is outdated.
	isDamaged := func(b *blockState) bool {
		return slices.ContainsFunc(b.damages, func(d *damage) bool { return d.node == id })
	}
	return isDamaged(b) && (o.replicas[id].wasImpaired ||
		slices.ContainsFunc(o.blocks[b.volume], func(other *blockState) bool { return other != b && isDamaged(other) }))
}

// explains reports whether a fault of node id explains the report of one block with cause.
func (o *oracle) explains(id membership.Node, volume string, index int64, cause divergence.Cause) bool {
	replica := &o.replicas[id]
	switch cause {
	case divergence.SizeMismatch:
		return slices.Contains(replica.truncatedVolumes, volume)
	case divergence.Unverifiable:
		return replica.hadDiskError
	case divergence.ReadError:
		return slices.ContainsFunc(replica.failedReads, func(r volumeRange) bool {
			return r.volume == volume && r.offset <= index*block.Size && index*block.Size < r.offset+r.length
		})
	}
	return slices.ContainsFunc(o.listBlocks(volume, index*block.Size, block.Size), func(b *blockState) bool {
		return slices.Contains(b.causes[id], cause) || cause == divergence.OldDisk && o.isOldBlock(id, b)
	})
}

// requireNoFalseReport requires a fault, on the node that a report names, for each of its blocks.
func (o *oracle) requireNoFalseReport(reports []divergence.Report) {
	for _, report := range reports {
		if o.mayNeedOperator && (report.Cause == divergence.ForcedPromotion || report.Cause == divergence.Undecided) {
			continue // Without its metadata, the node cannot name the blocks.
		}
		ids := bothNodes
		if report.DamagedNode != nil {
			ids = []membership.Node{*report.DamagedNode}
		}
		isExplained := func(index int64) bool {
			return slices.ContainsFunc(ids, func(id membership.Node) bool { return o.explains(id, report.Volume, index, report.Cause) })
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

func isReported(reports []divergence.Report, b *blockState, causes ...divergence.Cause) bool {
	return slices.ContainsFunc(reports, func(report divergence.Report) bool {
		return report.Volume == b.volume && report.FirstBlock <= b.index && b.index < report.FirstBlock+report.BlockCount &&
			(len(causes) == 0 || slices.Contains(causes, report.Cause))
	})
}

// hasEqualDamage reports whether both copies were changed to the same content, which is no divergence.
func (b *blockState) hasEqualDamage() bool {
	return slices.ContainsFunc(b.damages, func(d *damage) bool {
		return slices.ContainsFunc(b.damages, func(other *damage) bool { return other.node != d.node && bytes.Equal(other.content, d.content) })
	})
}

// requireCompleteReports requires a report for each damaged block that no write explains, and for each adoption.
func (o *oracle) requireCompleteReports(reports []divergence.Report) {
	for b := range o.iterateBlocks() {
		if b.isAdoptionObserved && !o.mayNeedOperator && !b.hasEqualDamage() {
			require(isReported(reports, b, divergence.UncleanRestart), "damaged content of block %d of %s was served without a report of unclean-restart", b.index, b.volume)
		}
		for _, d := range b.damages {
			if d.needsReport && !o.mayBeExplainedByWrite(b, d) {
				require(isReported(reports, b), "the damage to block %d of %s on node %s at %v was not reported", b.index, b.volume, d.node, d.time)
			}
		}
	}
}

// mayBeExplainedByWrite reports whether a guest's write, or the resync of one, may have replaced d unnoticed.
func (o *oracle) mayBeExplainedByWrite(b *blockState, d *damage) bool {
	var last *write
	for w := range o.iterateWrites(b) {
		if last == nil || w.startedAt > last.startedAt {
			last = w
		}
	}
	for w := range o.iterateWrites(b) {
		if w != last && w.getEndTime() > last.startedAt {
			return true
		}
	}
	return !last.isMirrored || last.startedAt >= d.time
}
