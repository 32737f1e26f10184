# L82: a block that tore twice on a sole node became unreadable beside an intact copy

**Found by** a model that checked histories of the real programs under write errors.

**Symptom.** A sole node accepted a torn write. During the resync, a second write tore on it and succeeded on the peer. Both copies were rejected.

**Cause.** The set `accepted` has two sources: a torn write, and the promotion of a node with old metadata. The rule that distrusts the checksums of the second applied to both.

**Fix.** The state stores `has_only_assumed` while no promotion has added to the set, and the rule then does not apply. On a promoted node, a record of the current connection proves the peer's copy,
and a torn write stands as it would without the peer. A state file without the field gets the promoted node's rules.

**Considered and dropped.** Trusting only the current connection's records misses a power loss in place of the failed write, and damage to the accepted content.

**Cost.** One field in the state file.

**Tests.** `TestDecideOnAcceptedBlocks` and `TestAcceptedTornWriteIsAssumedUnlessPromotionAcceptedBlocks`.
