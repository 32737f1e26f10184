# S161: a returning volume with a named file fills the promoted node's disk

**Found by** a model that reran the history checkers and tested the catalog's fixes. **State:** open.

**How it shows.** A sole node adopts a volume, and names an empty file in the file system of its peer's data directory as the peer's image. After that peer's forced promotion, the rejoin's copy fills the file system, and writes to another volume fail with ENOSPC.

**Cause.** `countReturningBytes` returns 0 for every named path, also for a regular file.

**Why it is open.** `checkReturningVolumes` compares one sum with the free space of the data directory. Named files need a sum for each file system, or those on other file systems would be refused wrongly. No fix was tried.

**Test.** The expected failure.
