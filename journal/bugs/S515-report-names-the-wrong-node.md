# S515: a report names the node whose copy was not damaged

**Found by** seed 2000882065 of `TestRandomFaultsBesideOutdatedReplica` with `-min-storage-faults 3`, on d98973c0. **State:** its history cannot occur [without an outdated replica](../design/no-outdated-replica.md). The cause in the code was never traced.

| Time (s) | The trace of block 3003 of vm01 |
|---|---|
| 3.42 | A write reaches both images, and fails because a's image cannot be synced. b's replica is outdated |
| 3.70 | a crashes, and its image is restored to older content |
| 3.84 | a's content is accepted under the open write, and overwrites b's copy |
| 3.85 | The block is reported as `unverified`, and also as `checksum-mismatch` on b, not repaired |

The oracle allows the acceptance, since the only current copy was damaged under an open write (class 3). It rejects the second report: b's copy of that block had no fault.
