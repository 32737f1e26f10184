# L230: the upgrade withheld a flushed write, and the excluded peer's stale block replaced it

**Found by** a model that tested the operator's tools. The withholding was a regression of the fixes of [L60](L60-replay-over-later-write.md) and [L69](L69-linear-checksum.md). **State:** fixed.

**How it showed.** A sole node of 0.3.0 lost power with a flushed write only in its group log, or rejected a block that it had written. After the upgrade, reads returned the peer's older version, whose CRC32C was the same, and the report said `repaired`.
If only the previous version had the CRC32C of zeros, reads failed.

**Causes.**

1. A sole node's rejection makes a block dirty, so recovery took a dirty and rejected block for one without a write. Only one of three paths to a rejection preserved that write. The replay and the earlier releases did not.
2. The replay never accepted a legacy checksum of zeros for other content, so it took an intact previous version for a later write.

**Fix.**

1. The set `rejected_writes` holds the blocks with a legacy checksum that were dirty before a sole node rejected them, by an entry or by a replay. Their checksum proves no copy of an excluded node.
   The state files of formats 2 and 3 do not store that order, so all their dirty and rejected blocks join the set.
2. The replay accepts that checksum while the block is in `legacy_sums`. A block stays in that set while it has a payload, whose previous checksum may be a legacy one.

**Cost.** A block that a sole node of an earlier release has rejected without writing it is no longer repaired by itself, unless the rejection is still in the log. It stays `no-good-copy`, both copies are kept, and `repair --accept-loss` from the peer restores it.
That history leaves the same sets and checksums as a write with an equal CRC32C, for which the repair returns old data. A rejection by the current release is repaired as before. This cost is the open bug [S179](S179-upgrade-refuses-intact-copy.md).

**Alternative.** Counting every dirty block as written needs no set. But it would also refuse the peer's copy after each rejection by the current release, and undo the fix of [L110](L110-upgrade-failover-rejects-intact-block.md).

**What remains,** by reading. The payload is still withheld, and reads fail, if a previous version with the CRC32C of zeros is torn by the write-back, or if the state files are lost too. A damaged previous version is [L209](L209-stale-checksum-withholds-write.md).

**Tests.** `TestPayloadIsReplayedOverVersionWithZeroLegacySum`, `TestRejectionRecordsUnmirroredWriteOfLegacyBlock`, `TestDirtyRejectedBlockOfEarlierFormatMayHaveWrite`, and a case each of `TestDecideOnEvidenceOfEarlierFormats` and `TestLastAttemptKeepsLegacyProofOfUnreadableCopy`.
All four variants of the finder's script fail before the fix, and pass with it. Those without damage read the flushed version, and the others fail the read.
