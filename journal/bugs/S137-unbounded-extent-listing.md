# S137: a scan of a large, fragmented image exceeded `disk_timeout`

**Found by** a model that read the code, as a lead.

**How it showed.** On XFS, one `SEEK_HOLE` took 0.078 s per GiB of 4 KiB extents, which random writes to a sparse file produce. With default settings, the adoption of such a file of 84 GiB failed with "the disk makes no progress", and the node excluded its peer.
Verify and resync list extents with the same operation. On ext4, the same writes left only 128 extents in 1 GiB.

**Cause.** `SEEK_HOLE` has no upper bound. It visits every extent up to the next hole, also beyond the requested range, within one operation that counts as stalled.

**Fix.** `FS_IOC_FIEMAP` finds the end of a range of data, in batches of 512 extents, so one operation visits at most 512 batches. Only `SEEK_DATA` declares a hole, as before.
`SEEK_HOLE` remains for file systems without that ioctl, such as tmpfs, and for the cached data of an unwritten extent. With the fix, the same adoption ran for the 15 s of the trial without a stall.

**Cost.** None measured. The first access to a file after a mount still loads all its extents within the kernel: the first `SEEK_HOLE` of that file took 13.9 s, and the second 5.0 s. No change of the listing avoids that load.

**Tests.** `TestListedRangeHasBoundedExtentCount`, and `TestListedRangeEndsWithFile` for the extents that FIEMAP lists beyond the end of a file.
