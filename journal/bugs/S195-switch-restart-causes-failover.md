# S195: the restart of a switch restarted every VM

**Found by** a model that tested network faults.

**How it showed.** Both nodes lost their network for 8 s, and the primary's port returned 2 s after the secondary's. The secondary took over.

**Cause.** The secondary counted its own outage as the primary's silence, and waited only 1 s after it had regained the witness.

**Fix.** After more than 2 s without an answer from the witness, it waits for `takeover_timeout`. Shorter gaps keep the wait of 1 s, since each lost request would otherwise restart the timeout, and a lossy path could prevent a takeover.

**Cost.** If the primary dies during an outage of the witness, the takeover is 2 s later.

**Test.** `TestTakeoverTimeoutCountsFromTheEndOfTheSecondarysOutage` in `test/simulation`. The finder's script exits with 0.
