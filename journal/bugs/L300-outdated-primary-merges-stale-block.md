# L300: an outdated primary merges a partial write into a block that it has missed

**Fixed.** Found by seed 377 of `TestRandomFaults` on 80c184c1. It needs only a full disk and a lost connection.

1. The primary's image misses an acknowledged write. Its block still matches the old checksum, and only the link's set `unsynced` says that it is old.
2. The link ends, and with it that set.
3. A partial write that is already running reads the block, and finds a matching checksum.
4. After the next connection, it writes the merged block to both nodes. The rest of the missed write is lost, without a report.

A volume now remembers that it was the target when its link ended. Every block is then undecided until it connects again or serves alone.
This covers guests' reads too, and any primary that serves from its peer's replica.

The test is `TestOutdatedPrimaryMergesNoMissedBlockAfterLinkLoss`, with the fault point `detached-target-trusts-image`.
