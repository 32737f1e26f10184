package simulation

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

var (
	bothNodes   = []block.NodeID{nodeA, nodeB}
	zeroContent = make([]byte, block.Size)
)

// oracle derives the class of each block's faults from the guests' history, the content of the disks and the injected
// faults. It reads no private state of the product. test/README.md lists its rules, which the comments here number.
// The methods that guests and injector call accept a nil oracle, for which every block is in class 1.
type oracle struct {
	g *guests
	// blocks holds every block that a guest or a fault may change, by volume and in the order of their indexes.
	blocks map[string][]*blockState
	// allBlocks holds the same, in the order in which they were added.
	allBlocks []*blockState
	nodes     [2]nodeState
	// statePaths holds the common prefix of each tracked volume's metadata files.
	statePaths map[string]string
	// unprovenVolumes holds the volumes of which no listed node has had the metadata at some time. "" is any untracked one.
	unprovenVolumes map[string]bool
	// witnessLostDataAt is the time of its latest restore or wipe.
	witnessLostDataAt time.Duration
	// mayNeedOperator means that some volume has been in class 2 as a whole.
	mayNeedOperator    bool
	hasForcedPromotion bool
	// acceptedLosses holds the ranges that the operator has named.
	acceptedLosses []volumeRange
}

// blockState is the ground truth about one block of a volume.
type blockState struct {
	volume string
	index  int64
	writes []*write
	// open holds the writes whose records may still be open on a listed node.
	open   []*write
	copies [2]copyState
	// damages holds all past and present damage of both copies.
	damages []*damage
	// mayBeBad means that no listed node has had a usable copy at some time since the block was last written or read.
	mayBeBad bool
	// lostAt is the latest time at which no copy could be proven, or 0 if a write has replaced the block since.
	lostAt time.Duration
	// served is what a read has returned, until a write or a fault of class 3 may change the block.
	served []byte
	// isAcceptanceObserved means that a read has returned damage that rule 3 allows.
	isAcceptanceObserved bool
}

// copyState is one node's copy of a block.
type copyState struct {
	// content is what the oracle last saw there. It is nil for an unreadable copy.
	content []byte
	// damage is nil once the node has durably replaced it with a valid version.
	damage *damage
	// isStale means that the witness does not list the node, and that the block has had an open write since it did.
	isStale bool
	// mayBeDirty means that the witness does not list the node, and that its peer had a payload of the block when that began.
	mayBeDirty bool
	// mayLackChecksum means that the node has lost metadata while the block was lost, and that no image check has followed.
	mayLackChecksum bool
	// isTorn means that a power loss has mixed two versions, and that the block still has an open write.
	isTorn bool
	// isReopened means that the node's metadata has returned to a state in which the block may have an open record.
	isReopened bool
	// openAtExclusion holds the writes that were open when the witness last ceased to list the node.
	openAtExclusion          []*write
	repairedAt, readFailedAt time.Duration
	// causes holds the causes with which a report may name the copy.
	causes map[divergence.Cause]bool
}

func (c *copyState) isDamaged() bool {
	return c.damage != nil && bytes.Equal(c.content, c.damage.content)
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
	// isReplacement means that the whole image was replaced while its node was stopped.
	isReplacement bool
	// wasOpen means that the block had an open write at the time.
	wasOpen bool
	// isExcused means that the node cannot know the difference between content and its earlier copy.
	isExcused bool
}

// trackBlocks adds the blocks at indexes of each main volume, which must not have been written yet.
func (o *oracle) trackBlocks(indexes []int64) {
	for _, name := range volumeNames {
		o.trackVolumeBlocks(name, indexes)
	}
}

func (o *oracle) trackVolumeBlocks(volume string, indexes []int64) {
	for _, index := range indexes {
		if slices.ContainsFunc(o.blocks[volume], func(b *blockState) bool { return b.index == index }) {
			continue
		}
		b := &blockState{volume: volume, index: index}
		for _, id := range bothNodes {
			b.copies[id] = copyState{content: zeroContent, causes: map[divergence.Cause]bool{}}
		}
		o.blocks[volume], o.allBlocks = append(o.blocks[volume], b), append(o.allBlocks, b)
	}
	slices.SortFunc(o.blocks[volume], func(a, b *blockState) int { return int(a.index - b.index) })
}

func (o *oracle) iterateBlocks() iter.Seq[*blockState] { return slices.Values(o.allBlocks) }

func (o *oracle) listVolumes() []string { return slices.Sorted(maps.Keys(o.blocks)) }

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

// getReplayedCopy is getCopy for a node that replays its log.
func (o *oracle) getReplayedCopy(id block.NodeID, b *blockState) []byte {
	if payload := o.g.getPayload(id, b.volume, b.index); payload != nil && !o.hasLostMetadataOf(id, b.volume) {
		return payload
	}
	return o.getCopy(id, b)
}

// isValid reports whether a read of b may return content.
func (o *oracle) isValid(b *blockState, content []byte) bool {
	return content != nil && o.g.histories[b.volume].isAllowed(b.index*block.Size, content, o.g.Now(), anyWrite)
}

// isGenuine reports whether b has ever been allowed to hold each sector of content.
func (o *oracle) isGenuine(b *blockState, content []byte) bool {
	return content != nil && o.g.histories[b.volume].isAllowed(b.index*block.Size, content, 0, anyWrite)
}

// hasListedNode reports whether a node that the witness lists satisfies predicate.
func (o *oracle) hasListedNode(predicate func(id block.NodeID) bool) bool {
	return slices.ContainsFunc(bothNodes, func(id block.NodeID) bool { return !o.g.isExcluded(id) && predicate(id) })
}

