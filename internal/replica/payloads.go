package replica

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/checksum"
	"twindisk/internal/faultpoint"
	"twindisk/internal/fifo"
	"twindisk/internal/rangeset"
	"twindisk/internal/store"
	"twindisk/internal/task"
	"twindisk/internal/writelog"
)

// This file holds the small writes of a node that serves alone, from their commit to the group log until the image has synced them.

const (
	// maxPayloadSize is the largest write whose data is logged, unless it overlaps another that is.
	maxPayloadSize = 32 << 10
	// writeBackDelay lets the writes to a hot block share one write to the image, and many writes one sync.
	writeBackDelay, writeBackRetryDelay = 50 * time.Millisecond, time.Second
	// writeBackPause follows each write to the image, because a burst would delay the group log's batches
	// on the same disk. An urgent write-back has writeBackParallelism writes in flight instead.
	writeBackPause, writeBackParallelism = 100 * time.Microsecond, 8
)

// payload is one logged write. Those of the running process are reused.
type payload struct {
	writelog.Payload
	// write waits for lookup, and then for the commit.
	write        *Write
	lookup       checksum.Lookup
	previousSums [writelog.MaxSumCount]checksum.Sum
	// buffer takes the data once the write has ended.
	buffer []byte
	// readerCount counts the reads in flight that will copy the data.
	readerCount int
}

// payloadPools holds unused payloads, by their number of blocks.
type payloadPools [writelog.MaxSumCount + 1]sync.Pool

// put drops the references of p to its replica, which the runtime's list of pools would otherwise keep alive.
func (pools *payloadPools) put(p *payload) {
	p.Data, p.lookup = nil, checksum.Lookup{Sums: p.lookup.Sums, OnDone: p.lookup.OnDone}
	pools[p.Blocks.Count].Put(p)
}

func (p *payload) getBlock(index int64) []byte {
	return p.Data[(index-p.Blocks.First)*block.Size:][:block.Size]
}

// payloadQueue holds the payloads whose commit is durable, and whose release is not.
type payloadQueue struct {
	queue     fifo.Queue[*payload]
	sizeBytes int64
	// newest holds the current content of each block that the image may lack.
	newest map[int64]*payload
	pools  *payloadPools
	// committingCount counts the payloads on their way to the queue.
	committingCount int
	// isStopped means that all writes go to the image, because the peer is being readmitted.
	isStopped bool

	// mutex is held during a write-back. isScheduled and isStarted cover one in the background.
	mutex                  task.Mutex
	isScheduled, isStarted bool
	// waiterCount counts the tasks that wait for a write-back. lacksRoom means that the group log has refused a payload since the last one.
	waiterCount int
	lacksRoom   bool
	// err is the result of the latest write-back, and attemptCount their number.
	err          error
	attemptCount int
}

func (q *payloadQueue) overlaps(blocks rangeset.Range) bool {
	if blocks.Count > int64(len(q.newest)) {
		for index := range q.newest {
			if blocks.Contains(index) {
				return true
			}
		}
		return false
	}
	for index := blocks.First; index < blocks.End(); index++ {
		if q.newest[index] != nil {
			return true
		}
	}
	return false
}

// add appends p, which replaces the content of the blocks that isCurrent selects.
func (q *payloadQueue) add(p *payload, isCurrent func(index int64) bool) {
	if q.newest == nil {
		q.newest = map[int64]*payload{}
	}
	q.queue.Push(p)
	q.sizeBytes += int64(len(p.Data))
	for index := p.Blocks.First; index < p.Blocks.End(); index++ {
		if isCurrent(index) {
			q.newest[index] = p
		}
	}
}

// drop removes the oldest count payloads.
func (q *payloadQueue) drop(count int) {
	for range count {
		p := q.queue.Pop()
		q.sizeBytes -= int64(len(p.Data))
		for index := p.Blocks.First; index < p.Blocks.End(); index++ {
			if q.newest[index] == p {
				delete(q.newest, index)
			}
		}
		if p.buffer != nil && p.readerCount == 0 {
			q.pools.put(p)
		}
	}
}

// listWrites returns disjoint writes that give the image the content of all payloads.
func (q *payloadQueue) listWrites() (writes []store.Op) {
	for _, p := range q.queue.Items() {
		for end := p.Blocks.First; end < p.Blocks.End(); end++ {
			first := end
			for end < p.Blocks.End() && q.newest[end] == p {
				end++
			}
			if end > first {
				data := p.Data[(first-p.Blocks.First)*block.Size : (end-p.Blocks.First)*block.Size]
				writes = append(writes, store.Op{Kind: store.Write, Offset: first * block.Size, Data: data})
			}
		}
	}
	return writes
}

// acceptsPayload reports whether the data of a LogFirst write should be logged. A large write that overlaps a payload is, so that it need not wait for a write-back.
func (r *Replica) acceptsPayload(w *Write) bool {
	isGuestData := len(w.Entry.Sums) > 0 && w.Entry.Flags&(writelog.Repair|writelog.ChecksumsOnly) == 0
	q := &r.payloads
	return isGuestData && q.err == nil && !q.isStopped && (len(w.Data) <= maxPayloadSize || q.overlaps(w.Entry.Blocks))
}

// commitPayload ends w once the group log holds its data.
func (w *Write) commitPayload() {
	blocks, q := w.Entry.Blocks, &w.replica.payloads
	if q.pools == nil {
		q.pools = &payloadPools{}
	}
	p, _ := q.pools[blocks.Count].Get().(*payload)
	if p == nil {
		p = &payload{buffer: bufferpool.AllocateAligned(len(w.Data))}
		p.PreviousSums, p.OnDone = p.previousSums[:blocks.Count], p.handleCommitted
		p.lookup.Sums, p.lookup.OnDone = p.PreviousSums, func() { p.write.replica.log.CommitPayload(&p.Payload) }
	}
	p.write, p.Position, p.Blocks, p.Data, p.lookup.First = w, w.Entry.Position, blocks, w.Data, blocks.First
	q.committingCount++
	if w.replica.state.Table.Lookup(&p.lookup) {
		p.lookup.OnDone()
	}
}

