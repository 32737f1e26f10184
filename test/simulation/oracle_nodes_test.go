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
	groupLogPath      = metadataDirectory + "group-log"
	mirrorSuffix      = ".mirror"
)

// nodeState is the ground truth about the faults of one node.
type nodeState struct {
	// impededAt is the latest time at which its process or disk may not have worked.
	impededAt                         time.Duration
	powerLostAt, metadataReadFailedAt time.Duration
	// peerSyncs holds the writes whose sync on the peer it has durably learned of.
	peerSyncs []peerSync
	// hasLostTail means that it has lost power since the pair was last in sync.
	hasLostTail bool
	// wasWiped and hasLostImage mean that it has lost its data directory, or the end of an image, since then.
	wasWiped, hasLostImage bool
	// hasLostMetadata means that its metadata is that of rolledBackTo, or gone for 0.
	hasLostMetadata, hasEverLostMetadata bool
	rolledBackTo                         time.Duration
	// isRestoredAsSole means that the witness listed it alone at rolledBackTo.
	isRestoredAsSole bool
	// restoredPayloads is what its log may have held then.
	restoredPayloads payloadWrites
	// publishedAt holds when each new state of it was sent that the witness has stored since it last lost data.
	publishedAt []time.Duration
	// lastExcludedAt starts the latest exclusion from which the witness has readmitted it since then, or is 0.
	lastExcludedAt time.Duration
	// lastExclusion is the latest one by which it became the only listed node.
	lastExclusion exclusion
	// lastTerm is the term that its latest process has stored, once that has ended.
	lastTerm uint64
	// metadataWriteFailedAt is the latest time at which a write or sync of its metadata failed.
	metadataWriteFailedAt time.Duration
	// damagedFiles holds the metadata files that may be damaged. A value is true if the node need not have read the damage.
	damagedFiles map[string]bool
	// replacedImages lists the volumes whose images were restored, zeroed or removed.
	replacedImages                  []string
	failedReads                     []volumeRange
	hadDiskError, mayHaveShortImage bool
	checksums                       checksumFaults
	// misdirectedTo holds the blocks that the current write hits instead of its own.
	misdirectedTo []*blockState
}

// peerSync is a node's knowledge, from learnedAt, that its peer has synced the write that started at startedAt.
type peerSync struct{ startedAt, learnedAt time.Duration }

// exclusion is a record that lists one node. No backup from before inSyncAt knows that the node has proposed it.
type exclusion struct {
	term     uint64
	inSyncAt time.Duration
}

// volumeRange is in bytes.
type volumeRange struct {
	volume         string
	offset, length int64
}

func (r volumeRange) contains(volume string, offset int64) bool {
	return r.volume == volume && r.offset <= offset && offset < r.offset+r.length
}

func isLog(path string) bool { return strings.HasSuffix(path, ".log") || path == groupLogPath }

func (n *nodeState) hasDamagedLog() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(n.damagedFiles)), isLog)
}

func (n *nodeState) hasOwnFiles(volume string) bool {
	return !n.hasLostMetadata && !n.hasDamagedLog() && !slices.Contains(n.replacedImages, volume)
}

// hasLostMetadataOf is hasLostMetadata, unless the loss is limited to the files of other volumes.
func (o *oracle) hasLostMetadataOf(id block.NodeID, volume string) bool {
	n := &o.nodes[id]
	return n.hasLostStore() || n.hasLostMetadata && slices.ContainsFunc(slices.Collect(maps.Keys(n.damagedFiles)), func(path string) bool {
		return n.wouldLoseFile(path) && !o.isFileOfOtherVolume(path, volume)
	})
}

// hasLostStore reports a loss of metadata that concerns all volumes.
func (n *nodeState) hasLostStore() bool {
	return n.hasLostMetadata && (n.rolledBackTo > 0 || n.wasWiped || !n.wouldLoseFile(slices.Collect(maps.Keys(n.damagedFiles))...))
}