// hasStorageFault reports whether id has damaged its copy of b or its image, or has lost the metadata that proves it.
func (o *oracle) hasStorageFault(id block.NodeID, b *blockState) bool {
	return b.copies[id].damage != nil || o.isTruncated(id, b.volume) || o.hasLostMetadataOf(id, b.volume)
}

func (o *oracle) isTruncated(id block.NodeID, volume string) bool {
	return o.nodes[id].hasLostImage && slices.Contains(o.nodes[id].replacedImages, volume)
}

// isIntact reports whether id holds a whole, current version of b, and its checksum.
func (o *oracle) isIntact(id block.NodeID, b *blockState) bool {
	return !o.hasStorageFault(id, b) && !b.copies[id].isStale && !b.copies[id].isTorn
}

// hasFailedRead reports whether id may have been unable to read b or its checksum at any time from since on.
func (o *oracle) hasFailedRead(id block.NodeID, b *blockState, since time.Duration) bool {
	failedAt := max(b.copies[id].readFailedAt, o.nodes[id].metadataReadFailedAt)
	return failedAt > 0 && failedAt+diskTime > since
}

func (o *oracle) hasFailedMetadataRead(id block.NodeID) bool {
	failedAt := o.nodes[id].metadataReadFailedAt
	return failedAt > 0 && failedAt+diskTime > o.g.Now()
}

func (o *oracle) isOpen(b *blockState) bool {
	isClosed := func(id block.NodeID) bool { return !o.hasLostMetadataOf(id, b.volume) }
	isReopened := func(id block.NodeID) bool { return b.copies[id].isReopened }
	return len(b.open) > 0 || o.hasListedNode(isReopened) && !o.hasListedNode(isClosed)
}

// update must follow each change of b's state. It applies rules 2 and 3.
func (o *oracle) update(b *blockState) {
	defer o.traceState(b)
	o.observeCopy(nodeA, b)
	o.observeCopy(nodeB, b)
	isProven := func(id block.NodeID) bool {
		return o.isIntact(id, b) && (b.lostAt == 0 || !b.copies[id].mayLackChecksum)
	}
	if o.isOpen(b) && !o.hasListedNode(isProven) {
		defer o.allowTear(b)
	}
	isUnreadable := func(id block.NodeID) bool { return b.copies[id].content == nil || o.hasFailedRead(id, b, o.g.Now()) }
	if o.hasListedNode(func(id block.NodeID) bool { return o.isIntact(id, b) && !isUnreadable(id) }) {
		return
	}
	isOpen := o.isOpen(b)
	isClass1 := o.hasListedNode(func(id block.NodeID) bool { return !o.hasStorageFault(id, b) && !isUnreadable(id) })
	if !isClass1 || isOpen && o.hasListedNode(isUnreadable) {
		b.mayBeBad = true
		b.allowCause(divergence.NoGoodCopy, nodeA, nodeB)
	}
	// A start that cannot read the log leaves that node's copy unproven, so the other's tear stands.
	if o.hasListedNode(func(id block.NodeID) bool { return b.copies[id].isTorn && o.hasFailedMetadataRead(id.Peer()) }) {
		b.allowCause(divergence.Unverified, nodeA, nodeB)
	}
	// Only a listed node's metadata can show that the excluded one has missed no write.
	hasDirtySet := o.hasListedNode(func(id block.NodeID) bool { return !o.hasLostMetadataOf(id, b.volume) })
	if b.mayBeBad && (isOpen || !hasDirtySet || !o.isIntact(nodeA, b) && !o.isIntact(nodeB, b)) {
		b.lostAt = o.g.Now()
	}
}

// allowTear is rule 3. Without an intact copy, the damage of a listed node may pass as the tear of an open write.
func (o *oracle) allowTear(b *blockState) {
	b.allowCause(divergence.Unverified, nodeA, nodeB)
	for _, id := range bothNodes {
		if d := b.copies[id].damage; !o.g.isExcluded(id) && d != nil && d.content != nil && !d.isAccepted {
			isGenuine := o.isGenuine(b, d.content) // The version before the write needs no report.
			d.isAccepted, b.served = true, nil
			o.g.histories[b.volume].addContent(b.index, d.content, o.g.Now()).isDamage = !isGenuine
		}
	}
}

func (o *oracle) countLostBlocks() (count int64) {
	for _, b := range o.allBlocks {
		if b.lostAt != 0 {
			count++
		}
	}
	return count
}

// mayFailRead is rule 2, for a read of b on id that started at startedAt. Unless b is lost, the node's own copy must
// have been unusable, and the peer's too or out of reach. A node that cannot write cannot close an open record.
func (o *oracle) mayFailRead(id block.NodeID, b *blockState, startedAt time.Duration) bool {
	isUsable := func(id block.NodeID) bool {
		mayLackClose := len(b.open) > 0 && o.nodes[id].writeFailedAt > max(0, startedAt-logRetryTime)
		return o.isIntact(id, b) && !o.hasFailedRead(id, b, startedAt) && b.copies[id].repairedAt < startedAt && !mayLackClose
	}
	peer := id.Peer()
	isPeerReachable := !o.g.isExcluded(peer) && o.g.swappedAt < startedAt && o.isHealthySince(peer, startedAt)
	return b.lostAt != 0 || !isUsable(id) && (!isPeerReachable || !isUsable(peer))
}

// mayBeDamaged reports whether a storage fault explains wrong content on the disk of id.
func (o *oracle) mayBeDamaged(id block.NodeID, volume string, index int64) bool {
	return o != nil && slices.ContainsFunc(o.listBlocks(volume, index*block.Size, block.Size), func(b *blockState) bool {
		return b.copies[id].damage != nil
	})
}
