# L63: Two log files that lost their last commit undid a flush

**Found by** a model that tested the manual's limits.

**Symptom.** In an outage, the first files of one node's write log and group log lost their last commit, and its peer was restored. Flushed blocks were served in their old version.

**Cause.** A flush of an in-sync pair committed only the first file of the volume's log, so this damage equalled a power loss before the flush.

**Fix.** A flush or FUA write commits both files in parallel, unless all files of the group log have its entries.

**Cost.** One more write and sync for each flush, on each node. A 4 KiB write with its flush had a median of 1,204 to 1,483 µs, against 939 to 1,448 before, in three alternated runs on a busy machine.
A failing mirror file now fails a flush.

**Test.** `TestFlushOutlivesRollbackOfBothFirstLogFiles`.

**A further find.** The new timing made seed 6 of `TestWriteThatOutlivesFailedSyncMatchesItsChecksumAfterCrash` fail, as 6 of 2,000 seeds did before.
A secondary reported `in-sync` before it had stored its readmission, and after a crash in that moment it waited for its peer. Its status now waits for the superblock:
`TestSecondaryThatReportsInSyncTakesOverAfterCrash`.

**Back in 0.5.0, as an assumption.** A node in sync writes one log file. If that loses its last batches and the peer is restored, before the witness has a later checkpoint number, the state equals a power loss before the write and damage to one image.
The old version is then served. The flushed bytes are reported, and kept in the quarantine. That is class 3 of the [fault model](../../docs/reference/guarantees.md). `TestFlushedWriteIsKeptAfterRollbackOfBothLogs` replaces the test above, and requires only that trace.

A model that wrote none of the code has confirmed class 3: a lost end of the log beside a restored peer leaves the same state as a power loss before the write beside damage to the image.

**Open,** by the verdict of a later audit, also by a model. The two states are equal only because a node in sync writes one log file. 0.4.0 wrote two, and served the write.

**Expected failure in 0.6.0:** `TestExpectedFailureL63` in test/simulation.
