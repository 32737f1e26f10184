# A promotion dropped the logged writes of unreadable blocks

**Found by** a model that reviewed the code. A sole node lost power after 8 writes that only its group log held. Its `metadata/` was copied, so it needed
`promote --force`, and the old content of those blocks was unreadable meanwhile. Their reads then failed for good, and the data was only in the quarantine.

**Cause.** A read error makes a block a conflict, and `PreferFile` decided every conflict for the image, also one whose content nobody had seen.

**Fix.** `PreferFile` decides only the readable conflicts. An unreadable one waits, with its payload in the log, and is read again at the promotion.
If it is still unreadable then, or when a resync writes the volume, the payload is written.
Writing the payload at once was rejected: a brief read error at the start of a rolled-back node would have destroyed a later write in the image.

**Cost.** If the metadata was really rolled back, and a later write stays unreadable until the promotion, the older payload replaces it without a report of its own.

**Tests.** `TestPromotionReplaysPayloadOfUnreadableBlock` fails without the fix. `TestRollbackLeavesLaterWriteThatIsBrieflyUnreadable` guards against the rejected fix.
