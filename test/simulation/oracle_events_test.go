package simulation

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// This file follows the guests' requests, the disks' operations and the damage to images.

// commitInterval is how long a node may wait before it commits new log entries.
const commitInterval = 10 * time.Millisecond

var (
	// diskTime bounds a few consecutive operations of a healthy disk.
	diskTime = 10 * world.DefaultConfig().DiskDelay.SpikeMax
	// commitTime bounds how long a healthy node's log entries stay volatile.
	commitTime = commitInterval + diskTime
)

// newOracle tracks the blocks at indexes of each volume.
func newOracle(g *guests, indexes []int64) *oracle {
	o := &oracle{g: g, blocks: map[string][]*blockState{}, logPaths: map[string]string{}, unprovenVolumes: map[string]bool{}}
	o.trackBlocks(indexes)
	for _, host := range g.Hosts {
		host.OnProcessEnd = func() { o.noteProcessEnd(host.Node) }
		host.OnPowerLoss = func() { o.notePowerLoss(host.Node) }
		host.Disk.Observer = func(path string, op *store.Op) { o.observeOperation(host.Node, path, op) }
	}
	g.Witness.OnWrite = func(sentAt time.Duration, previous, next membership.Snapshot) {
		for _, id := range bothNodes {
			if next.Checkpoints[id] != previous.Checkpoints[id] || next.Record.Primary == id && next.Lease.Checkpoint != previous.Lease.Checkpoint {
				o.nodes[id].publishedAt = append(o.nodes[id].publishedAt, sentAt)
			}
		}
		if previous.Record.Degraded && !next.Record.Degraded {
			o.nodes[next.Record.Primary.Peer()].lastExcludedAt = g.excludedAt
		}
	}
	g.Witness.OnDataLoss = func() {
		o.nodes[nodeA].publishedAt, o.nodes[nodeB].publishedAt = nil, nil
		o.nodes[nodeA].lastExcludedAt, o.nodes[nodeB].lastExcludedAt = 0, 0
		o.noteFault()
	}
	wasDegraded := false
	g.onSwap = func() {
		isLateRejoin := !g.record.Degraded && !g.getStatus(g.record.Primary).Serving
		o.hadOutage = o.hadOutage || isLateRejoin && o.nodes[nodeA].hasLostTail && o.nodes[nodeB].hasLostTail
		for b := range o.iterateBlocks() {
			// A readmitted node may have applied a write that the primary has yet to.
			if second := &b.copies[g.record.Primary.Peer()]; wasDegraded && !g.record.Degraded && second.writtenAt > b.copies[g.record.Primary].writtenAt && second.damage == nil && o.isValid(b, second.content) {
				b.newest = second.content
			}
			for _, w := range b.copies[g.record.Primary.Peer()].open {
				state := &w.states[g.record.Primary.Peer()]
				state.mayBeMissing = state.mayBeMissing || g.record.Degraded && !w.isAcknowledged
			}
		}
		if g.record.Degraded && !wasDegraded && g.record.ForcedTerm != g.record.Term {
			o.nodes[g.record.Primary].lastExclusion = exclusion{term: g.record.Term, inSyncAt: o.inSyncAt}
		}
		wasDegraded = g.record.Degraded
		o.noteFault()
	}
	return o
}

// noteFault must follow each fault.
func (o *oracle) noteFault() {
	o.observeHosts()
	o.checkListedMetadata()
	o.observeUnprovenVolumes()
	for b := range o.iterateBlocks() {
		o.update(b)
	}
}

// afterCommit calls commit if id, which has been healthy since startedAt, stays so until its log is committed.
func (o *oracle) afterCommit(id block.NodeID, startedAt time.Duration, commit func()) {
	o.g.After(commitTime, func() {
		if o.isHealthySince(id, startedAt) {
			commit()
		}
	})
}

func (o *oracle) noteWriteStart(volume string, w *write) {
	if o == nil {
		return
	}
	for _, id := range bothNodes {
		w.states[id].mayBeMissing = o.g.isExcluded(id)
		w.states[id].startedWithoutPower = !o.g.isExcluded(id) && o.nodes[id].hasLostTail && !o.g.isRunning(id)
		for _, b := range o.listBlocks(volume, w.offset, w.length) {
			b.copies[id].open = append(b.copies[id].open, w)
		}
	}
	for _, b := range o.listBlocks(volume, w.offset, w.length) {
		b.writes, b.served = append(b.writes, w), nil
	}
}

