# L111: a flush succeeded without a deferred write, once its holder was stopped or the primary restarted

**Found by** a model that tested the fix of L76.

**How it showed.** A listed node has lost an acknowledged write, and its peer cannot read the block, so a flush fails. After the peer's exclusion or a restart of the primary, the repeated flush succeeded,
although a listed node had the old version.

**Cause.** Only the primary's memory told this rejection from that of a readmitted node, and `completeFlushAfterLostWrites` assumed that a sole node holds every write.

**Fix.** The rejection's record says that the node has lost an acknowledged write. The node keeps that in its state, and tells its peer at each connection. Flushes fail while such a block is still rejected and dirty.

**Cost.** The volume's flushes now fail through restarts and failovers, until the block is readable, written again or released by `repair --accept-loss`.

**Test.** `TestFlushFailsAfterEventsWhileOnlyCopyOfWriteIsUnreadable`: an exclusion, a restart and an outage, each ended by a readable disk and by a write.
