package payload

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/metadata"
)

// This file moves the payloads to the file in rounds: write the newest content of each block, sync, release, forget.

const (
	// A long lifetime of the payloads lets the writes to a hot block share one write to the file, and many writes one sync.
	minPayloadLifetime, maxPayloadLifetime = 30 * time.Millisecond, 300 * time.Millisecond
	// RetryDelay follows a failed write-back.
	RetryDelay = time.Second
	// The writes to the file start up to maxWriteInterval apart, because a burst would delay the group log's batches
	// on the same disk. An urgent write-back has writeBackParallelism writes in flight instead.
	maxWriteInterval, writeBackParallelism = time.Millisecond, 8
)

type writeBackState struct {
	// mutex is held during a write-back. isScheduled and isStarted cover one in the background.
	mutex                  task.Mutex
	isScheduled, isStarted bool
	isDraining             bool
	// isRetaining means that a write-back releases nothing, and that none starts in the background.
	isRetaining bool
	// waiterCount counts the tasks that wait for a write-back. lacksRoom means that the group log has refused a payload since the last one.
	waiterCount int
	lacksRoom   bool
	// err is the result of the latest write-back, and attemptCount their number.
	err          error
	attemptCount int
	// writes is reused by each write-back.
	writes []store.Op
	// inFlight holds the disjoint blocks of its running writes.
	inFlight   []rangeset.Range
	writeEnded task.Condition
}

// RetainPayloads keeps the payloads in the group log, because the file may be a substitute for an image that returns
// at a later start. That lasts until AcceptFile, a new payload, a write to a payload's blocks or StopPayloads.
func (m *Image) RetainPayloads() { m.writeBack.isRetaining = true }

// AcceptFile ends RetainPayloads, and implies ConfirmLog.
func (m *Image) AcceptFile() {
	m.EndRetention()
	m.ConfirmLog()
}

// EndRetention ends RetainPayloads, and decides no conflict.
func (m *Image) EndRetention() {
	if m.writeBack.isRetaining {
		m.writeBack.isRetaining = false
		m.scheduleWriteBack()
	}
}

// StartWriteBack starts a write-back in the background, unless the latest one has failed.
func (m *Image) StartWriteBack() {
	if m.writeBack.err == nil {
		m.startBackgroundTask()
	}
}

// GetWriteBackError returns the result of the latest write-back.
func (m *Image) GetWriteBackError() error { return m.writeBack.err }

// WriteBackAll returns nil once the file durably holds every committed payload, and the group log has released it. A retained one stays in the log,
// and does not replace a conflict.
func (m *Image) WriteBackAll(t *task.Task) error { return m.awaitWriteBack(t, m.hasAnyPayload) }

// WriteBackCommitted is WriteBackAll for the payloads that are committed now. Concurrent callers share a write-back.
// It is for a volume that serves, whose log is therefore confirmed. So a retained payload replaces a conflict too, and stays in the log.
func (m *Image) WriteBackCommitted(t *task.Task) error {
	endCount := m.queue.droppedCount + m.queue.payloads.Len()
	if m.writeBack.isRetaining && m.conflictState == awaitingConfirmation {
		m.conflictState = confirmed // ConfirmLog has had no effect.
	}
	return m.awaitWriteBack(t, func() bool { return m.queue.droppedCount < endCount })
}

// WriteBackBlocks is WriteBackAll, unless blocks have no payload once a running write-back has ended.
func (m *Image) WriteBackBlocks(t *task.Task, blocks rangeset.Range) error {
	m.AcceptFile()
	return m.awaitWriteBack(t, func() bool { return m.HasPayload(blocks) })
}

// Drain ends the write-backs in the background, and waits for a running one. It precedes Close.
func (m *Image) Drain(t *task.Task) {
	m.writeBack.isDraining = true
	for m.writeBack.isStarted {
		t.Sleep(pollInterval)
	}
}

func (m *Image) hasAnyPayload() bool { return m.queue.payloads.Len() > 0 }

// hasManyPayloads reports that the volume takes a large part of the group log.
func (m *Image) hasManyPayloads() bool {
	return m.queue.sizeBytes > m.options.GroupLog.GetPayloadRoom()/4
}

// getPayloadLifetime returns the time within which the file must get a payload, so that the group log keeps its room.
func (m *Image) getPayloadLifetime() time.Duration {
	return min(max(m.options.GroupLog.GetSegmentDuration()*5/4, minPayloadLifetime), maxPayloadLifetime)
}

// getRemainingTime returns the time until the end of the oldest payload's lifetime, which may be negative.
func (m *Image) getRemainingTime() time.Duration {
	return m.queue.payloads.Peek().committedAt + m.getPayloadLifetime() - m.options.Scheduler.Now()
}

// isWriteBackUrgent requires a payload.
func (m *Image) isWriteBackUrgent() bool {
	return m.writeBack.waiterCount > 0 || m.writeBack.lacksRoom || m.hasManyPayloads() || m.getRemainingTime() <= 0
}

// scheduleWriteBack makes sure that the file gets the payloads.
func (m *Image) scheduleWriteBack() {
	state := &m.writeBack
	if m.hasManyPayloads() {
		m.StartWriteBack()
	}
	if state.isScheduled || state.isStarted || !m.hasAnyPayload() {
		return
	}
	// The write-back gets one to two thirds of the lifetime. Equal delays would bunch the volumes' write-backs.
	third := m.getPayloadLifetime() / 3
	delay := max(m.getRemainingTime()-third-time.Duration(m.options.Random.Int64N(int64(third))), 0)
	if state.err != nil {
		delay = RetryDelay
	}
	state.isScheduled = true
	m.options.Scheduler.After(delay, func() {
		state.isScheduled = false
		m.startBackgroundTask()
	})
}

