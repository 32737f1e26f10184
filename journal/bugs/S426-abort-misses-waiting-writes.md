# S426: a takeover left a deposed primary's waiting writes unanswered

**Found by** seed 1108004557 of `TestRandomFaults` on 060ab042. **State:** fixed. No release had it.

**How it showed.** The primary's log failed, and its peer took over. One volume's writes were never answered, and a clean stop of that node hung.

**Cause.** They waited for a decision or for room in the log when the abort came, so it skipped them. That preparation then failed, and left them to an abort that had already passed.

**Fix.** A failed preparation ends the writes that were aborted meanwhile.

**Test.** `TestTakeoverAbortsWriteThatAwaitsDecision`, with the fault point `abort-misses-prepared-writes`.
