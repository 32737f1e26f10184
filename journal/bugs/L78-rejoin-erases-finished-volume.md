# L78: A rejoin erased a volume that the promoted node had only begun

**Found by** a model that tested the operator's tools.

**Symptom.** A node died during `volume create`, and its peer finished the volume alone. After the first node's forced promotion, its blank image overwrote the only copy.

**Cause.** The merge kept the promoted node's `ReadySize` of 0, and its replica counted as the authority.

**Fix.** The merge takes the peer's `ReadySize`, and the promoted node marks its replica as incomplete before it stores that. Deleting the unfinished volume sets `Tombstone.IsUnfinished`, which does not delete the finished one. Repeating the creation draws a new ID, so the peer keeps its image.

**Test.** `TestVolumeThatOnlyPeerFinishedReturnsAfterPromotion` and `TestRejoinKeepsVolumeThatOnlyPeerFinished`.

**Other attempts, and what remains.** Forgetting unfinished volumes at the promotion was considered and dropped, since it removes files on the word of a catalog that may be stale. By reading, a promoted node whose catalog alone was restored from the time of the creation now takes the peer's copy, even if its own image is newer.
