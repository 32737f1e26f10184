# L72: A promotion drops the logged writes of unreadable blocks (open)

**Found by** a model that reviewed the code. A sole node lost power after 8 writes that only its group log held. Its `metadata/` was copied, so it needed
`promote --force`, and the old content of those blocks was unreadable meanwhile. Their reads then fail for good, and the data is only in the quarantine.

**Cause.** A read error makes a block a conflict, and `PreferFile` decides every conflict for the image, also one whose content nobody has seen.

**Failed attempt.** An unreadable conflict waited, and its payload was written if it was still unreadable at the promotion.
That destroyed a later write after a real rollback ([L113](bug-L113-payload-replaces-unreadable-later-write.md)), so it was undone.
Refusing the promotion would let one lasting bad sector keep all volumes down.

**What a fix needs.** The conflict must stay undecided through the promotion and restarts, until the block can be read. The format has no such record.
