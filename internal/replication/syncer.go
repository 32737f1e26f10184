package replication

import (
	"fmt"

	"twindisk/internal/store"
)

// syncer merges the syncs of flushes, FUA writes, degraded writes and checkpoints.
type syncer struct {
	volume *Volume
	disk   store.Op
	token  uint32
	// hasUnsynced means that a write has completed since the last sync started.
	hasUnsynced  bool
	isRunning    bool
	failureCount int
	// covered waits for the running sync, and next for the one after it.
	covered, next, spare []*operation
}

func (s *syncer) request(op *operation) {
	switch {
	case s.volume.failure != nil:
		s.volume.handleSyncDone(op, s.volume.failure)
	case s.hasUnsynced:
		s.next = append(s.next, op)
		s.startNext()
	case s.isRunning:
		s.covered = append(s.covered, op)
	default:
		s.volume.handleSyncDone(op, nil)
	}
}

func (s *syncer) startNext() {
	if s.isRunning || len(s.next) == 0 {
		return
	}
	s.covered, s.next = s.next, s.covered
	s.hasUnsynced, s.isRunning = false, true
	s.token = s.volume.DiskStall.Begin()
	s.volume.image.Submit(&s.disk)
}

func (s *syncer) handleDone() {
	volume, err := s.volume, s.disk.Err
	volume.DiskStall.End(s.token)
	finished := s.covered
	s.covered, s.spare, s.isRunning = s.spare[:0], nil, false
	if err != nil {
		// Linux may have dropped any unsynced write, so a later sync proves nothing about them.
		s.failureCount++
		finished, s.next = append(finished, s.next...), s.next[:0]
		err = volume.countDiskError(fmt.Errorf("sync failed: %s", err.Error()))
		if !volume.policy.RequiresSyncBeforeAck {
			volume.failDisk(err)
		}
	}
	s.startNext()
	for _, op := range finished {
		volume.handleSyncDone(op, err)
	}
	s.spare = finished
}
