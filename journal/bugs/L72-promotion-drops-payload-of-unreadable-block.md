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