func (o *oracle) noteWriteEnd(volume string, w *write) {
	if o == nil {
		return
	}
	for _, id := range bothNodes {
		switch {
		case !w.isAcknowledged || o.g.isExcluded(id):
		case w.isDegraded && w.isOnlyLogged && !w.isZeroing:
			o.settle(id, volume, w, false) // A write whose data is in the log is never torn.
		case w.isDegraded:
			o.afterCommit(id, w.startedAt, func() { o.settle(id, volume, w, false) })
		case !w.states[id].mayBeMissing:
			w.states[id].recordedAt = o.g.Now()
		}
	}
	for _, b := range o.listBlocks(volume, w.offset, w.length) {
		if !w.isAcknowledged && b.hasOpenWrite(nodeA, func(other *write, _ writeState) bool { return other != w && !other.isAcknowledged }) {
			b.allowCause(divergence.Unverified, nodeA, nodeB) // A node need not keep the checksum of every failed write.
		}
		o.update(b)
	}
}

// noteFlushStart returns the function that must follow the success of a flush of volume.
func (o *oracle) noteFlushStart(volume string) func() {
	if o == nil || !o.g.record.Degraded && !o.g.isInSync() {
		return func() {} // The blocks may still await a comparison.
	}
	startedAt, isMirrored := o.g.Now(), !o.g.record.Degraded
	return func() {
		for _, id := range bothNodes {
			if o.g.isExcluded(id) || o.g.swappedAt >= startedAt {
				continue
			}
			o.afterCommit(id, startedAt, func() {
				for _, b := range o.blocks[volume] {
					for _, w := range slices.Clone(b.copies[id].open) {
						if w.isSaved && w.endedAt < startedAt {
							o.settle(id, volume, w, isMirrored)
						}
					}
				}
			})
		}
	}
}

// settle records that the log of id durably says that w is durable there. isMirrored means that a flush of both nodes has covered w.
func (o *oracle) settle(id block.NodeID, volume string, w *write, isMirrored bool) {
	for _, b := range o.listBlocks(volume, w.offset, w.length) {
		// A failed discard that has reached no disk makes the zeros of a missed write valid, but does not replace that write.
		content := b.copies[id].content
		lacksWrite := !o.isValid(b, content) || bytes.Equal(content, zeroContent) && !bytes.Equal(content, b.newest)
		if b.mayLackSource(id) && b.copies[id].damage == nil && lacksWrite && isReported(o.g.reports, b) {
			o.addDamage(id, b).isExcused = true // The image still lacks the missed write.
		}
		b.copies[id].open = slices.DeleteFunc(b.copies[id].open, func(other *write) bool {
			return other == w || other.getEndTime() < w.startedAt
		})
		if w.startedAt > b.lostAt && w.offset <= b.index*block.Size && (b.index+1)*block.Size <= w.offset+w.length {
			b.lostAt = 0
		}
		o.traceState(b)
	}
	knowsPeerSync := isMirrored && !o.g.Network.IsCutFrom(id.Peer()) && (id == o.g.record.Primary || o.g.Network.FailedAt < o.g.Now()-commitTime)
	if knowsPeerSync {
		o.nodes[id].peerSyncs = append(o.nodes[id].peerSyncs, peerSync{startedAt: w.startedAt, learnedAt: o.g.Now()})
	}
	w.states[id] = writeState{recordedAt: o.g.Now(), settledAt: o.g.Now(), knowsPeerSync: knowsPeerSync}
}

