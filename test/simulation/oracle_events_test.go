package simulation

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// This file follows the guests' requests, the disks' operations and the damage to images.

const (
	// closeInterval is how long a node in sync may wait before it appends a close entry.
	closeInterval = 10 * time.Millisecond
	// logRetryTime exceeds the time for which a log stays unusable after a failed write.
	logRetryTime = 2 * time.Second
)

var (
	// diskTime bounds a few consecutive operations of a healthy disk.
	diskTime = 10 * world.DefaultConfig().DiskDelay.SpikeMax
	// commitTime bounds how long an acknowledged write stays open in a healthy pair.
	commitTime = closeInterval + diskTime
)

// newOracle tracks the blocks at indexes of each main volume.
func newOracle(g *guests, indexes []int64) *oracle {
	o := &oracle{g: g, blocks: map[string][]*blockState{}, statePaths: map[string]string{}, unprovenVolumes: map[string]bool{}}
	o.trackBlocks(indexes)
	for _, host := range g.Hosts {
		host.OnProcessEnd = func() { o.noteProcessEnd(host.Node) }
		host.OnPowerLoss = func() { o.notePowerLoss(host.Node) }
		host.Disk.Observer = func(path string, op *store.Op) { o.observeOperation(host.Node, path, op) }
	}
	g.Witness.OnDataLoss = func() {
		o.witnessLostDataAt = g.Now()
		o.noteFault()
	}
	g.onSwap = o.noteSwap
	return o
}

// noteFault must follow each fault.
func (o *oracle) noteFault() {
	o.observeHosts()
	o.checkListedMetadata()
	for _, b := range o.allBlocks {
		o.update(b)
	}
}

// noteSwap follows each change of the witness's record.
func (o *oracle) noteSwap() {
	for _, b := range o.allBlocks {
		for _, id := range bothNodes {
			state, source := &b.copies[id], &b.copies[id.Peer()]
			wasStale := state.isStale
			state.isStale = o.g.isExcluded(id) && (wasStale || len(b.open) > 0)
			hasPayload := o.g.getPayload(id.Peer(), b.volume, b.index) != nil
			state.mayBeDirty = o.g.isExcluded(id) && (state.mayBeDirty || hasPayload && o.g.excludedAt == o.g.Now())
			o.followOpenWrites(id, b, wasStale)
			// A resync copies nothing from a source that cannot prove its copy.
			lacksWrite := !o.isValid(b, state.content) || !bytes.Equal(state.content, source.content)
			if wasStale && !state.isStale && (b.mayBeBad || b.lostAt != 0) && lacksWrite {
				if state.damage == nil {
					o.addDamage(id, b)
				}
				state.damage.isExcused = true
			}
			if wasStale && !state.isStale {
				o.requireReadmittedCopy(id, b)
			}
		}
	}
	o.noteFault()
}

// requireReadmittedCopy is rule 1 at the swap that lists id again: it durably has each write that it had missed.
// A block of which the source has had no usable copy is bad there instead, and rule 1 checks its later reads.
func (o *oracle) requireReadmittedCopy(id block.NodeID, b *blockState) {
	if !b.mayBeBad && b.lostAt == 0 && !o.hasStorageFault(id, b) && !o.hasStorageFault(id.Peer(), b) {
		o.g.requireOnDisk("a readmitted copy", id, b.volume, b.index*block.Size, block.Size, anyWrite)
	}
}

// followOpenWrites follows a swap. A node that is listed again without a resync, because its peer was restored
// together with the witness to an instant before the exclusion, still has the records that were open then.
func (o *oracle) followOpenWrites(id block.NodeID, b *blockState, wasStale bool) {
	state, backupTime := &b.copies[id], o.nodes[id.Peer()].rolledBackTo
	isExclusionForgotten := backupTime > 0 && backupTime < o.g.excludedAt && o.witnessLostDataAt > o.g.excludedAt
	switch {
	case o.g.isExcluded(id) && o.g.excludedAt == o.g.Now():
		state.openAtExclusion = slices.Clone(b.open)
	case wasStale && !state.isStale && isExclusionForgotten:
		b.open = append(b.open, state.openAtExclusion...)
	}
}

