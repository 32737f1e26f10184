# S86: a secondary says `in-sync` before it has stored its readmission

**Found by** a simulator seed, after [L63's fix](L63-two-log-files-lose-last-commit.md) had changed the timing. It failed 6 of 2,000 seeds before that too.

**How it showed.** The secondary crashed just after its `status` said `in-sync`, and then did not take over.

**Cause.** The status followed the state in memory.

**Fix.** It waits for the superblock.

**Test.** `TestSecondaryThatReportsInSyncTakesOverAfterCrash`.
