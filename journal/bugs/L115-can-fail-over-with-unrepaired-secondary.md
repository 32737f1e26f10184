# L115: `Can fail over: yes` beside an unrepaired block of the secondary

**Found by** a model that tested the fix of L67.

**Symptom.** One sector of the secondary stayed unreadable after its rewrite. `status` listed the range and still said `yes`. After a failover the block's reads failed.

**Cause.** `CanFailOver` ignored the reports.

**Fix.** It is false while an unrepaired report names the secondary, or no single node. `would_take_over` and the takeover are unchanged.

**Cost.** `CannotFailOver` fires until such a range is repaired.

**Too strict at first.** The flag was also false for a block with no good copy on either node, which a failover cannot make worse. The scripts of L23 and L68 then never saw a recovered pair.
`TestFailoverIsSafeBesideBlockThatIsLostOnBothNodes` shows that case.

**Test.** `TestFailoverIsUnsafeWhileSecondaryHasUnrepairedBlock`.