// noteError follows op, which has failed on the file at path on id.
func (o *oracle) noteError(id block.NodeID, path string, op *store.Op) {
	n, volume, length := &o.nodes[id], o.g.getVolume(id, path), int64(len(op.Data))
	n.hadDiskError, n.impededAt = true, max(n.impededAt, o.g.Now())
	if op.Kind != store.Read {
		o.noteFailedWriteBack(id, volume)
	}
	switch {
	case op.Kind == store.Read:
		name := cmp.Or(volume, strings.TrimSuffix(filepath.Base(path), ".img"))
		n.failedReads = append(n.failedReads, volumeRange{name, op.Offset, length})
		if strings.HasPrefix(path, metadataDirectory) {
			n.metadataReadFailedAt = o.g.Now()
		}
		for _, b := range o.listBlocks(volume, op.Offset, length) {
			b.copies[id].readFailedAt = o.g.Now()
		}
	case strings.HasPrefix(path, metadataDirectory):
		n.metadataWriteFailedAt = o.g.Now()
	case volume != "" && (op.Kind == store.Sync || op.IsDurable):
		o.noteCacheLoss(id, o.blocks[volume], func(b *blockState, _ *writeState) { b.allowCause(divergence.ChecksumMismatch, id) })
	}
}

// observeHosts must precede the end of each fault of a process or a disk.
func (o *oracle) observeHosts() {
	if o == nil {
		return
	}
	for _, host := range o.g.Hosts {
		if faults := host.Disk.Faults; host.Disk.IsHung() || faults != (world.DiskFaults{}) || host.Process() == nil || host.Process().IsPaused() {
			o.nodes[host.Node].impededAt = max(o.nodes[host.Node].impededAt, o.g.Now()+faults.ExtraDelay.Max)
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
		o.nodes[id].lastTerm = n.pair.GetStatus().Term
	}
	if o.g.nodes[id].hasStoppedCleanly && o.g.isExcluded(id.Peer()) && !o.nodes[id].hadDiskError && !o.mayNeedOperator {
		for b := range o.iterateBlocks() {
			o.g.requireOnDisk("the image of a stopped node", id, b.volume, b.index*block.Size, block.Size, true, func(w *write) bool { return w.isDegraded })
		}
	}
	for _, path := range o.g.Hosts[id].Disk.AbortedSyncPaths {
		for _, b := range o.blocks[o.g.getVolume(id, path)] {
			for _, w := range b.copies[id].open {
				w.states[id].hasUnconfirmedSync = true
			}
		}
	}
	// The node may find damage to its metadata only at its next start.
	if o.nodes[id].hasLostMetadata {
		o.noteMetadataLoss(id, o.nodes[id].rolledBackTo)
	}
	o.noteFault()
}

func (o *oracle) notePowerLoss(id block.NodeID) {
	o.nodes[id].powerLostAt, o.nodes[id].hasLostTail = o.g.Now(), true
	o.nodes[id].forgetPeerSyncs()
	o.hadOutage = o.hadOutage || o.nodes[id.Peer()].hasLostTail && !o.g.record.Degraded
	o.noteInterruptedChecksumWrites(id, o.nodes[id].checksums.unsyncedPaths...)
	o.noteTailLoss(id)
}

// noteTailLoss follows a power loss of id, or later damage to its log. Only flushes mirror the log of an in-sync node.
func (o *oracle) noteTailLoss(id block.NodeID) {
	if _, isDamaged := o.nodes[id].damagedFiles[groupLogPath]; isDamaged {
		// The entry that has settled a block's last write may be gone.
		for b := range o.iterateBlocks() {
			if count := len(b.writes); count > 0 && len(b.copies[id].open) == 0 && !b.writes[count-1].isDegraded {
				b.copies[id].open = []*write{b.writes[count-1]}
			}
		}
	}
	wasMissing := map[*writeState]bool{}
	for b := range o.iterateBlocks() {
		for _, w := range b.copies[id].open {
			wasMissing[&w.states[id]] = w.states[id].mayBeMissing && w.states[id].recordedAt == 0
		}
	}
	o.noteCacheLoss(id, slices.Collect(o.iterateBlocks()), func(b *blockState, state *writeState) {
		if state.recordedAt == 0 || o.nodes[id].hasDamagedLog() {
			state.mayBeUnlisted = true
		}
		// A record precedes each write to the image, but not the copy of a missed write.
		if o.nodes[id].hasDamagedLog() || wasMissing[state] {
			b.allowCause(divergence.ChecksumMismatch, id)
		}
	})
}

// noteCacheLoss follows the loss of the unsynced data of blocks on id. It calls mark for each of their open writes.
func (o *oracle) noteCacheLoss(id block.NodeID, blocks []*blockState, mark func(*blockState, *writeState)) {
	o.g.noteLostCache(id)
	for _, b := range blocks {
		b.served = nil
		for _, w := range b.copies[id].open {
			w.states[id].mayBeMissing, w.states[id].mayBeTorn, w.states[id].knowsPeerSync = true, true, false
			mark(b, &w.states[id])
		}
	}
	o.noteFault()
}

// noteInSync follows a status of in-sync from both nodes, which have then repaired the damage that they have read.
func (o *oracle) noteInSync() {
	o.inSyncAt = o.g.Now()
	o.noteReleasedPayloads()
	if o.g.isChecked() {
		o.requireCheckedImages()
		o.hadOutage = false
	}
	for index := range o.nodes {
		n := &o.nodes[index]
		maps.DeleteFunc(n.damagedFiles, func(_ string, isLatent bool) bool { return !isLatent })
		n.hasLostTail, n.wasWiped, n.hasLostImage = false, false, false
		n.hasLostMetadata = n.wouldLoseFile(slices.Collect(maps.Keys(n.damagedFiles))...)
	}
}

// requireCheckedImages is rule 7. Once no image is unchecked, none lacks a write because it was replaced.
func (o *oracle) requireCheckedImages() {
	for b := range o.iterateBlocks() {
		for _, id := range bothNodes {
			state := &b.copies[id]
			isOld := state.isDamaged() && state.damage.isReplacement && b.lostAt == 0 && !o.isValid(b, state.content)
			require(!isOld || (o.nodes[nodeA].hadDiskError || o.nodes[nodeB].hadDiskError) && isReported(o.g.reports, b),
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

// wouldLoseFile reports whether, with damage to paths, both twins of a file are damaged.
func (n *nodeState) wouldLoseFile(paths ...string) bool {
	return slices.ContainsFunc(paths, func(path string) bool {
		_, isTwinDamaged := n.damagedFiles[getTwinPath(path)]
		return isTwinDamaged || slices.Contains(paths, getTwinPath(path))
	})
}

// noteMetadataDamage follows damage to paths on node id. Damage to one twin of a file excuses nothing.
func (o *oracle) noteMetadataDamage(id block.NodeID, paths ...string) {
	n := &o.nodes[id]
	if n.wouldLoseFile(paths...) {
		backupTime, wasRestored := n.rolledBackTo, n.hasLostMetadata
		o.noteMetadataLoss(id, 0)
		if wasRestored {
			n.rolledBackTo = backupTime // The other files are still those of the backup.
		}
	}
	if n.damagedFiles == nil {
		n.damagedFiles = map[string]bool{}
	}
	for _, path := range paths {
		// A node reads its checksums on demand, and its other files when it starts.
		n.damagedFiles[path] = n.damagedFiles[path] || o.g.isRunning(id) || isChecksumFile(path)
	}
	o.checkChecksumLoss(id)
	if n.hasLostTail {
		o.noteTailLoss(id)
	}
	o.noteFault()
}

// noteMetadataLoss records that the metadata of id is that of backupTime, or gone for 0. Later writes are open again.
func (o *oracle) noteMetadataLoss(id block.NodeID, backupTime time.Duration) {
	n := &o.nodes[id]
	n.hasLostMetadata, n.hasEverLostMetadata, n.rolledBackTo, n.mayHaveShortImage = true, true, backupTime, true
	n.forgetPeerSyncs()
	o.g.noteLostCache(id)
	for b := range o.iterateBlocks() {
		state := &b.copies[id]
		state.open, b.served = nil, nil
		for _, w := range b.writes {
			if settledAt := w.states[id].settledAt; settledAt != 0 && settledAt <= backupTime {
				state.open = slices.DeleteFunc(state.open, func(other *write) bool { return other.getEndTime() < w.startedAt })
			} else {
				state.open = append(state.open, w)
			}
		}
		for _, w := range state.open {
			previous := w.states[id]
			w.states[id] = writeState{mayBeMissing: true, mayBeUnlisted: true, mayBeTorn: previous.mayBeTorn, onceSettledAt: max(previous.onceSettledAt, previous.settledAt)}
			w.states[id].isForgotten = previous.isForgotten || previous.settledAt != 0
			b.allowCause(divergence.ChecksumMismatch, id)
		}
		if state.damage == nil && o.g.isExcluded(id.Peer()) && !o.isValid(b, state.content) {
			o.addDamage(id, b) // Inherent limit 1: only the log has held the payload of a write.
		}
		if state.damage != nil {
			state.damage.isExcused = true // The node may come back as a new one.
		}
	}
}

// checkListedMetadata is rule 8. If no listed node has kept its metadata, the pair may need an operator. If they have
// also rebooted, and the witness has no later state, inherent limit 4 lets the restore pass for a power loss.
func (o *oracle) checkListedMetadata() {
	listed := slices.DeleteFunc(slices.Clone(bothNodes), o.g.isExcluded)
	for _, id := range listed {
		// A damaged log may lack a flush that the peer's run directory still knows.
		n, isOnlySource := &o.nodes[id], o.nodes[id.Peer()].hasLostMetadata && !o.g.record.Degraded
		o.mayNeedOperator = o.mayNeedOperator || n.hasLostImage && (o.g.record.Degraded || isOnlySource) || n.hasLostTail && n.hasDamagedLog() && isOnlySource
		// A peer that has lost power too may not know that a flush has ended.
		if o.nodes[id].hasLostMetadata && o.nodes[id.Peer()].hasLostTail && o.leavesNoLaterState(id) {
			for b := range o.iterateBlocks() {
				o.undoFlushes(b, o.nodes[id].rolledBackTo)
			}
		}
	}
	if slices.ContainsFunc(listed, func(id block.NodeID) bool { return !o.nodes[id].hasLostMetadata }) {
		return
	}
	o.mayNeedOperator = true
	for b := range o.iterateBlocks() {
		for _, id := range listed {
			for _, w := range b.copies[id].open {
				// The run directory may list a write that was never known to be durable.
				w.states[id].mayBeTorn = w.states[id].mayBeTorn || !w.states[id].isForgotten
			}
		}
	}
	// An excluded node can confirm the record of a backup that lists it alone, and is then listed.
	if id := o.g.record.Primary.Peer(); o.g.isExcluded(id) && o.nodes[id].hasLostMetadata && o.nodes[id].isRestoredAsSole && o.leavesNoLaterState(id) {
		o.g.mayRepeatTerms = true
	}
	unnoticed := slices.DeleteFunc(slices.Clone(listed), func(id block.NodeID) bool { return !o.leavesNoLaterState(id) })
	if len(unnoticed) == 0 {
		return
	}
	o.g.mayRepeatTerms, o.hadOutage = true, o.hadOutage || o.nodes[nodeA].hasLostTail && o.nodes[nodeB].hasLostTail || len(listed) == 2
	for b := range o.iterateBlocks() {
		for _, id := range unnoticed {
			o.undoFlushes(b, o.nodes[id].rolledBackTo)
			o.giveUpOpenWrites(id, b, o.nodes[id].rolledBackTo)
		}
		// The restore may undo the exclusion, and so the acknowledgement of a write that the peer has recorded and not finished.
		excluded := o.g.record.Primary.Peer()
		for _, w := range b.copies[excluded].open {
			wasInFlight := o.g.record.Degraded && w.startedAt <= o.g.excludedAt && o.g.excludedAt <= w.getEndTime()
			w.states[excluded].mayBeTorn = w.states[excluded].mayBeTorn || wasInFlight
		}
	}
}

// forgetPeerSyncs removes what neither the node's run directory nor its metadata still holds.
func (n *nodeState) forgetPeerSyncs() {
	n.peerSyncs = slices.DeleteFunc(n.peerSyncs, func(known peerSync) bool {
		return n.hasLostMetadata && n.rolledBackTo < known.learnedAt && known.learnedAt <= n.powerLostAt
	})
}

// leavesNoLaterState reports that id has a backup, and that neither run directory, the peer's metadata nor the witness knows of a later state of it.
func (o *oracle) leavesNoLaterState(id block.NodeID) bool {
	n := &o.nodes[id]
	// One state may have been in flight during the backup, and the next one may have been stored before it.
	isPublished := len(n.publishedAt) >= 3 && slices.Min(n.publishedAt[len(n.publishedAt)-3:]) > n.rolledBackTo
	isKnownToPeer := slices.ContainsFunc(o.nodes[id.Peer()].peerSyncs, func(known peerSync) bool { return known.startedAt > n.rolledBackTo })
	return n.rolledBackTo > 0 && n.powerLostAt > n.rolledBackTo && !isKnownToPeer && !o.knowsLaterExclusion(id.Peer()) && n.lastExcludedAt <= n.rolledBackTo && !isPublished
}

// knowsLaterExclusion reports that id has stored the record of its exclusion by a peer whose restored metadata precedes that proposal.
func (o *oracle) knowsLaterExclusion(id block.NodeID) bool {
	peer, term := &o.nodes[id.Peer()], o.nodes[id].lastTerm
	if o.g.isRunning(id) {
		term = o.g.getStatus(id).Term
	}
	isLater := peer.lastExclusion.inSyncAt >= peer.rolledBackTo && !peer.isRestoredAsSole
	return isLater && o.g.isExcluded(id) && term >= peer.lastExclusion.term && !o.nodes[id].hasLostMetadata
}

// undoFlushes follows an unnoticed restore to backupTime. The writes of b that have become durable only later are unflushed again.
func (o *oracle) undoFlushes(b *blockState, backupTime time.Duration) {
	for _, w := range b.writes {
		if w.isFlushed && max(w.endedAt, w.flushedAt) > backupTime {
			w.isFlushed, w.flushedAt = false, 0
			o.g.unflushed[b.volume] = append(o.g.unflushed[b.volume], w)
		}
	}
}

// giveUpOpenWrites lets the pair continue from the state of id, as after a power loss of that node. The writes that had settled there by backupTime stay.
func (o *oracle) giveUpOpenWrites(id block.NodeID, b *blockState, backupTime time.Duration) {
	for _, w := range b.copies[id].open {
		isInBackup := w.states[id].onceSettledAt > 0 && w.states[id].onceSettledAt <= backupTime
		if !isInBackup && (w.states[id].mayBeMissing || b.copies[id].isDamaged()) {
			w.isSaved, w.states[id].mayBeTorn, w.states[id.Peer()].mayBeMissing = false, true, true
			w.states[id].mayBeUnlisted, w.states[id.Peer()].mayBeUnlisted = true, true
			if !slices.Contains(b.copies[id.Peer()].open, w) {
				b.copies[id.Peer()].open = append(b.copies[id.Peer()].open, w)
			}
			b.allowCause(divergence.ChecksumMismatch, nodeA, nodeB)
		}
	}
}

// noteForcedPromotion gives up the writes that the promoted node id does not hold. All others must stay correct.
func (o *oracle) noteForcedPromotion(id block.NodeID) {
	o.hasForcedPromotion = true
	o.recordPromotion(id)
	for b := range o.iterateBlocks() {
		b.served = nil
		if b.copies[id].damage != nil {
			b.markLost(o.g.Now()) // The peer is no source.
		}
		// Without the write's record, an older copy of the peer matches the required checksum, and so is good.
		mayBeOverwritten := !bytes.Equal(b.copies[id.Peer()].content, b.newest) && b.hasOpenWrite(id, func(_ *write, state writeState) bool { return state.mayBeUnlisted })
		if o.holdsNewest(id, b) && !mayBeOverwritten && !b.mayReplayOverPeerWrite(id) && b.hasOpenWrite(id, mayBeMissing) && !o.nodes[id].hasLostMetadata {
			b.markLost(o.g.Now()) // Its log may not list that version.
			b.allowCause(divergence.Unverified, nodeA, nodeB)
			continue
		}
		o.giveUpOpenWrites(id, b, 0)
		if content := b.copies[id].content; o.nodes[id].hasLostMetadata && (b.copies[id].damage != nil || b.lostAt != 0) {
			// The node may know no checksum, and cannot tell damage from a write that it has forgotten.
			o.acceptDamage(b, &damage{content: content})
			b.markLost(o.g.Now())
		}
	}
	o.noteFault()
}
