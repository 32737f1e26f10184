package simulation

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

var (
	bothNodes   = []block.NodeID{nodeA, nodeB}
	zeroContent = make([]byte, block.Size)
)

// oracle derives what a run may excuse from the guests' history, the content of the disks and the injected
// faults. It reads no private state of the product. docs/testing.md lists its rules, which the comments
// here number. The methods that guests and injector call accept a nil oracle, which excuses nothing.
type oracle struct {
	g *guests
	// blocks holds every block that a guest or a fault may change, by volume and in the order of their indexes.
	blocks map[string][]*blockState
	nodes  [2]nodeState
	// logPaths holds the first file of each volume's log.
	logPaths map[string]string
	// inSyncAt is the latest time at which both nodes were seen in sync.
	inSyncAt time.Duration
	// hadOutage means that both nodes have lost power while listed, and have yet to compare the marked regions.
	hadOutage bool
	// unprovenVolumes holds the results of hasLackedChecksums.
	unprovenVolumes map[string]bool
	// mayNeedOperator means that no listed node has kept its metadata.
	mayNeedOperator    bool
	hasForcedPromotion bool
	// promotions holds what the forced promotions excuse.
	promotions []promotion
	// releasedHoles holds the untracked blocks whose loss the operator has accepted.
	releasedHoles []volumeRange
}

// blockState is the ground truth about one block of a volume.
type blockState struct {
	volume string
	index  int64
	writes []*write
	// newest is the content that a listed node has last written.
	newest []byte
	copies [2]copyState
	// damages holds all past and present damage of both copies.
	damages []*damage
	// lostAt is the latest time at which neither copy was intact, or 0 if a settled write has replaced the block since.
	lostAt time.Duration
	// served is what a read has returned after an outage or on a sole node, until a write or a fault may change the block.
	served []byte
	// isAcceptanceObserved means that a read has returned damaged content that rule 2 allows.
	isAcceptanceObserved bool
}

// copyState is one node's copy of a block.
type copyState struct {
	// content is what the oracle last saw there. It is nil for an unreadable copy.
	content []byte
	// open holds the writes that are not settled on the node, and that no settled write has superseded.
	open []*write
	// damage is nil once the node has durably replaced it with a valid version.
	damage                              *damage
	writtenAt, repairedAt, readFailedAt time.Duration
	// hasFailedOwnRead means that the latest read of the copy has failed, and has covered no other block.
	hasFailedOwnRead bool
	// mayHaveUnreleasedPayload means that a write-back has failed while the node's log held a payload of the block, and that the pair has not been in sync since.
	mayHaveUnreleasedPayload bool
	// causes holds the causes with which a report may name the copy.
	causes map[divergence.Cause]bool
	// writtenSums holds the CRC-32 of each content that the node has written there.
	writtenSums map[uint32]bool
}

func (c *copyState) isDamaged() bool {
	return c.damage != nil && bytes.Equal(c.content, c.damage.content)
}

// writeState is what one node knows about a write.
type writeState struct {
	// From recordedAt its record is durable, and from settledAt the node durably knows that its data is. 0 means never.
	recordedAt, settledAt time.Duration
	// onceSettledAt is the settledAt that a loss of the node's metadata has reset.
	onceSettledAt time.Duration
	// mayBeMissing means that the node was excluded, or has lost unsynced data or its metadata, before the write settled.
	mayBeMissing bool
	// mayBeTorn means that it has lost unsynced data, and mayBeUnlisted that it has lost the record.
	mayBeTorn, mayBeUnlisted bool
	// isForgotten means that the write had settled before the node lost its metadata.
	isForgotten bool
	// knowsPeerSync means that the node has durably learned that its peer has synced the write.
	knowsPeerSync bool
	// startedWithoutPower means that the node was listed and had no power when the write started.
	startedWithoutPower bool
	// hasUnconfirmedSync means that its process has ended during a sync, which may have failed.
	hasUnconfirmedSync bool
}

