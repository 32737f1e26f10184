package simulation

import (
	"maps"
	"slices"
	"strings"
	"time"

	"twindisk/internal/membership"
)

// This file tracks what the faults have done to each node's metadata.

const (
	metadataDirectory = "/metadata/"
	groupLogPath      = metadataDirectory + "group-log"
	mirrorSuffix      = ".mirror"
	// rollbackWindow bounds the age of the position that a node which serves alone has last given the witness: 2 s between renewals, and a lease of 9 s.
	rollbackWindow = 11 * time.Second
	// resultCommitTime bounds how long a healthy node takes to commit its log.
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
	// impededAt is the latest time at which its process or disk was seen not to work.
	impededAt           time.Duration
	powerLostAt         time.Duration
	hasExchangedImages  bool
	superblockWrittenAt time.Duration
	// hasLostTail means that the node has lost power or its metadata since the pair was last in sync.
	hasLostTail bool
	// mayHaveOldGroupLog means that damage may have left a group log file with only its earlier batches.
	mayHaveOldGroupLog bool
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
	r.hasLostTail = r.hasLostEvidence
}

// noteMetadataDamage follows damage to paths on node id.
func (o *oracle) noteMetadataDamage(id membership.Node, kind fileDamage, paths ...string) {
	r := &o.replicas[id]
	losesEvidence, impairs := r.wouldLoseEvidence(paths...), r.wouldImpair(paths...)
	if r.damagedFiles == nil {
		r.damagedFiles = map[string]bool{}
	}
	for _, path := range paths {
		// A node reads its checksums on demand, and its other files when it starts.
		r.damagedFiles[path] = r.damagedFiles[path] || o.g.isRunning(id) || strings.Contains(path, ".checksums")
	}
	isDamaged := func(suffix string) bool { _, isListed := r.damagedFiles[groupLogPath+suffix]; return isListed }
	isGroupLog := slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(path, groupLogPath) })
	r.mayHaveOldGroupLog = r.mayHaveOldGroupLog || isGroupLog && kind != zeroedFile && kind != missingFile
	if isGroupLog && r.mayHaveOldGroupLog && isDamaged("") && isDamaged(mirrorSuffix) && isDamaged(mirrorSuffix+"2") {
		// The superblock exposes the loss of any older entry.
		o.noteEvidenceLoss(id, max(o.exclusionStoredAt, r.superblockWrittenAt-logCommitTime))
	} else if losesEvidence {
		o.noteEvidenceLoss(id, 0) // The other files expose even an intact older version.
	} else if impairs {
		r.isImpaired, r.wasImpaired = true, true
		o.noteLogLoss(id)
	}
}

// mayLackCommittedRecords reports whether the node may have lost records that it had committed. The tail has all that the log's mirror lacks.
func (r *replicaState) mayLackCommittedRecords() bool {
	return r.hasLostEvidence || r.isImpaired && r.hasLostTail
}

// noteLogLoss follows a power loss of id or damage to its log. After both, the log may end where its mirror does.
func (o *oracle) noteLogLoss(id membership.Node) {
	if r := &o.replicas[id]; r.isImpaired && r.hasLostTail && !r.hasLostEvidence {
		for _, name := range volumeNames {
			o.noteRollback(id, name, o.healthyAt-logCommitTime)
		}
		o.noteMetadataRollback(id, o.healthyAt-logCommitTime)
		o.noteTailLoss(id)
	}
}

// noteEvidenceLoss records that the metadata of id is gone, or is that of the time rolledBackTo.
func (o *oracle) noteEvidenceLoss(id membership.Node, rolledBackTo time.Duration) {
	r := &o.replicas[id]
	if r.hasLostEvidence && r.evidenceLostAt < o.g.Now() {
		r.powerLostAt = o.g.Now() // A node that has replaced its metadata has replaced its tails too.
	}
	r.isImpaired, r.hasLostEvidence, r.wasImpaired, r.rolledBackTo, r.evidenceLostAt = true, true, true, rolledBackTo, o.g.Now()
	for b := range o.iterateBlocks() {
		for _, d := range b.damages {
			d.needsReport = d.needsReport && d.node != id // The node may come back as a new one.
		}
	}
	o.noteTailLoss(id)
}