func (p *payload) handleCommitted(err error) {
	w, r := p.write, p.write.replica
	p.write = nil
	r.payloads.committingCount--
	switch {
	case err == nil:
		p.Data = p.buffer[:copy(p.buffer, p.Data)]
		r.payloads.add(p, func(int64) bool { return true })
		r.scheduleWriteBack()
		r.appendDurableEnd(p.Position)
		w.onDone(nil)
	case errors.Is(err, writelog.ErrNoPayloadRoom):
		r.payloads.pools.put(p)
		r.payloads.lacksRoom, w.needsPayload = true, false
		r.startWriteBack()
		w.submit()
	default:
		w.fail(r.countDiskError(err))
	}
}

// hasManyPayloads reports that the volume takes a large part of the group log.
func (r *Replica) hasManyPayloads() bool {
	return r.payloads.sizeBytes > r.options.GroupLog.GetPayloadRoom()/4
}

// scheduleWriteBack makes sure that the image gets the payloads.
func (r *Replica) scheduleWriteBack() {
	q := &r.payloads
	if r.hasManyPayloads() {
		r.startWriteBack()
	}
	if q.isScheduled || q.isStarted || q.queue.Len() == 0 {
		return
	}
	delay := writeBackDelay/2 + time.Duration(r.random.Int64N(int64(writeBackDelay/2))) // Equal delays would bunch the volumes' write-backs.
	if q.err != nil {
		delay = writeBackRetryDelay
	}
	q.isScheduled = true
	r.After(delay, func() {
		q.isScheduled = false
		r.runWriteBack()
	})
}

// startWriteBack starts a write-back in the background, unless the latest one has failed.
func (r *Replica) startWriteBack() {
	if r.payloads.err == nil {
		r.runWriteBack()
	}
}

func (r *Replica) runWriteBack() {
	q := &r.payloads
	if q.isStarted || q.queue.Len() == 0 || r.isClosing {
		return
	}
	q.isStarted = true
	r.startTask(func(t *task.Task) {
		t.Await(r.Defer) // The caller may have yet to log the end of its write.
		_ = r.writeBackIf(t, func() bool { return q.queue.Len() > 0 })
		q.isStarted = false
		r.scheduleWriteBack()
	})
}

// CompleteImage returns nil once the image durably holds every write that has ended, and no later start would replay it.
// After an error the group log keeps the payloads, reads still see them, and the replica tries again by itself.
func (r *Replica) CompleteImage(t *task.Task) error {
	return r.awaitWriteBack(t, func() bool { return r.payloads.queue.Len() > 0 })
}

func (r *Replica) awaitWriteBack(t *task.Task, isNeeded func() bool) error {
	r.payloads.waiterCount++
	err := r.writeBackIf(t, isNeeded)
	r.payloads.waiterCount--
	return err
}

// StopPayloads precedes the readmission of the peer. It completes the image, and no write has a payload until the link ends.
func (r *Replica) StopPayloads(t *task.Task) error {
	r.payloads.isStopped = true
	for r.payloads.committingCount > 0 && r.payloads.isStopped {
		t.Sleep(pollInterval)
	}
	return r.CompleteImage(t)
}

func (r *Replica) writeBackIf(t *task.Task, isNeeded func() bool) error {
	q := &r.payloads
	attemptCount := q.attemptCount
	q.mutex.Lock(t)
	defer q.mutex.Unlock()
	if !isNeeded() {
		return nil
	}
	if q.err == nil || q.attemptCount == attemptCount { // The callers that have waited for a failed attempt share its result.
		q.err = r.writeBack(t)
		q.attemptCount, q.lacksRoom = q.attemptCount+1, false
		r.scheduleWriteBack()
	}
	return q.err
}

// writeBack writes the current payloads to the image, syncs it and releases them. Each attempt writes all of them, since a failed sync may have dropped any.
func (r *Replica) writeBack(t *task.Task) error {
	if r.failure != nil {
		return r.failure
	}
	q := &r.payloads
	count, failureCount := q.queue.Len(), r.syncer.failureCount
	err := r.writeToImage(t, q.listWrites())
	if err != nil {
		return r.countDiskError(fmt.Errorf("write the logged payloads to the image: %w", err))
	}
	if !faultpoint.IsActive("release-payload-before-sync") {
		err = r.syncUnrecorded(t)
	}
	if err == nil && failureCount != r.syncer.failureCount && !faultpoint.IsActive("release-payload-after-failed-sync") {
		err = errSyncFailedMeanwhile
	}
	if err == nil && !faultpoint.IsActive("volatile-payload-release") {
		last := &q.queue.Items()[count-1].Payload
		err = t.AwaitError(func(done func(error)) { r.log.ReleasePayloads(last, done) })
	}
	if err == nil {
		q.drop(count)
	}
	return err
}

// writeToImage paces writes until they become urgent.
func (r *Replica) writeToImage(t *task.Task, writes []store.Op) error {
	q := &r.payloads
	for len(writes) > 1 && q.waiterCount == 0 && !q.lacksRoom && !r.hasManyPayloads() {
		if err := r.runOnImage(t, &writes[0]); err != nil {
			return err
		}
		writes = writes[1:]
		t.Sleep(writeBackPause)
	}
	return task.ForEach(t, writes, writeBackParallelism, func(t *task.Task, write store.Op) error {
		return r.runOnImage(t, &write)
	})
}
