package simulation

import (
	"bytes"
	"cmp"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// This file follows the faults of whole nodes: their processes, their power and their metadata.

const (
	metadataDirectory = "/metadata/"
	logPath           = metadataDirectory + "log"
	mirrorSuffix      = ".mirror"
)

// nodeState is the ground truth about the faults of one node.
type nodeState struct {
	// impededAt is the latest time at which its process or disk may not have worked.
	impededAt, powerLostAt              time.Duration
	metadataReadFailedAt, writeFailedAt time.Duration
	// logFailedAt is writeFailedAt for the log alone.
	logFailedAt time.Duration
	// runningAt is the latest time at which it was seen neither paused nor with a hung disk.
	runningAt time.Duration
	// hasLostStore means that its data directory was emptied or restored since the pair was last in sync.
	hasLostStore bool
	// rolledBackTo is the time of the backup from which it has metadata since then, or 0.
	rolledBackTo time.Duration
	// discardedPeriods holds the start and the end of each period that a loss of its store has undone.
	discardedPeriods [][2]time.Duration
	// damagedFiles holds the metadata files that may be damaged. A value is true if the node need not have read the damage.
	damagedFiles map[string]bool
	// lostFiles holds those of them whose content no other file has.
	lostFiles   []string
	filesLostAt time.Duration
	// replacedImages lists the volumes whose images were restored, zeroed or removed, and removedImages the last kind.
	replacedImages, removedImages []string
	failedReads                   []volumeRange
	// hasLostImage means that it has lost the end of an image since the pair was last in sync.
	hasLostImage                    bool
	hadDiskError, mayHaveShortImage bool
	// misdirectedTo holds the blocks that the current write hits instead of its own.
	misdirectedTo []*blockState
}

// volumeRange is in bytes.
type volumeRange struct {
	volume         string
	offset, length int64
}

func (r volumeRange) contains(volume string, offset int64) bool {
	return r.volume == volume && r.offset <= offset && offset < r.offset+r.length
}

// hasLostMetadata concerns any volume.
func (n *nodeState) hasLostMetadata() bool { return n.hasLostStore || len(n.lostFiles) > 0 }

// hasLostMetadataOf is hasLostMetadata, unless the loss is limited to the files of other volumes.
func (o *oracle) hasLostMetadataOf(id block.NodeID, volume string) bool {
	return o.nodes[id].hasLostStore || slices.ContainsFunc(o.nodes[id].lostFiles, func(path string) bool {
		prefix, _, _ := strings.Cut(path, ".")
		if !strings.HasPrefix(path, metadataDirectory+"volumes/") || prefix == o.statePaths[volume] {
			return true
		}
		return o.statePaths[volume] == "" && !slices.Contains(slices.Collect(maps.Values(o.statePaths)), prefix)
	})
}

func isChecksumFile(path string) bool { return strings.Contains(path, ".checksums") }

// noteError follows op, which has failed on the file at path on id.
func (o *oracle) noteError(id block.NodeID, path string, op *store.Op) {
	n, volume, length := &o.nodes[id], o.g.getVolume(id, path), int64(len(op.Data))
	n.hadDiskError, n.impededAt = true, max(n.impededAt, o.g.Now())
	switch isMetadata := strings.HasPrefix(path, metadataDirectory); {
	case op.Kind == store.Read && isMetadata:
		n.metadataReadFailedAt = o.g.Now()
		for _, b := range o.allBlocks { // Without its log, the node's image may lack a write, or a part of one.
			if path == logPath && (o.g.getPayload(id, b.volume, b.index) != nil || b.copies[id].isTorn) {
				b.allowCause(divergence.ChecksumMismatch, id)
			}
		}
		o.noteFault()
	case op.Kind == store.Read:
		name := cmp.Or(volume, strings.TrimSuffix(filepath.Base(path), ".img"))
		n.failedReads = append(n.failedReads, volumeRange{name, op.Offset, length})
		for _, b := range o.listBlocks(volume, op.Offset, length) {
			b.copies[id].readFailedAt = o.g.Now()
		}
	case strings.HasPrefix(path, logPath):
		n.writeFailedAt, n.logFailedAt = o.g.Now(), o.g.Now()
	default:
		n.writeFailedAt = o.g.Now()
	}
}

// observeHosts must precede the end of each fault of a process or a disk.
func (o *oracle) observeHosts() {
	if o == nil {
		return
	}
	for _, host := range o.g.Hosts {
		n, faults, process := &o.nodes[host.Node], host.Disk.Faults, host.Process()
		if host.Disk.IsHung() || faults != (world.DiskFaults{}) || process == nil || process.IsPaused() {
			n.impededAt = max(n.impededAt, o.g.Now()+faults.ExtraDelay.Max)
		}
		switch {
		case process == nil || !process.IsPaused() && !host.Disk.IsHung():
			n.runningAt = o.g.Now()
		case n.writeFailedAt > max(0, n.runningAt-logRetryTime):
			n.writeFailedAt = o.g.Now() // Its retry of the log cannot end.
		}
	}
}

func (o *oracle) isHealthySince(id block.NodeID, startedAt time.Duration) bool {
	o.observeHosts()
	return o.nodes[id].impededAt < startedAt
}

func (o *oracle) noteProcessEnd(id block.NodeID) {
	// A later fault may destroy the file of a report that no repair has followed yet.
	if n := o.g.nodes[id]; n.isStarted {
		o.g.reports = append(o.g.reports, n.pair.ListDivergences()...)
	}
	o.noteFault()
}

func (o *oracle) notePowerLoss(id block.NodeID) {
	o.nodes[id].powerLostAt = o.g.Now()
	o.noteFault()
}

// noteInSync follows a status of in-sync from both nodes, which have then repaired the damage that they have read.
func (o *oracle) noteInSync() {
	isChecked := o.g.isChecked()
	if isChecked {
		o.requireCheckedImages()
	}
	for index := range o.nodes {
		n := &o.nodes[index]
		for _, b := range o.allBlocks {
			state := &b.copies[index]
			hasLoss := state.mayLackChecksum || o.hasLostMetadataOf(block.NodeID(index), b.volume)
			state.mayLackChecksum = hasLoss && b.lostAt != 0 && !isChecked
		}
		maps.DeleteFunc(n.damagedFiles, func(_ string, isLatent bool) bool { return !isLatent })
		n.lostFiles = slices.DeleteFunc(n.lostFiles, func(path string) bool { return !n.damagedFiles[path] })
		if n.hasLostStore && !isChecked {
			o.noteUnrecordedWrites(block.NodeID(index))
		}
		n.hasLostStore, n.hasLostImage = false, false
		if len(n.lostFiles) == 0 {
			n.rolledBackTo = 0
		}
	}
	// A second exceeds the time in which a node notices that its link has failed.
	since := o.g.Now() - time.Second
	if !o.isHealthySince(nodeA, since) || !o.isHealthySince(nodeB, since) || o.g.swappedAt >= since {
		return
	}
	for _, b := range o.allBlocks {
		if !b.mayBeBad {
			b.closeWrites(func(w *write) bool { return w.isAcknowledged && w.endedAt < since })
		}
	}
}

// noteUnrecordedWrites counts an unanswered write as damage if only the image of id has it, and a restore of its
// metadata has removed the record. No log names that block, so only the image check can find it.
func (o *oracle) noteUnrecordedWrites(id block.NodeID) {
	n := &o.nodes[id]
	isUnrecorded := func(w *write) bool { return !w.isAcknowledged && w.startedAt < n.powerLostAt }
	for _, b := range o.allBlocks {
		own, peer := &b.copies[id], &b.copies[id.Peer()]
		isUnexplained := own.damage == nil && peer.damage == nil && !bytes.Equal(own.content, peer.content)
		isRewritten := slices.ContainsFunc(b.writes, func(w *write) bool {
			return w.startedAt >= n.powerLostAt && (w.isAcknowledged || w.getEndTime() >= o.g.Now())
		})
		if n.rolledBackTo > 0 && isUnexplained && !isRewritten && slices.ContainsFunc(b.open, isUnrecorded) {
			o.addDamage(id, b).isExcused = true
		}
	}
}

// requireCheckedImages is rule 7. Once no image is unchecked, none lacks a write because it was replaced.
func (o *oracle) requireCheckedImages() {
	for _, b := range o.allBlocks {
		for _, id := range bothNodes {
			state := &b.copies[id]
			isOld := state.isDamaged() && state.damage.isReplacement && b.lostAt == 0 && !o.isValid(b, state.content) &&
				!o.isValid(b, o.getReplayedCopy(id, b))
			mayAwaitRepair := b.mayBeBad || o.nodes[nodeA].hadDiskError || o.nodes[nodeB].hadDiskError
			require(!isOld || mayAwaitRepair && isReported(o.g.listReports(), b),
				"the pair is in sync and checked, but node %s lacks block %d of %s", id, b.index, b.volume)
		}
	}
}

func getTwinPath(path string) string {
	if original, isMirror := strings.CutSuffix(path, mirrorSuffix); isMirror {
		return original
	}
	return path + mirrorSuffix
}

// wouldLoseFile reports whether damage to paths on id leaves a file without an intact twin. In sync, the log's twin is
// the peer's log.
func (o *oracle) wouldLoseFile(id block.NodeID, paths ...string) bool {
	return slices.ContainsFunc(paths, func(path string) bool {
		_, isTwinDamaged := o.nodes[id].damagedFiles[getTwinPath(path)]
		isUnmirrored := path == logPath && (!o.g.isExcluded(id.Peer()) || o.g.lastSoleWriteAt < o.g.excludedAt)
		return isTwinDamaged || isUnmirrored || slices.Contains(paths, getTwinPath(path))
	})
}

// noteMetadataDamage follows damage to paths on node id. backupTime is that of their content, or 0.
func (o *oracle) noteMetadataDamage(id block.NodeID, backupTime time.Duration, paths ...string) {
	n := &o.nodes[id]
	// A file from such a period may have a higher generation than its twin, which exposes the node as rolled back.
	isDiscarded := func(period [2]time.Duration) bool { return period[0] < backupTime && backupTime <= period[1] }
	if o.wouldLoseFile(id, paths...) || slices.ContainsFunc(n.discardedPeriods, isDiscarded) {
		n.filesLostAt = o.g.Now()
		n.lostFiles, n.rolledBackTo = append(n.lostFiles, paths...), cmp.Or(n.rolledBackTo, backupTime)
		for _, b := range o.allBlocks {
			o.forgetRecords(id, b, strings.HasPrefix(paths[0], logPath)) // The log may have lost its last close entries.
		}
	}
	if n.damagedFiles == nil {
		n.damagedFiles = map[string]bool{}
	}
	for _, path := range paths {
		// A node reads its checksums on demand, and its other files when it starts.
		n.damagedFiles[path] = n.damagedFiles[path] || o.g.isRunning(id) || isChecksumFile(path)
	}
	o.noteFault()
}

// noteStoreLoss records that all metadata of id is that of saved, or gone if that is the zero value.
func (o *oracle) noteStoreLoss(id block.NodeID, saved backup) {
	n := &o.nodes[id]
	n.hasLostStore, n.rolledBackTo, n.filesLostAt = true, saved.time, o.g.Now()
	n.discardedPeriods = append(n.discardedPeriods, [2]time.Duration{saved.time, o.g.Now()})
	for _, b := range o.allBlocks {
		o.forgetRecords(id, b, slices.Contains(saved.openBlocks, b))
	}
}

func (o *oracle) forgetRecords(id block.NodeID, b *blockState, isReopened bool) {
	state := &b.copies[id]
	if !o.hasLostMetadataOf(id, b.volume) {
		return
	}
	o.nodes[id].mayHaveShortImage, state.isReopened = true, isReopened && len(b.writes) > 0
	if len(b.writes) > 0 {
		b.allowCause(divergence.ChecksumMismatch, nodeA, nodeB) // No dirty set explains a difference any more.
	}
	if state.damage != nil {
		state.damage.isExcused = true // The node may come back as a new one.
	}
}

// checkListedMetadata is rule 8. If no listed node has kept its metadata, the pair may need an operator.
func (o *oracle) checkListedMetadata() {
	if !o.hasListedNode(func(id block.NodeID) bool { return !o.nodes[id].hasLostMetadata() && !o.nodes[id].hasLostImage }) {
		o.mayNeedOperator = true
	}
	for _, volume := range append(o.listVolumes(), "") {
		isProven := o.hasListedNode(func(id block.NodeID) bool { return !o.hasLostMetadataOf(id, volume) && !o.isTruncated(id, volume) })
		o.unprovenVolumes[volume] = o.unprovenVolumes[volume] || !isProven
	}
	if o.hasListedNode(func(id block.NodeID) bool { return !o.nodes[id].hasLostMetadata() }) {
		return
	}
	for _, n := range o.nodes {
		// The run directory exposes every restore without a reboot.
		if n.rolledBackTo > 0 && n.powerLostAt > n.rolledBackTo {
			o.giveUpWritesAfter(n.rolledBackTo)
		}
	}
}

// giveUpWritesAfter is rule 9. Only the witness can expose this restore, and it knows the flushes of a sole node.
func (o *oracle) giveUpWritesAfter(backupTime time.Duration) {
	keepsFlushedWrites := o.g.record.Degraded && o.witnessLostDataAt < backupTime
	o.g.mayRepeatTerms = o.g.mayRepeatTerms || o.witnessLostDataAt >= backupTime
	o.g.mayLoseCatalogChanges = true
	for _, b := range o.allBlocks {
		for _, w := range b.writes {
			if w.getEndTime() >= backupTime && (!w.isFlushed || !keepsFlushedWrites) {
				w.isSaved, b.served = false, nil
			}
		}
		if o.isOpen(b) {
			b.served = nil
		}
	}
}

// allowAgain lets b hold its part of each of writes from now on, beside its present content.
func (o *oracle) allowAgain(b *blockState, writes []*write) {
	for _, w := range writes {
		offset, end := max(w.offset, b.index*block.Size), min(w.offset+w.length, (b.index+1)*block.Size)
		o.g.histories[b.volume].add(&write{stamp: w.stamp, offset: offset, length: end - offset, startedAt: o.g.Now(), endedAt: o.g.Now()})
	}
}

// noteForcedPromotion is rule 10. It selects the history of id, whose peer is no source from now on.
func (o *oracle) noteForcedPromotion(id block.NodeID) {
	o.hasForcedPromotion = true
	if n := &o.nodes[id]; n.hasLostMetadata() && !n.hasLostStore {
		o.noteStoreLoss(id, backup{time: n.rolledBackTo}) // A rollback concerns the whole node.
	}
	for _, b := range o.allBlocks {
		state := &b.copies[id]
		switch {
		case !o.hasStorageFault(id, b):
			o.g.histories[b.volume].addContent(b.index, o.getReplayedCopy(id, b), o.g.Now()).isSaved = true
			if o.nodes[id].logFailedAt > 0 { // A batch whose write has failed may be durable.
				o.allowAgain(b, slices.Concat(b.open, state.openAtExclusion))
			}
		case state.isStale || o.hasLostMetadataOf(id, b.volume):
			for _, w := range b.writes {
				w.isSaved = false
			}
		}
		if state.isStale || o.hasLostMetadataOf(id, b.volume) || len(b.open) > 0 {
			b.served, b.open = nil, slices.Clone(b.writes) // The oracle does not know which of them id has open.
		}
		if state.isTorn || state.isStale { // A stale copy may have an open record that its peer has long replaced.
			b.allowCause(divergence.Unverified, nodeA, nodeB)
		}
		state.isStale, b.copies[id.Peer()].isStale = false, true
	}
}
