package recovery

import (
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/format4/blockset"
)

// This file decides whether an overwrite may go on although the quarantine cannot keep the overwritten bytes.

// RequiresKeeping reports that decision, a result of Decide, must not be executed before the overwritten bytes are in the quarantine.
// It is false if a missed or interrupted write, a power loss of both nodes or an operator's command explains them,
// or if they cannot be an acknowledged write.
func (b *Block) RequiresKeeping(decision Decision) bool {
	target := &b.Sides[decision.Source.GetOpposite()]
	isPermitted := target.IsOverwritePermitted && target.Sets.Has(blockset.Defects)
	return decision.Action == Overwrite && decision.KeepsOverwritten && decision.Cause == divergence.ChecksumMismatch &&
		!isPermitted && !target.HasKnownHistory && !b.mayHoldUnlistedWrite()
}
