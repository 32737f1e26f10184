# S1161: a write waits behind more than 31 queued discards

**Found by** a model that wrote none of the code, in a test of the fix of S1120. **State:** open. No data is lost.

**How it shows.** One NBD connection has 100 discards of 1 GiB outstanding, on a disk that takes 4 ms for each `fallocate`. A write of 4 KiB elsewhere waits 19.5 s, against 0.19 s beside 24 discards.
Before the zeroings had a budget it waited 11.3 s, since the discards took 17 s instead of 25. vhost-user was not tried.

**Cause,** by reading. A volume admits 32 requests in their order, and the front end takes no further request while one waits for admission.

**Not tried.** Count zeroings apart from that window, with a bound near a ring's size.

**Expected failure.** `TestExpectedFailureS1161`.