// noteRead follows a read on id. If it has succeeded, the history allows its data.
func (o *oracle) noteRead(id block.NodeID, volume string, request *block.Request, startedAt time.Duration) {
	if o == nil {
		return
	}
	blocks := o.listBlocks(volume, request.Offset, request.Length)
	if errors.Is(request.Err, block.ErrIO) {
		require(slices.ContainsFunc(blocks, func(b *blockState) bool { return o.mayFailRead(id, b, startedAt) }),
			"a read of %d blocks from block %d of %s has failed on node %s, although an intact copy was available",
			len(blocks), blocks[0].index, volume, id)
		if b, d := blocks[0], blocks[0].copies[id].damage; len(blocks) == 1 && d != nil && d.time < startedAt && !o.hadOutage &&
			!o.hasFailedRead(nodeA, b, d.time) && !o.hasFailedRead(nodeB, b, d.time) && isReported(o.g.reports, b, divergence.NoGoodCopy) {
			o.afterCommit(id, startedAt, func() { d.isRejected = true })
		}
	}
	for _, b := range blocks {
		if start := b.index*block.Size - request.Offset; request.Err == nil && start >= 0 && start+block.Size <= request.Length {
			o.requireStableRead(b, request.Data[start:][:block.Size], startedAt)
		}
	}
	for offset := int64(0); request.Err == nil && offset < request.Length; offset += block.SectorSize {
		if b := o.getBlock(volume, (request.Offset+offset)/block.Size); len(b.damages) > 0 {
			w := o.g.histories[volume].find((request.Offset+offset)/block.SectorSize, request.Data[offset:], startedAt, anyWrite)
			b.isAcceptanceObserved = b.isAcceptanceObserved || w.content != nil
		}
	}
}

// requireStableRead requires that nothing takes back a version of b that a guest has read after an outage, or from a sole node.
func (o *oracle) requireStableRead(b *blockState, content []byte, startedAt time.Duration) {
	require(b.served == nil || bytes.Equal(b.served, content), "block %d of %s has changed since a guest read it, without a write", b.index, b.volume)
	since := min(o.nodes[nodeA].powerLostAt, o.nodes[nodeB].powerLostAt)
	if o.g.record.Degraded {
		since = o.g.excludedAt
	}
	mayChange := func(w *write) bool { return w.getEndTime() >= startedAt || !w.isAcknowledged && w.startedAt > since }
	if (o.hadOutage || o.g.record.Degraded) && b.lostAt == 0 && !slices.ContainsFunc(b.writes, mayChange) {
		b.served = slices.Clone(content)
	}
}

// observeOperation follows the effect of each disk operation of id.
func (o *oracle) observeOperation(id block.NodeID, path string, op *store.Op) {
	volume, node := o.g.getVolume(id, path), &o.nodes[id]
	for _, b := range node.misdirectedTo {
		if !bytes.Equal(b.copies[id].content, o.getCopy(id, b)) {
			mayBeInRepair := b.copies[id].isDamaged() // The node may have read the copy already.
			o.addDamage(id, b).isExcused = mayBeInRepair || node.hasLostMetadata
			defer o.update(b)
		}
	}
	node.misdirectedTo = nil
	o.observeHosts()
	if op.Err != nil {
		o.noteError(id, path, op)
	}
	if volume == "" && isChecksumFile(path) {
		o.observeChecksumFile(id, path, op)
	}
	blocks := o.listBlocks(volume, op.Offset, max(op.Length, int64(len(op.Data))))
	if op.Kind == store.Sync {
		blocks = o.blocks[volume]
	}
	for _, b := range blocks {
		if op.Kind == store.Read {
			b.copies[id].hasFailedOwnRead = op.Err != nil && len(op.Data) == block.Size
		}
		if op.Kind == store.Write || op.Kind == store.Discard || op.Kind == store.WriteZeros {
			o.noteBlockWrite(id, b, op)
		} else if b.copies[nodeA].damage != nil || b.copies[nodeB].damage != nil || op.Kind == store.Read && (o.hadOutage || op.Err != nil) {
			o.update(b)
		}
	}
}

