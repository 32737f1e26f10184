# `promote --force` on a serving node stored nothing

**Found by** a model that tested the fix of L38.

**How it showed.** The operator forced the wrong node b, stopped it, and forced a, which already served under its lease. The command succeeded. After a reboot of a, b's promotion won, and `status` advised discarding a's writes.

**Cause.** The command returned at once if the node served, so a had no promotion to set against b's.

**Fix.** A node that serves without a connected peer stores a promotion, and leaves its volumes as they are. The command is refused if the peer's daemon is known to run.
With a connected peer it still changes nothing, because both hold the same record.

**Cost.** The peer then needs `rejoin --discard-local-writes` and a full comparison, as after every forced promotion.

**Tests.** `TestPromotionOfServingNodeIsStored` in the simulator, `TestRepeatedPromotionKeepsEvidenceOfLoss`, and `NO_PROMOTION_OF_SERVER` in `spec/promotion`.
