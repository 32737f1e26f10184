# S16: a full data directory fails the writes of sparse volumes

**Found by** a model that wrote none of the code, on an earlier release. 0.4.0 had fixed it, and it is back since format 5. **State:** open, except for zeros.

**How it shows.** Both data directories are full. Writes to new regions of a sparse volume fail, although its image is on another file system with space.

**Cause.** A sparse volume allocates its checksum pages only before their write-back, wherever its image is. Once its table is congested by sums that it cannot store, its writes fail.
Thick and adopted volumes allocate their tables in advance.

**Fixed in part.** A write of zeros, or a discard, leaves the table alone if its blocks have never been written. On a sole node it still takes a run, because the room for the runs also bounds the dirty set.
That suffices for the finder's script, in which 255 of 256 writes are zeros. `TestZerosOverUnwrittenBlocksNeedNoSpaceUnlessTheyAreDirty` tests it.

**A fix that was undone.** In f45b9295, a sparse volume on another file system allocated all its metadata in advance, if that fitted. That filled data directories: [S1122](S1122-metadata-reservation-fills-data-directory.md).

**Not chosen.** Refusing a volume whose metadata does not fit: 0.4.0 tried and undid that. Dropping checksums: damage would go unnoticed.

**Expected failure in 0.6.0:** `S16-full-data-directory-fails-sparse-volume.py` in test/knownbugs.