// damage is a change that a fault has made to a node's copy of a block.
type damage struct {
	node    block.NodeID
	time    time.Duration
	content []byte
	// previous is the damage that the copy had until then, or nil.
	previous *damage
	// isAccepted means that the history allows content from now on.
	isAccepted bool
	// needsReport means that the product has replaced content, and that no write explains that.
	needsReport bool
	// isRejected means that a read has failed for lack of a good copy, so the node knows that content is no version.
	isRejected bool
	// isReplacement means that the whole image was replaced while its node was stopped.
	isReplacement bool
	// isExcused means that the node cannot know the difference between content and its earlier copy.
	isExcused bool
}

// trackBlocks adds the blocks at indexes of each volume, which must not have been written yet.
func (o *oracle) trackBlocks(indexes []int64) {
	for _, name := range volumeNames {
		for _, index := range indexes {
			b := &blockState{volume: name, index: index, newest: zeroContent}
			for _, id := range bothNodes {
				b.copies[id] = copyState{content: zeroContent, causes: map[divergence.Cause]bool{}, writtenSums: map[uint32]bool{}}
			}
			o.blocks[name] = append(o.blocks[name], b)
		}
		slices.SortFunc(o.blocks[name], func(a, b *blockState) int { return int(a.index - b.index) })
	}
}

func (o *oracle) iterateBlocks() iter.Seq[*blockState] {
	return slices.Values(slices.Concat(o.blocks[volumeNames[0]], o.blocks[volumeNames[1]]))
}

// listBlocks returns the tracked blocks that overlap a byte range of volume.
func (o *oracle) listBlocks(volume string, offset, length int64) []*blockState {
	blocks, compare := o.blocks[volume], func(b *blockState, index int64) int { return int(b.index - index) }
	first, _ := slices.BinarySearchFunc(blocks, offset/block.Size, compare)
	end, _ := slices.BinarySearchFunc(blocks, (offset+length+block.Size-1)/block.Size, compare)
	return blocks[first:end]
}

func (o *oracle) getBlock(volume string, index int64) *blockState {
	return o.listBlocks(volume, index*block.Size, block.Size)[0]
}

// getCopy returns the content of b on node id, or nil if that is unreadable.
func (o *oracle) getCopy(id block.NodeID, b *blockState) []byte {
	disk, path := o.g.Hosts[id].Disk, o.g.getPath(id, b.volume)
	if disk.IsUnreadable(path, b.index) {
		return nil
	}
	return disk.GetCurrentBlock(path, b.index)
}

// isValid reports whether a read of b may return content.
func (o *oracle) isValid(b *blockState, content []byte) bool {
	return content != nil && o.g.histories[b.volume].isAllowed(b.index*block.Size, content, o.g.Now(), anyWrite)
}

// isGenuine reports whether b has ever been allowed to hold each sector of content.
func (o *oracle) isGenuine(b *blockState, content []byte) bool {
	return content != nil && o.g.histories[b.volume].isAllowed(b.index*block.Size, content, 0, anyWrite)
}

// hasOpenWrite reports whether the state on id of one of its open writes satisfies predicate.
func (b *blockState) hasOpenWrite(id block.NodeID, predicate func(w *write, state writeState) bool) bool {
	return slices.ContainsFunc(b.copies[id].open, func(w *write) bool { return predicate(w, w.states[id]) })
}

func mayBeMissing(_ *write, state writeState) bool { return state.mayBeMissing }

func isUnacknowledged(w *write, _ writeState) bool { return !w.isAcknowledged }

func mayBeTorn(w *write, state writeState) bool { return state.mayBeTorn || !w.isAcknowledged }

// mayHaveUnlistedWrite reports whether b has a write whose record no listed node is certain to have.
func (o *oracle) mayHaveUnlistedWrite(b *blockState) bool {
	return b.hasOpenWrite(o.g.record.Primary, func(w *write, state writeState) bool {
		return state.mayBeUnlisted && (o.g.record.Degraded || w.states[o.g.record.Primary.Peer()].mayBeUnlisted)
	})
}

