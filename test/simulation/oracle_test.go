package simulation

import (
	"bytes"
	"cmp"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
	"twindisk/internal/store"
	"twindisk/test/simulation/world"
)

// logCommitTime bounds how long the newest entries of a healthy node's log stay volatile: until the next periodic checkpoint.
const logCommitTime = 3 * time.Second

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
	// syncFailedAt is the latest time at which a node may not have seen the failure of a sync yet.
	syncFailedAt time.Duration
	// mayNeedOperator means that the only listed replica has lost its metadata.
	mayNeedOperator bool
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
	// isUnsynced means, for each node, that its disk has written the block since its latest sync.
	isUnsynced [2]bool
	// writtenAt is, for each node, the time at which its disk last wrote the block.
	writtenAt [2]time.Duration
	// mayLookDropped marks the nodes that have crashed during the sync of a write, since the pair was last in sync.
	mayLookDropped [2]bool
	// lateWriter, unless it is nil, may still apply a write that it received before its exclusion.
	lateWriter *world.Process
	// lostAt is the latest time at which no disk was known to hold the required version, or 0.
	lostAt time.Duration
	// isAdoptionObserved means that a read has returned damaged content that isAmbiguous allows.
	isAdoptionObserved bool
	// causes holds, for each node, the causes with which a report may name its copy.
	causes [2][]divergence.Cause
}

// damage is one change that a fault has made to a node's copy of a block.
type damage struct {
	node              membership.Node
	block             *blockState
	time              time.Duration
	original, content []byte
	// isRepaired means that the node has durably replaced content with a valid version.
	isRepaired bool
	// isDurable means that no loss of a cache can undo it.
	isDurable bool
	// isAdoptable means that the history allows content from now on.
	isAdoptable bool
	needsReport bool
	// needsResync means that the node has lost its store, so it must not be in sync before the repair.
	needsResync bool
}

