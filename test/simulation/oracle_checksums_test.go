package simulation

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

// This file is rule 9: what a node can no longer know once both twins of a checksum file may lack a page.

// untrackedVolume stands for every volume without tracked blocks.
const untrackedVolume = ""

// checksumFaults is the ground truth about the checksum files of one node.
type checksumFaults struct {
	// unsyncedPaths holds the files with a write that no sync has covered, and interruptedPaths those in which a fault may have undone or torn one.
	unsyncedPaths, interruptedPaths []string
	// lostPaths holds the files of which both twins may lack a page.
	lostPaths    []string
	hadReadError bool
	// readFailedAt holds the time of the latest failed read of each file.
	readFailedAt map[string]time.Duration
}

func isChecksumFile(path string) bool { return strings.Contains(path, ".checksums") }

// observeChecksumFile follows op on the checksum file at path on id.
func (o *oracle) observeChecksumFile(id block.NodeID, path string, op *store.Op) {
	faults := &o.nodes[id].checksums
	switch {
	case op.Kind == store.Read && op.Err != nil:
		if faults.readFailedAt == nil {
			faults.readFailedAt = map[string]time.Duration{}
		}
		faults.hadReadError, faults.readFailedAt[path] = true, o.g.Now()
	case op.Err != nil:
		o.noteInterruptedChecksumWrites(id, path)
	case op.Kind == store.Write && !slices.Contains(faults.unsyncedPaths, path):
		faults.unsyncedPaths = append(faults.unsyncedPaths, path)
	case op.Kind == store.Sync:
		faults.unsyncedPaths = slices.DeleteFunc(faults.unsyncedPaths, func(other string) bool { return other == path })
	}
}

func (o *oracle) noteInterruptedChecksumWrites(id block.NodeID, paths ...string) {
	faults := &o.nodes[id].checksums
	for _, path := range paths {
		if !slices.Contains(faults.interruptedPaths, path) {
			faults.interruptedPaths = append(faults.interruptedPaths, path)
			o.checkChecksumLoss(id)
		}
	}
}

// checkChecksumLoss must follow each fault of a checksum file of id. An interrupted write loses a page only if its twin is damaged.
func (o *oracle) checkChecksumLoss(id block.NodeID) {
	n := &o.nodes[id]
	for _, path := range slices.Sorted(maps.Keys(n.damagedFiles)) {
		switch twinPath := getTwinPath(path); {
		case !isChecksumFile(path):
		case n.wouldLoseFile(path):
			if !slices.Contains(n.checksums.lostPaths, path) {
				n.checksums.lostPaths = append(n.checksums.lostPaths, path)
			}
		case slices.Contains(n.checksums.interruptedPaths, twinPath):
			o.noteMetadataDamage(id, twinPath)
		}
	}
}

// isFileOfVolume reports that the checksum file at path belongs to volume. The oracle does not tell untracked volumes apart.
func (o *oracle) isFileOfVolume(path, volume string) bool {
	if o.blocks[volume] == nil {
		return !o.isFileOfOtherVolume(path, volume)
	}
	return strings.HasPrefix(path, strings.TrimSuffix(o.logPaths[volume], "log"))
}

func (o *oracle) hasLostChecksums(id block.NodeID, volume string) bool {
	return slices.ContainsFunc(o.nodes[id].checksums.lostPaths, func(path string) bool { return o.isFileOfVolume(path, volume) })
}

// hasUnreadableChecksums reports that reads of both checksum files of volume have failed on id from since on.
func (o *oracle) hasUnreadableChecksums(id block.NodeID, volume string, since time.Duration) bool {
	failedAt := o.nodes[id].checksums.readFailedAt
	return slices.ContainsFunc(slices.Collect(maps.Keys(failedAt)), func(path string) bool {
		return o.isFileOfVolume(path, volume) && min(failedAt[path], failedAt[getTwinPath(path)]) >= since
	})
}

// mayLackChecksums reports that a listed node has lost the checksums of volume, and that no other listed node has kept its own.
func (o *oracle) mayLackChecksums(volume string) bool {
	hasLoss := false
	for _, id := range bothNodes {
		if !o.g.isExcluded(id) {
			if !o.hasLostMetadataOf(id, volume) {
				return false
			}
			hasLoss = hasLoss || o.hasLostChecksums(id, volume)
		}
	}
	return hasLoss
}

// observeUnprovenVolumes must follow each fault and each change of the witness's record.
func (o *oracle) observeUnprovenVolumes() {
	for _, name := range []string{volumeNames[0], volumeNames[1], untrackedVolume} {
		o.unprovenVolumes[name] = o.unprovenVolumes[name] || o.mayLackChecksums(name)
	}
}

// hasLackedChecksums reports that mayLackChecksums has been true for volume, so the holes of both images may have been data.
func (o *oracle) hasLackedChecksums(volume string) bool {
	if o.blocks[volume] == nil {
		volume = untrackedVolume
	}
	return o.unprovenVolumes[volume]
}

// excuseBlockWithoutChecksum lets reads of a damaged block fail, since nothing proves either copy. Equal copies stand, and are reported as unverified.
func (o *oracle) excuseBlockWithoutChecksum(b *blockState) {
	first, second := &b.copies[nodeA], &b.copies[nodeB]
	areEqual := first.content != nil && bytes.Equal(first.content, second.content)
	if !o.mayLackChecksums(b.volume) {
		return
	}
	if areEqual {
		b.allowCause(divergence.Unverified, nodeA, nodeB)
	}
	// A write that no checkpoint has covered before the exclusion looks like a degraded one, which a replaced image may lack.
	mayBeOld := o.g.record.Degraded && slices.Contains(o.nodes[o.g.record.Primary].replacedImages, b.volume) &&
		slices.ContainsFunc(b.writes, func(w *write) bool { return w.getEndTime() > o.g.excludedAt-settleTime })
	if first.damage == nil && second.damage == nil && !mayBeOld {
		return
	}
	b.markLost(o.g.Now())
	if !areEqual {
		return
	}
	for _, state := range []*copyState{first, second} {
		if state.isDamaged() {
			state.damage.isExcused = true
			o.acceptDamage(b, state.damage)
		}
	}
}
