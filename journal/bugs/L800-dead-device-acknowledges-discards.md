# L800: a dead device acknowledged discards

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

Linux gives a dead NVMe drive the capacity 0. A zeroing was then acknowledged and never performed, so 256 of 256 blocks failed after a failover.

**Cause:** the store treated the end of a block device like that of a file, beyond which everything is zeros. That also caused [L808](L808-accept-loss-takes-dead-device-for-zeros.md) and [O801](O801-dead-device-counts-as-full.md).

**Fix:** any range beyond a block device's capacity fails with EIO, and so does the size of a device of 0 bytes. A zeroing checks the capacity afterwards, because the kernel shortens it without an error.

**Test:** `TestRangeBeyondCapacityOfDeviceFails` in `test/storecontract`, which fails without the fix.
