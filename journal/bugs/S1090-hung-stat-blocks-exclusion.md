# S1090: a path that hung blocked every exclusion

**Fixed,** and never released. Found by a model that wrote none of the code, when it tried to break the second fix of [L126](L126-unlinked-image-of-secondary.md).

That fix checks each image's path before a node serves alone. If the file system of one idle image stopped answering, as FUSE or NFS can, the survivor served no volume.

**The wrong guess:** that a `stat` does not block. That holds only for a local file system. **Fix:** the node waits for the check for at most `peer_timeout`.
Writes that it acknowledges before such a check has ended can still be lost with an unlinked image.

**Test:** `TestNodeWhoseImagePathHangsOutlastsItsPeer`, which fails without the fix.
