# L420: the end of a resync made an outdated replica current

**Found by** `TestRandomFaultsBesideOutdatedReplica`, in its first 1,000 seeds. **State:** fixed. No release had it.

**How it showed.** The secondary's image failed just after a connection. The primary then acknowledged writes with one copy, while the secondary called its replica current. A failover would have lost those writes.

**Cause.** The secondary gets the order to become outdated on the link, and the end of the resync on the control connection. It noted the first in memory only after it had stored it.
In between, the second found a condition other than current, and stored current.

**Fix.** One lock orders both changes of the condition, each with its check.

**Test.** `TestEndOfResyncKeepsReplicaOutdated`, with the fault point `resync-ends-during-outdating`.
