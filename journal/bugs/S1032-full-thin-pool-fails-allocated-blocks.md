# S1032: full thin pools failed reads and overwrites of allocated blocks

**Fixed,** and never released. Found by a model that wrote none of the code, when it tried to break the fix of [L629](L629-retry-hides-failed-sync.md).

With both nodes' pools full, one guest's writes to unallocated blocks made overwrites and reads of allocated ones fail, and a node was excluded.

**Cause:** ENOSPC from a write with `RWF_DSYNC` may be the write's or its sync's. The fix of L629 took it for the sync's on every block device, so each such write failed the write-back's next sync. That had been accepted as a cost, without a run under load.

**Fix:** threads no longer use `RWF_DSYNC` at all, so their two errors are separate. After ENOSPC from AIO, a thread repeats the write without its sync. If that lacks space too, the error was the write's. Otherwise it counts as a failed sync.

**What that assumes:** a device which has taken a write into its cache, and has then failed the flush, also takes the same write again.

**Tests:** `TestWriteToFullThinDeviceFailsNoSync` fails without this fix, and `TestLackOfSpaceInSyncOfAIOWriteFailsTheNextSync` keeps that of L629 for AIO.
