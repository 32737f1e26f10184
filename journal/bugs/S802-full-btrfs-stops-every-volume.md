# S802: a full btrfs stopped every volume

**Open: the fix below is not enough.** Found by a model that wrote none of the code, on 0.5.0.

One guest filled both data directories through a sparse volume. Neither node could then overwrite its log, so none served.

**Cause:** the log assumes that an overwrite needs no space, and btrfs copies on write.

**Fix:** each file that the store creates for direct I/O gets `FS_NOCOW_FL` on btrfs. That includes images, so a thick volume's space is really reserved. They lose btrfs's own checksums and compression.

**What remains:** btrfs cannot set the flag on a file with data, so the changelog has a step for existing directories. A snapshot or a reflink copy of `metadata/` makes overwrites need space again, also on XFS; the manual says so, and `status` does not warn of it.

**Test:** `TestOverwritesSucceedOnFullBtrfs`, which fails without the fix.

**The finder's script fails again,** in 2 of 2 runs on 63f84316, both on a busy host. It had passed once with this fix, before the outdated replica was removed.
A node is excluded, both count as failed, and none serves in 26 of 80 and 41 of 61 samples. No read fails. The cause is not traced.
