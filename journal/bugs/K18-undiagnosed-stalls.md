# K18: rare exclusions and stalls without a diagnosis

**Suspected by** the models that ran the [campaigns](../design/two-accepted-cases.md), the [restarts](../design/daemon-restart.md) and the [full-size tests](../design/full-size.md). **State:** suspected.

**How it shows.** Earlier runs recorded these:

- A healthy secondary was excluded, and a switchover failed, for one late reply: once each in 2,016 faults.
- A restart on a disk of 200 IOPS paused guests for 22 s, and one restart under large guests failed over.
- One hour at full size had a stall of 461 ms, and an earlier one a stall of 19 s.

**Cause.** Unknown. The machines were shared, so CPU starvation may explain some.

**Tried.** Three runs of ten minutes on an otherwise idle machine, two at 100,000 writes/s and one at 2 GB/s, had no write over 89 ms. An hour on an overloaded machine had no exclusion or reconnection, and no guest stalled for over 273 ms.
None of them had faults or restarts.

**Since then,** single slow requests were [traced](../design/stalls.md) to `khugepaged` and to garbage collections, which explains stalls of up to 70 ms. At 100,000 writes/s, [some stalls of up to 37 ms](../design/stalls.md#ten-minutes-at-100000-writess) match neither those nor steal time. None of the longer events has been reproduced.
