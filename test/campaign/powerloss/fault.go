package powerloss

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/store"
)

// FaultKind is a way in which a running node's disk misbehaves.
type FaultKind string

// The kinds of Fault.
const (
	// SlowSyncs adds slowSyncDelay to each sync.
	SlowSyncs FaultKind = "slow-syncs"
	// SlowDisk delays each operation by up to maxOperationDelay, and so reorders them.
	SlowDisk FaultKind = "slow-disk"
	// HungDisk starts no operation on an open file until the fault ends.
	HungDisk FaultKind = "hung-disk"
	// FailingWrites fails each change with EIO. Half of them take effect even so.
	FailingWrites FaultKind = "failing-writes"
	// FailingSyncs fails each sync with EIO, and loses half of the file's unsynced blocks.
	FailingSyncs FaultKind = "failing-syncs"
	// FailingReads fails each read that overlaps Fault.Offset and Fault.Length with EIO. A write does not end that.
	FailingReads FaultKind = "failing-reads"
	// FullDisk fails each change that would allocate space with ENOSPC.
	FullDisk FaultKind = "full-disk"
	// IgnoredSyncs confirms each sync, and makes nothing durable. No product can tolerate it, so it tests the checkers.
	IgnoredSyncs FaultKind = "ignored-syncs"
	// DroppedWrites confirms each write, and does not perform it.
	DroppedWrites FaultKind = "dropped-writes"
)

// Both delays are far below disk_timeout.
const (
	slowSyncDelay     = 400 * time.Millisecond
	maxOperationDelay = 40 * time.Millisecond
)

// Fault is the state of a node's disk. The zero Fault is a healthy disk.
type Fault struct {
	Kind FaultKind
	// ImagesOnly spares the metadata, as if the images had a device of their own.
	ImagesOnly bool
	// Offset and Length are the bytes that FailingReads affects.
	Offset, Length int64
}

func getFaultPath(node *config.Node) string {
	return filepath.Join(node.DataDirectory, "disk-fault.json")
}

// SetFault applies fault to the later operations of node.
func SetFault(node *config.Node, fault Fault) error {
	path := getFaultPath(node)
	if fault == (Fault{}) {
		return os.RemoveAll(path)
	}
	encoded, err := json.Marshal(fault)
	return errors.Join(err, os.WriteFile(path+".new", encoded, 0o600), os.Rename(path+".new", path))
}

// getFault returns the fault that applies to the file at path, or the zero Fault.
func (d *disk) getFault(path string) (fault Fault) {
	encoded, err := os.ReadFile(getFaultPath(d.node))
	if errors.Is(err, fs.ErrNotExist) {
		return Fault{}
	}
	requireSuccess(errors.Join(err, json.Unmarshal(encoded, &fault)))
	if fault.ImagesOnly && filepath.Ext(path) != ".img" {
		return Fault{}
	}
	return fault
}

func (d *disk) getFaultKind(path string) FaultKind { return d.getFault(path).Kind }

func (f Fault) overlaps(op *store.Op) bool {
	return op.Offset < f.Offset+f.Length && f.Offset < op.Offset+int64(len(op.Data))
}

// getReplaceError returns the injected error of an atomic replacement of path, or nil.
func (d *disk) getReplaceError(path string) error {
	switch d.getFaultKind(path) {
	case FailingWrites, FailingSyncs:
		return newInjectedError(path, unix.EIO)
	case FullDisk:
		return newInjectedError(path, unix.ENOSPC)
	default:
		return nil
	}
}

func newInjectedError(path string, errno unix.Errno) error {
	return fmt.Errorf("injected fault of %s: %w", path, errno)
}

// Submit applies the current fault to op.
func (f *file) Submit(op *store.Op) {
	isChange := op.Kind == store.Write || op.Kind == store.Discard || op.Kind == store.WriteZeros
	fault := f.disk.getFault(f.reader.Name())
	switch kind := fault.Kind; {
	case kind == FailingReads && op.Kind == store.Read && fault.overlaps(op):
		f.failOperation(op, unix.EIO)
	case kind == HungDisk:
		f.executor.After(maxOperationDelay, func() { f.Submit(op) })
	case kind == SlowDisk:
		f.executor.After(rand.N(maxOperationDelay), func() { f.submitVolatile(op) })
	case kind == FailingWrites && isChange && rand.N(2) == 0:
		inner := *op
		inner.OnDone = func() { f.failOperation(op, unix.EIO) }
		f.submitVolatile(&inner)
	case kind == FailingWrites && isChange:
		f.failOperation(op, unix.EIO)
	case kind == DroppedWrites && op.Kind == store.Write:
		op.Err = nil
		f.executor.Defer(op.OnDone)
	case kind == FailingSyncs && op.Kind == store.Sync:
		f.loseUnsyncedBlocks()
		f.failOperation(op, unix.EIO)
	case kind == FullDisk && op.Kind == store.Write && f.hasHole(op.Offset, op.GetDataLength()),
		kind == FullDisk && op.Kind == store.WriteZeros && f.hasHole(op.Offset, op.Length):
		f.failOperation(op, unix.ENOSPC)
	default:
		f.submitVolatile(op)
	}
}

func (f *file) failOperation(op *store.Op, errno unix.Errno) {
	op.Err = newInjectedError(f.reader.Name(), errno)
	f.executor.Defer(op.OnDone)
}

func (f *file) hasHole(offset, length int64) bool {
	// The call fails only for an offset past the end of the file.
	holeOffset, err := f.reader.Seek(offset, unix.SEEK_HOLE)
	return err != nil || holeOffset < offset+length
}

// LostBlock is a block that FailingSyncs has given an earlier content.
type LostBlock struct {
	Path   string
	Offset int64
}

func getLostBlocksPath(node *config.Node) string {
	return filepath.Join(node.DataDirectory, "lost-blocks.jsonl")
}

// TakeLostBlocks returns the blocks that node's disk has lost since the previous call. The fault must have ended.
func TakeLostBlocks(node *config.Node) (blocks []LostBlock, err error) {
	content, err := os.ReadFile(getLostBlocksPath(node))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for decoder := json.NewDecoder(bytes.NewReader(content)); err == nil && decoder.More(); {
		blocks = append(blocks, LostBlock{})
		err = decoder.Decode(&blocks[len(blocks)-1])
	}
	return blocks, errors.Join(err, os.Remove(getLostBlocksPath(node)))
}

func (f *file) loseUnsyncedBlocks() {
	f.closeSegment()
	f.lossCount++
	record, err := os.OpenFile(getLostBlocksPath(f.disk.node), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	requireSuccess(err)
	defer record.Close()
	durableBlocks := blockSet{}
	for _, segment := range slices.Backward(f.segments) {
		requireSuccess(restoreSegment(segment, f.reader.Name(), block.Size, durableBlocks, func(offset int64) bool {
			isLost := rand.N(2) == 0
			if isLost {
				requireSuccess(json.NewEncoder(record).Encode(LostBlock{f.reader.Name(), offset}))
			}
			return isLost
		}))
	}
	// The oldest goes first, so that a kill leaves no saved range without the mark of a later durable write.
	for _, segment := range f.segments {
		requireSuccess(os.Remove(segment))
	}
	f.segments = nil
}
