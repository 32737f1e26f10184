# S182: a daemon that started on a full XFS could not use its metadata reserve

**Found by** a model that tested the last fixes. **State:** fixed. 009fd02 has it too.

**How it showed.** A foreign file filled one node's XFS. If that was the secondary and both nodes lost power, neither served afterwards.
If it was the primary and its daemon restarted, writes ended in "cannot trim a write log" and a failover. No data was lost.

**Cause.** `PrepareMetadataDirectory` counted only the bytes that `fallocate` confirmed. A full XFS fails that call even for an allocated range, so the reserve counted as empty.

**Fix.** If the file's allocated blocks cover its size, the reserve starts with that size. It has no cost.
The smaller of the two numbers is not used: the reserve is a prefix of the file, so that would skip the holes of a copied file for good.

**Remaining, by reading.** A reserve with holes, as in a data directory that was copied and not started since, still counts as empty if its XFS is full at the start.

**Test.** `TestReserveIsUsableAfterStartOnFullXFS` failed before the fix. `TestSparseReserveIsAllocatedAtStart` checks that holes are still allocated.
The finder's script exits with 0 for `outage` and `restart`, on XFS and ext4.
