# L113: An old payload replaced a later write that was unreadable

**Found by** a model that tested the fix of [L72](L72-promotion-drops-payload-of-unreadable-block.md), which had caused it. No release has it.

**Symptom.** A sole node's metadata was restored to a time with a pending payload. The blocks held a later flushed write, and were unreadable during
`promote --force`. Reads then returned the older version. The later one was in no image and no quarantine, and there was no report.

**Cause.** `PreferFile` left an unreadable conflict undecided, and the promotion replayed it. Unreadable content cannot be saved first.

**Fix.** That change is undone: the image's content stays, and the payload goes to the quarantine.

**Cost.** L72 was open again, until its second fix.

**Test.** `TestPromotionLeavesLaterWriteThatIsUnreadable`. The earlier guard ended the read errors before the promotion.
