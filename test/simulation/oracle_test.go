package simulation

import (
	"iter"
	"slices"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
	"twindisk/internal/store"
	"twindisk/test/simulation/world"
)

var (
	bothNodes   = []membership.Node{nodeA, nodeB}
	zeroContent = make([]byte, block.Size)
)

// oracle derives what a run may excuse from the guests' history, the content of the disks and the
// injected faults. It reads no state of the product. The rules are:
//
//   - While either disk holds an intact copy of a block's required version, that copy must survive and be served.
//   - Otherwise reads of the block may fail. They never return other bytes, except as isAmbiguous describes.
//   - Every report needs a fault on its blocks, and damage that no write explains needs a report.
//
// The methods that guests and injector call accept a nil oracle, which excuses nothing.
type oracle struct {
	g *guests
	// blocks holds every block that a guest or a fault may change, by volume and in the order of their indexes.
	blocks   map[string][]*blockState
	replicas [2]replicaState
	inFlight map[*write]string
	// disturbedAt is the time of the latest fault, or change of the witness record.
	disturbedAt time.Duration
	// healthyAt is the latest time at which the pair was seen in sync, with no process paused and no disk failing.
	healthyAt time.Duration
	// settledUntil is a time before which every write is known to be durable on both nodes, and forgotten by their logs.
	settledUntil time.Duration
	// syncFailedAt is the latest time at which a node may not have seen the failure of a sync yet.
	syncFailedAt time.Duration
	// exclusionStoredAt is when the sole node stored its intention to exclude the peer. A later backup differs from it only by writes.
	exclusionStoredAt time.Duration
	// mayNeedOperator means that the only listed replica has lost its metadata.
	mayNeedOperator    bool
	hasForcedPromotion bool
	// mayLoseCatalogChange means that it was rolled back by less than the witness can notice.
	mayLoseCatalogChange bool
}

// blockState is the ground truth about one block of a volume.
type blockState struct {
	volume string
	index  int64
	// newest is the content that either node has last tried to write.
	newest  []byte
	damages []*damage
	// isUncertain means that a fault has left open which writes the block holds, and the pair has not been in sync since.
	isUncertain bool
	// hasFailedInSync means that both disks have refused a write, which the nodes compare only once a repair succeeds.
	hasFailedInSync bool
	// isUnsynced means, for each node, that its disk has written the block since its latest sync.
	isUnsynced [2]bool
	// writtenAt is, for each node, the time at which its disk last wrote the block.
	writtenAt [2]time.Duration
	// lateWriter, unless it is nil, may still apply a write that it received before its exclusion.
	lateWriter *world.Process
	// lostAt is the latest time at which no disk was known to hold the required version, or 0.
	lostAt time.Duration
	// isAdoptionObserved means that a read has returned damaged content that isAmbiguous allows.
	isAdoptionObserved bool
	// causes holds, for each node, the causes with which a report may name its copy.
	causes [2][]divergence.Cause
}

// newOracle tracks the blocks at indexes of each volume.
func newOracle(g *guests, indexes []int64) *oracle {
	o := &oracle{g: g, blocks: map[string][]*blockState{}, inFlight: map[*write]string{}}
	o.trackBlocks(indexes)
	for _, host := range g.Hosts {
		host.OnProcessEnd = func() { o.noteProcessEnd(host.Node) }
		host.OnPowerLoss = func() {
			o.replicas[host.Node].powerLostAt = g.Now()
			o.noteTailLoss(host.Node)
			o.noteLogLoss(host.Node)
		}
		host.Disk.Observer = func(path string, op *store.Op) { o.observeOperation(host.Node, path, op) }
	}
	recordSwap := g.Witness.OnSwap
	g.Witness.OnSwap = func(sender membership.Node, previous, next membership.Record) {
		recordSwap(sender, previous, next)
		if next.Degraded && !previous.Degraded && g.excludedAt == g.Now() {
			o.exclusionStoredAt = o.replicas[next.Primary].superblockWrittenAt
		}
		// A late rejoin lists the peer, which has synced no unflushed write, after the primary has lost its store.
		if previous.Degraded && !next.Degraded && o.replicas[next.Primary].evidenceLostAt > g.excludedAt && !previous.IsForced {
			o.noteCacheLoss(next.Primary)
		}
		for w, volume := range o.inFlight {
			for _, b := range o.listBlocks(volume, w.offset, w.length) {
				b.lateWriter = g.Hosts[next.Primary.Peer()].Process()
				b.isUncertain = b.isUncertain || next.Degraded && w.process == b.lateWriter // The takeover interrupts w.
			}
		}
		o.noteFault()
	}
	return o
}