func (o *oracle) noteWriteStart(volume string, w *write) {
	if o == nil {
		return
	}
	for _, b := range o.listBlocks(volume, w.offset, w.length) {
		b.writes, b.open, b.served = append(b.writes, w), append(b.open, w), nil
		for _, id := range bothNodes {
			b.copies[id].isStale = b.copies[id].isStale || o.g.isExcluded(id)
		}
		o.update(b)
	}
}

func (o *oracle) noteWriteEnd(volume string, w *write) {
	if o == nil || !w.isAcknowledged {
		return
	}
	for _, b := range o.listBlocks(volume, w.offset, w.length) {
		if w.offset <= b.index*block.Size && (b.index+1)*block.Size <= w.offset+w.length && w.startedAt > b.lostAt {
			b.lostAt, b.mayBeBad = 0, false
		}
		if w.isDegraded || w.isFlushed {
			b.closeWrites(func(other *write) bool { return other == w || other.getEndTime() < w.startedAt })
		}
		o.update(b)
	}
}

// closeWrites notes that every listed node has durably closed the writes that satisfy isClosed.
func (b *blockState) closeWrites(isClosed func(w *write) bool) {
	if b.open = slices.DeleteFunc(b.open, isClosed); len(b.open) == 0 {
		b.copies[nodeA].isTorn, b.copies[nodeB].isTorn = false, false
	}
}

// noteFlush follows the success of a flush of volume that started at startedAt.
func (o *oracle) noteFlush(volume string, startedAt time.Duration) {
	if o == nil {
		return
	}
	for _, b := range o.blocks[volume] {
		for _, w := range slices.Clone(b.open) {
			if w.isAcknowledged && w.endedAt < startedAt {
				b.closeWrites(func(other *write) bool { return other == w || other.getEndTime() < w.startedAt })
			}
		}
	}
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
	}
	if request.Err != nil {
		return
	}
	for _, b := range blocks {
		// A block is served only once its interrupted writes are decided and closed.
		b.closeWrites(func(w *write) bool { return !w.isAcknowledged && w.getEndTime() < startedAt })
		if start := b.index*block.Size - request.Offset; start >= 0 && start+block.Size <= request.Length {
			b.requireStableRead(request.Data[start:][:block.Size], startedAt)
		}
	}
	for offset := int64(0); offset < request.Length; offset += block.SectorSize {
		if b := o.getBlock(volume, (request.Offset+offset)/block.Size); len(b.damages) > 0 {
			w := o.g.histories[volume].find((request.Offset+offset)/block.SectorSize, request.Data[offset:], startedAt, anyWrite)
			b.isAcceptanceObserved = b.isAcceptanceObserved || w.isDamage
		}
	}
}

// requireStableRead requires that nothing but a write takes back what a guest has read.
func (b *blockState) requireStableRead(content []byte, startedAt time.Duration) {
	if slices.ContainsFunc(b.writes, func(w *write) bool { return w.getEndTime() >= startedAt }) {
		return
	}
	require(b.served == nil || bytes.Equal(b.served, content),
		"block %d of %s has changed since a guest read it, without a write", b.index, b.volume)
	b.served = slices.Clone(content)
}

