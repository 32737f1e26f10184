package world

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
)

// DiskFaults selects the errors of a Disk. The rates are probabilities per operation.
type DiskFaults struct {
	// PathSuffix limits the errors to the paths that end with it.
	PathSuffix string
	// ReadErrorRate gives EIO.
	ReadErrorRate float64
	// WriteErrorRate gives EIO, after a random subset of the blocks was written.
	WriteErrorRate float64
	// SyncErrorRate gives EIO and loses a random subset of the file's unsynced
	// writes. A later sync succeeds without them, as on Linux.
	SyncErrorRate float64
	// IsFull gives ENOSPC to writes that need new space. Overwrites succeed.
	IsFull bool
	// ExtraDelay is added to each operation on any path.
	ExtraDelay Delay
	// WriteDelay is added to each write to a path with PathSuffix.
	WriteDelay time.Duration
}

// Disk is the storage of a host. Checkers read it directly, by path and block index.
type Disk struct {
	// ReplacedAt is the time of the latest Restore or Wipe.
	ReplacedAt time.Duration
	// HasSeparateImages puts the images on another medium than the metadata, whose number a reboot changes.
	HasSeparateImages bool
	// Faults may be changed at any time. It persists across crashes and power loss.
	Faults DiskFaults
	// OnApply, if set, follows the effect of each store.Op, with op.Err already set.
	OnApply func(path string, op *store.Op)
	// GetExtraDelay, if set, returns a delay that precedes the effect of op.
	GetExtraDelay func(path string, op *store.Op) time.Duration
	// StatDelays holds the time that a Stat of each path takes in addition.
	StatDelays map[string]time.Duration
	// OnTear, if set, receives each block that a power loss has torn, in no fixed order.
	OnTear func(path string, index int64)
	// Observer is like OnApply, and precedes it. It is reserved for the checker of a run.
	Observer func(path string, op *store.Op)
	// RedirectWrite, if set, returns the index of the block that receives the data for
	// block index, or DroppedWrite. The write succeeds either way.
	RedirectWrite func(path string, index int64) int64

	world           *World
	host            *Host
	files           map[string]*inode
	inFlight        []*operation
	completionCount uint64
	inodeCount      uint64
	changeCount     uint64
	isHung          bool
	hungCallbacks   []func()
	heldPath        string
}

// SetHung starts or ends a hang, during which no operation completes. A blocking
// FileSystem call takes effect, but its Offload does not complete.
func (d *Disk) SetHung(isHung bool) {
	d.world.Tracef("%s: disk hung: %t", d.host.Node, isHung)
	d.isHung = isHung
	if !isHung {
		for _, callback := range d.hungCallbacks {
			d.world.After(d.drawDelay(), callback)
		}
		d.hungCallbacks = nil
	}
}

// HoldWrites keeps the later writes to path in flight, without an effect, until the process ends.
func (d *Disk) HoldWrites(path string) { d.heldPath = path }

// HasHeldWrite reports whether HoldWrites keeps a write in flight whose data starts with content.
func (d *Disk) HasHeldWrite(content []byte) bool {
	return slices.ContainsFunc(d.inFlight, func(o *operation) bool { return o.isHeld() && bytes.HasPrefix(o.op.Data, content) })
}

// IsHung reports whether a hang has started and not ended.
func (d *Disk) IsHung() bool { return d.isHung }

// ListPaths returns the sorted paths of all files.
func (d *Disk) ListPaths() []string { return slices.Sorted(maps.Keys(d.files)) }

// GetSize returns the size of a file in bytes, or 0 if it is missing.
func (d *Disk) GetSize(path string) int64 {
	if file := d.files[path]; file != nil {
		return file.size
	}
	return 0
}

// GetCurrentBlock returns what a read of a block returns now. Holes and missing
// files are zeros. The result never changes, and the caller must not modify it.
func (d *Disk) GetCurrentBlock(path string, index int64) []byte {
	return d.findBlock(path, index).getCurrent().getBytes()
}

// GetSyncFailureTime returns when a sync of the file last failed and dropped its unsynced writes, or 0.
func (d *Disk) GetSyncFailureTime(path string) time.Duration {
	if file := d.files[path]; file != nil {
		return file.syncFailedAt
	}
	return 0
}

// GetDurableBlock is like GetCurrentBlock for the last synced content. A power loss
// leaves that content or a later one.
func (d *Disk) GetDurableBlock(path string, index int64) []byte {
	if state := d.findBlock(path, index); state != nil {
		return state.durable.getBytes()
	}
	return zeroBlock[:]
}

