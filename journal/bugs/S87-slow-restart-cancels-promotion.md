# A restart on a slow disk cancelled an unwritten promotion

**Found by** a model that tested the fix of L107, which had caused it.

**How it showed.** The daemon of a node that was promoted without the witness took 5.5 s to stop, and started again at once. It never served again, and said that it had been down.

**Cause.** The outage was measured from the last stored time of service, which precedes the stop, to the end of the next process's loading of its metadata.

**Fix.** The run directory keeps the last time at which a process ran under the promotion, which a stop sets at its very end. The outage lasts from then to the start of the next process. It has no cost.

**Later.** Since [L191](L191-interrupted-promotion.md), the node serves again only once the witness or its peer has answered.

**Rejected,** by reasoning. A further store of the superblock at the end of the stop is itself slow on such a disk.

**Test.** `TestUnwrittenPromotionOutlastsSlowRestart` and `TestUnwrittenPromotionLapsesAfterCleanStop` in the simulator.
