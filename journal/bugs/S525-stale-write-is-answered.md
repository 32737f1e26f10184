# S525: a replaced guest's write failed instead of being held

**Found by** `TestStaleGuestsOutliveTakeoverAndFailback`, on f976ce7f. It failed in 26 of 27 runs on an idle machine with tmpfs, and rarely beside other tests. **State:** fixed. The test is unchanged.

**Cause, by reading.** The primary refused the stale token before the guest's own node had fenced it, and vhost-user passed that on as an I/O error. No stale write was applied.

**Fix.** A vhost-user request that fails with `ErrFenced` is never completed. The test then passed 9 of 9 runs, beside other tests.