// trackBlocks adds the blocks at indexes of each volume, which must not have been written yet.
func (o *oracle) trackBlocks(indexes []int64) {
	for _, name := range volumeNames {
		for _, index := range indexes {
			o.blocks[name] = append(o.blocks[name], &blockState{volume: name, index: index, newest: zeroContent})
		}
		slices.SortFunc(o.blocks[name], func(a, b *blockState) int { return int(a.index - b.index) })
	}
}

func (o *oracle) iterateBlocks() iter.Seq[*blockState] {
	return func(yield func(*blockState) bool) {
		for _, name := range volumeNames {
			for _, b := range o.blocks[name] {
				if !yield(b) {
					return
				}
			}
		}
	}
}

// listBlocks returns the tracked blocks that overlap a byte range of volume.
func (o *oracle) listBlocks(volume string, offset, length int64) []*blockState {
	blocks := o.blocks[volume]
	search := func(index int64) int {
		position, _ := slices.BinarySearchFunc(blocks, index, func(b *blockState, index int64) int { return int(b.index - index) })
		return position
	}
	return blocks[search(offset/block.Size):search((offset+length+block.Size-1)/block.Size)]
}

func (o *oracle) getBlock(volume string, index int64) *blockState {
	return o.listBlocks(volume, index*block.Size, block.Size)[0]
}

// iterateWrites yields each write of b, once for each of its sectors there.
func (o *oracle) iterateWrites(b *blockState) iter.Seq[*write] {
	return func(yield func(*write) bool) {
		for offset := b.index * block.Size; offset < (b.index+1)*block.Size; offset += block.SectorSize {
			for _, w := range o.g.histories[b.volume].list(offset / block.SectorSize) {
				if !yield(w) {
					return
				}
			}
		}
	}
}

// getPath returns where the image of volume is on node id.
func (o *oracle) getPath(id membership.Node, volume string) string {
	if o != nil && o.replicas[id].hasExchangedImages {
		volume = volumeNames[1-slices.Index(volumeNames, volume)]
	}
	return getImagePath(volume)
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

// getCopy returns the content of b on node id, or nil if that is unreadable.
func (o *oracle) getCopy(id membership.Node, b *blockState) []byte {
	disk, path := o.g.Hosts[id].Disk, o.getPath(id, b.volume)
	if disk.IsUnreadable(path, b.index) {
		return nil
	}
	return disk.GetCurrentBlock(path, b.index)
}

// matchesWrites reports whether each sector of content stems from a write that is not superseded and satisfies predicate.
func (o *oracle) matchesWrites(b *blockState, content []byte, predicate func(*write) bool) bool {
	for offset := int64(0); offset < int64(len(content)); offset += block.SectorSize {
		w := o.g.histories[b.volume].find((b.index*block.Size+offset)/block.SectorSize, content[offset:], o.g.Now(), anyWrite)
		if w == nil || !predicate(w) {
			return false
		}
	}
	return content != nil
}

// isValid reports whether a read of b may return content.
func (o *oracle) isValid(b *blockState, content []byte) bool {
	return o.matchesWrites(b, content, anyWrite)
}
