# K22: flat memory at 2 GB/s, and a whole verify cycle at full load, have not been shown

**Suspected by** a model that compared the manual with the requirements. **State:** suspected.

**How it shows.** In [ten minutes at 2 GB/s](../design/full-size.md#ten-minutes-at-2-gbs), the primary's anonymous memory rose from 154 to 230 MiB, and had not settled. The secondary's settled at 238.
The [verify cycles over 4 TB](../design/full-size.md) ran beside 2,000 writes/s, and so do not show a whole cycle beside the full load of the guests. No hour of `peak` has had a flat p99.

**Cause.** No fault is known. The evidence is missing.

**Tried.** That run, on tmpfs and loopback. Two runs of ten minutes at 100,000 writes/s ended at 316 and 326 MiB, and grew by at most 5 MiB after their first three minutes.
A longer run, and the verify cycle, need dedicated machines with disks and a link of that speed.
