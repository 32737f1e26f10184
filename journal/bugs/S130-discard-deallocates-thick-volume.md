# S130: a discard deallocated a thick volume on a full XFS

**Found by** a model that tested real guest file systems. **State:** fixed. 0.3.0 has it too.

**How it showed.** With the data directory full, a guest's discards left holes in a thick image. Its next write there failed with `ENOSPC`, or the pair failed over.

**Cause.** XFS executes `FALLOC_FL_ZERO_RANGE` as a punch and then an allocation, which fails on a full file system. The fallback then found only zeros, and reported success.

**Fix.** With under 256 MiB free, four times the largest step, a thick file's data is overwritten in place instead. Doing that always was rejected: each weekly `fstrim` would read the guest's whole free space.

**Cost.** Discards of thick files on a nearly full file system read their range, also on ext4.

**What remains,** by reading: another process that takes over 192 MiB between the check and the end of that step, as by `fallocate`, can still leave a hole.

**Test.** `TestDiscardKeepsThickImageAllocatedOnFullFileSystem`.
