package simulation

import (
	"bytes"
	"cmp"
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

// This file follows the guests' requests, the disks' operations and the state of the hosts.

// logCommitTime bounds how long the newest entries of a healthy node's log stay volatile: until the next periodic checkpoint.
const logCommitTime = 3 * time.Second

// repairRetryTime bounds how long an in-sync pair waits before it repeats a repair that a full disk has refused.
const repairRetryTime = 11 * time.Second

// observeOperation follows the effect of each disk operation of id.
func (o *oracle) observeOperation(id membership.Node, path string, op *store.Op) {
	volume, replica := o.getVolume(id, path), &o.replicas[id]
	replica.hadDiskError = replica.hadDiskError || op.Err != nil
	switch {
	case op.Kind == store.Sync && op.Err != nil:
		o.syncFailedAt = o.g.Now()
		if volume == "" {
			o.noteFault() // A metadata file's sync drops no data.
			return
		}
		o.noteCacheLoss(id)
		for _, b := range o.blocks[volume] {
			if b.isUncertain || b.isUnsynced[id] {
				b.allowCauses([]membership.Node{id}, divergence.ChecksumMismatch) // The sync may have dropped a write.
			}
		}
	case op.Kind == store.Sync:
		for _, b := range o.blocks[volume] {
			// A sync covers only the writes that had ended at its start.
			disk := o.g.Hosts[id].Disk
			b.isUnsynced[id] = b.isUnsynced[id] && !bytes.Equal(disk.GetDurableBlock(path, b.index), disk.GetCurrentBlock(path, b.index))
		}
	case op.Kind == store.Read && op.Err != nil:
		name := cmp.Or(volume, strings.TrimSuffix(filepath.Base(path), ".img"))
		replica.failedReads = append(replica.failedReads, volumeRange{name, op.Offset, int64(len(op.Data))})
		o.noteFailedMetadataRead(id, path)
	case op.Kind == store.Write && path == superblockPath:
		replica.superblockWrittenAt = o.g.Now()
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

// noteBlockWrite follows a write to b on the disk of id. A write that is repeated after a lost link replaces the damage of its first attempt.
func (o *oracle) noteBlockWrite(id membership.Node, b *blockState) {
	b.isUnsynced[id], b.writtenAt[id] = true, o.g.Now()
	for _, d := range b.damages {
		for w, volume := range o.inFlight {
			if d.node == id && d.time < o.g.Now() && slices.Contains(o.listBlocks(volume, w.offset, w.length), b) {
				d.needsReport = false
			}
		}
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
			// A paused peer applies the write when it resumes.
			if peer := o.g.Hosts[id.Peer()].Process(); peer != nil && peer.IsPaused() {
				for _, b := range o.listBlocks(volume, w.offset, w.length) {
					b.lateWriter = peer
				}
			}
		}
	}
	o.noteFault()
}

// noteTailLoss follows a power loss of id, or the loss of the newest records of its log.
func (o *oracle) noteTailLoss(id membership.Node) {
	o.replicas[id].hasLostTail = true
	for b := range o.iterateBlocks() {
		for w := range o.iterateWrites(b) {
			// The entry that a flush has ended becomes durable only later. Until then, the write explains a difference.
			if w.isFlushed && w.startedAt > 0 && !w.isDegraded && max(w.endedAt, w.flushedAt)+logCommitTime > o.healthyAt {
				w.isMirrored, w.mayLookUnflushed[id], b.isUncertain = false, true, true
			}
		}
	}
	o.noteCacheLoss(id)
}

// noteCacheLoss follows the loss of a tail, or a failed sync of an image.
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
		for _, d := range b.damages {
			// The loss of an unsynced repair may expose an unsynced misdirected write again.
			if content := o.getCopy(id, b); d.node == id && !d.isDurable && bytes.Equal(content, d.content) && !o.isValid(b, content) {
				d.isRepaired = false
			}
			// A misdirected write that was not synced is undone, or gives way to an earlier one.
			if content := o.getCopy(id, b); d.node == id && !d.isDurable && !bytes.Equal(content, d.content) {
				if d.needsReport = false; !d.isRepaired && b.writtenAt[id] < d.time && !o.isValid(b, content) {
					d.content, d.isAdoptable = content, false
				}
			}
		}
	}
	if o.replicas[id.Peer()].mayLackCommittedRecords() {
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
		for _, b := range o.listBlocks(volume, w.offset, w.length) {
			b.hasFailedInSync = b.hasFailedInSync || o.g.Hosts[nodeA].Disk.Faults.IsFull && o.g.Hosts[nodeB].Disk.Faults.IsFull
		}
		o.markUncertain(volume, w)
		o.noteFault()
	} else if slices.ContainsFunc(o.listBlocks(volume, w.offset, w.length), func(b *blockState) bool {
		return slices.ContainsFunc(b.damages, func(d *damage) bool { return d.time > w.startedAt })
	}) {
		// A copy of the previous version is no longer intact, and a fault may have taken w from both disks.
		disturbedAt := o.disturbedAt
		o.noteFault()
		o.disturbedAt = disturbedAt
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

func (o *oracle) observeHosts() {
	for _, host := range o.g.Hosts {
		if r, now := &o.replicas[host.Node], o.g.Now(); isImpeded(host) {
			r.impededAt = now
		}
	}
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
		if o.g.Now() > max(o.disturbedAt, o.replicas[nodeA].impededAt, o.replicas[nodeB].impededAt)+logCommitTime {
			o.settledUntil = o.g.Now() - logCommitTime
		}
	}
	for b := range o.iterateBlocks() {
		b.hasFailedInSync = b.hasFailedInSync && o.g.Now() < max(o.replicas[nodeA].impededAt, o.replicas[nodeB].impededAt)+repairRetryTime
		b.isUncertain, b.lateWriter = b.hasFailedInSync, nil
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
