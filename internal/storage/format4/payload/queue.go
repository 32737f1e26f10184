package payload

import (
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/writelog"
)

// payload is one logged write. Those of the running process are reused.
type payload struct {
	writelog.Payload
	// image and onCommitted are set while the write waits for lookup, and then for the commit.
	image        *Image
	onCommitted  func(error)
	lookup       checksum.Lookup
	previousSums [writelog.MaxSumCount]checksum.Sum
	// buffer takes the data once the write has ended.
	buffer []byte
	// committedAt is the time at which the payload joined the queue.
	committedAt time.Duration
	// readerCount counts the reads in flight that will copy the data.
	readerCount int
	// mayBeRestored means that a reboot has followed the commit, so the run directory cannot expose a restore of the log.
	mayBeRestored bool
}

func (p *payload) getBlock(index int64) []byte {
	return p.Data[(index-p.Blocks.First)*block.Size:][:block.Size]
}

// payloadQueue holds the payloads whose commit is durable, and whose release is not.
type payloadQueue struct {
	payloads  fifo.Queue[*payload]
	sizeBytes int64
	// droppedCount counts the payloads that have left the queue.
	droppedCount int
	// newest holds the current content of each block that the file may lack.
	newest map[int64]*payload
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
	q.payloads.Push(p)
	q.sizeBytes += int64(len(p.Data))
	for index := p.Blocks.First; index < p.Blocks.End(); index++ {
		if isCurrent(index) {
			q.newest[index] = p
		}
	}
}

// drop moves the oldest count payloads to pool.
func (q *payloadQueue) drop(count int, pool *Pool) {
	q.droppedCount += count
	for range count {
		p := q.payloads.Pop()
		q.sizeBytes -= int64(len(p.Data))
		for index := p.Blocks.First; index < p.Blocks.End(); index++ {
			if q.newest[index] == p {
				delete(q.newest, index)
			}
		}
		if p.buffer != nil && p.readerCount == 0 {
			pool.putPayload(p)
		}
	}
}

// getNewestPrefix returns the current content of the first of blocks, and of those after it that the same payload holds.
func (q *payloadQueue) getNewestPrefix(blocks rangeset.Range) []byte {
	p, end := q.newest[blocks.First], blocks.First+1
	for end < blocks.End() && q.newest[end] == p {
		end++
	}
	return p.Data[(blocks.First-p.Blocks.First)*block.Size : (end-p.Blocks.First)*block.Size]
}

// appendWrites appends disjoint writes that give the image the content of all payloads, except in skipped.
func (q *payloadQueue) appendWrites(writes []store.Op, skipped *rangeset.Set) []store.Op {
	for _, p := range q.payloads.Items() {
		for end := p.Blocks.First; end < p.Blocks.End(); end++ {
			first := end
			for end < p.Blocks.End() && q.newest[end] == p && !skipped.Contains(end) {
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
