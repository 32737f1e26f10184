# S695: a past error of the log failed a later deletion

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

After a log had failed its writes and recovered, the next `volume delete` failed the log again, however much later.

**Cause:** a failed durable write counted as an unsynced change, so a second one was taken to have lost it. That error waited for the next sync, and the log syncs only when a deletion erases it.

**Fix:** only a change that has succeeded can be lost (`syncer.hasUncoveredChange`). The finder's proposal, a sync at the log's restart, would have left the mistake for every other file.

**Test:** `TestFailedDurableWritesAloneFailNoLaterSync` in `test/storecontract`, which fails without the fix.