// isIntact is rule 1. A copy is certain to match a recorded checksum that is not older than the required version
// if its node has neither missed a write nor suffered damage, or if it holds the newest version, and that is listed.
func (o *oracle) isIntact(id block.NodeID, b *blockState) bool {
	state := &b.copies[id]
	// The zeros of an empty node are no copy of a block whose last write its peer may not have on record.
	if o.nodes[id].wasWiped && o.nodes[id.Peer()].hasLostTail && bytes.Equal(state.content, zeroContent) {
		return false
	}
	if state.damage == nil && !b.hasOpenWrite(id, mayBeMissing) {
		return true
	}
	// An excluded node may still apply a write that it has received earlier. Neither it nor a node
	// without its metadata can show that a write which its peer may have torn was never acknowledged.
	mayChange := (o.g.isExcluded(id) || o.nodes[id].hasLostMetadata && b.hasOpenWrite(id.Peer(), isUnacknowledged)) && b.hasOpenWrite(id, mayBeTorn)
	return bytes.Equal(state.content, b.newest) && !mayChange && !state.isDamaged() &&
		!o.mayHaveUnlistedWrite(b) && o.isValid(b, b.newest)
}

// update must follow each change of b's state. Without an intact copy, it excuses what the design cannot prevent.
func (o *oracle) update(b *blockState) {
	defer o.traceState(b)
	o.observeCopy(nodeA, b)
	o.observeCopy(nodeB, b)
	if primary := o.g.record.Primary; o.mayBeBad(primary, b) && (o.g.record.Degraded || b.copies[primary].damage != nil && !o.g.isInSync()) {
		b.allowCause(divergence.NoGoodCopy, nodeA, nodeB) // The intact copy may be out of reach.
	}
	for _, id := range bothNodes {
		mayBeOutdated := o.nodes[id].hasLostMetadata || o.nodes[id].hasLostImage // Its records then explain no difference.
		if mayBeOutdated && len(b.copies[id].open) > 0 || !o.g.record.Degraded && b.mayLackSource(id) {
			b.allowCause(divergence.ChecksumMismatch, id)
		}
		if o.nodes[id].hasLostMetadata && !o.g.isRunning(id) && o.nodes[id].restoredPayloads.isMissingFrom(b, b.copies[id].content) {
			b.allowCause(divergence.Unverified, id) // The node drops a payload of its backup that the image lacks.
		}
		if o.mayHaveReplayConflict(id, b) {
			b.allowCause(divergence.Unverified, id)
			if o.nodes[id].hasLostMetadata {
				b.allowCause(divergence.ChecksumMismatch, id) // A node that finds its rollback leaves that content in the image.
			}
		}
	}
	o.excuseBlockWithoutChecksum(b)
	if !o.isKept(nodeA, b) && !o.isKept(nodeB, b) {
		o.giveUpUnflushedWrites(b)
	}
	if o.isIntact(nodeA, b) || o.isIntact(nodeB, b) {
		return
	}
	isDamaged := b.copies[nodeA].damage != nil || b.copies[nodeB].damage != nil
	if isDamaged || !o.nodes[nodeA].hasOwnFiles(b.volume) || !o.nodes[nodeB].hasOwnFiles(b.volume) || o.hasForcedPromotion {
		b.markLost(o.g.Now())
	}
	for _, id := range bothNodes {
		if o.mayAccept(id, b) {
			b.allowCause(divergence.Unverified, nodeA, nodeB)
			o.acceptDamage(b, b.copies[id].damage)
			// Inherent limit 4: damage that undoes a write before it settles looks like a power loss during that write.
			if state := &b.copies[id]; state.damage != nil && !o.g.isExcluded(id) && o.isGenuine(b, state.content) {
				for _, w := range state.open {
					w.isSaved = w.isSaved && !w.states[id].mayBeTorn
				}
			}
		}
	}
}

