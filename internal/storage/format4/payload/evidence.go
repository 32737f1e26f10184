package payload

import (
	"cmp"
	"sync/atomic"
)

// Evidence is what a node knows about the age of its group log. It is set before the first Replay.
type Evidence struct {
	// IsUnconfirmed means that the node has not served in this boot, so the witness or the peer may yet expose a rollback.
	IsUnconfirmed bool
	// StoredCheckpoint is the checkpoint number with which the process has started.
	StoredCheckpoint uint64
	// SoleCheckpoint is the stored checkpoint number of a node that is listed alone, and has started without a sign of a rollback. Otherwise it is 0.
	SoleCheckpoint uint64
	// RestoredCheckpoint is the stored checkpoint number, once the node is known to have reached a higher one. Otherwise it is 0. Any goroutine may use it.
	RestoredCheckpoint atomic.Uint64
}

// isSuperseded reports that the node has run on since the payload of checkpoint, or may have if that is of format 3.
// A payload that is newer than the superblock was not restored with that.
func (e *Evidence) isSuperseded(checkpoint uint64) bool {
	restored := e.RestoredCheckpoint.Load()
	return restored != 0 && checkpoint <= restored
}

// getNewestCheckpoint returns the checkpoint number of the newest payload, or 0.
func (m *Image) getNewestCheckpoint() uint64 {
	if payloads := m.queue.payloads.Items(); len(payloads) > 0 {
		return payloads[len(payloads)-1].Checkpoint
	}
	return 0
}

// IsAsNewAsSuperblock reports that the payloads were not restored to an earlier state than a superblock which may be current.
// The checkpoint number can rise once within the lifetime of a payload.
func (m *Image) IsAsNewAsSuperblock() bool {
	checkpoint, soleCheckpoint := m.getNewestCheckpoint(), m.getSoleCheckpoint()
	return checkpoint != 0 && soleCheckpoint != 0 && checkpoint+1 >= soleCheckpoint
}

func (m *Image) getSoleCheckpoint() uint64 {
	return cmp.Or(m.options.Evidence.SoleCheckpoint, m.lostStateCheckpoint)
}

func (m *Image) hasNoSignOfRollback() bool {
	return m.getSoleCheckpoint() != 0 && m.options.Evidence.RestoredCheckpoint.Load() == 0
}

// NoteLostState reports that the volume's state files are unusable. That loss makes the node outdated,
// so a later process has no SoleCheckpoint. The new state file therefore stores GetLostStateCheckpoint.
func (m *Image) NoteLostState() { m.lostStateCheckpoint = m.options.Evidence.SoleCheckpoint }

// GetLostStateCheckpoint returns 0, unless payloads from before the loss of the state files are pending.
func (m *Image) GetLostStateCheckpoint() uint64 {
	if !m.hasAnyPayload() {
		return 0
	}
	return m.lostStateCheckpoint
}

// ResumeAfterLostState adopts checkpoint, an earlier process's GetLostStateCheckpoint, unless the node's number has changed since.
func (m *Image) ResumeAfterLostState(checkpoint uint64) {
	if checkpoint == m.options.Evidence.StoredCheckpoint {
		m.lostStateCheckpoint = checkpoint
	}
}

// NoteLostTable reports that the volume has lost its checksums in a way that shows no rollback of its log.
func (m *Image) NoteLostTable() { m.hasLostTable = true }
