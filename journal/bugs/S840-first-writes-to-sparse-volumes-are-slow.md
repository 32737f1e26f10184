# S840: first writes to sparse volumes on disks are slow

**Found by** a model that wrote none of the code, on 0.5.0. **State:** fixed on ext4. A huge volume on XFS still misses its target.

**How it shows.** The row `sparse-uniform` of `bench/rows.txt` had a p99 of 112 ms at 10,000 writes/s, against 4.6 ms in 0.4.0.

**Cause.** No stall was found. A first write cost more than in 0.4.0, so the pair saturated at a lower rate, and the p99 is then a queue's. That the row lies just above that rate is an inference.

- Each write reached the image twice: once to allocate, and again in the write-back.
- For each scattered write, ext4 reserves up to 8 MiB. Those reservations soon cover the file system, and each allocation then visits most block groups. 0.4.0 and QEMU pay that too.

**Fix.**
- The write-back only syncs a payload that its allocating write has put into the image. If any sync of the image has failed since, it writes it again.
- On ext4, a logged write to a hole without data within 1 MiB first calls `fallocate`, which reserves nothing further. Since [S1121](S1121-first-write-waits-for-reads-on-ext4.md), which the measurements below predate, it does so only if the image is idle. The write still precedes the acknowledgement, so a full thin pool fails it.
- A logged write to a hole starts on a thread. The AIO queue refused it anyway.

## Measurements

On a quiet Zen 3 machine, d3acb78f had a p99 of 2.4 and 2.3 ms in that row, and QEMU 6.2 and 5.8 ms, in two alternated runs of 5 s. Neither 0.4.0 nor the code before the fix was in that series.

For the rest, both nodes and the guests shared three vCPUs of a VM with a load average of 45 to 240, where every build saturated at 2,500 to 7,000 writes/s. So the counts are reliable, and the times are not.

| Change, by itself | Without | With |
|---|---|---|
| No second write: the device's requests; its blocks, for each guest write | 3.03; 5.24 | 2.25; 4.46 |
| `fallocate`: the node's CPU time in `ext4_mb_new_blocks` | 22% | 6% |
| `fallocate`: mean of a scattered direct write in a C loop on ext4, in eight rounds | 163 to 234 µs | 129 to 152 µs |
| No AIO attempt, with the first change: CPU time in `io_submit` | 5.9% | 1.9% |

| Write p99 in ms, each run | 0.4.0 | Before | After |
|---|---|---|---|
| `sparse-uniform` at 2,500/s | 82; 111 | 198; 643 | 76; 14 |
| `sparse-uniform` at 1,500/s, traced | 7.0 | | 8.3 |
| `sparse-40` at 8,000/s | 5.8 | 5.0 | 6.7 |
| `sparse-4TB` | 2.1 | 4.0 | 2.1 |
| `sparse-4TB-xfs` at 2,000/s; at 1,500/s, traced | 4.7; 5.9 | 9.8 | 10.4; 6.9 |
| Eight thick volumes on ext4 at 2,000/s; after a discard of all their blocks | 2.0; 5.0 | | 2.5; 1.4 |
| The same on XFS | 1.9; 3.2 | | 2.1; 2.7 |

**`sparse-4TB-xfs` still misses its target.** A first write needs its record, the image and its payload in series. 0.4.0 needed no third step, because it made a write durable only at a flush.

| Tried | Result |
|---|---|
| Start all volumes' write-backs on one 50 ms grid | 26 journal commits a second instead of 143, and 4.0 blocks for each write instead of 4.9. No gain in the p99 was visible, and the larger commits may delay the log. Not kept |
| Write back after 200 ms | 70 commits a second, and no visible gain. Not kept |
| `fallocate` on XFS | 15% faster in the serial C loop. It waits for all I/O of the file, while XFS otherwise allocates for several writes at once. Not used |
| Wrong guess: the checksum table, as in [S16](S16-full-data-directory-fails-sparse-volumes.md) | It does not appear in the profile |

**Cost.** On ext4, the first write to a MiB is not contiguous with later ones beside it.

**Tests.** `TestLoggedWriteToHoleReachesImageOnce`, `TestLoggedWriteToHoleIsRepeatedAfterFailedSync`, `TestOnlyIsolatedWriteToHoleAllocatesExactly` and `TestExactAllocationPreallocatesNothingOnExt4`.
