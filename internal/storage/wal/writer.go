package wal

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/fifo"
)

// Writer appends entries from one executor. Only that executor may call its methods, and it runs the callbacks.
type Writer struct {
	// Slack is the further time for which a busy node may postpone a batch that this writer makes due.
	Slack time.Duration

	queue    *queue
	executor eventloop.Executor
	// waiters holds the callbacks of Append and Flush, in the order of the calls.
	waiters fifo.Queue[waiter]
	// lastBatch holds the latest entry at lastOffset, and is reused once that is durable.
	lastBatch  *batch
	lastOffset Offset
	// awaitedOffset is that of the latest batch whose completion posts onProgress.
	awaitedOffset Offset
	onProgress    func()
}

// waiter waits for the batch at offset, unless err was known at once.
type waiter struct {
	offset Offset
	err    error
	done   func(error)
}

// NewWriter returns a writer for executor. It needs no Close.
func (l *Log) NewWriter(executor eventloop.Executor) *Writer {
	w := &Writer{queue: &l.queue, executor: executor}
	w.onProgress = w.finishWaiters
	return w
}

// Append adds an entry, and returns the offset of its batch. It copies data. payload is empty or whole aligned blocks,
// and must stay unchanged until done. The total length must not exceed getMaxEntrySize.
//
// done runs once the entry and all earlier ones are durable. After a write error, Log.Retry still writes the entry.
// An entry without done is lazy: it joins a later batch, or follows within 10 ms. It must have no payload.
//
// On a full ring the entry waits for a checkpoint: see HasRoom.
func (w *Writer) Append(data, payload []byte, done func(error)) Offset {
	var payloadChecksum uint64
	if len(payload) > 0 {
		if done == nil || len(payload)%block.Size != 0 {
			panic(fmt.Sprintf("wal: a payload of %d bytes must be whole blocks, and needs a callback", len(payload)))
		}
		payloadChecksum = xxh3.Hash(payload)
	}
	offset, err := w.queue.addEntry(w, data, payload, payloadChecksum, done != nil)
	if done != nil {
		w.addWaiter(waiter{offset: offset, err: err, done: done}, err != nil)
	}
	return offset
}

// Flush calls done once the writer's earlier entries are durable. If they are, it needs no disk operation.
func (w *Writer) Flush(done func(error)) {
	isPending, err := w.queue.awaitLastBatch(w)
	w.addWaiter(waiter{offset: w.lastOffset, err: err, done: done}, !isPending)
}

func (w *Writer) addWaiter(added waiter, isFinished bool) {
	w.waiters.Push(added)
	if isFinished {
		w.executor.Defer(w.onProgress)
	}
}

func (w *Writer) finishWaiters() {
	for w.waiters.Len() > 0 {
		next := w.waiters.Peek()
		if next.err == nil && next.offset >= w.queue.getDurable() {
			failure := w.queue.failure.Load()
			if failure == nil {
				return
			}
			next.err = *failure
		}
		w.waiters.Drop(1)
		next.done(next.err)
	}
}

// HasRoom reports whether a quarter of the ring is free, or appends fail at once. Without room, a writer should
// append only the entries that let a checkpoint advance. They could otherwise wait for that checkpoint.
func (w *Writer) HasRoom() bool { return !w.queue.isCongested.Load() }
