package store

import (
	"fmt"

	"golang.org/x/sys/unix"

	"twindisk/internal/eventloop"
)

// syncer runs the syncs of one file, one at a time. Linux reports a write-back
// error once per open file, so a sync that overlaps or follows a failed one can
// succeed although data was lost. A failure therefore ends every sync submitted
// so far. The caller must not trust a later sync for the earlier writes.
type syncer struct {
	executor eventloop.Executor
	// running shares the sync in progress, and waiting will share the next one.
	running, waiting requestList
	result           error

	performFn, onDoneFn func()
}

func newSyncer(executor eventloop.Executor, syncFile func() error) *syncer {
	s := &syncer{executor: executor}
	s.performFn = func() { s.result = syncFile() }
	s.onDoneFn = s.onDone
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
		s.executor.Offload(s.performFn, s.onDoneFn)
	}
}

func (s *syncer) onDone() {
	var err error
	if s.result != nil {
		// The cause is not wrapped, because callers treat ENOSPC as recoverable.
		err = fmt.Errorf("%w: fdatasync failed: %s", unix.EIO, s.result.Error())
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
