package replication

import (
	"bytes"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/recovery"
)

// This file decides what becomes of the payloads that a start has found in the log.

// resolvePayloads follows table A, which has rejected the payloads if the log is rolled back.
func (v *Volume) resolvePayloads(t *task.Task, join Join) {
	// A log that was restored together with the witness passes table A, and its payloads may replace later writes.
	if v.shared.Store.MayBeRestored.Load() && !faultpoint.IsActive("replay-keeps-nothing") {
		v.keepBlocks(t, func(visit func(int64, []byte)) { v.Replica.VisitReplacedBlocks(t, visit) })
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

// CompleteOrKeepPayloads is Replica.CompleteImage. After an error, it saves the payloads in the quarantine instead.
func (v *Volume) CompleteOrKeepPayloads(t *task.Task, isRolledBack bool) error {
	_, err := v.Replica.CompleteImage(t, isRolledBack)
	if err != nil {
		v.Replica.RejectPayloads()
		v.keepRejectedPayloads(t)
	}
	return err
}

func (v *Volume) keepRejectedPayloads(t *task.Task) { v.keepBlocks(t, v.Replica.VisitRejectedPayloads) }

// keepBlocks saves the blocks that visitBlocks yields, if the quarantine has room.
func (v *Volume) keepBlocks(t *task.Task, visitBlocks func(visit func(index int64, content []byte))) {
	var contents []divergence.Content
	visitBlocks(func(index int64, content []byte) {
		contents = append(contents, divergence.Content{Offset: index * block.Size, Data: bytes.Clone(content)})
	})
	if len(contents) == 0 {
		return
	}
	if isKept, err := v.KeepInQuarantine(t, contents); !isKept {
		v.shared.Logger.Error("cannot keep the blocks in which a restored log differs from the image",
			"volume", v.name, "block_count", len(contents), "error", err)
	}
}
