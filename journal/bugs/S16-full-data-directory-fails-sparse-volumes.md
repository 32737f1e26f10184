# S16: a full data directory fails the writes of sparse volumes

**Found by** a model that wrote none of the code, on an earlier release. 0.4.0 had fixed it, and it came back with format 5. **State:** fixed, if the metadata fits.

**How it showed.** Both data directories were full. Writes to new regions of a sparse volume failed, although its image was on another file system with space.

**Cause.** A sparse volume allocated its checksum pages only before their write-back, wherever its image was. Once its table was congested by sums that it could not store, its writes failed.
Zeros over blocks that had never been written took a run each, although they changed no sum.

**Fix.**
- At its creation and at each start, a sparse volume whose image is on another file system allocates all its metadata, as a thick one does. It leaves a quarter of the free space, and otherwise logs a warning and stays as it was.
- A write of zeros, or a discard, leaves the table alone if its blocks have never been written. On a sole node it still takes a run, because the room for the runs also bounds the dirty set.

The finder's script needs the second change: its two volumes need 530 MB of metadata, in a file system of 120 MB, and 255 of 256 of its writes are zeros. **With other data it would still fail,** since nothing can store those checksums.
0.4.0 had the same limit, by reading. The script that was in `test/knownbugs` writes data, and needs the first change.

**Not chosen.** Refusing a volume whose metadata does not fit: 0.4.0 tried and undid that. Dropping checksums: damage would go unnoticed.

**Cost.** Such a volume takes 0.26% of its size in the data directory at once, and so does its growth. Volumes that come later may find less room for theirs.

**Tests.** `TestSparseVolumeOnOtherFileSystemAllocatesItsMetadata`, `TestSparseVolumeOnOtherMediumNeedsNoSpaceForMetadata` and `TestZerosOverUnwrittenBlocksNeedNoSpaceUnlessTheyAreDirty`.
