# S161: a returning volume with a named file filled the promoted node's disk

**Found by** a model that reran the history checkers and tested the catalog's fixes. **State:** fixed.

**How it showed.** A sole node adopted a volume, and named an empty file in the file system of its peer's data directory as the peer's image. After that peer's forced promotion, the rejoin's copy filled the file system, and writes to another volume failed with ENOSPC.

**Cause.** `countReturningBytes` returned 0 for every named path, also for a regular file.

**Fix.** A named file counts like one in the data directory, and `checkReturningVolumes` compares one sum for each file system with its free space.

**What remains,** by reading. Subvolumes of Btrfs and datasets of ZFS count as separate file systems, although they share their free space.

**Test.** `TestReturningNamedFilesMustFitInTheirFileSystem`.
