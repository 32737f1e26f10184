# L194: the probe misses a rollback beside a guest that rewrites 4 MiB

**Found by** a model that tested the fixes of the replay and the probe. **State:** see the last paragraph.

**How it shows.** A guest rewrites a ring of 1,024 blocks, and the secondary's image is rolled back by 15 s under its daemon. After a clean restart, or after 140 s,
`status --check` exits with 0, and a failover gives EIO for 1,000 flushed blocks.

**Cause.** `WriteSamples.addWrite` gives each of 64 slots to the block with the lowest hash. The ring's blocks win, and their rewrite then empties the slot.
A large write counts as one block.

**Did a fix cause it?** No: 9bbb4f7 shows it too. It is what remains of [L66](L66-rollback-under-running-daemon.md) after the fix of
[L170](L170-rollback-beside-hot-blocks.md).

**Fix.** Each block of a write counts. There are three tables, for regions of 256 MiB, of 1 MiB and of one block, and a region takes at most one slot of its table.
So a range that is rewritten, however large, displaces few samples from elsewhere. The samples also outlast a clean stop.

**Rejected.** inotify's `IN_CLOSE_WRITE` reports each process that has opened the image for writing, also one that has written nothing, such as a `qemu-img` that the locks have refused.
That would fail `status --check` for a whole image check. `IN_MODIFY` and the change time also follow the node's own writes. None of them sees a rollback below the file system.

**Cost.** Three slots of 32 bytes for each write of 4 KiB instead of one, one more for each further block, and 6 KiB for each volume.

**What remains.** A rollback is missed if the undone blocks lie among many times as many others, all of which are rewritten before the next probe. Verify or a read then finds it.

**Tests.** `TestSamplesOutlastRewritesOfOtherBlocks`. The expected failure is `L194-rollback-beside-larger-hot-set.py`.

**Reclassified,** and the probe is deleted with [the other samples](../design/image-identity.md). No read returns the old content, the peer keeps the data, and verify repairs it within one cycle. Until then a failover fails the reads of those blocks, as for any damage that no scan has reached. Tests: `TestRollbackUnderRunningNodeIsRepairedWithinOneCycle`, `TestRollbackThatNoScanHasReachedFailsReadsAfterFailover`.

**Open.** [The probe is back](L66-rollback-under-running-daemon.md), but a guest that rewrites all sampled blocks still hides a rollback.
