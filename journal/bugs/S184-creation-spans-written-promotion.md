# S184: a creation just after a forced promotion can fail

**Found by** continuous integration. **State:** closed. No fix was tried. No data is lost.

**How it shows.** `volume create` started 35 ms after `promote --force` had succeeded, and failed: the volume "is unfinished on this promoted node". The error advises repeating the command. It was seen once, in a test on a busy machine.

**Cause,** from the log and the code. The term rises when the promotion reaches the witness. `mayBeFinishedOnPeer` takes every creation of an earlier term for one that may precede the promotion.

**Idea.** Compare the creation's term with that of the promotion. That needs a check against records of earlier formats, and against a node that outranks its peer's promotion.

**Tests.** None shows it. Three tests of other behavior, in `test/volumes`, now wait for that term before they create a volume.

**Closed** by [the rule for forced promotions](../design/forced-promotion.md). A promotion has one term, and a creation's term is compared with that one. Tests: `TestCreationAfterPromotionFinishesInLaterTerm`.
