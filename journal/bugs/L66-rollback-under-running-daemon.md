# L66: a rollback under the running daemon went unnoticed

**Found by** a model that tested the manual's limits.

**How it showed.** An image is rolled back under the running daemon. The pair showed healthy, also after a restart, and a failover lost those blocks.

**Cause.** An image became unchecked only after a crash or a bad block, and nothing reads the secondary's image between two visits of verify. A clean stop then vouched for it.

**Fix.** Each node reads its 32 newest writes about once a minute, and before a clean stop. A mismatch starts the image check. Under load, the newest writes follow the rollback and are intact,
so the node also notes 8 writes every 10 s, and reads those with the next probe. A probe takes no lock, so it skips a block whose write is in flight or whose checksum has changed during the read.

**Cost.** Up to 88 reads of 4 KiB for each volume and minute, also on an idle pair, and at a clean stop.

**What remains.** A rollback whose sampled blocks were all overwritten before the probe, or that undoes less than 10 s of a busy volume, is found by verify or a read, like any damage.

**Later changes.** [L170](L170-rollback-beside-hot-blocks.md) replaced the sampling, and [S110](S110-probe-delays-restart.md) and [S111](S111-probe-stalls-guests.md) the schedule. [L194](L194-rollback-beside-larger-hot-set.md) widened the sample, which can still miss a rollback.

**Test.** `TestRollbackUnderRunningNodeIsNoticed`, with an idle pair, later writes and a clean restart.

**The probe is deleted,** so this history has the outcome of [L194](L194-rollback-beside-larger-hot-set.md) again: `status --check` passes until a read or verify meets a changed block.

**Open again,** by the verdict of [the review](../design/review-of-format-5.md#rows-that-left-the-known-issues). 0.4.0 noticed this history, so no assumption covers it.

**Tried.** Verify compared four of each volume's newest writes, which the checkpoint lists, on each connection and once a minute. With those 70 lines the script passed.
But a slow sector under such a write then took the pair out of sync (`TestCleanStopDoesNotReadSlowSector`, 4 of 4 seeds), so the change was dropped.

**Fixed again,** in about 90 lines. Each node rereads the checkpoint's 32 samples by itself, without a lock and without counting a stall, after its start and once a minute.
Half of them are the newest writes. Each of the others is replaced half as often as the one before, so they reach back 500,000 writes with no further state.
A guest that rewrites all sampled blocks still hides the rollback until verify meets it, as in [L194](L194-rollback-beside-larger-hot-set.md).

**Rejected.** The image's modification time shows a foreign write only on an idle volume, and neither it nor inotify sees a rollback below the file system.

**Tests.** `TestRollbackUnderRunningNodeIsNoticed`, with the fault point `skip-probe`, and the three tests of 0.4.0 with a slow sector under a probe.
