package world

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
)

var kindNames = map[store.Kind]string{
	store.Read: "read", store.Write: "write", store.Sync: "sync", store.Discard: "discard",
	store.WriteZeros: "write zeros", store.ListExtents: "list extents", store.Extend: "extend", store.GetSize: "get size",
	store.Allocate: "allocate",
}

// operation is a store.Op in flight. It takes effect, and uses the caller's buffer,
// at one random instant, and completes at a later one.
type operation struct {
	file *file
	op   *store.Op
	// inFlightIndex is the operation's index in Disk.inFlight.
	inFlightIndex int
	// priorCompletionCount is the disk's completionCount at submission.
	priorCompletionCount uint64
	// completionNumber is 0 until the operation completes or its process ends.
	completionNumber uint64
	isApplied        bool
}

func startOperation(f *file, op *store.Op) {
	disk := f.disk
	started := &operation{file: f, op: op, inFlightIndex: len(disk.inFlight), priorCompletionCount: disk.completionCount}
	disk.inFlight = append(disk.inFlight, started)
	f.inFlightCount++
	delay := disk.drawDelay()
	if op.Kind == store.Write && strings.HasSuffix(f.path, disk.Faults.PathSuffix) {
		delay += disk.Faults.WriteDelay
	}
	if disk.GetExtraDelay != nil {
		delay += disk.GetExtraDelay(f.path, op)
	}
	disk.world.After(delay, started.apply)
}

func (o *operation) apply() {
	disk, op := o.file.disk, o.op
	if o.file.process.isDead || o.isHeld() {
		return
	}
	if disk.isHung {
		disk.hungCallbacks = append(disk.hungCallbacks, o.apply)
		return
	}
	o.isApplied = true
	op.Err = o.execute()
	if op.Process != nil && op.Err == nil {
		op.Process()
	}
	if disk.world.IsTracing() {
		disk.world.Tracef("%s: %s %s offset %d, length %d, %d data bytes: error %v",
			disk.host.Node, kindNames[op.Kind], o.file.path, op.Offset, op.Length, op.GetDataLength(), op.Err)
	}
	if disk.Observer != nil {
		disk.Observer(o.file.path, op)
	}
	if disk.OnApply != nil {
		disk.OnApply(o.file.path, op)
	}
	o.file.executor.schedule(disk.world.DrawDelay(disk.world.config.DiskDelay), o.complete)
}

func (o *operation) complete() {
	disk := o.file.disk
	if disk.isHung {
		disk.hungCallbacks = append(disk.hungCallbacks, func() { o.file.executor.Post(o.complete) })
		return
	}
	last := disk.inFlight[len(disk.inFlight)-1]
	last.inFlightIndex, disk.inFlight[o.inFlightIndex] = o.inFlightIndex, last
	disk.inFlight = disk.inFlight[:len(disk.inFlight)-1]
	disk.completionCount++
	o.completionNumber = disk.completionCount
	o.file.inFlightCount--
	o.op.OnDone()
}

func (o *operation) isWrite() bool {
	return o.op.Kind == store.Write || o.op.Kind == store.Discard || o.op.Kind == store.WriteZeros
}

func (o *operation) isHeld() bool { return o.isWrite() && o.file.path == o.file.disk.heldPath }

func (o *operation) execute() error {
	disk, node, path, op := o.file.disk, o.file.inode, o.file.path, o.op
	switch op.Kind {
	case store.Read:
		return o.read()
	case store.Write, store.Discard, store.WriteZeros:
		if disk.drawError(path, disk.Faults.WriteErrorRate) {
			_ = o.write(true) // EIO takes precedence over ENOSPC.
			return unix.EIO
		}
		if op.Kind == store.Write && op.IsDurable {
			return o.writeDurably()
		}
		return o.write(false)
	case store.Sync:
		if o.file.hasLostWrites || disk.drawError(path, disk.Faults.SyncErrorRate) {
			o.file.hasLostWrites = false
			return o.failSync()
		}
		node.sync(o.priorCompletionCount)
	case store.ListExtents:
		o.listExtents()
	case store.Extend:
		op.Offset, node.size = node.size, max(node.size, op.Length)
	case store.Allocate:
		if blocks := (rangeset.Range{First: op.Offset / block.Size, Count: op.Length / block.Size}); !node.isAllocated(blocks) {
			if disk.isFull(path) {
				return unix.ENOSPC
			}
			node.allocated = append(node.allocated, blocks)
		}
	case store.GetSize:
		op.Offset = node.size
	default:
		panic(fmt.Sprintf("world: unknown store.Kind %d", op.Kind))
	}
	return nil
}

