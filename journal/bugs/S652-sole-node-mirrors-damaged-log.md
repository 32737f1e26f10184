# S652: A sole node copied a damaged batch to the log's second file

**Found by** a model that wrote none of the code.

**How it showed.** One bit flipped in an unretired batch while the pair was in sync. The node later served alone and crashed. Both files counted as damaged, and after a promotion every flushed block failed its reads.

**Cause.** In sync the log has one file. Service alone copies its bytes unchecked, and nothing retired them until half of the ring was used.

**Fix.** After the copy, or its failure, the node takes a checkpoint in the background, which retires those batches from intact memory.

**Cost.** One checkpoint of every volume after each exclusion.

**What remains.** A crash between the exclusion and the end of that checkpoint.

**Test.** `TestDamageToLogBeforeExclusionOutlastsCrashOfSoleNode`, with the fault point `sole-node-keeps-unmirrored-batches`.
