package membership

import (
	"cmp"
	"errors"
)

// ErrRecordChanged means that the witness holds another record than the caller's, or has not confirmed that one.
var ErrRecordChanged = errors.New("the witness does not hold the expected record as confirmed")

// LogPosition states that the log on a sole node's Disk is durable up to Batch, which the daemon's run RunID wrote.
type LogPosition struct {
	// Term is that of the record under which the node has published the position.
	Term  uint64 `json:"term"`
	Disk  string `json:"disk"`
	RunID uint64 `json:"run_id"`
	Batch uint64 `json:"batch"`
}

// IsBelow orders positions by Term first, since a forced promotion may continue a shorter log.
func (p LogPosition) IsBelow(other LogPosition) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Batch, other.Batch)) < 0
}

// GetLogPosition returns the highest position that the witness holds of the node that Record lists alone.
// It is zero if there is none.
func (s *Snapshot) GetLogPosition() LogPosition {
	position := s.Lease.Position
	if position.IsBelow(s.PublishedPosition) {
		position = s.PublishedPosition
	}
	if !s.Record.Degraded || position.Disk != s.Record.Disks[s.Record.Primary] {
		return LogPosition{}
	}
	return position
}

// SetLogPosition reports how far the node's log is durable. Each later lease publishes that.
func (m *Machine) SetLogPosition(runID, batch uint64) {
	m.logPosition = LogPosition{RunID: runID, Batch: batch}
}

// ReportLostLogPosition reports that the node's log lacks a position which the witness holds.
func (m *Machine) ReportLostLogPosition() { m.markStateLost() }
