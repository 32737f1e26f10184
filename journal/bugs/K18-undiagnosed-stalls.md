# K18: rare exclusions and stalls without a diagnosis

**Suspected by** the models that ran the [campaigns](../design/two-accepted-cases.md), the [restarts](../design/daemon-restart.md) and the [full-size tests](../design/full-size.md). **State:** suspected.

**How it shows.** Earlier runs recorded these:

- A healthy secondary was excluded, and a switchover failed, for one late reply: once each in 2,016 faults.
- A restart on a disk of 200 IOPS paused guests for 22 s, and one restart under large guests failed over.
- One hour at full size had a stall of 461 ms, and an earlier one a stall of 19 s.

**Cause.** Unknown. The machines were shared, so CPU starvation may explain some.

**Tried.** Nothing. Each needs a long run on an otherwise idle machine.

**Since then,** single slow requests were [traced](../design/stalls.md) to `khugepaged` and to garbage collections, which explains stalls of up to 70 ms. None of the longer events has been reproduced.
