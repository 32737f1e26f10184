# L203: a power loss during the resync of a grown thick volume caused a false `checksum-mismatch`

**Found by** a model that tested real guest file systems.

**How it showed.** A thick volume grew while node b was away, and a guest wrote the new range. b lost power during its resync. The next resync copied the right data, but reported up to 1,900 blocks as damage of b's healthy disk.

**Cause.** An uncertain write over a block without a checksum counted as the trace of a failed sync, which erases the checksum. But a block of an added range has none until its first write is synced.
Only a lost zeroing was excused, and b had missed the zeroing, so its first write was the resync's copy.

**Fix.** In a region that was marked at a power loss, that loss explains any uncertain write, as it already does where the table has a checksum. This replaces the special case for zeros. The overwritten bytes are saved as before.

**Cost.** A write that a failed sync has dropped is copied without a report if the node also loses power, or is rolled back, before the resync. The failed sync is still logged and counted.

**Tests.** The two cases after "The first zeroing of a used device may be lost with the power" in `decisions.txt`.
