# S1121: on ext4, a scattered first write waits for all reads of its image

**Found by** a model that wrote none of the code, in a test of the fix of [S840](S840-first-writes-to-sparse-volumes-are-slow.md). No release had it. **State:** fixed.

**How it showed.** One read took 3 s beside scattered first writes. No write ended for 1.2 s, and the primary failed over as `disk-stalled`.

**Cause.** Such a write first called `fallocate`. On ext4 that waits for the file's direct I/O while it holds the inode's lock, and later requests wait for the lock. The fix had assumed that only XFS does so.

**Fix.** The file's loop counts its requests, and a write calls `fallocate` only if it is the only one. Syncs do not count, since they do not take the lock.
A request that arrives meanwhile starts after that call, since it could otherwise reach the disk before the thread runs. In the finder's script, the longest gap is now 0.04 to 0.06 s, without a failover.

**Not chosen.** Dropping the call, which had cut the node's CPU time in `ext4_mb_new_blocks` from 22% to 6%.

**Cost.** The call and the write each take a turn on a thread. A first write beside other I/O of its image allocates as in 0.5.0, so a volume with a deep queue loses most of that gain.
If the call blocks, as on a frozen file system, the image's reads wait too. S840's p99 has not been measured again on a quiet machine.

**Test.** `TestExactAllocationNeverOverlapsRead`.
