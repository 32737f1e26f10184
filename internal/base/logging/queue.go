package logging

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// maxQueuedBytes holds about 20,000 records.
const maxQueuedBytes = 4 << 20

// writeQueue is an io.Writer that never blocks. Each Write is one record, which is written whole or dropped.
type writeQueue struct {
	output io.Writer
	// onDropped runs on the writing goroutine, at the position of the gap.
	onDropped func(recordCount int)

	mutex        sync.Mutex
	records      [][]byte
	queuedBytes  int
	droppedCount int
	// drained is nil unless the writing goroutine runs, which closes it.
	drained chan struct{}
}

func (q *writeQueue) Write(record []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.droppedCount > 0 || q.queuedBytes+len(record) > maxQueuedBytes {
		q.droppedCount++
	} else {
		q.records, q.queuedBytes = append(q.records, bytes.Clone(record)), q.queuedBytes+len(record)
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(record), nil
}

func (q *writeQueue) drain() {
	for {
		records, droppedCount := q.takeBatch()
		if len(records) == 0 && droppedCount == 0 {
			return
		}
		for _, record := range records {
			_, _ = q.output.Write(record) // There is nowhere to report a failure.
		}
		if droppedCount > 0 {
			q.onDropped(droppedCount)
		}
	}
}

// takeBatch empties the queue. An empty batch ends the writing goroutine.
func (q *writeQueue) takeBatch() (records [][]byte, droppedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	records, droppedCount = q.records, q.droppedCount
	q.records, q.queuedBytes, q.droppedCount = nil, 0, 0
	if len(records) == 0 && droppedCount == 0 {
		close(q.drained)
		q.drained = nil
	}
	return records, droppedCount
}

func (q *writeQueue) waitUntilEmpty(timeout time.Duration) {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
