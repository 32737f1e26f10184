# S53: limited guest slows others

**Found by** a model that tested the clients. **State:** fixed.

**How it showed.** A guest that was limited to 10 IOPS could send any number of empty requests, which slowed the other guests, and it looked idle.

**Cause.** A turn was charged by segments, which omits empty descriptors, and requests that need no disk never reached the limit.

**Fix.** A turn is charged for each descriptor. A request that the front end answers by itself is admitted like any other, and counts as a read of no bytes.
The finder's script now completes 52 such requests in 5 s, as it does reads.

**Test.** `TestRequestsThatNeedNoDiskAreAdmitted`.

**Left.** Invalid NBD requests are not charged. QEMU sends none for its guest.
