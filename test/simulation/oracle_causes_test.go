package simulation

import (
	"slices"
	"strings"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
)

// This file decides which causes a report of a block may name.

// volumeRange is in bytes.
type volumeRange struct {
	volume         string
	offset, length int64
}

// volumeBackup is the time of the state to which a fault has returned a volume's image or metadata.
type volumeBackup struct {
	volume string
	time   time.Duration
}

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

// noteApparentRollbacks updates apparentRollbacks. A node distrusts such an image until its resync ends, even if the damage is repaired earlier.
func (o *oracle) noteApparentRollbacks() {
	for _, id := range bothNodes {
		for _, name := range volumeNames {
			if r := &o.replicas[id]; !slices.Contains(r.apparentRollbacks, name) && o.countDamagedBlocks(id, name) > 1 {
				r.apparentRollbacks = append(r.apparentRollbacks, name)
			}
		}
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

func (o *oracle) mayMissUnsyncedWrites(id membership.Node) bool {
	return o.g.Hosts[id].Disk.Faults.ReadErrorRate > 0 ||
		slices.ContainsFunc(volumeNames, func(name string) bool { return o.countDamagedBlocks(id, name) > 0 })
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