// SetBlock durably replaces a block, as a program other than the node would. It
// creates or extends the file if necessary.
func (d *Disk) SetBlock(path string, index int64, content []byte) {
	file := d.getOrCreateFile(path)
	d.noteChange(file)
	file.size = max(file.size, (index+1)*block.Size)
	state := file.getOrCreateBlock(index)
	*state = blockState{durable: newBlockData(content)}
	file.dirty = slices.DeleteFunc(file.dirty, func(other *blockState) bool { return other == state })
}

// DamageBlock durably inverts one random bit of a block, and keeps the file's change token.
func (d *Disk) DamageBlock(path string, index int64) {
	d.world.Tracef("%s: block %d of %s is damaged", d.host.Node, index, path)
	content := slices.Clone(d.GetCurrentBlock(path, index))
	d.world.flipBit(content)
	file := d.getOrCreateFile(path)
	changeNumber := file.changeNumber
	d.SetBlock(path, index, content)
	file.changeNumber = changeNumber
}

func (d *Disk) noteChange(file *inode) {
	d.changeCount++
	file.changeNumber = d.changeCount
}

// MarkUnreadable makes reads of a block fail with EIO until it is written.
func (d *Disk) MarkUnreadable(path string, index int64) {
	d.world.Tracef("%s: block %d of %s is unreadable", d.host.Node, index, path)
	d.getOrCreateFile(path).getOrCreateBlock(index).isUnreadable = true
}

// DiskSnapshot is the content of all files at one instant. The zero value is an empty disk.
type DiskSnapshot struct{ files map[string]*inode }

// ListPaths returns the sorted paths of all files.
func (s DiskSnapshot) ListPaths() []string { return slices.Sorted(maps.Keys(s.files)) }

// TakeSnapshot copies the current content, including unsynced writes.
func (d *Disk) TakeSnapshot() DiskSnapshot {
	d.world.Tracef("%s: disk snapshot is taken", d.host.Node)
	return DiskSnapshot{cloneFiles(d.files)}
}

// Restore replaces the content with snapshot. The host must have no process.
func (d *Disk) Restore(snapshot DiskSnapshot) {
	if d.host.process != nil {
		panic(fmt.Sprintf("world: the disk of host %s was replaced under a process", d.host.Node))
	}
	d.world.Tracef("%s: disk is replaced by one with %d files", d.host.Node, len(snapshot.files))
	d.files, d.ReplacedAt = cloneFiles(snapshot.files), d.world.Now()
}

// Wipe removes all files. The host must have no process.
func (d *Disk) Wipe() { d.Restore(DiskSnapshot{}) }

func cloneFiles(files map[string]*inode) map[string]*inode {
	copied := make(map[string]*inode, len(files))
	for path, file := range files {
		copied[path] = file.clone()
	}
	return copied
}

func (d *Disk) findBlock(path string, index int64) *blockState {
	if file := d.files[path]; file != nil {
		return file.blocks[index]
	}
	return nil
}

func (d *Disk) getOrCreateFile(path string) *inode {
	if d.files[path] == nil {
		d.files[path] = newInode()
	}
	return d.files[path]
}

func (d *Disk) drawDelay() time.Duration {
	return d.world.DrawDelay(d.world.config.DiskDelay) + d.world.DrawDelay(d.Faults.ExtraDelay)
}

func (d *Disk) drawError(path string, rate float64) bool {
	return strings.HasSuffix(path, d.Faults.PathSuffix) && d.world.drawNoise(rate)
}

func (d *Disk) isFull(path string) bool {
	return d.Faults.IsFull && strings.HasSuffix(path, d.Faults.PathSuffix)
}

// abortOperations settles the operations of a process that has ended.
func (d *Disk) abortOperations() {
	for _, aborted := range d.inFlight {
		if !aborted.isApplied && !d.isHung && aborted.isWrite() && !aborted.isHeld() {
			_ = aborted.write(true) // No process is left to receive the result.
		}
		d.completionCount++
		aborted.completionNumber = d.completionCount
	}
	d.inFlight, d.hungCallbacks, d.heldPath = nil, nil, ""
}

func (d *Disk) losePower() {
	for _, path := range d.ListPaths() {
		for _, index := range d.files[path].loseUnsynced(d.world, d.world.config.TornWriteRate) {
			if d.OnTear != nil {
				d.OnTear(path, index)
			}
		}
	}
}

func (w *World) flipBit(data []byte) {
	data[w.noise.IntN(len(data))] ^= 1 << w.noise.IntN(8)
}
