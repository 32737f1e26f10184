package store

import (
	"cmp"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// syncer runs the syncs of one file, one at a time. Linux reports a write-back
// error once per open file, so a sync that overlaps or follows a failed one can
// succeed although data was lost. A failure therefore ends every sync submitted
// so far. The caller must not trust a later sync for the earlier writes.
type syncer struct {
	// running shares the sync in progress, and waiting will share the next one.
	running, waiting requestList
	op               Op
	start            func(*Op)
	// isClean means that every change that has completed is durable, or covered by the running sync.
	isClean bool
	// writeErr is that of a write whose own sync may have failed and lost earlier changes. It fails the next sync.
	writeErr error
}

func newSyncer(start func(*Op)) *syncer {
	s := &syncer{start: start}
	s.op = Op{Kind: Sync, OnDone: s.onDone}
	return s
}

// add completes r after a sync that starts no earlier than this call, or without one if the file is clean.
func (s *syncer) add(r *request) {
	if s.isClean && s.running.head == nil {
		r.file.executor.Defer(r.onResultFn)
		return
	}
	s.waiting.push(r)
	s.startNext()
}

// noteChange follows an operation that may have changed the file, and has not made that durable.
func (s *syncer) noteChange(op *Op, err error) {
	if op.isSyncingWrite() && errors.Is(err, unix.EIO) && (!s.isClean || s.running.head != nil) {
		s.writeErr = err
	}
	s.isClean = false
}

func (s *syncer) startNext() {
	if s.running.head == nil && s.waiting.head != nil {
		s.running, s.waiting, s.isClean = s.waiting, requestList{}, true
		s.start(&s.op)
	}
}

func (s *syncer) onDone() {
	var err error
	if cause := cmp.Or(s.op.Err, s.writeErr); cause != nil {
		s.isClean, s.writeErr = false, nil
		err = unix.EIO
		if IsNoSpace(cause) {
			err = errSyncWithoutSpace
		}
		err = fmt.Errorf("%w: fdatasync failed: %s", err, errors.Unwrap(cause).Error())
		for r := s.waiting.pop(); r != nil; r = s.waiting.pop() {
			s.running.push(r)
		}
	}
	finished := s.running
	s.running = requestList{}
	s.startNext()
	for r := finished.pop(); r != nil; r = finished.pop() {
		r.complete(err)
	}
}
