# L61: Writes that were replayed into a copy were missing from the original

**Found by** a model that tested the manual's limits.

**Symptom.** A sole node crashed, and started once on a copy of its image. Back on the original, 3 of 20 acknowledged blocks failed their reads for good.

**Cause.** The replay released the payloads once any accepted file had them.

**Fix.** If the image is not the file that the state file names, the node saves the payloads' blocks in the state file before it replays them.
Any later check of such a block writes it, if the table still requires it and the image holds a version that it has replaced. A write to the block or a finished resync drops it.

**Rejected.** Keeping the payloads in the group log, which releases them only in order: the volume could then log no further write.

**Cost.** The state file grows by those blocks until the peer has them.

**What remains.** A copy with the original's identity, such as a block-level clone that replaces it, is not noticed. Its reads fail on the original, as before.
The expected failure `L61-replay-into-block-level-clone.py` shows that. It stands in for the clone by restoring the image's content in place.

**Test.** `TestWritesThatWereReplayedIntoCopyReachOriginal`, which replaces a test that expected the failed reads.

## In 0.5.0

**Rule:** [a sole node logs no payloads](../design/sole-node-without-payloads.md), and closes a write before it acknowledges it. **Test:** `TestSoleWriteSurvivesStartOnCloneOfImage` in the simulator. The one replay of a log that an earlier release has left in a crash is a part of L60's known issue.
