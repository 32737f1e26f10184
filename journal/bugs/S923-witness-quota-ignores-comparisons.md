# S923: a pair exceeded the witness's quota through comparisons

**Fixed.** Found by a model that wrote none of the code.

1,500 transactions with a comparison of 120 kB and a put of one byte made the witness write 187 MiB, against a quota of 3 MiB. That takes a node's key.

**Cause:** only puts were charged, but Raft logs the whole transaction. **Fix:** its first put is charged for all of it.

**Test:** `TestQuotaCountsComparisons`, which fails without the fix.
