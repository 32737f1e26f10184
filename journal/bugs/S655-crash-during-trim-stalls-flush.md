# S655: a crash during large discards stalls the next flush

**Found by** a model that wrote none of the code, on 0.5.0. **State:** open. No fix was tried.

**How it shows.** The primary crashes with 32 discards of 1 GiB in flight on a nearly empty sparse volume. The guest's first flush was unanswered after 60 s on tmpfs, both after a restart and after a failover. The pair cannot fail over meanwhile.

**Cause.** `prepareFlush` reads every block of the open records, holes too, with one durable settlement for each 128 KiB. The resync does the same. `zeroedBlocksPerFlush` bounds only acknowledged zeroings.

**Proposed fix.** Settle an open zeroing's holes by extent, and bound the zeroed bytes in flight.

**Expected failure in 0.6.0:** `S655-crash-during-discard-stalls-flush.py` in test/knownbugs.
