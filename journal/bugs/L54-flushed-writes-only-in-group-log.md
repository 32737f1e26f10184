# L54: A sole node's flushed writes were only in its group log

**Found by** a model that tested the manual's limits.

**Symptom.** A sole node crashed and lost its metadata. Its intact image lacked the flushed writes of the last 22 to 146 ms, and of over 2 s if it had stalled.

**Cause.** Payloads reached the image in the background, and a flush did not wait for that.

**Fix.** A guest's flush or FUA write ends after the write-back of the earlier payloads, and fails if that does. The wait follows the request's attempt.
Within it, an error would end the link of a resync, and the peer could never take over from a failing image.

**Mistakes on the way.** The first version acknowledged without looking at the lease again, which two tests of a paused node caught.
It also failed a snapshot's own flush, so a sole node with a failing image could not be backed up. That flush only orders requests, and does not wait now.

**Cost.** A 4 KiB write with its flush on a sole node had a median of 1,186 to 1,705 µs, against 437 to 882 before, in three alternated runs on a busy machine.
While the image is full, failing or stalled, flushes fail or wait. Writes without a flush are unchanged.

**Tests.** `TestSoleImageHoldsWriteWhenFlushEnds` and `TestSoleFlushFailsUntilImageHoldsWrite`. Every simulated flush is now checked against the image, and
`TestSoleNodeKeepsWritesAfterLossOfMetadataAndWitness` no longer waits for the write-back.