// newOracle tracks the blocks at indexes of each volume.
func newOracle(g *guests, indexes []int64) *oracle {
	o := &oracle{g: g, blocks: map[string][]*blockState{}, inFlight: map[*write]string{}}
	o.trackBlocks(indexes)
	for _, host := range g.Hosts {
		host.OnProcessEnd = func() { o.noteProcessEnd(host.Node) }
		host.OnPowerLoss = func() {
			o.replicas[host.Node].powerLostAt = g.Now()
			o.markLastDegradedWrites(host.Node)
			o.noteCacheLoss(host.Node)
		}
		host.Disk.Observer = func(path string, op *store.Op) { o.observeOperation(host.Node, path, op) }
	}
	recordSwap := g.Witness.OnSwap
	g.Witness.OnSwap = func(sender membership.Node, previous, next membership.Record) {
		recordSwap(sender, previous, next)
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

// mayBeDamaged reports whether a fault excuses wrong content on the disk of id.
func (o *oracle) mayBeDamaged(id membership.Node, volume string, index int64) bool {
	return o != nil && slices.ContainsFunc(o.listBlocks(volume, index*block.Size, block.Size), func(b *blockState) bool {
		return o.mayBeLost(b) || slices.ContainsFunc(b.damages, func(d *damage) bool { return d.node == id && !d.isRepaired })
	})
}

// mayBeLost reports whether b had no intact copy at some time, and no flushed write has replaced all of it since.
func (o *oracle) mayBeLost(b *blockState) bool {
	return b.lostAt != 0 && !slices.ContainsFunc(o.g.histories[b.volume].list(b.index*block.Size/block.SectorSize), func(w *write) bool {
		return w.startedAt > b.lostAt && w.isSaved && w.isFlushed && w.offset+w.length >= (b.index+1)*block.Size
	})
}

// requireIntactCopies must precede each fault, so that no fault excuses a copy that the product has destroyed.
func (o *oracle) requireIntactCopies() {
	o.observeHosts()
	for b := range o.iterateBlocks() {
		if len(b.damages) > 0 && !o.mayBeLost(b) {
			require(o.isValid(b, o.getCopy(nodeA, b)) || o.isValid(b, o.getCopy(nodeB, b)), "the last intact copy of block %d of %s was overwritten", b.index, b.volume)
		}
	}
}

// noteFault must follow each fault. It finds the blocks that the fault has lost or made ambiguous.
func (o *oracle) noteFault() {
	g := o.g
	o.disturbedAt = g.Now()
	o.observeHosts()
	o.checkSoleReplica()
	// No listed replica is left that knows every write.
	areTailsLost := g.lostCacheAt[g.record.Primary] != 0 && (g.record.Degraded || g.lostCacheAt[g.record.Primary.Peer()] != 0)
	// A node that cannot find its unsynced writes after a crash must assume that a sync has failed.
	mayReportUnclean := areTailsLost || slices.ContainsFunc(bothNodes, func(id membership.Node) bool {
		return g.lostCacheAt[id.Peer()] != 0 && o.mayMissUnsyncedWrites(id)
	})
	o.noteApparentRollbacks()
	for b := range o.iterateBlocks() {
		if b.isUncertain && mayReportUnclean {
			b.allowCauses(bothNodes, divergence.UncleanRestart)
		}
		for _, id := range bothNodes {
			if b.isUncertain && o.replicas[id].isImpaired {
				b.allowCauses([]membership.Node{id}, divergence.OldDisk, divergence.ChecksumMismatch) // The node has lost the records of these writes.
			}
			// Several damaged blocks look like a rollback, after which a torn or unlogged write is no longer accepted.
			if b.isUncertain && slices.Contains(o.replicas[id].apparentRollbacks, b.volume) {
				if b.allowCauses([]membership.Node{id}, divergence.OldDisk); areTailsLost && !g.isExcluded(id) && o.countDamagedBlocks(id, b.volume) > 1 {
					o.markLost(b)
				}
			}
		}
		for _, d := range b.damages {
			if d.isRepaired = d.isRepaired || o.isRepaired(b, d); d.isRepaired {
				continue
			}
			if mayReportUnclean && g.lostCacheAt[d.node] != 0 {
				b.allowCauses(bothNodes, divergence.UncleanRestart) // The damage may be in an intent region.
			}
			if g.isExcluded(d.node) {
				continue
			}
			hasIntactCopy := o.holdsIntactCopy(nodeA, b, d) || o.holdsIntactCopy(nodeB, b, d)
			// Without its tail and its copy, the only listed replica cannot tell whether the peer's copy is the newest flushed version.
			isUnprovable := d.content == nil && b.isUncertain && g.lostCacheAt[d.node] != 0 && (!o.isListed(d.node.Peer()) || o.replicas[d.node.Peer()].isImpaired)
			if !hasIntactCopy || isUnprovable {
				o.markLost(b)
			}
			if o.isAmbiguous(b, d, hasIntactCopy) {
				o.acceptAmbiguity(b, d)
			}
		}
	}
}

func (o *oracle) mayMissUnsyncedWrites(id membership.Node) bool {
	return o.g.Hosts[id].Disk.Faults.ReadErrorRate > 0 ||
		slices.ContainsFunc(volumeNames, func(name string) bool { return o.countDamagedBlocks(id, name) > 0 })
}

// markLost lets reads of b fail. Both nodes may then hold content that does not match their checksums.
func (o *oracle) markLost(b *blockState) {
	b.lostAt = o.g.Now()
	b.allowCauses(bothNodes, divergence.NoGoodCopy, divergence.ChecksumMismatch)
}

func (o *oracle) countDamagedBlocks(id membership.Node, volume string) (count int) {
	for _, b := range o.blocks[volume] {
		if slices.ContainsFunc(b.damages, func(d *damage) bool { return d.node == id && !d.isRepaired }) {
			count++
		}
	}
	return count
}

func (o *oracle) isRepaired(b *blockState, d *damage) bool {
	current, durable := o.getCopy(d.node, b), o.g.Hosts[d.node].Disk.GetDurableBlock(o.getPath(d.node, b.volume), b.index)
	return !bytes.Equal(current, d.content) && !bytes.Equal(durable, d.content) && o.isValid(b, current) && o.isValid(b, durable)
}

// isListed reports whether the witness lists id, and id still has the metadata that it had then.
func (o *oracle) isListed(id membership.Node) bool {
	return !o.g.isExcluded(id) && !o.replicas[id].hasLostEvidence
}

// holdsIntactCopy reports whether id holds the version that d destroyed, or is listed and holds the newest version.
func (o *oracle) holdsIntactCopy(id membership.Node, b *blockState, d *damage) bool {
	content := o.getCopy(id, b)
	if id == d.node && bytes.Equal(content, d.content) || o.g.isExcluded(id) && b.lateWriter != nil && b.lateWriter == o.g.Hosts[id].Process() {
		return false
	}
	return (bytes.Equal(content, d.original) || bytes.Equal(content, b.newest) && o.isListed(id)) &&
		o.matchesWrites(b, content, func(w *write) bool { return w.content == nil })
}

// isAmbiguous reports whether no node can tell d from a torn or unlogged write: such a write may have hit
// the block, and no listed replica holds a version whose record is certain to have survived.
func (o *oracle) isAmbiguous(b *blockState, d *damage, hasIntactCopy bool) bool {
	g, peer := o.g, d.node.Peer()
	if !b.isUncertain {
		// Once both tails are lost, any block of an intent region may hold an unlogged write.
		return !hasIntactCopy && (b.mayLookDropped[d.node] || !g.record.Degraded && g.lostCacheAt[nodeA] != 0 && g.lostCacheAt[nodeB] != 0)
	}
	// A peer whose log may be rolled back cannot tell which of the writes that d.node has lost were flushed.
	return !hasIntactCopy || !o.isListed(peer) || o.replicas[peer].isImpaired && g.lostCacheAt[d.node] != 0 ||
		g.lostCacheAt[peer] != 0 && !o.holdsFlushedVersion(peer, b)
}

// holdsFlushedVersion reports whether only flushed writes can have given the copy of b on id its content. Unlike stamps, zeros can stem from several.
func (o *oracle) holdsFlushedVersion(id membership.Node, b *blockState) bool {
	content, history := o.getCopy(id, b), o.g.histories[b.volume]
	if slices.ContainsFunc(b.damages, func(d *damage) bool {
		return d.node == id && d.isAdoptable && bytes.Equal(d.content, content) && !d.isRepaired
	}) {
		return false // A restored image holds a flushed version, of which no log has a record any more.
	}
	for offset := int64(0); offset < int64(len(content)); offset += block.SectorSize {
		sector := (b.index*block.Size + offset) / block.SectorSize
		earliest := history.find(sector, content[offset:], o.g.Now(), anyWrite)
		if earliest == nil || !earliest.isFlushed || slices.ContainsFunc(history.list(sector), func(w *write) bool {
			return !w.isFlushed && w.content == nil && w.startedAt > earliest.startedAt && w.matches(sector, content[offset:][:block.SectorSize])
		}) {
			return false
		}
	}
	return content != nil
}

// acceptAmbiguity lets the nodes take d for a torn write. If the peer has lost them too, it may also
// stand for writes that never reached the disk, unless the log is certain to say that they were flushed.
func (o *oracle) acceptAmbiguity(b *blockState, d *damage) {
	if !d.isAdoptable {
		d.isAdoptable, d.needsReport = true, false
		o.allowAdoption(b, d.content)
	}
	peer := d.node.Peer()
	for w := range o.iterateWrites(b) {
		isLostOnPeer := w.startedAt <= o.g.lostCacheAt[peer] || (w.isDegraded || w.mayLookUnacknowledged) && o.g.isExcluded(peer)
		w.isSaved = w.isSaved && (w.isFlushed && !w.mayLookUnflushed[d.node] || !isLostOnPeer)
	}
}

// allowAdoption lets b hold content until a later write replaces it. content is nil for an unreadable copy.
func (o *oracle) allowAdoption(b *blockState, content []byte) {
	b.allowCauses(bothNodes, divergence.UncleanRestart)
	if now := o.g.Now(); content != nil {
		o.g.Tracef("oracle: block %d of %s is ambiguous", b.index, b.volume)
		o.g.histories[b.volume].add(&write{content: content, offset: b.index * block.Size, length: block.Size, startedAt: now, endedAt: now})
	}
}

// recordDamage runs inject, which changes the disk of id, and returns a record for each block that it changed.
func (o *oracle) recordDamage(id membership.Node, inject func(), causes ...divergence.Cause) (damages []*damage) {
	o.requireIntactCopies()
	var originals [][]byte
	for b := range o.iterateBlocks() {
		originals = append(originals, o.getCopy(id, b))
	}
	inject()
	for b := range o.iterateBlocks() {
		if d := o.addDamage(id, b, originals[0], causes...); d != nil {
			damages = append(damages, d)
		}
		originals = originals[1:]
	}
	o.noteFault()
	return damages
}

// addDamage records that the copy of b on id differs from original, or else returns nil.
func (o *oracle) addDamage(id membership.Node, b *blockState, original []byte, causes ...divergence.Cause) *damage {
	d := &damage{node: id, block: b, time: o.g.Now(), original: original, content: o.getCopy(id, b)}
	if bytes.Equal(d.content, original) {
		return nil
	}
	o.g.Tracef("oracle: block %d of %s is damaged on %s", b.index, b.volume, id)
	d.needsReport = o.isValid(b, original) && !o.replicas[id].hasLostEvidence
	for _, earlier := range b.damages {
		if earlier.node == id && !earlier.isRepaired {
			earlier.needsReport = false // d may have undone it.
		}
	}
	d.isDurable = d.content == nil || bytes.Equal(d.content, o.g.Hosts[id].Disk.GetDurableBlock(o.getPath(id, b.volume), b.index))
	b.damages = append(b.damages, d)
	b.allowCauses([]membership.Node{id}, causes...)
	b.allowCauses(bothNodes, divergence.NoGoodCopy)
	return d
}

// observeOperation follows the effect of each disk operation of id.
func (o *oracle) observeOperation(id membership.Node, path string, op *store.Op) {
	volume, replica := o.getVolume(id, path), &o.replicas[id]
	replica.hadDiskError = replica.hadDiskError || op.Err != nil
	switch {
	case op.Kind == store.Sync && op.Err != nil:
		o.syncFailedAt = o.g.Now()
		o.noteCacheLoss(id)
		for _, b := range o.blocks[volume] {
			if b.isUncertain || b.isUnsynced[id] {
				b.allowCauses([]membership.Node{id}, divergence.ChecksumMismatch) // The sync may have dropped a write.
			}
		}
	case op.Kind == store.Sync:
		for _, b := range o.blocks[volume] {
			b.isUnsynced[id] = false
		}
	case op.Kind == store.Read && op.Err != nil:
		name := cmp.Or(volume, strings.TrimSuffix(filepath.Base(path), ".img"))
		replica.failedReads = append(replica.failedReads, volumeRange{name, op.Offset, int64(len(op.Data))})
		o.noteFailedMetadataRead(id, path)
	case volume == "":
	case op.Kind == store.Write || op.Kind == store.Discard || op.Kind == store.WriteZeros:
		length := op.Length
		if op.Kind == store.Write {
			length = int64(len(op.Data))
		}
		for _, b := range o.listBlocks(volume, op.Offset, length) {
			o.noteBlockWrite(id, b)
			if op.Err == nil {
				b.newest = o.g.Hosts[id].Disk.GetCurrentBlock(path, b.index)
			}
			if replica.hasExchangedImages && len(replica.redirections) == 0 {
				o.requireOwnData(id, b)
			}
		}
		o.recordRedirections(id, op)
	}
}

func (o *oracle) markUncertain(volume string, w *write) {
	for _, b := range o.listBlocks(volume, w.offset, w.length) {
		b.isUncertain = true
	}
}

func (o *oracle) noteProcessEnd(id membership.Node) {
	// A later fault may destroy the file of a report that no repair has followed yet.
	if n := o.g.nodes[id]; n.isStarted {
		o.g.reports = append(o.g.reports, n.pair.ListDivergences()...)
	}
	for w, volume := range o.inFlight {
		if o.markUncertain(volume, w); !w.process.IsAlive() {
			delete(o.inFlight, w)
		}
	}
	for _, path := range o.g.Hosts[id].Disk.InterruptedSyncs {
		volume := o.getVolume(id, path)
		for _, w := range o.g.unflushed[volume] {
			for _, b := range o.listBlocks(volume, w.offset, w.length) {
				b.mayLookDropped[id] = true
			}
		}
	}
	o.noteFault()
}

// noteCacheLoss follows a power loss, a failed sync, or the loss of the records of unsynced writes.
func (o *oracle) noteCacheLoss(id membership.Node) {
	for w, volume := range o.inFlight {
		o.markUncertain(volume, w)
	}
	for _, name := range volumeNames {
		for _, w := range o.g.unflushed[name] {
			o.markUncertain(name, w)
		}
	}
	for b := range o.iterateBlocks() {
		for w := range o.iterateWrites(b) {
			// The entry that a flush has ended becomes durable only later. Until then, the write explains a difference.
			if w.isFlushed && w.startedAt > 0 && !w.isDegraded && max(w.endedAt, w.flushedAt)+logCommitTime > o.healthyAt {
				w.isMirrored, w.mayLookUnflushed[id], b.isUncertain = false, true, true
			}
		}
		for _, d := range b.damages {
			// A misdirected write that was not synced is undone.
			d.needsReport = d.needsReport && (d.node != id || d.isDurable || bytes.Equal(o.getCopy(id, b), d.content))
		}
	}
	if o.replicas[id.Peer()].isImpaired {
		o.g.noteLostCache(id.Peer())
	}
	o.g.noteLostCache(id)
	o.noteFault()
}

func (o *oracle) noteWriteStart(volume string, w *write) {
	if o != nil {
		o.inFlight[w] = volume
	}
}

func (o *oracle) noteWriteEnd(volume string, w *write) {
	if o == nil {
		return
	}
	delete(o.inFlight, w)
	if !w.isSaved {
		o.markUncertain(volume, w)
		o.noteFault()
	}
}

// noteRead follows a read whose data the history allows.
func (o *oracle) noteRead(volume string, request *block.Request, startedAt time.Duration) {
	if o == nil {
		return
	}
	for _, b := range o.listBlocks(volume, request.Offset, request.Length) {
		end := min(request.Offset+request.Length, (b.index+1)*block.Size)
		for offset := max(request.Offset, b.index*block.Size); offset < end && len(b.damages) > 0; offset += block.SectorSize {
			w := o.g.histories[volume].find(offset/block.SectorSize, request.Data[offset-request.Offset:], startedAt, anyWrite)
			b.isAdoptionObserved = b.isAdoptionObserved || w.content != nil
		}
	}
}

// isUndisturbedSince reports whether the pair has been in sync, and without a fault, since startedAt.
func (o *oracle) isUndisturbedSince(startedAt time.Duration) bool {
	return o != nil && o.disturbedAt < startedAt && !o.g.record.Degraded && o.g.lostCacheAt == [2]time.Duration{}
}

// mayHaveUnseenSyncFailure reports whether a status of in-sync may predate a failed sync.
func (o *oracle) mayHaveUnseenSyncFailure() bool {
	if o == nil || o.syncFailedAt == 0 {
		return false
	}
	for _, host := range o.g.Hosts {
		if host.Disk.IsHung() || host.Process().IsPaused() {
			o.syncFailedAt = o.g.Now()
		}
	}
	return o.g.Now() < o.syncFailedAt+time.Second
}

func isImpeded(host *world.Host) bool {
	return host.Disk.IsHung() || host.Disk.Faults != world.DiskFaults{} || host.Process() == nil || host.Process().IsPaused()
}

// noteInSync follows a status of in-sync from both nodes.
func (o *oracle) noteInSync() {
	if o == nil {
		return
	}
	o.syncFailedAt = 0
	// A node that has just resumed has yet to commit its log.
	if o.observeHosts(); o.g.Now() > max(o.replicas[nodeA].impededAt, o.replicas[nodeB].impededAt)+resultCommitTime {
		o.healthyAt = o.g.Now()
	}
	for b := range o.iterateBlocks() {
		b.isUncertain, b.mayLookDropped, b.lateWriter = false, [2]bool{}, nil
		if len(b.damages) == 1 && b.damages[0].needsResync && !o.mayBeLost(b) {
			id := b.damages[0].node
			require(o.isValid(b, o.getCopy(id, b)), "the pair is in sync, but node %s lacks block %d of %s", id, b.index, b.volume)
			b.damages[0].needsResync = false
		}
	}
	for index := range o.replicas {
		o.replicas[index].noteInSync()
	}
}