// noteBlockWrite follows op, which the product has submitted to change b on id.
func (o *oracle) noteBlockWrite(id block.NodeID, b *blockState, op *store.Op) {
	content := zeroContent
	if op.Kind == store.Write {
		content = o.g.InternBlock(op.Data[b.index*block.Size-op.Offset:][:block.Size])
	}
	o.traceWrite(id, b, content, op.Err)
	o.requireSafeOverwrite(id, b, content)
	if op.Err == nil {
		b.copies[id].writtenAt = o.g.Now()
	}
	b.copies[id].writtenSums[crc32.ChecksumIEEE(content)] = true
	if op.Err == nil && !o.g.isExcluded(id) {
		b.newest = content
	}
	state, current := &b.copies[id], o.getCopy(id, b)
	if state.isDamaged() && !bytes.Equal(current, state.content) {
		state.damage.needsReport = state.damage.needsReport || !state.damage.isExcused && !o.isExplainedByWrite(id, b)
	}
	if op.Err == nil && !bytes.Equal(current, content) {
		o.addDamage(id, b) // The disk has dropped or misdirected the write.
	}
	o.update(b)
}

// recordDamage must follow each fault that changes an image of id. It returns the new damage.
func (o *oracle) recordDamage(id block.NodeID) (damages []*damage) {
	for b := range o.iterateBlocks() {
		content := o.getCopy(id, b)
		isUndone := b.copies[id].damage != nil && bytes.Equal(content, b.newest) && o.isValid(b, content)
		if !bytes.Equal(content, b.copies[id].content) && !isUndone {
			damages = append(damages, o.addDamage(id, b))
		}
	}
	o.noteFault()
	return damages
}

func (o *oracle) addDamage(id block.NodeID, b *blockState) *damage {
	d := &damage{node: id, time: o.g.Now(), content: o.getCopy(id, b), previous: b.copies[id].damage, isExcused: o.nodes[id].hasLostMetadata}
	b.copies[id].content, b.copies[id].damage, b.damages, b.served = d.content, d, append(b.damages, d), nil
	b.allowCause(divergence.ChecksumMismatch, id)
	return d
}

// observeCopy follows a change of the copy of b on id, by a write or by the loss of one.
func (o *oracle) observeCopy(id block.NodeID, b *blockState) {
	state := &b.copies[id]
	previous, d := state.content, state.damage
	state.content = o.getCopy(id, b)
	if d == nil || state.isDamaged() {
		return
	}
	if !o.isValid(b, state.content) && !bytes.Equal(previous, state.content) {
		o.addDamage(id, b).isExcused = true // A tear has mixed d with a write, or an earlier content is back.
		return
	}
	durable := o.g.Hosts[id].Disk.GetDurableBlock(o.g.getPath(id, b.volume), b.index)
	if !bytes.Equal(durable, d.content) && o.isValid(b, durable) && o.isValid(b, state.content) {
		state.damage, state.repairedAt = nil, o.g.Now()
	}
}

// isExplainedByWrite reports whether id may be applying a write to b: one in flight, one that it may have missed
// or torn, or a payload that it has logged while it served alone.
func (o *oracle) isExplainedByWrite(id block.NodeID, b *blockState) bool {
	return o.mayReplayPayload(id, b) || b.hasOpenWrite(id, func(w *write, state writeState) bool {
		isKnown := state.isForgotten && w.states[id.Peer()].knowsPeerSync
		return mayBeTorn(w, state) || state.mayBeMissing && !isKnown
	})
}

// mayReplayPayload reports whether the log of id may hold the data of a write to b. It is freed before the peer is in sync, unless its write-back fails.
func (o *oracle) mayReplayPayload(id block.NodeID, b *blockState) bool {
	return b.hasOpenWrite(id.Peer(), func(w *write, _ writeState) bool { return w.mayBeLogged && w.process.Host.Node == id })
}

// mayHaveReplayConflict reports whether the copy of b on id may be neither a payload of its log nor the version before one.
func (o *oracle) mayHaveReplayConflict(id block.NodeID, b *blockState) bool {
	isInterrupted := func(w *write, _ writeState) bool { return !w.isAcknowledged && w.process.Host.Node == id }
	if !o.mayReplayPayload(id, b) && !b.copies[id].mayHaveUnreleasedPayload && (!o.g.isExcluded(id.Peer()) || !b.hasOpenWrite(id, isInterrupted)) {
		return false
	}
	state := &b.copies[id]
	isTorn := !bytes.Equal(state.content, zeroContent) && !state.writtenSums[crc32.ChecksumIEEE(state.content)]
	return isTorn || state.damage != nil || o.nodes[id].hasLostMetadata
}
