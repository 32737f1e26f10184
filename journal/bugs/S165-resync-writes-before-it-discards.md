# S165: a resync wrote before it discarded, and never ended although the data fitted

**Found by** a model that tested the clients with real file systems. **State:** fixed, but for [S176](S176-guest-write-ends-pass-over-holes.md) and [S177](S177-new-volume-blocks-missed-discards.md).

**How it showed.** While a node was away, a guest discarded 200 MiB and wrote 200 MiB at a lower offset. The resync filled that node's disk, and each further attempt failed at the same blocks.

**Cause.** The resync walks the blocks by offset, and the first `ENOSPC` ends it.

**Fix.** If the peer's disk was full, an attempt first reconciles the unsynced blocks that are holes on the primary, in all volumes that are not thick. Only the order changes: each block is still locked, read and decided.
No chunk of that pass spans two holes, since the blocks between them may need space.

**Cost.** Such an attempt lists the image's extents once more. The first attempt still fills the disk, so the resync needs a reconnection.

**Test.** `TestResyncOfFullPeerDiscardsFirst`. A case with the writes in another volume passed without the fix, since a few volumes resync side by side, and was dropped.
