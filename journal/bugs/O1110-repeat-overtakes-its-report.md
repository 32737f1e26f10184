# O1110: the repeat of a report reached the peer first, and counted as new

**Fixed.** Found by CI, in seed 1 of a history of `TestBlockHistories`, and then in 6 of 100 seeds.

A sole node restarted, and read a bad block again just as its peer connected. The peer then announced and kept a second `no-good-copy` report, without a node.

**Cause:** a report without a node repeats a stored one that names a node. A new report is sent at once, but the stored ones only when the session is ready.
0.5.0 has the same order, and passed 60 of 60 seeds. Probably its sole node started too slowly to read the block before that.

**A wrong guess:** that the set should merge the two in either order. That cleaned the peer's list, but it had already announced the repeat.

**Fix:** the stored reports precede the first new one on each connection.

**Test:** `TestRepeatBeforeShareReportsIsNoNewReportOnThePeer`, which fails without the fix. The history is unchanged.
