# S30: concurrent large discards were never answered

**Found by** a model that tested the data path. **State:** fixed.

**How it showed.** Four concurrent discards of 1 GiB, or one of 2 GiB, were executed on both nodes and never acknowledged. The pair's checkpoints stopped too.
Continuous verify wakes the volume that it is scanning every 2 s, which hid the bug from tests with one volume.

**Cause.** A checkpoint waits until `primary.started` has no write up to its position. Only the end of a request announced a change, but a large zeroing
leaves `started` and then waits for a checkpoint before it ends. So the first discard's checkpoint waited for the last discard, which woke nobody.

**Fix.** `finishAttempt`, the one place where an operation leaves `started`, notifies the waiters. The finder proposed a notification before the zeroing's wait.
That would have missed a split write whose acknowledgement waits for another write, which also leaves `started` without ending.
I read each other `WaitUntil` in `internal/` against the assignments of the fields that its predicate reads, and found no second case.

**Cost.** One more walk of a list for each write. The list is empty unless a task waits.

**Test.** `TestConcurrentLargeDiscardsAreAnswered` in `test/simulation` fails in 8 of 8 seeds without the fix. Its timeout is below the period of the background checkpoint.
The finder's two scripts pass in all four variants, and so does the earlier script for a crash after a trim, which had hung on this bug.
