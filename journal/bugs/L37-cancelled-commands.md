# A cancelled command took effect later

**Found by** two models, one that tested membership and one that reviewed the code.

**How it showed.** Ctrl-C ended `promote --force`, `volume delete`, `volume adopt` or `switchover` with exit code 2, and the audit log said `command failed`.
Seconds later the excluded node served old data, the images were deleted, or the rest of the secondary's file was overwritten.

**Cause.** The end of a call's context ended only the wait for its task. Most commands never saw the cancellation, and the audit record had the result of the wait.
An adoption marked all blocks as unsynced, and the background retries and every resync then copied them without a command.

**Fix.**

- Every command gets an `admin.Operation`, and checks it in each wait and directly before each step that changes something. The daemon waits for the task, and audits its result.
- The client cancels by shutting down the writing side of its connection, and reads the outcome. A command that was past cancelling says so, and succeeds.
- The check asks the kernel whether the caller has closed. After a pause of the daemon, a request could otherwise overtake the notice of its caller's timeout.
- The secondary passes the cancellation of a `switchover` on to the primary.
- An unfinished adoption without a running command is neither copied nor counted, by retries or by a resync.

**Cost.** Ctrl-C waits for the running step, such as `on_demote`. After a failover during an adoption, the copy starts again with the repeated command.
A daemon that stops during a command waits up to 250 ms for its outcome.

**Tests.** `TestCancelledCommandsChangeNothingWhenQuorumReturns` and `TestCancelledSwitchoverKeepsRoles` in `test/volumes`, `TestCancelledAdoptionOverwritesNothingFurther`
in the simulator, and `internal/control/cancellation_test.go`.

**Rejected.** Keeping adoptions only out of the retries, as the report suggests, leaves the next resync to overwrite the file.
Waiting for every task without a bound would have delayed a daemon's stop by 5 s, which is a failover.
