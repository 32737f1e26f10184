# An upgrade revived a mistaken promotion

**Found by** a model that tested the fix of L107, which had caused it.

**How it showed.** Under 0.3.0, node b was promoted by mistake without the witness, and stopped. Node a was promoted and acknowledged writes. After the upgrade, b served its old data, and a became diverged.

**Cause.** An earlier release stores no times. The new one read that in the node's favor twice: as "this node has not been down", and as "the peer has never served".

**Fix.** A node that is listed alone and has no times may have served at any time before the upgrade, as after a clock that was set back. Its unwritten promotion has lapsed.
A promotion of format 1 looks unwritten, and resumes once the witness shows its record.

**Cost.** An upgrade ends a promotion that the witness does not hold, unless the peer connects and has never been alone. If such a promotion meets a peer that has served alone under an earlier release, both nodes stop until the operator chooses.

**Test.** `TestUpgradeRevivesNoUnwrittenPromotion` and `TestPromotionDoesNotPrevailOverUndatedService` in `internal/membership`. `TestRestartedPromotionYieldsToUnknownOneAtWitness` has its earlier time limit again, and checks that the witness's record stays.
