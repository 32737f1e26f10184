# S173: device stops use up the metadata reserve of a full disk

**Found by** a model that tested the history of clients. **State:** fixed. It was a regression of the fix for [L238](L238-client-history-on-full-disk.md).

**How it showed.** A data directory was full, and another program retried an append there every millisecond. Forty pauses of a VM emptied `metadata/reserve`. Writes to a thick volume then failed to trim their log, and the pair failed over.

**Cause.** Each history file borrowed from the reserve, without a lower bound, and the other program took a part of every loan.

**Fix.** The history never uses the reserve. If the atomic replacement fails with `ENOSPC`, `WriteMirroredFile` overwrites the existing file in place. The files have one size and a checksum, and are written one at a time, so the other file replaces a torn one.
A floor in the reserve was not tried: once it is reached, L238 returns.

**Cost.** On a full disk, a power loss during the overwrite leaves only the other file, which may be older, and the peer's copy.
A full copy-on-write file system may refuse the overwrite too. The history then stays in memory and on the peer until there is space.

**Tests.** `TestMirroredFileIsWrittenOnFullFileSystemWithoutTheReserve`.
