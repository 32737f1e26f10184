package replica

import (
	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/blockset"
)

// This file decides whether an outdated replica may supply a volume that its forcibly promoted peer lacks, wholly or in part.

// hasProvisionalCopy reports that the replica is incomplete, and holds blocks that it had copied before a forced promotion.
func (r *Replica) hasProvisionalCopy() bool {
	if !r.IsIncomplete() {
		return false
	}
	copied := r.state.Sets.Collect(blockset.Accepted)
	copied.RemoveSet(r.state.Sets.Collect(blockset.Unresolved))
	return copied.Overlaps(r.GetBlocks())
}

// QualifyAsSource follows JoinPeer on an outdated replica, and reports whether its content may be accepted in place of that of peer.
// isBlank reports that the image holds only zeros. A refusal is durable, since the resync changes the evidence for it.
func (r *Replica) QualifyAsSource(t *task.Task, peer *Summary, isBlank func() bool) (isQualified bool, err error) {
	// A replica that is outdated although it has checksums was rolled back to a state before the peer's copy. Without them, its image may be current.
	mayBeCurrent := r.CollectUnverifiable().Count() == r.blockCount && !r.state.IsOverwritePermitted
	if !r.state.IsDisqualifiedAsSource && (mayBeCurrent || !peer.HasProvisionalCopy) && !isBlank() {
		return true, nil
	}
	r.state.IsDisqualifiedAsSource = true
	return false, r.StoreSnapshot(t)
}
