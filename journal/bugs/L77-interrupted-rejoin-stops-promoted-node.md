# L77: An interrupted rejoin stopped the promoted node

**Found by** a model that tested the operator's tools.

**Symptom.** The rejoining node crashed while the promoted one copied a volume from it. The promoted node stopped all volumes. The advised `promote --force` served the uncopied blocks as zeros, and they then overwrote the only copy.

**Cause.** One volume's missing checksums became the state of the node, and a promotion accepted every volume as it was.

**Fix.** The state belongs to the volume (`Volume.IsIncomplete`). It is served only over a link until the resync ends, and a further promotion leaves it alone. If the source's disk is replaced, the uncopied blocks are rejected, also where both images have holes. Cost: without the peer the whole volume waits, also its copied blocks.

**Test.** `TestInterruptedReturnAfterPromotionStopsOnlyThatVolume`, `TestSecondPromotionDoesNotAcceptUncopiedBlocks` and `TestUncopiedBlocksFailAfterPromotionAndLossOfTheirSource`.

**Other attempts, and what remains.** Serving the copied blocks alone was considered and dropped: after a power loss, a write without its sync record would lose against the peer's older version. The first attempt took `Policy.IsStandalone` for the absence of the peer, but it also holds during a resync. A first forced promotion of a node that is still catching up accepts its partly copied volumes as before.
