# L111: a flush succeeds without a deferred write, once its holder is stopped or the primary restarts

**Found by** a model that tested the fix of L76. **State:** open. No fix was tried, for lack of time.

**How it shows.** A listed node has lost an acknowledged write, and its peer cannot read the block, so a flush fails. After the peer's exclusion or a restart of the primary, the repeated flush succeeds,
although a listed node has the old version. Reads of the block fail, so no wrong data is served.

**Cause.** `completeFlushAfterLostWrites` assumes that a sole node holds every write, which is false for a rejected block. `lostBlocks` is only in memory.

**A fix needs** a durable mark that tells this rejection from that of a readmitted node.
