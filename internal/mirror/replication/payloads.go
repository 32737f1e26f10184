package replication

import (
	"bytes"
	"errors"
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/recovery"
)

// This file decides what becomes of the payloads that a start has found in the log.

// resolvePayloads follows table A, which has rejected the payloads if the log is rolled back.
func (v *Volume) resolvePayloads(t *task.Task, join Join) {
	// A log that was restored together with the witness passes table A, and its payloads may replace later writes.
	if v.shared.Store.MayBeRestored.Load() && !faultpoint.IsActive("replay-keeps-nothing") {
		v.keepReplacedBlocks(t)
	}
	v.Replica.AcceptPayloads()
	if join.getRoles()[remote] != recovery.PeerListed {
		return
	}
	if join.followsPromotion { // The source may lack those writes.
		v.keepRejectedPayloads(t)
	}
	v.Replica.DropRejectedPayloads()
}

// ReportChangedBlocks follows the start, and reports the damage since a clean stop that the replay is going to repair.
func (v *Volume) ReportChangedBlocks(t *task.Task) {
	var reports []divergence.Report
	v.keepBlocks(t, func(keep func(int64, []byte)) {
		v.Replica.VisitChangedBlocks(t, func(index int64, content []byte) {
			cause := divergence.ReadError
			if content != nil {
				cause = divergence.ChecksumMismatch
				keep(index, content)
			}
			reports = append(reports, v.newReport(rangeset.Range{First: index, Count: 1}, cause, &v.shared.Self, true))
		})
	})
	if len(reports) > 0 && !faultpoint.IsActive("replay-hides-damage") {
		v.shared.BeforeRepair(t, reports)
		v.report(reports)
	}
}

// CompleteImage is Replica.CompleteImage for a log that nothing has shown to be current. It first saves the bytes that it replaces.
func (v *Volume) CompleteImage(t *task.Task, isRolledBack bool) (blockCount int64, err error) {
	if !isRolledBack && !faultpoint.IsActive("completion-keeps-nothing") && !v.keepReplacedBlocks(t) {
		return 0, errors.New("cannot keep the bytes that the log would replace: make room in the quarantine directory, or start the node")
	}
	return v.Replica.CompleteImage(t, isRolledBack)
}

// ErrPayloadsNotKept means that neither the image nor the quarantine has taken a volume's payloads.
var ErrPayloadsNotKept = errors.New("the quarantine has not taken them either")

// CompleteOrKeepPayloads makes the image hold every payload. Only with mayReplay does it write those that table A has not accepted.
// Before it returns an error, it saves the payloads in the quarantine instead.
func (v *Volume) CompleteOrKeepPayloads(t *task.Task, mayReplay bool) error {
	if v.Replica.WriteBack(t) == nil && v.Replica.ListUnwrittenBlocks(t).IsEmpty() {
		return nil
	}
	err := errors.New("the log's last writes are not written back")
	if mayReplay {
		v.keepReplacedBlocks(t)
		_, err = v.Replica.CompleteImage(t, false)
	}
	if err != nil && !v.keepBlocks(t, v.Replica.VisitPayloads) {
		return fmt.Errorf("%w, and %w", err, ErrPayloadsNotKept)
	}
	return err
}

func (v *Volume) keepRejectedPayloads(t *task.Task) { v.keepBlocks(t, v.Replica.VisitRejectedPayloads) }

func (v *Volume) keepReplacedBlocks(t *task.Task) bool {
	return v.keepBlocks(t, func(visit func(int64, []byte)) { v.Replica.VisitReplacedBlocks(t, visit) })
}

// keepBlocks saves the blocks that visitBlocks yields, and reports whether the quarantine had room.
func (v *Volume) keepBlocks(t *task.Task, visitBlocks func(visit func(index int64, content []byte))) bool {
	var contents []divergence.Content
	visitBlocks(func(index int64, content []byte) {
		contents = append(contents, divergence.Content{Offset: index * block.Size, Data: bytes.Clone(content)})
	})
	if len(contents) == 0 {
		return true
	}
	isKept, err := v.KeepInQuarantine(t, contents)
	if !isKept {
		v.shared.Logger.Error("cannot keep the blocks in which a restored log differs from the image",
			"volume", v.name, "block_count", len(contents), "error", err)
	}
	return isKept
}
