package simulation

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
	"twindisk/internal/store"
)

const (
	metadataDirectory = "/metadata/"
	mirrorSuffix      = ".mirror"
	// rollbackWindow bounds the age of the position that a node which serves alone has last given the witness.
	rollbackWindow = 15 * time.Second
	// resultCommitTime bounds how long the log of a healthy node that serves alone lacks the result of a sync.
	resultCommitTime = 100 * time.Millisecond
)

// replicaState is the ground truth about the faults of one node's store.
type replicaState struct {
	// damagedFiles holds the metadata files that may be damaged. A value is true if the node need not have read the damage.
	damagedFiles map[string]bool
	// isImpaired means that the node may depend on its peer's metadata. hasLostEvidence means that it does.
	isImpaired, hasLostEvidence bool
	// rolledBackTo is the time of the state to which its metadata has returned, and evidenceLostAt that of the fault.
	rolledBackTo, evidenceLostAt time.Duration
	// impededAt is the latest time at which its process or disk was seen not to work. The log has the results of the syncs before committedUntil.
	impededAt, committedUntil time.Duration
	powerLostAt               time.Duration
	hasExchangedImages        bool
	// wasImpaired stays set after the node has caught up.
	wasImpaired bool
	backupTimes []volumeBackup
	// apparentRollbacks lists the volumes that have had several damaged blocks since the pair was last in sync.
	apparentRollbacks []string
	// truncatedVolumes lists the volumes whose images were too short.
	truncatedVolumes []string
	hadDiskError     bool
	failedReads      []volumeRange
	redirections     []redirection
}

// volumeRange is in bytes.
type volumeRange struct {
	volume         string
	offset, length int64
}

// redirection is a block of a write that the disk is about to drop, or to write to target.
type redirection struct {
	source, target *blockState
	targetContent  []byte
}

// getPath returns where the image of volume is on node id.
func (o *oracle) getPath(id membership.Node, volume string) string {
	if o != nil && o.replicas[id].hasExchangedImages {
		volume = volumeNames[1-slices.Index(volumeNames, volume)]
	}
	return getImagePath(volume)
}

// requireOwnData requires that a node whose images are exchanged has written only data of b to it.
func (o *oracle) requireOwnData(id membership.Node, b *blockState) {
	for offset := int64(0); offset < block.Size && len(b.damages) == 0; offset += block.SectorSize {
		sector := (b.index*block.Size + offset) / block.SectorSize
		isOwn := slices.ContainsFunc(o.g.histories[b.volume].list(sector), func(w *write) bool { return w.matches(sector, b.newest[offset:][:block.SectorSize]) })
		require(isOwn, "node %s has written another volume's data to block %d of the image of %s", id, b.index, b.volume)
	}
}

// getVolume is the inverse of getPath. It returns "" for any other file.
func (o *oracle) getVolume(id membership.Node, path string) string {
	for _, name := range volumeNames {
		if o.getPath(id, name) == path {
			return name
		}
	}
	return ""
}

// recordRedirections follows a write of which the disk has dropped or misdirected blocks.
func (o *oracle) recordRedirections(id membership.Node, op *store.Op) {
	redirections := o.replicas[id].redirections
	o.replicas[id].redirections = nil
	for _, r := range redirections {
		r.source.newest = slices.Clone(op.Data[r.source.index*block.Size-op.Offset:][:block.Size])
		o.addDamage(id, r.source, r.source.newest, divergence.ChecksumMismatch, divergence.OldDisk)
		if r.target != nil {
			o.addDamage(id, r.target, r.targetContent, divergence.ChecksumMismatch)
		}
	}
	if disturbedAt := o.disturbedAt; len(redirections) > 0 {
		o.noteFault()
		o.disturbedAt = disturbedAt // No node notices, so the write still counts as mirrored.
	}
}

func getTwinPath(path string) string {
	if original, isMirror := strings.CutSuffix(path, mirrorSuffix); isMirror {
		return original
	}
	return path + mirrorSuffix
}

// isLog reports whether path is a write log, whose mirror lags while the pair is in sync.
func isLog(path string) bool { return strings.HasSuffix(path, ".log") }

// wouldImpair reports whether damage to paths can make the node depend on its peer's metadata.
func (r *replicaState) wouldImpair(paths ...string) bool {
	return slices.ContainsFunc(paths, isLog) || r.wouldLoseEvidence(paths...)
}

