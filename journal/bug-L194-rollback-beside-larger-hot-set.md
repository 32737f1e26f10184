# L194: the probe misses a rollback beside a guest that rewrites 4 MiB

**Found by** a model that tested the fixes of the replay and the probe. It is open.

**How it shows.** A guest rewrites a ring of 1,024 blocks, and the secondary's image is rolled back by 15 s under its daemon. After a clean restart, or after 140 s,
`status --check` exits with 0, and a failover gives EIO for 1,000 flushed blocks.

**Cause.** `WriteSamples.addWrite` gives each of 64 slots to the block with the lowest hash. The ring's blocks win, and their rewrite then empties the slot.
A large write counts as one block.

**Did a fix cause it?** No: 9bbb4f7 shows it too. It is what remains of [L66](bug-L66-rollback-under-running-daemon.md) after the fix of
[L170](bug-L170-rollback-beside-hot-blocks.md).

**Attempts.** No fix has been tried.

**Next step.** Weight a write by its length, and keep a sample that survives when a competing block is rewritten. That would only make a miss rarer: no sample of a fixed size finds every rollback.
The manual now says that the probe can miss one.

**Test.** The expected failure `test/knownbugs/scripts/L194-rollback-beside-larger-hot-set.py`.
