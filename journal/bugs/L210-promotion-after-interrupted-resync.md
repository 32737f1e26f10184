# L210: A promoted node failed reads of the blocks that its resync had copied last

**Found by** a model that tested the fixes of the replay.

**Symptom.** A node lost power during its resync, its peer died, and it was forcibly promoted. Thousands of blocks that held the peer's newest content failed, and were reported as `no-good-copy` of a healthy disk.

**Cause.** A repair could change the image before its record was durable, because the source still had the content. Without the source, nothing explained that content.

**Fix.** A repair of data waits for its durable record, as a guest's write does.

**Cost.** Each write of a resync waits for a commit of the group log. On tmpfs, a return with 256 MiB to copy took 1.3 to 1.6 s, and 1.1 to 1.5 s before, in three runs each. No real disk was measured.

**Rejected.** A promotion could accept any content in a marked region. That would serve damage too.

**Test.** `TestRepairThatSurvivesPowerLossIsReadable`.

**In 0.5.0** a copy precedes its entry in the log again. After a forced promotion, the blocks whose copies were in flight fail their reads until `repair --accept-loss`. Test: `TestCopyThatPowerLossInterruptsNeedsOneCommandAfterPromotion`.

**Open,** since 0.4.0 served those blocks.

**Expected failure in 0.6.0:** `TestExpectedFailureL210` in test/simulation.