// failSync loses a random subset of the file's unsynced writes, and returns EIO.
func (o *operation) failSync() error {
	w, node := o.file.disk.world, o.file.inode
	node.loseUnsynced(w, 0)
	node.syncFailedAt = w.Now()
	return unix.EIO
}

// writeDurably applies a Write with IsDurable. Its own sync can fail like any other.
func (o *operation) writeDurably() error {
	disk, node := o.file.disk, o.file.inode
	hasUnsyncedWrites := len(node.dirty) > 0
	if err := o.write(false); err != nil {
		return err
	}
	if disk.drawError(o.file.path, disk.Faults.SyncErrorRate) {
		o.file.hasLostWrites = o.file.hasLostWrites || hasUnsyncedWrites
		return o.failSync()
	}
	node.syncVersions(func(writer *operation) bool { return writer == o })
	return nil
}

func (o *operation) read() error {
	disk, op := o.file.disk, o.op
	if disk.drawError(o.file.path, disk.Faults.ReadErrorRate) {
		return unix.EIO
	}
	for offset := int64(0); offset < int64(len(op.Data)); offset += block.Size {
		state := o.file.inode.blocks[(op.Offset+offset)/block.Size]
		if state != nil && state.isUnreadable {
			return unix.EIO
		}
		copy(op.Data[offset:], state.getCurrent().getBytes())
	}
	return nil
}

// write applies a Write, Discard or WriteZeros. With isPartial, each block is
// written with probability 1/2. WriteZeros only notes its holes as allocated, so that large
// ranges cost nothing.
func (o *operation) write(isPartial bool) error {
	w, node, op := o.file.disk.world, o.file.inode, o.op
	o.file.disk.noteChange(node)
	isFull := o.file.disk.isFull(o.file.path)
	if op.Kind != store.Write {
		var data *blockData
		indexes, blocks := node.listBlocks(op.Offset, op.Length), rangeset.Range{First: op.Offset / block.Size, Count: op.Length / block.Size}
		if op.Kind == store.Discard {
			node.allocated = slices.DeleteFunc(node.allocated, blocks.Overlaps)
		} else {
			if !node.isAllocated(blocks) {
				if isFull && int64(len(indexes)) < blocks.Count {
					return unix.ENOSPC
				}
				node.allocated = append(node.allocated, blocks)
			}
			data, node.size = &zeroBlock, max(node.size, op.Offset+op.Length)
		}
		for _, index := range indexes {
			if !isPartial || w.drawNoise(0.5) {
				node.writeBlock(index, data, o)
			}
		}
		return nil
	}
	data := op.Data
	if len(op.Gathered) > 0 {
		data = slices.Concat(op.Data, slices.Concat(op.Gathered...))
	}
	w.AddToHash(xxh3.Hash(data) ^ uint64(op.Offset)) //nolint:gosec // Only the bits matter.
	index := op.Offset / block.Size
	for content := range slices.Chunk(data, block.Size) {
		if isFull && node.blocks[index].getCurrent() == nil && !node.isAllocated(rangeset.Range{First: index, Count: 1}) {
			return unix.ENOSPC
		}
		target := index
		if redirect := o.file.disk.RedirectWrite; redirect != nil && !isPartial {
			target = redirect(o.file.path, index)
		}
		if target != DroppedWrite && (!isPartial || w.drawNoise(0.5)) {
			node.writeBlock(target, w.blocks.intern(content), o)
			node.size = max(node.size, (target+1)*block.Size)
		}
		index++
	}
	return nil
}

func (o *operation) listExtents() {
	node, op := o.file.inode, o.op
	op.Extents = op.Extents[:0]
	for _, index := range node.listBlocks(op.Offset, op.Length) {
		count, offset := len(op.Extents), index*block.Size
		switch state := node.blocks[index]; {
		case state.getCurrent() == nil && !state.isUnreadable:
		case count > 0 && op.Extents[count-1].Offset+op.Extents[count-1].Length == offset:
			op.Extents[count-1].Length += block.Size
		case count == store.MaxExtents:
			return
		default:
			op.Extents = append(op.Extents, block.Extent{Offset: offset, Length: block.Size})
		}
	}
}
