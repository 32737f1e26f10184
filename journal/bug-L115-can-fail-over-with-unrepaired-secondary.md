# L115: `Can fail over: yes` beside an unrepaired block of the secondary

**Found by** a model that tested the fix of L67.

**Symptom.** One sector of the secondary stayed unreadable after its rewrite. `status` listed the range and still said `yes`. After a failover the block's reads failed.

**Cause.** `CanFailOver` ignored the reports.

**Fix.** It is false while an unrepaired report names the secondary, or no single node. `would_take_over` and the takeover are unchanged.

**Cost.** `CannotFailOver` fires until such a range is repaired, also if both copies are bad.

**Test.** `TestFailoverIsUnsafeWhileSecondaryHasUnrepairedBlock`.