func (m *Image) startBackgroundTask() {
	state := &m.writeBack
	if state.isStarted || !m.hasAnyPayload() || state.isDraining || state.isRetaining || m.conflictState == awaitingConfirmation {
		return
	}
	state.isStarted = true
	m.options.Scheduler.Go(func(t *task.Task) {
		t.Await(m.options.Scheduler.Defer) // The caller may have yet to log the end of its write.
		_ = m.writeBackIf(t, m.hasAnyPayload)
		state.isStarted = false
		m.scheduleWriteBack()
	})
}

func (m *Image) awaitWriteBack(t *task.Task, isNeeded func() bool) error {
	m.writeBack.waiterCount++
	err := m.writeBackIf(t, isNeeded)
	m.writeBack.waiterCount--
	return err
}

func (m *Image) writeBackIf(t *task.Task, isNeeded func() bool) error {
	state := &m.writeBack
	attemptCount := state.attemptCount
	state.mutex.Lock(t)
	defer state.mutex.Unlock()
	if !isNeeded() || state.isRetaining && m.conflictState == awaitingConfirmation {
		return nil
	}
	if m.conflictState == awaitingConfirmation {
		return ErrUnconfirmedLog
	}
	if state.err == nil || state.attemptCount == attemptCount { // The callers that have waited for a failed attempt share its result.
		state.err = m.runWriteBack(t)
		state.attemptCount++
		state.lacksRoom = false
		m.scheduleWriteBack()
	}
	return state.err
}

// runWriteBack writes the current payloads to the file, syncs it and releases them. Each attempt writes all of them, since a failed sync may have dropped any.
func (m *Image) runWriteBack(t *task.Task) error {
	if err := m.keepDiscarded(t); err != nil {
		return err
	}
	count := m.queue.payloads.Len()
	err := m.options.WriteAndSync(t, func() error {
		m.writeBack.writes = m.queue.appendWrites(m.writeBack.writes[:0], m.collectWithheld())
		defer clear(m.writeBack.writes)
		return m.writeToFile(t, m.writeBack.writes)
	})
	if m.writeBack.isRetaining {
		return err
	}
	if err == nil && !faultpoint.IsActive("volatile-payload-release") {
		last := &m.queue.payloads.Items()[count-1].Payload
		err = t.AwaitError(func(done func(error)) { m.log.ReleasePayloads(last, done) })
	}
	if err == nil {
		m.queue.drop(count, m.options.Pool)
	}
	return err
}

// writeToFile spreads writes over the remaining time, until they become urgent.
func (m *Image) writeToFile(t *task.Task, writes []store.Op) error {
	for len(writes) > 0 && !m.isWriteBackUrgent() {
		nextStart := m.options.Scheduler.Now() + min(m.getRemainingTime()/time.Duration(len(writes)), maxWriteInterval)
		err := m.writeNewestContent(t, &writes[0])
		if err != nil || len(writes) == 1 {
			return err
		}
		writes = writes[1:]
		t.Sleep(max(nextStart-m.options.Scheduler.Now(), 0))
	}
	return task.ForEach(t, writes, writeBackParallelism, func(t *task.Task, write store.Op) error {
		return m.writeNewestContent(t, &write)
	})
}

// writeNewestContent writes the blocks of op as they are now. An earlier payload could replace a large write that has reached the file meanwhile.
func (m *Image) writeNewestContent(t *task.Task, op *store.Op) (err error) {
	state := &m.writeBack
	remaining := rangeset.Range{First: op.Offset / block.Size, Count: int64(len(op.Data)) / block.Size}
	for remaining.Count > 0 && err == nil {
		op.Offset, op.Data = remaining.First*block.Size, m.queue.getNewestPrefix(remaining)
		blocks := rangeset.Range{First: remaining.First, Count: int64(len(op.Data)) / block.Size}
		state.inFlight = append(state.inFlight, blocks)
		if err = m.runOnFile(t, op); errors.Is(err, unix.ENOSPC) && !hasData(op.Data) {
			err = m.runOnFile(t, &store.Op{Kind: store.Discard, Offset: op.Offset, Length: blocks.Count * block.Size}) // A hole needs no space.
		}
		state.inFlight = slices.DeleteFunc(state.inFlight, blocks.Overlaps)
		state.writeEnded.Notify()
		remaining = rangeset.Between(blocks.End(), remaining.End())
	}
	return err
}

// IsWritingBack reports that a write of a payload to one of blocks is in flight.
func (m *Image) IsWritingBack(blocks rangeset.Range) bool {
	return slices.ContainsFunc(m.writeBack.inFlight, blocks.Overlaps)
}

// AwaitWritesToFile returns once IsWritingBack is false.
func (m *Image) AwaitWritesToFile(t *task.Task, blocks rangeset.Range) {
	t.WaitUntil(&m.writeBack.writeEnded, func() bool { return !m.IsWritingBack(blocks) })
}

func (m *Image) runOnFile(t *task.Task, op *store.Op) error {
	defer m.options.Stall.End(m.options.Stall.Begin())
	return metadata.RunOp(t, m.File, op)
}