// wouldLoseEvidence reports whether, with damage to paths, both twins of a file are damaged.
func (r *replicaState) wouldLoseEvidence(paths ...string) bool {
	return slices.ContainsFunc(paths, func(path string) bool {
		_, isTwinDamaged := r.damagedFiles[getTwinPath(path)]
		return isTwinDamaged || slices.Contains(paths, getTwinPath(path))
	})
}

// noteInSync forgets the damage that the node must have found and repaired at its start.
func (r *replicaState) noteInSync() {
	r.apparentRollbacks = nil
	maps.DeleteFunc(r.damagedFiles, func(_ string, isLatent bool) bool { return !isLatent })
	paths := slices.Collect(maps.Keys(r.damagedFiles))
	r.isImpaired, r.hasLostEvidence = r.wouldImpair(paths...), r.wouldLoseEvidence(paths...)
}

// noteMetadataDamage follows damage to paths on node id.
func (o *oracle) noteMetadataDamage(id membership.Node, paths ...string) {
	r := &o.replicas[id]
	losesEvidence, impairs := r.wouldLoseEvidence(paths...), r.wouldImpair(paths...)
	if r.damagedFiles == nil {
		r.damagedFiles = map[string]bool{}
	}
	for _, path := range paths {
		// A node reads its checksums on demand, and its other files when it starts.
		r.damagedFiles[path] = r.damagedFiles[path] || o.g.isRunning(id) || strings.Contains(path, ".checksums")
	}
	if losesEvidence {
		o.noteEvidenceLoss(id, o.g.Now())
	} else if impairs {
		r.isImpaired, r.wasImpaired = true, true
		for _, name := range volumeNames {
			o.noteRollback(id, name, o.healthyAt-logCommitTime) // The log's mirror may end there.
		}
		o.noteCacheLoss(id)
	}
}

// noteEvidenceLoss records that the metadata of id is gone, or is that of the time rolledBackTo.
func (o *oracle) noteEvidenceLoss(id membership.Node, rolledBackTo time.Duration) {
	r := &o.replicas[id]
	r.isImpaired, r.hasLostEvidence, r.wasImpaired, r.rolledBackTo, r.evidenceLostAt = true, true, true, rolledBackTo, o.g.Now()
	for b := range o.iterateBlocks() {
		for _, d := range b.damages {
			d.needsReport = d.needsReport && d.node != id // The node may come back as a new one.
		}
	}
	o.noteCacheLoss(id)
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

func (o *oracle) observeHosts() {
	for _, host := range o.g.Hosts {
		if r, now := &o.replicas[host.Node], o.g.Now(); isImpeded(host) {
			r.impededAt = now
		} else if now > r.impededAt+3*resultCommitTime {
			r.committedUntil = now - resultCommitTime
		}
	}
}

// markLastDegradedWrites follows a power loss of id. A node that serves alone acknowledges a write once its data
// is synced, and logs that afterwards. Until then, damage to the block looks like a tear of an unacknowledged write.
func (o *oracle) markLastDegradedWrites(id membership.Node) {
	if !o.g.isExcluded(id.Peer()) {
		return
	}
	for b := range o.iterateBlocks() {
		for w := range o.iterateWrites(b) {
			// A write may have started before the exclusion, and still have reached only this node.
			if w.isSaved && w.endedAt > max(o.g.excludedAt, o.replicas[id].committedUntil) {
				b.isUncertain, w.mayLookUnflushed[id], w.mayLookUnacknowledged = true, true, true
			}
		}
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
	if r.rolledBackTo < g.excludedAt || r.powerLostAt < g.excludedAt {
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
	for b := range o.iterateBlocks() {
		for w := range o.iterateWrites(b) {
			if w.getEndTime() > max(g.excludedAt, lastAcknowledgedAt-rollbackWindow) && w.startedAt <= max(r.evidenceLostAt, r.powerLostAt) {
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

func (o *oracle) hasWriteSince(b *blockState, since time.Duration) bool {
	for w := range o.iterateWrites(b) {
		if w.startedAt > since {
			return true
		}
	}
	return false
}

// noteForcedPromotion gives up the blocks that the promoted node id does not hold. All others must stay correct.
func (o *oracle) noteForcedPromotion(id membership.Node) {
	for b := range o.iterateBlocks() {
		b.allowCauses(bothNodes, divergence.ForcedPromotion, divergence.Undecided, divergence.UncleanRestart)
		if content := o.getCopy(id, b); o.isValid(b, content) {
			// An excluded node cannot know that the zeros under a write which it has lost are valid again.
			if o.g.isExcluded(id) && o.g.lostCacheAt[id] != 0 && bytes.Equal(content, zeroContent) && o.hasWriteSince(b, o.g.excludedAt) {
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
