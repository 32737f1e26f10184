package simulation

import (
	"slices"
	"time"

	"twindisk/internal/divergence"
	"twindisk/internal/membership"
	"twindisk/test/simulation/world"
)

// This file has the faults that change or hide the data of an image.

func (r *checkedRun) flipBit(id membership.Node, b *blockState) {
	r.oracle.recordDamage(id, func() { r.Hosts[id].Disk.DamageBlock(r.oracle.getPath(id, b.volume), b.index) }, divergence.ChecksumMismatch)
}

func (r *checkedRun) markUnreadable(id membership.Node, b *blockState) {
	r.oracle.recordDamage(id, func() { r.Hosts[id].Disk.MarkUnreadable(r.oracle.getPath(id, b.volume), b.index) })
}

// redirectWrites makes the disk of id acknowledge its next blockCount writes to tracked blocks without executing
// them. With isMisdirected, their data replaces other blocks.
func (r *checkedRun) redirectWrites(id membership.Node, blockCount int, isMisdirected bool) {
	o, disk := r.oracle, r.Hosts[id].Disk
	disk.RedirectWrite = func(path string, index int64) int64 {
		volume := o.getVolume(id, path)
		position := slices.IndexFunc(o.blocks[volume], func(b *blockState) bool { return b.index == index })
		if position < 0 {
			return index
		}
		if blockCount--; blockCount == 0 {
			disk.RedirectWrite = nil
		}
		planned, targetIndex := redirection{source: o.blocks[volume][position]}, int64(world.DroppedWrite)
		// A cold target is outside the write, whose other blocks would replace the damage.
		if target := o.getBlock(volume, drawElement(r.simulation, r.coldBlocks)); isMisdirected && target != planned.source {
			planned.target, planned.targetContent, targetIndex = target, o.getCopy(id, target), target.index
		}
		r.Tracef("%s: the write to block %d of %s goes to block %d", id, index, path, targetIndex)
		o.replicas[id].redirections = append(o.replicas[id].redirections, planned)
		return targetIndex
	}
}

// failReads makes reads of the files that end with pathSuffix fail for duration.
func (r *checkedRun) failReads(id membership.Node, pathSuffix string, rate float64, duration time.Duration) {
	faults := &r.Hosts[id].Disk.Faults
	r.Tracef("%s: reads of *%s fail at the rate %v for %v", id, pathSuffix, rate, duration)
	faults.PathSuffix, faults.ReadErrorRate = pathSuffix, rate
	r.After(duration, func() { faults.ReadErrorRate = 0 })
}

// restoreImage returns one image of the stopped node id to the state of b, and leaves the metadata as it is.
func (r *checkedRun) restoreImage(id membership.Node, volume string, b backup) {
	r.replaceImage(id, volume, b.time, func(disk *world.Disk, path string) { disk.RestoreFile(b.snapshot, path) })
}

// replaceImage runs replace, which leaves an image without the writes since backupTime.
func (r *checkedRun) replaceImage(id membership.Node, volume string, backupTime time.Duration, replace func(disk *world.Disk, path string)) {
	disk, path := r.Hosts[id].Disk, getImagePath(volume)
	r.oracle.recordDamage(id, func() { replace(disk, path) }, divergence.OldDisk, divergence.ChecksumMismatch)
	r.oracle.noteRollback(id, volume, backupTime)
}

// exchangeImages makes the path of each volume on the stopped node id lead to the other's image.
func (r *checkedRun) exchangeImages(id membership.Node) {
	r.Hosts[id].Disk.ExchangeFiles(getImagePath(volumeNames[0]), getImagePath(volumeNames[1]))
	r.oracle.replicas[id].hasExchangedImages = !r.oracle.replicas[id].hasExchangedImages
}