// observeOperation follows the effect of each disk operation of id.
func (o *oracle) observeOperation(id block.NodeID, path string, op *store.Op) {
	o.g.logs[id].observeOperation(path, op)
	volume, node := o.g.getVolume(id, path), &o.nodes[id]
	for _, b := range node.misdirectedTo {
		if !bytes.Equal(b.copies[id].content, o.getCopy(id, b)) {
			mayBeInRepair := b.copies[id].isDamaged() // The node may have read the copy already.
			o.addDamage(id, b).isExcused = mayBeInRepair || o.hasLostMetadataOf(id, b.volume)
			defer o.update(b)
		}
	}
	node.misdirectedTo = nil
	o.observeHosts()
	if op.Err != nil {
		o.noteError(id, path, op)
	}
	blocks := o.listBlocks(volume, op.Offset, max(op.Length, op.GetDataLength()))
	if op.Kind == store.Sync {
		blocks = o.blocks[volume]
	}
	for _, b := range blocks {
		if op.Kind == store.Write || op.Kind == store.Discard || op.Kind == store.WriteZeros {
			o.noteBlockWrite(id, b, op)
		} else if b.copies[id].damage != nil || op.Err != nil {
			o.update(b)
		}
	}
}

// noteBlockWrite follows op, which the product has submitted to change b on id.
func (o *oracle) noteBlockWrite(id block.NodeID, b *blockState, op *store.Op) {
	content := zeroContent
	if op.Kind == store.Write {
		data := op.Data
		if len(op.Gathered) > 0 {
			data = slices.Concat(data, slices.Concat(op.Gathered...))
		}
		content = o.g.InternBlock(data[b.index*block.Size-op.Offset:][:block.Size])
	}
	o.traceWrite(id, b, content, op.Err)
	o.requireSafeOverwrite(id, b, content)
	state, current := &b.copies[id], o.getCopy(id, b)
	if state.isDamaged() && !bytes.Equal(current, state.content) {
		// A source that has lost metadata or an image itself no longer knows which writes an old disk has missed.
		isUnknown := state.damage.isExcused || state.damage.isReplacement && o.nodes[id.Peer()].mayHaveShortImage
		state.damage.needsReport = state.damage.needsReport || !isUnknown && !o.isExplainedByWrite(id, b)
	}
	if op.Err == nil && !bytes.Equal(current, content) {
		o.addDamage(id, b) // The disk has dropped or misdirected the write.
	}
	o.update(b)
}

// noteTear follows a power loss that has mixed two versions of a block of the file at path on id.
func (o *oracle) noteTear(id block.NodeID, path string, index int64) {
	if o == nil {
		return
	}
	for _, b := range o.listBlocks(o.g.getVolume(id, path), index*block.Size, block.Size) {
		b.copies[id].isTorn = len(b.open) > 0 && o.g.getPayload(id, b.volume, b.index) == nil
	}
}

// recordDamage must follow each fault that changes an image of id. It returns the new damage.
func (o *oracle) recordDamage(id block.NodeID) (damages []*damage) {
	for _, b := range o.allBlocks {
		content := o.getCopy(id, b)
		isUndone := b.copies[id].damage != nil && len(b.open) == 0 && o.isValid(b, content)
		if !bytes.Equal(content, b.copies[id].content) && !isUndone {
			damages = append(damages, o.addDamage(id, b))
		}
	}
	o.noteFault()
	return damages
}

func (o *oracle) addDamage(id block.NodeID, b *blockState) *damage {
	d := &damage{node: id, time: o.g.Now(), content: o.getCopy(id, b), previous: b.copies[id].damage, wasOpen: len(b.open) > 0}
	d.isExcused = o.hasLostMetadataOf(id, b.volume) || d.wasOpen && !o.g.isRunning(id)
	b.copies[id].content, b.copies[id].damage, b.damages = d.content, d, append(b.damages, d)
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

// isExplainedByWrite reports whether id may be applying a write to b: an open, a logged or a missed one.
func (o *oracle) isExplainedByWrite(id block.NodeID, b *blockState) bool {
	state := &b.copies[id]
	isLogged := o.g.getPayload(nodeA, b.volume, b.index) != nil || o.g.getPayload(nodeB, b.volume, b.index) != nil
	return o.isOpen(b) || state.isStale || state.mayBeDirty || isLogged
}