// isKept reports whether id keeps the unflushed writes of b. A copy that may lack one is of no use once its node has
// lost its metadata, or while it is unreadable and no log lists the write.
func (o *oracle) isKept(id block.NodeID, b *blockState) bool {
	isUseless := o.hasFailedRead(id, b, o.g.Now()) && o.mayHaveUnlistedWrite(b) || o.nodes[id].hasLostMetadata
	return o.isIntact(id, b) && (!isUseless || !b.hasOpenWrite(id, mayBeMissing))
}

// giveUpUnflushedWrites is inherent limit 2. A node that the witness lists alone has made every write durable.
func (o *oracle) giveUpUnflushedWrites(b *blockState) {
	primary := &b.copies[o.g.record.Primary]
	for _, w := range slices.Concat(b.copies[nodeA].open, b.copies[nodeB].open) {
		isLogged := w.isOnlyLogged && !w.isZeroing && w.process.Host.Node == o.g.record.Primary // Damage to the image cannot undo it.
		isDurable := o.g.record.Degraded && (w.isDegraded || isLogged || primary.damage == nil)
		w.isSaved = w.isSaved && (w.isFlushed || isDurable)
	}
}

func (o *oracle) hasLostBlock() bool {
	return slices.ContainsFunc(slices.Collect(o.iterateBlocks()), func(b *blockState) bool { return b.lostAt != 0 || o.awaitsBadSector(b) })
}

// markLost lets reads of b fail.
func (b *blockState) markLost(now time.Duration) {
	b.lostAt = now
	b.allowCause(divergence.Undecided, nodeA, nodeB)
	b.allowCause(divergence.NoGoodCopy, nodeA, nodeB)
}

// mayAccept is rule 2, for a block without an intact copy. It reports whether the copy of id may
// stand as a listed node's torn write. That does not apply beside an unreadable copy.
func (o *oracle) mayAccept(id block.NodeID, b *blockState) bool {
	peer := id.Peer()
	isPeerListed := !o.g.isExcluded(peer) && !o.nodes[peer].hasLostMetadata
	if !o.g.isRunning(id) || isPeerListed && b.copies[peer].content == nil {
		return false
	}
	isRejected := b.copies[id].isDamaged() && b.copies[id].damage.isRejected && o.nodes[id].hasOwnFiles(b.volume)
	isUncertain := func(w *write, state writeState) bool { return mayBeTorn(w, state) || state.hasUnconfirmedSync }
	return !o.g.isExcluded(id) && b.hasOpenWrite(id, isUncertain) && !isRejected
}

// acceptDamage lets b hold the content of d, unless that is nil, until a later write replaces it.
func (o *oracle) acceptDamage(b *blockState, d *damage) {
	if d != nil && d.content != nil && !d.isAccepted {
		d.isAccepted = true
		o.g.histories[b.volume].addContent(b.index, d.content, o.g.Now())
	}
}

// mayBeBad reports whether the copy of b on id may be damaged, lack its checksum or an acknowledged write, or hold an unlisted one.
func (o *oracle) mayBeBad(id block.NodeID, b *blockState) bool {
	return b.copies[id].damage != nil || o.hasLostChecksums(id, b.volume) || o.mayLackUnreadableWrite(id, b) || b.hasOpenWrite(id, func(w *write, state writeState) bool {
		return state.mayBeMissing && w.isAcknowledged && !w.isDegraded || state.mayBeUnlisted && o.hadOutage && !o.nodes[id].hasOwnFiles(b.volume)
	})
}

// mayLackUnreadableWrite reports that id has lost its cache during a write of b that its copy lacks, and that its peer has failed to read b since.
// The peer has lost its cache or its metadata too, so no log shows whether a guest has seen that write succeed.
func (o *oracle) mayLackUnreadableWrite(id block.NodeID, b *blockState) bool {
	peer := id.Peer()
	return b.hasOpenWrite(id, func(w *write, state writeState) bool {
		isUnknownToPeer := w.states[peer].mayBeTorn || w.states[peer].startedWithoutPower || o.nodes[peer].hasLostMetadata
		return state.mayBeTorn && isUnknownToPeer && b.copies[peer].readFailedAt > w.startedAt && !b.holdsWrite(w, b.copies[id].content)
	})
}

