# L427: a listing of holes hid a write that an outdated replica had missed

**Found by** seed 1112005932 of `TestRandomFaultsBesideOutdatedReplica` on ce6cd366, after about 18,000 of its seeds. **State:** fixed. No release had it.

**How it showed.** The primary's disk was full. An acknowledged write to a hole then read as zeros, and the replica was readmitted without it.

**Cause.** A resync accepts a hole on both nodes without a lock, because a write that fills it meanwhile goes to both. An outdated replica may miss that write, and the acceptance then removed it from the unsynced blocks.

**Fix.** While a replica is outdated, no hole is accepted that way. Its unsynced blocks are compared under their locks.

**Rejected.** Counting the missed writes during the listing would overlook one whose reply is still on its way. The secondary would then clear its dirty mark.

**Cost.** The blocks of a missed discard are read.

**Model.** Without `HoleNeedsBothReplicas`, the recovery model has this history.

**Test.** `TestListedHoleDoesNotHideMissedWrite`, with the fault point `hole-hides-missed-write`.
