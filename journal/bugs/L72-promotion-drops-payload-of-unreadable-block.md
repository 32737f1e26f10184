# L72: A promotion dropped the logged writes of unreadable blocks

**Found by** a model that reviewed the code. A sole node lost power after 8 writes that only its group log held. Its `metadata/` was copied, so it needed
`promote --force`, and the old content of those blocks was unreadable meanwhile. Their reads then failed for good, and the data was only in the quarantine.

**Cause.** A read error makes a block a conflict, and `PreferFile` decided every conflict for the image, also one whose content nobody had seen.

**Failed attempt.** An unreadable conflict waited, and its payload was written if it was still unreadable at the promotion.
That destroyed a later write after a real rollback ([L113](L113-payload-replaces-unreadable-later-write.md)), so it was undone.
Refusing the promotion would let one lasting bad sector keep all volumes down.

**Fix.** The conflict stays undecided. The block is saved in the state file, as for [L61](L61-replay-into-copy.md), before the log releases it.
It is written once the image can be read and holds the version before it. Unreadable content is never overwritten.

**Cost.** Reads of the block fail for as long as its sector does, although writing the payload might heal that.

**Test.** `TestPayloadOfBlockThatIsUnreadableAtPromotionIsReplayedLater`. `TestPromotionLeavesLaterWriteThatIsUnreadable` still passes.

## Again in 0.5.0

**Found by** a model that wrote none of the code. A pair in sync lost power after 8 flushed writes, and one node's `metadata/` was copied. Its promotion rejected the log, so those blocks failed their reads, readable or not.

**Cause.** Format 5 lost the fix above, and treated a copy like a proven rollback, although new inodes are only a suspicion.

**Fix.** The superblock notes that the copy is the only defect. If the witness then confirms the node's record, lists it, and knows no later checkpoint, the promotion replays the log, as it does after a power loss without a copy.
The checksums are still distrusted as before.

**Why that does not bring L113 back.** Payloads are logged only in sync, and service alone changes the record. So any later write that the witness cannot expose is on the peer too, which lists the block and keeps it until `rejoin`. Readable bytes also go to the quarantine.

**Rejected.** Deciding by the block's earlier checksum: the table has the payload's within 10 ms.

**What remains.** Beside an emptied witness, the payloads still go to the quarantine, and their blocks fail.

**Tests.** `TestPromotionOfCopiedMetadataServesLoggedWrites` and `TestPromotionOfCopiedBackupKeepsLaterWrite`, with the fault points `promotion-rejects-log-of-copy` and `copy-needs-no-confirmation`.
