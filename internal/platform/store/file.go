package store

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/eventloop"
)

const (
	// maxBlockingCount bounds the threads that one file occupies.
	maxBlockingCount = 4
	// noSpaceTimeout bounds the sum of an operation's retry delays. Time spent queued does not
	// count, so that a backlog cannot reduce the number of attempts.
	noSpaceTimeout = 800 * time.Millisecond
	minRetryDelay  = time.Millisecond
	maxRetryDelay  = 100 * time.Millisecond
)

var kindNames = [...]string{"read", "write", "sync", "discard", "write zeros to", "list extents of", "extend", "get the size of", "allocate"}

// file routes each operation to the cheapest path that cannot block its executor:
// a copy for tmpfs, the AIO queue for a disk, and otherwise a thread.
// Only the executor uses its mutable state.
type file struct {
	path       string
	descriptor *descriptor
	queue      *aioQueue // Nil if the file does not use AIO.
	executor   eventloop.Executor

	share aioShare
	// waiting holds the requests beyond maxBlockingCount.
	waiting       requestList
	blockingCount int
	// activeCount counts the requests between Submit and finish, except syncs, which do not take the inode's lock.
	activeCount int

	// isOnExt4 enables AllocationExact. XFS allocates exactly by itself.
	isOnExt4 bool
	// delayed is empty except during allocateExactly. Its head is the write that allocates.
	delayed requestList

	syncer    *syncer
	confirmer confirmer
	// failedSyncCount includes the syncs of durable writes, and syncErr is the latest one's result.
	failedSyncCount uint64
	syncErr         error
}

// request is the state of one Op in flight. Its callbacks are bound once.
type request struct {
	file *file
	op   *Op
	next *request
	err  error

	queue     *aioQueue
	control   aioControlBlock
	vectors   []unix.Iovec
	aioResult int64
	isRefused bool
	// isDurable means that the kernel has synced the write.
	isDurable bool
	// hasOwnSync means that the write has succeeded, and that a second system call was to sync it.
	hasOwnSync bool
	// unattributedErr is the lack of space that either a write or its sync has met, in one system call.
	unattributedErr error
	// failedSyncCount is that of the file at the request's start.
	failedSyncCount uint64
	// These belong to the confirmer.
	isSyncing bool
	phase     int

	totalRetryDelay time.Duration

	performFn, onBlockingDoneFn, onSlotFreedFn, onResultFn, startBlockingFn, allocateFn, onAllocatedFn func()
}

// ownSync is never modified.
var ownSync = Op{Kind: Sync}

// requestPool holds values of type *request. All files share it, so that the few requests in use stay in the CPU's cache.
var requestPool sync.Pool

// requestList is a FIFO queue.
type requestList struct{ head, tail *request }

func (l *requestList) push(r *request) {
	if l.head == nil {
		l.head = r
	} else {
		l.tail.next = r
	}
	l.tail = r
}

// pop returns nil if the list is empty.
func (l *requestList) pop() *request {
	r := l.head
	if r != nil {
		l.head, r.next = r.next, nil
	}
	return r
}

func newFile(path string, descriptor *descriptor, queue *aioQueue, executor eventloop.Executor) *file {
	f := &file{path: path, descriptor: descriptor, queue: queue, executor: executor}
	f.isOnExt4 = isFileOf(descriptor.fd, descriptor.medium, unix.EXT4_SUPER_MAGIC)
	f.syncer = newSyncer(func(op *Op) { f.getRequest(op).start() })
	return f
}

// Submit implements File.
func (f *file) Submit(op *Op) {
	r := f.getRequest(op)
	if op.Kind == Sync {
		f.syncer.add(r)
		return
	}
	switch f.activeCount++; {
	case f.delayed.head != nil:
		f.delayed.push(r)
	case f.isOnExt4 && f.activeCount == 1 && op.Kind == Write && op.Allocation == AllocationExact:
		f.delayed.push(r)
		f.executor.Offload(r.allocateFn, r.onAllocatedFn)
	default:
		r.start()
	}
}

// allocateExactly precedes the write of r. fallocate waits for all I/O of the file while it holds the inode's lock,
// so the file has no other request in flight, and starts none before onAllocated.
func (r *request) allocateExactly() {
	_ = unix.Fallocate(r.file.descriptor.fd, unix.FALLOC_FL_KEEP_SIZE, r.op.Offset, r.op.GetDataLength()) // The write reports a lack of space.
}

func (r *request) onAllocated() {
	f := r.file
	for next := f.delayed.pop(); next != nil; next = f.delayed.pop() {
		next.start()
	}
}

// Close implements File.
func (f *file) Close() error {
	if err := unlockAndClose(f.descriptor.fd); err != nil {
		return fmt.Errorf("close %s: %w", f.path, err)
	}
	return nil
}

func (f *file) getRequest(op *Op) *request {
	r, isReused := requestPool.Get().(*request)
	if !isReused {
		r = &request{}
		r.performFn, r.onBlockingDoneFn, r.onSlotFreedFn = r.perform, r.onBlockingDone, r.onSlotFreed
		r.onResultFn, r.startBlockingFn = r.onResult, r.startBlocking
		r.allocateFn, r.onAllocatedFn = r.allocateExactly, r.onAllocated
	}
	r.file, r.op, r.err, r.totalRetryDelay = f, op, nil, 0
	r.isRefused, r.isDurable = false, false
	return r
}

