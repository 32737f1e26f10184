# S95: the primary excluded a rebooted peer that had learned of the new term first

**Found by** the simulator, in about 1 of 1,000 seeds of `TestFlushFailsWhileOnlyCopyOfWriteIsUnreadable` (seed 100212 on 68d94d3).

**How it showed.** The secondary rebooted while the witness was down. Once that was back, the primary wrote a term that listed both nodes, and excluded the secondary milliseconds later.
The test failed because flushes then succeeded: an exclusion turns the write that the secondary had lost into a degraded one, whose only copy is the primary's.

**Cause.** A session that waits for a new term counts as no contact. The timeouts restarted at the new term only if that session still existed.
A secondary that read the witness before the primary had its reply ended the session earlier.

**Fix.** The primary remembers that its latest session has waited for a term, and restarts the timeouts when it adopts one.

**Wrong guess.** The first suspect was that the readmission forgets the lost write. It does, as for any degraded write whose copy is unreadable: the peer rejects the block, and flushes are not refused. That is unchanged.

**Test.** `TestPrimaryKeepsRebootedPeerThatLearnsNewTermFirst`.
