# L238: the client history does not use the metadata reserve

**Found by** a model that tested the fixes for saved and proxied VMs. **State:** fixed, but for the case under "Left".

**How it showed.** A VM was saved, both data directories filled up, and a second VM wrote the thick volume. After a crash of both nodes, the stale save was admitted.

**Cause.** The history wrote its files by itself, so each replacement failed with `ENOSPC` while the disk was full.

**Fix.** The files are padded to one size, and are overwritten in place on a full file system. The first fix borrowed from the reserve instead, which caused [S173](S173-device-stops-drain-reserve.md).

**Cost.** 12 KiB for each file. A write takes two syncs instead of three.

**Tests.** `TestFilesAreReplacedThroughTheFileSystemAndNeverGrow`.

**Left.** A new file needs free space. If the disk is full before a volume's first stop, the history stays in memory and on the peer until there is space. That is [L241](L241-first-history-on-full-disk.md).
