# A paused node kept its unwritten promotion

**Found by** a model that tested the fix of L107.

**How it showed.** Node b was promoted without the witness, and paused. Node a was promoted, acknowledged writes and stopped. When b continued, it served its old data, and replaced a's promotion at the witness.

**Cause.** Only a new process asked whether the node had been down.

**Fix.** A running process lets the promotion lapse after 4 s without a step, too. That time also bounds the requests, so none completes between the pause and the next step.

**Cost.** After such a pause, the node needs its peer or another `promote --force`.

**What remains.** A shorter pause counts as service, like a daemon restart. A pause in the middle of a clean stop is not noticed.

**Test.** `TestPausedNodeOverridesNoLaterPromotion` and `TestPausedPromotionResumesIfPeerHasNotServed` in `internal/membership`.
