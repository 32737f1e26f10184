# L71: block status called data a hole during a resync onto the primary

**Found by** a model that reviewed the code. **State:** fixed.

**How it showed.** While a volume returned from the peer after a forced promotion, some replies to block status listed up to 1 MiB of data as a hole of zeros. A snapshot gave the same replies.

**Cause.** `listExtents` mapped the image and the checksum table, which takes several turns, and only then added the blocks that await a comparison. A block that the resync copied in between was in none of the three.
Blocks whose comparison is deferred were not added at all.

**Fix.** Both sets are collected before the map and after it. The second collection covers a link that is attached meanwhile.

**Cost.** After an outage, block status lists marked regions as data until they are compared.

**Test.** `TestBlockStatusListsBlocksThatAwaitAComparisonAtAnyTimeOfTheRequest` in `internal/replication`: three of its four cases fail without the fix. Both variants of the finder's script pass.

**A failed attempt.** I first wrote the finder's history for the simulator, with 200 and then 2,000 extents. It passed without the fix in all seeds, so I deleted it.
My guess is that the simulated table answers too quickly for a copy to fall into the gap.
