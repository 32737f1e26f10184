package store

import (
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
}

func newSyncer(start func(*Op)) *syncer {
	s := &syncer{start: start}
	s.op = Op{Kind: Sync, OnDone: s.onDone}
	return s
}

// add completes r after a sync that starts no earlier than this call.
func (s *syncer) add(r *request) {
	s.waiting.push(r)
	s.startNext()
}

func (s *syncer) startNext() {
	if s.running.head == nil && s.waiting.head != nil {
		s.running, s.waiting = s.waiting, requestList{}
		s.start(&s.op)
	}
}

func (s *syncer) onDone() {
	var err error
	if s.op.Err != nil {
		// The cause is not wrapped, because callers treat ENOSPC as recoverable.
		err = fmt.Errorf("%w: fdatasync failed: %s", unix.EIO, errors.Unwrap(s.op.Err).Error())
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
