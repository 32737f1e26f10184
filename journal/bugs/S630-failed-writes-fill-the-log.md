# S630: failed writes on a full disk stopped the other volumes

**Found by** a model that wrote none of the code, on a9d18a25. **State:** fixed.

**How it showed.** With both disks full, thousands of writes to different holes of a sparse volume failed. Overwrites of a thick volume then failed too, about five a second. The test cluster's log has 8 MiB. Removing the outdated replica did not change that.

**Cause.** Each failed write leaves an open record, which a scan decides twice a second. A checkpoint has space for about 700. With more it fails, the log fills, and the decisions then lack room too.

**Fix.** Beyond 128 open records, a failed write decides its own record before it is answered. It still holds the lock of its blocks.

**Rejected.** Holding new writes until the scan has caught up. They hold locks that the scan needs, and a crash may leave thousands of records that nothing can decide yet.

**Left.** An image that can neither be written nor synced decides nothing, so its records are not bounded.

**Test.** `TestFailedWritesOnFullDisksStopNoOtherVolume`, with the fault point `failed-writes-keep-open-records`.

**Cost.** Those errors take a read and a log write longer.