func (o *oracle) hasFailedRead(id block.NodeID, b *blockState, since time.Duration) bool {
	failedAt := max(b.copies[id].readFailedAt, o.nodes[id].metadataReadFailedAt)
	return failedAt > 0 && failedAt+diskTime > since
}

// mayFailRead is rule 3. A read of b on id that started at startedAt may fail if neither copy has been intact, or
// if that node's copy may be bad, and the peer's was not available.
func (o *oracle) mayFailRead(id block.NodeID, b *blockState, startedAt time.Duration) bool {
	peer := id.Peer()
	// A peer that has lost its metadata supplies only bytes, which need this node's checksum.
	isPeerUnproven := o.hasLostMetadataOf(peer, b.volume) && o.hasUnreadableChecksums(id, b.volume, startedAt)
	isPeerAvailable := !isPeerUnproven && !o.g.isExcluded(peer) && o.g.swappedAt < startedAt && o.isHealthySince(peer, startedAt) &&
		o.isIntact(peer, b) && !o.hasFailedRead(peer, b, startedAt)
	// Only the listed peer can decide a torn block, or one whose metadata is lost.
	needsPeer := !o.g.record.Degraded && (!o.isIntact(id, b) || o.nodes[id].hasLostMetadata)
	return b.lostAt != 0 || o.awaitsBadSector(b) || o.awaitsUnreadableCopy(id, b, startedAt) || o.awaitsUnreadableCopy(peer, b, startedAt) ||
		!isPeerAvailable && (o.mayBeBad(id, b) || needsPeer || b.copies[id].repairedAt > startedAt || o.hasFailedRead(id, b, startedAt))
}

// awaitsUnreadableCopy reports that a read of b on id has failed from startedAt on, that id has lost power with a write that may be torn, and that
// its listed peer was without power at that write's start. The peer's log then looks as if one damaged file had lost the record of an acknowledged write.
func (o *oracle) awaitsUnreadableCopy(id block.NodeID, b *blockState, startedAt time.Duration) bool {
	failedAt := b.copies[id].readFailedAt
	return failedAt > 0 && failedAt+diskTime > startedAt && b.hasWriteWithoutPeer(id)
}

// awaitsBadSector reports that one copy of b is permanently unreadable, and that a node has lost power with a write which started while its listed
// peer was without power. As for awaitsUnreadableCopy, that copy may be the only one of an acknowledged write, so b needs a write or an operator.
func (o *oracle) awaitsBadSector(b *blockState) bool {
	return (o.getCopy(nodeA, b) == nil || o.getCopy(nodeB, b) == nil) && slices.ContainsFunc(bothNodes, b.hasWriteWithoutPeer)
}

// hasWriteWithoutPeer reports that id may have torn one of its own writes, which started while its listed peer was without power.
func (b *blockState) hasWriteWithoutPeer(id block.NodeID) bool {
	return b.hasOpenWrite(id, func(w *write, state writeState) bool {
		return state.mayBeTorn && w.states[id.Peer()].startedWithoutPower && w.process.Host.Node == id
	})
}

// mayBeDamaged reports whether a fault excuses wrong content on the disk of id.
func (o *oracle) mayBeDamaged(id block.NodeID, volume string, index int64) bool {
	return o != nil && slices.ContainsFunc(o.listBlocks(volume, index*block.Size, block.Size), func(b *blockState) bool {
		return b.lostAt != 0 || b.copies[id].damage != nil || b.mayLackSource(id) || o.nodes[id].hasLostMetadata && b.hasOpenWrite(id, mayBeMissing)
	})
}

// mayLackSource reports whether id has missed a write of which a resync may have found no readable copy.
func (b *blockState) mayLackSource(id block.NodeID) bool {
	return b.hasOpenWrite(id, func(w *write, state writeState) bool {
		return state.mayBeMissing && (b.lostAt != 0 || b.copies[id.Peer()].readFailedAt > w.startedAt)
	})
}
