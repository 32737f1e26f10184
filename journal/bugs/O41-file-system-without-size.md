# O41: a file system that reports no size was taken for full

**Found by** the scripts of L58, L62 and L67, whose set-up began to fail. The fix of S49 had caused it. **State:** fixed.

**How it showed.** `volume create` on a named file of a FUSE file system was refused with "not enough space".

**Cause.** That fix extended the check of free space to named files. A file system that does not implement `statfs` reports no blocks at all, and so no free ones.

**Fix.** `ReadFreeBytes` returns no limit for a file system whose size is 0. I first changed only the catalog's caller. A model that tested that fix found the same mistake in the snapshots and the metadata's reserve, which now use the one function.

**Test.** `TestFileSystemWithoutASizeIsNotFull` in `internal/store`, on ramfs, fails without the fix.
