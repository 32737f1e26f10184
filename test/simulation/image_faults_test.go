package simulation

import (
	"bytes"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// This file has the faults that change or hide the data of an image.

func (r *checkedRun) flipBit(id block.NodeID, b *blockState) {
	r.Hosts[id].Disk.DamageBlock(r.getPath(id, b.volume), b.index)
	r.oracle.recordDamage(id)
}

func (r *checkedRun) markUnreadable(id block.NodeID, b *blockState) {
	r.Hosts[id].Disk.MarkUnreadable(r.getPath(id, b.volume), b.index)
	r.oracle.recordDamage(id)
}

// redirectWrites makes the disk of id acknowledge its next blockCount writes to tracked blocks without executing
// them. With isMisdirected, their data replaces other blocks.
func (r *checkedRun) redirectWrites(id block.NodeID, blockCount int, isMisdirected bool) {
	o, disk := r.oracle, r.Hosts[id].Disk
	disk.RedirectWrite = func(path string, index int64) int64 {
		volume := r.getVolume(id, path)
		position := slices.IndexFunc(o.blocks[volume], func(b *blockState) bool { return b.index == index })
		if position < 0 || !slices.Contains(volumeNames, volume) {
			return index
		}
		if blockCount--; blockCount == 0 {
			disk.RedirectWrite = nil
		}
		targetIndex := int64(world.DroppedWrite)
		// A cold target is outside the write, whose other blocks would replace the damage.
		if coldIndex := drawElement(r.simulation, r.coldBlocks); isMisdirected && coldIndex != index {
			targetIndex = coldIndex
			o.nodes[id].misdirectedTo = append(o.nodes[id].misdirectedTo, o.getBlock(volume, coldIndex))
		}
		r.Tracef("%s: the write to block %d of %s goes to block %d", id, index, path, targetIndex)
		return targetIndex
	}
}

// failReads makes reads of the files that end with pathSuffix fail for duration.
func (r *checkedRun) failReads(id block.NodeID, pathSuffix string, rate float64, duration time.Duration) {
	faults := &r.Hosts[id].Disk.Faults
	r.Tracef("%s: reads of *%s fail at the rate %v for %v", id, pathSuffix, rate, duration)
	faults.PathSuffix, faults.ReadErrorRate = pathSuffix, rate
	r.After(duration, func() { faults.ReadErrorRate = 0 })
}

// hasFailedSync reports whether a sync of an image has ever failed on id.
func (r *checkedRun) hasFailedSync(id block.NodeID) bool {
	return slices.ContainsFunc(volumeNames, func(name string) bool { return r.Hosts[id].Disk.GetSyncFailureTime(r.getPath(id, name)) > 0 })
}

// restoreImage returns one image of the stopped node id to the state of b, and leaves the metadata as it is.
func (r *checkedRun) restoreImage(id block.NodeID, volume string, b backup) {
	r.replaceImage(id, volume, func(disk *world.Disk, path string) { disk.RestoreFile(b.snapshot, path) })
}

// replaceImage runs replace, which changes or removes an image.
func (r *checkedRun) replaceImage(id block.NodeID, volume string, replace func(disk *world.Disk, path string)) {
	replace(r.Hosts[id].Disk, getImagePath(volume))
	n := &r.oracle.nodes[id]
	n.replacedImages = append(n.replacedImages, volume)
	if !slices.Contains(r.Hosts[id].Disk.ListPaths(), getImagePath(volume)) {
		n.removedImages = append(n.removedImages, volume)
	}
	if size := r.Hosts[id].Disk.GetSize(getImagePath(volume)); size < wideVolumeSize {
		n.mayHaveShortImage, n.hasLostImage = true, true
		for _, b := range r.oracle.blocks[volume] {
			if len(b.writes) > 0 {
				b.allowCause(divergence.ChecksumMismatch, id) // Its open records no longer explain a difference.
			}
		}
		// Beyond its end the image holds no copy, not even of zeros.
		for _, b := range r.oracle.listBlocks(volume, size, wideVolumeSize) {
			if bytes.Equal(b.copies[id].content, zeroContent) {
				r.oracle.addDamage(id, b).isExcused = true
			}
		}
	}
	for _, d := range r.oracle.recordDamage(id) {
		d.isReplacement = true
	}
}

// exchangeImages makes the path of each volume on the stopped node id lead to the other's image.
func (r *checkedRun) exchangeImages(id block.NodeID) {
	r.Hosts[id].Disk.ExchangeFiles(getImagePath(volumeNames[0]), getImagePath(volumeNames[1]))
	r.hasExchangedImages[id] = !r.hasExchangedImages[id]
}
