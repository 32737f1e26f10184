package store

import (
	"cmp"
	"fmt"

	"golang.org/x/sys/unix"
)

// syncer runs the syncs of one file, one at a time. Linux reports a write-back
// error once per open file, so a sync that overlaps or follows a failed one can
// succeed although data was lost. A failure therefore ends every sync submitted
// so far, and the first sync after each change that it may have lost.
// The caller must not trust a later sync for the earlier writes.
type syncer struct {
	// running shares the sync in progress, and waiting will share the next one.
	running, waiting requestList
	op               Op
	start            func(*Op)
	// isClean means that every change that has completed is durable, or covered by the running sync.
	isClean bool
	// hasUncoveredChange means that a change has succeeded since the latest sync was submitted, perhaps in an earlier process.
	hasUncoveredChange bool
	// submittedErr fails the syncs that have been submitted, and nextErr the next one.
	submittedErr, nextErr error
}

func newSyncer(start func(*Op)) *syncer {
	s := &syncer{start: start, hasUncoveredChange: true}
	s.op = Op{Kind: Sync, OnDone: s.onDone}
	return s
}

// add completes r after a sync that starts no earlier than this call, or without one if the file is clean.
func (s *syncer) add(r *request) {
	if s.isClean && s.running.head == nil {
		r.file.executor.Defer(r.onResultFn)
		return
	}
	s.submittedErr, s.nextErr, s.hasUncoveredChange = cmp.Or(s.submittedErr, s.nextErr), nil, false
	s.waiting.push(r)
	s.startNext()
}

// noteChange follows an operation that may have changed the file, and has not made that durable.
// concurrentErr is that of a sync which has failed since the operation started, or nil.
func (s *syncer) noteChange(hasSucceeded bool, concurrentErr error) {
	s.isClean = false
	if hasSucceeded {
		s.hasUncoveredChange, s.nextErr = true, cmp.Or(s.nextErr, concurrentErr)
	}
}

// noteFailure follows each failed sync, also that of a durable write.
func (s *syncer) noteFailure(err error) {
	if s.running.head != nil {
		s.submittedErr = err
	}
	if s.hasUncoveredChange {
		s.nextErr = err
	}
}

func (s *syncer) startNext() {
	if s.running.head == nil && s.waiting.head != nil {
		s.running, s.waiting, s.isClean = s.waiting, requestList{}, true
		s.start(&s.op)
	}
}

func (s *syncer) onDone() {
	var err error
	if cause := s.submittedErr; cause != nil {
		s.isClean, s.submittedErr = false, nil
		err = unix.EIO
		if IsNoSpace(cause) {
			err = errSyncWithoutSpace
		}
		err = fmt.Errorf("%w: fdatasync failed: %s", err, cause.Error())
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
