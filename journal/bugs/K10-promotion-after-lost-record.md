# K10: Damage is served after the promotion of a node whose log lost a record

**Suspected by** a model that reviewed the checkers ([third review](../design/checker-review.md)), and then shown by a script. **State:** see the last paragraph. Until 0.5.0: now reported, but still served.

**Symptom.** All log files of a sole node lose the record of a flushed write, and one of its blocks is damaged. After `promote --force` the damaged block is served, and copied to the peer.
The only report was the peer's `forced-promotion` for the whole volume, marked as repaired.

**Cause.** The lost record held the block's only checksum. The gap in the log discards the table too, and a block without a checksum passes every read.

**Change.** The promotion reports every part of a volume that has lost its checksums as `unverified`, which is never marked as repaired. That is usually the whole volume.

**Why the read cannot fail.** Two histories leave the same bytes. In one the guest flushes X, the logs lose that record, and a bit flips to give Y. In the other the guest flushes Y, and the logs lose that record.
The second is [L54](L54-flushed-writes-only-in-group-log.md), in which Y must be served. Keeping the older table would not help, since both differ from it.

**Tried.** The oracle was made to require such a report for all damage that is served after any promotion. That failed in 3 of 3,000 random seeds, in one seed of `TestRandomRestoresOfBothNodes`, and after `repair --accept-loss`.
In the one traced seed the damage was on the node that had not been promoted. The requirement was taken back.

The peer's older copy was also suspected of winning. It did not, in one run without the flipped bit.

**Tests.** `TestPromotionReportsBlocksWhoseChecksumsAreLost`. The script `K10-promotion-after-lost-record.py` still fails, since it requires that the read fail.

**Independent review: the histories are equal, and a refusal only moves the fault.** They are also equal for a block that was never written again, so damage to any block of the volume is served after that promotion.
A build that kept the older table after a gap was tried. It passed this bug's script, and failed all 268 reads of intact, flushed blocks in that of L54, as [K15](K15-promotion-with-old-metadata.md) does.
`repair --accept-loss` would then serve the damaged block with the intact ones. That build was dropped, because the node already refuses to serve until an operator promotes it, and the runbook keeps such a node for its current images.

**Closed in 0.5.0.** A promotion keeps the old checksums and accepts nothing by itself, so the damage and the unproven writes fail their reads. The node that rejoins is no source for them. `TestPromotedNodeServesUnprovenBlocksOnlyOnceTheyAreAccepted` ("old logs") in test/recovery has the history. It first showed the peer's older copy replacing the later write once the peer was listed again.
