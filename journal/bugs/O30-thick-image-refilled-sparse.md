# O30: a truncated thick image was refilled as a sparse file

**Found by** a model that tested the disks.

**How it showed.** The report said `repaired`, but only the blocks with data were allocated.

**Cause.** The image was extended with `ftruncate`, and blocks of zeros are never copied.

**Fix.** After it has extended a thick image, the replica allocates all its holes with `fallocate`. If that fails, it logs and counts the error, `status` names a full disk, and the refill goes on.

**Cost.** On ext4 and XFS, the first write to each such block is as slow as after a discard. A failed allocation is not repeated.

**Test.** `TestTruncatedThickImageIsAllocatedAgain` in `test/volumes`.

**Rejected.** Writing zeros, as a creation does: guests may be writing to the range.
