# L238: the client history does not use the metadata reserve

**Found by** a model that tested the fixes for saved and proxied VMs. **State:** fixed, but for the case under "Left".

**How it showed.** A VM was saved, both data directories filled up, and a second VM wrote the thick volume. After a crash of both nodes, the stale save was admitted.

**Cause.** The history wrote its files by itself, so each replacement failed with `ENOSPC` while the disk was full.

**Fix.** It uses the same `WriteFile` as all other metadata, which borrows from the reserve. The files are padded to one size, since growing ones would use up the reserve that the catalog and the state files need.

**Cost.** 12 KiB for each file. A write takes two syncs instead of three.

**Tests.** `TestFilesAreReplacedThroughTheFileSystemAndNeverGrow`.

**Left.** A new file gets no space from the reserve. If the disk is full before a volume's first stop, the history stays in memory and on the peer until there is space.
