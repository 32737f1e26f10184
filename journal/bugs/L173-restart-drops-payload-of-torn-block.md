# L173: A restart made a node serve a torn write-back

**Found by** a model that tested the fix of [K09](K09-torn-write-back-without-state.md).

**Symptom.** A sole node lost power and its state files, and restarted once before it reached the witness. It then served the torn block, and the payload was only in the quarantine.

**Cause.** The first process stored that the node is outdated. The second took that for a sign of a rollback, and preferred the image.

**Fix.** The new state file records the node's checkpoint number while those payloads wait. A later process with the same number and the same image continues with the first one's evidence.

**What remains.** After a promotion without the witness, or with payloads of format 3, nothing tells a torn block from a later write. Its reads fail, and the payload is kept and reported.

A later review kept that. The test by sectors of [L60](L60-replay-over-later-write.md) can prove that a block is not torn, but never that it is. A torn write-back, and a later write to the
other sectors under a restored log, leave the same files. The first needs the payload, and the second must not get it. Replaying on the operator's word would close this case, and turn a failed read into a wrong answer in the other.

**Tests.** `TestTornWriteBackIsReplayedAfterRestartWithoutWitness`. `TestRollbackIsFoundAfterRestartWithLostStateFiles` guards the neighboring history.

## In 0.5.0

**Rule:** [a sole node logs no payloads](../design/sole-node-without-payloads.md), and closes a write before it acknowledges it. **Test:** `TestOtherContentDoesNotPassAsTornSoleWrite` in the simulator. It shows that the image holds the write at its acknowledgement, so no write-back is left to tear. The one replay of a log that an earlier release has left in a crash is a part of L60's known issue.
