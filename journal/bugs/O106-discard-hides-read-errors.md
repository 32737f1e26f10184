# O106: a read error during a discard was not counted

**Found by** a model that checked the remaining promises.

**How it showed.** On storage without `FALLOC_FL_ZERO_RANGE`, a discard of a thick image met a bad sector. The data was right, but `disk_errors` stayed 0 and nothing was logged.

**Cause.** `overwriteNonZero` reads to find the non-zero blocks. After an error it overwrote all of them, and dropped the error.

**Fix.** The image's file passes each such error to the replica, which counts and logs it. There is no report, since the range no longer holds data.

**Test.** `TestDiscardReportsFailedReads` covers the store, and the finder's script the counter.
