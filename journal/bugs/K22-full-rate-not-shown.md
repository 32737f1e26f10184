# K22: flat memory at 2 GB/s, and the full size on real disks, have not been shown

**Suspected by** a model that compared the manual with the requirements. **State:** partly shown.

**Shown.** [A whole verify cycle over 4 TB](../design/full-size.md#verify) ran beside 20,000 writes/s for 55 minutes, without a false alarm. At 55 MB/s, verify cost about 2% of the highest throughput.

**What is missing.** Those runs used loop devices in memory, whose data repeats, and guests that rewrite a block's content. The cycle's p99 was not sampled over time.
In [15 minutes at 2 GB/s](../design/full-size.md#fifteen-minutes-at-2-gbs) the memory stayed under 250 MiB, but still grew by about 1 MiB a minute.

**Cause.** No fault is known. The growth has not been profiled. The rest needs dedicated machines with disks and a link of that speed.
