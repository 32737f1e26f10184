# S802: a full btrfs stopped every volume

**Found by** a model that wrote none of the code, on 0.5.0. **State:** fixed, except beside a snapshot and for existing images.

**How it showed.** One guest filled both data directories through a sparse volume. Neither node could then overwrite its log, so none served.

**Cause.** The log assumes that an overwrite needs no space, and btrfs copies on write.

**First fix.** Each file that the store creates for direct I/O gets `FS_NOCOW_FL` on btrfs. That includes images, so a thick volume's space is really reserved. They lose btrfs's own checksums and compression.

**The finder's script still failed,** in each run. The guess that [the removal of the outdated replica](../design/no-outdated-replica.md) was the cause was wrong: `lsattr` showed that the log and the superblock lacked the flag.
The script initializes the nodes elsewhere, and copies their directories to btrfs. An upgrade or a restore leaves the same files, and so did `log_directory`, whose files the store did not create. Why it had once passed is not known.

**Second fix.** btrfs sets the flag only on an empty file. So a start rewrites each superblock, log and checkpoint file that lacks it.
New inodes of the superblock's files mark a restored directory, so a copy cannot simply replace the file. The file is exchanged with its copy, rewritten under the temporary name, and exchanged again. Its path has the whole content at each instant.
Without space for the copy, the start logs an error and goes on.

**Cost.** One start writes those files twice, which is 1 GiB for a log of the default size. The peer gets notices of that progress.

**Left.**

- A snapshot or a reflink copy of `metadata/` makes overwrites need space again, also on XFS. The manual forbids it, and `status` does not warn of it. `test/knownbugs` shows that.
- Existing images and their checksum tables keep copy-on-write, since a start cannot copy terabytes. With such volumes on two full file systems, each of their writes failed, the pair served reads in all 168 samples of four runs, and `volume delete` succeeded.
- A node that fills first is excluded, by design. The script counts that as a violation, so it needs both to fill at the same write.

**Tests.** `TestOverwritesSucceedOnFullBtrfs`, `TestRewriteWithoutCopyOnWrite`, and `TestCopiedMetadataIsOverwrittenOnFullBtrfs`, which fails without the second fix. No test cuts the power during a rewrite.