func (r *request) start() {
	f, kind := r.file, r.op.Kind
	r.isDurable, r.hasOwnSync, r.failedSyncCount = false, false, f.failedSyncCount
	if kind == Sync || r.op.isSyncingWrite() {
		f.confirmer.begin(r)
	}
	switch {
	case kind != Read && kind != Write && kind != Sync:
		r.startBlocking()
	case r.op.Process != nil:
		f.executor.Offload(r.readAndProcess, r.onResultFn)
	case f.descriptor.medium == memoryFile:
		r.perform()
		f.executor.Defer(r.onResultFn)
	case f.queue == nil || kind == Write && r.op.Allocation != AllocationUnlikely:
		r.startBlocking()
	default:
		f.queue.enqueue(r)
	}
}

func (r *request) readAndProcess() {
	r.perform()
	if r.err == nil {
		r.op.Process()
	}
}

// onAIODone repeats the operation on a thread if it was refused, would have blocked, was short or lacked space.
func (r *request) onAIODone() {
	errno := unix.Errno(max(-r.aioResult, 0))
	switch {
	case r.aioResult == r.op.GetDataLength():
		r.isDurable = r.op.isSyncingWrite()
		r.complete(nil)
	case r.op.Kind == Sync && !r.isRefused:
		r.noteFailure(errno)
		r.complete(errno) // A second sync would not report the failure again.
	case errno == unix.EOPNOTSUPP:
		r.file.queue = nil // The file system lacks RWF_NOWAIT.
		r.startBlocking()
	case r.isRefused || errno == 0 || errno == unix.EAGAIN || errno == unix.EINTR:
		r.startBlocking()
	case IsNoSpace(errno):
		r.unattributedErr = errno
		r.startBlocking()
	default:
		r.noteFailure(errno)
		r.complete(errno)
	}
}

// noteFailure follows each failed system call of r that may have included a sync. It precedes any retry, whose success
// says nothing about the other writes that the sync has lost.
func (r *request) noteFailure(err error) {
	if f := r.file; r.op.Kind == Sync || r.op.isSyncingWrite() {
		f.failedSyncCount++
		f.syncErr, r.failedSyncCount = err, f.failedSyncCount
		f.syncer.noteFailure(err)
	}
}

// getConcurrentSyncError returns nil unless a sync of another request has failed since r started.
func (r *request) getConcurrentSyncError() error {
	if r.failedSyncCount == r.file.failedSyncCount {
		return nil
	}
	return r.file.syncErr
}

func (r *request) startBlocking() {
	f := r.file
	if f.blockingCount == maxBlockingCount {
		f.waiting.push(r)
		return
	}
	f.blockingCount++
	f.descriptor.overwrites.countThreadOperation(r.op, 1)
	f.executor.Offload(r.performFn, r.onBlockingDoneFn)
}

// perform syncs a durable write in a call of its own, which tells the two calls' errors apart. With RWF_DSYNC, a write that
// allocates would also keep the inode's lock during the journal's commit, and so each file would have only one request for each commit.
func (r *request) perform() {
	d := r.file.descriptor
	r.err = d.perform(r.op)
	if r.hasOwnSync = r.err == nil && r.op.isSyncingWrite() && d.medium != memoryFile; r.hasOwnSync {
		r.err = d.perform(&ownSync)
	}
	if r.totalRetryDelay >= noSpaceTimeout && IsNoSpace(r.err) {
		d.shortage.Store(&shortage{time: time.Now(), isHidden: d.hasFreeSpace()})
	}
	r.isDurable = r.err == nil && r.op.isSyncingWrite()
}

func (r *request) onBlockingDone() {
	r.file.blockingCount--
	r.file.descriptor.overwrites.countThreadOperation(r.op, -1)
	if next := r.file.waiting.pop(); next != nil {
		next.startBlocking()
	}
	r.onResult()
}

// onResult handles the result of perform.
func (r *request) onResult() {
	// A write that lacks space has not reached its sync. Any other result leaves the sync as the cause of unattributedErr.
	isHoleWrite := IsNoSpace(r.err) && r.op.Kind == Write && !r.hasOwnSync
	if err := cmp.Or(r.err, r.unattributedErr); err != nil && !isHoleWrite {
		r.noteFailure(err)
	}
	r.unattributedErr = nil
	if !IsNoSpace(r.err) || r.op.Kind == Sync || !r.scheduleRetry() {
		r.complete(r.err)
	}
}

// scheduleRetry returns false once noSpaceTimeout has elapsed. ext4 reports ENOSPC
// while its free blocks are preallocated to other parts of sparse files.
func (r *request) scheduleRetry() bool {
	if r.totalRetryDelay >= noSpaceTimeout || errors.Is(r.err, errStillFull) {
		return false
	}
	delay := min(max(r.totalRetryDelay, minRetryDelay), maxRetryDelay)
	r.totalRetryDelay += delay
	r.file.executor.After(delay, r.startBlockingFn)
	return true
}

func (r *request) complete(err error) {
	if r.isSyncing {
		r.file.confirmer.end(r, err)
	} else {
		r.finish(err)
	}
}

func (r *request) finish(err error) {
	f, op := r.file, r.op
	if err != nil && op.Kind != Sync && op.Kind != Extend {
		err = fmt.Errorf("%s %s at offset %d: %w", kindNames[op.Kind], f.path, op.Offset, err)
	} else if err != nil {
		err = fmt.Errorf("%s %s: %w", kindNames[op.Kind], f.path, err)
	}
	if !r.isDurable && op.Kind != Read && op.Kind != Sync && op.Kind != ListExtents && op.Kind != GetSize {
		f.syncer.noteChange(err == nil, r.getConcurrentSyncError())
	}
	if op.Kind != Sync {
		f.activeCount--
	}
	op.Err, r.op = err, nil
	requestPool.Put(r)
	op.OnDone()
}
