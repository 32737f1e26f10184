# `Can fail over: yes` while the secondary might lack writes

**Found by** a model that reproduced suspected bugs. The primary died as soon as `status` said so, and reads of flushed blocks failed. The secondary's image was
unchecked in one case. In the other it lacked a write that the resync had deferred, because the primary could not read it.

**Cause.** `can_fail_over` meant only that the secondary would take over. The alert and the runbook for a change of the configuration read it as "nothing would be lost".
The secondary did not know of a block that the primary had deferred.

**Fix.** It is false while the secondary has an unchecked image or any block awaits a comparison, and the primary sends its count of such volumes with each message.
A warning names the first unreadable block. The earlier meaning is `would_take_over`, for which the test harnesses and benchmarks now wait. The takeover itself is unchanged.

**Cost.** `CannotFailOver` fires for the whole image check after a crash of the secondary or a rack outage, which takes hours at 4 TB.

**Tests.** `TestFailoverIsUnsafeWhileSecondaryIsUnchecked` and `TestFailoverIsUnsafeWhileSecondaryLacksDeferredWrite`.

**Later finds.** A tester of this fix found L115, which is fixed.

**Open** for the deferred write. The state is `in-sync` although the secondary lacks it, so promise 1 does not hold. After a failover, reads of that block fail until the peer returns with a readable copy. Only `can_fail_over` and `status --check` warn of it.

**Expected failure in 0.6.0:** `L67-readmitted-without-write.py` in test/knownbugs.
