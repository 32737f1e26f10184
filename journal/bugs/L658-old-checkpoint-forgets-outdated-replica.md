# L658: old state files made an excluded peer the source

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** State files from the time of a failed image were restored after the node had served alone. The excluded peer overwrote 32 flushed blocks.

**Cause.** An outdated replica trusted its peer even if that was excluded, and the log had no entry for the readmission.

**Fix.** [The outdated replica is gone](../design/no-outdated-replica.md), which has the cost. Only a state of 0.5.0 still says `Outdated`. If its log shows later service alone, the replica is current. If a connection has followed, it is rolled back, and the pair refuses.

**Test.** `TestStaleStateMakesNoExcludedPeerTheSource`; `TestExcludedPeerIsNoSourceOfReplicaThatHasServedAlone` on directories of the real 0.5.0; the fault point `stale-state-hides-service-alone`.

**The finder's script.** The port takes the backup while the node is excluded instead of outdated. It and its control pass.
