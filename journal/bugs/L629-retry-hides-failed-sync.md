# L629: a retried write hid a failed sync

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

An image's sync failed once with ENOSPC, inside a durable write, and dropped the unsynced writes. The store retried that write, and the write-back's next sync succeeded.
So payloads were released that the image had lost. After a failover, 72 to 137 of 1,024 flushed blocks failed their reads.

**Cause:** the syncer learned only the final result of a write, and only EIO. The confirmer had a second rule of its own for the same question.

**Fix:** `request.noteFailure` follows every failed system call that may have included a sync, with any errno and before any retry. The syncer and the confirmer both depend on it.
Only a write that lacks space is exempt, since its sync has not run. [S1032](S1032-full-thin-pool-fails-allocated-blocks.md) says how that is told.

**The same mistake:** a plain write that had reached the disk's cache, but had not completed yet, was lost in silence by a sync that failed meanwhile. That may be the unexplained `checksum-mismatch` after failed syncs; it was shown only in a unit test.
Such a write now fails the next sync. Repeating it instead was rejected, since a long discard might never end beside failing syncs.

**Tests:** `TestLostWriteFailsOneLaterSync` in `test/storecontract`, and `TestWriteInFlightDuringFailedSyncFailsTheNextOne`. Both fail without the fix.
`TestDurableWriteIsRepeatedAfterFailureOfConcurrentSync` now injects its error one step earlier, as the system call's result. Its assertions are unchanged.
