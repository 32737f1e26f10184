# A thick volume that grew while the peer was away stayed sparse there

**Found by** a model that checked histories of requests.

**How it showed.** The pair was healthy. After a failover to the full peer, writes to the thick volume failed with ENOSPC.

**Cause.** The peer only extended its file. The resync found the holes equal to the zeros, and wrote nothing.

**Fix.** Each node allocates the holes of its thick files with `fallocate` before a resync ends, and every 10 s if needed. The file's own allocation decides, so no record can be lost. If the space is missing it allocates nothing, warns and tries again, since filling the disk would stop other volumes.

**Cost and limits.** On ext4 and XFS the first write to such a block is as slow as on a sparse volume. A thin block device is not filled.

**Test.** `TestPeerAllocatesMissedGrowth`.
