# The checksum table and the logs at full size

## Problem

The main job had been timed for seconds, on 1 GiB. Checksum write-back and log trimming had never run in their steady state on a disk, and a cold read costs a second disk read.
The question was whether the [table](checksum-table.md) needs a new design. All runs here are on 8-vCPU AMD EPYC VMs, on which both nodes, the guests and the loop devices compete for CPUs. Latencies are in µs.
The latest results are in [The steady state](#the-steady-state).

## A working set above the cache

`full` on private disks at 10,000 writes/s: 40 volumes of 248 MiB, all written, with the smallest cache, 1 MiB. That is 10 GB per MiB of cache, where 4 TB and the default have 31.
Three alternated runs of 15 s, after 15 s of warm-up.

| | Write p99 | Read p99 | Device bytes per guest byte |
|---|---|---|---|
| `peak` on 1 GiB | 2,148 (1,676 to 7,078) | 1,038 (858 to 3,832) | 1.04 |
| `full` | 1,774 (1,171 to 2,980) | 913 (586 to 1,409) | 1.08 |
| `full` with the default cache, which holds every checksum | 2,783 (1,606 to 16,114) | 1,314 (785 to 8,155) | 1.06 |

The table's cost is below the noise of these machines, and write-back adds 2% to the bytes written.

## The cold read

Uniform reads of 4 KiB at depth 1 over 4 GiB, on a private disk. Rows `read-warm` and `read-cold`, three runs of 4 s.

| Cache | p50 | p99 |
|---|---|---|
| Holds every checksum | 66 (62 to 69) | 119 (115 to 130) |
| Holds about 6% of them | 77 (71 to 79) | 135 (134 to 150) |

The page and the block are read in parallel, so the second read adds 11 µs here, and not a disk's latency. It does cost a device operation. **The table stays as it is.**

## 4 TB

`bench/full-size.sh` presents 40 x 100 GB of non-zero data to each node. Every image is a sequence of reflinks to one random file of 16 MiB, on four XFS file systems for each node, on loop devices in memory.
So every block is read, compared and checksummed, but the data repeats, and no real disk is measured. The checksum tables, logs and state files of both nodes, 16 GB, are real files on the machine's virtio disk.
Guests write a set that memory can hold, spread over all 4 TB. The cache is 16 MiB in place of 128, so that this set's checksums exceed it. Adopting the images took 23 and 31 minutes on two machines.

The runs below used the single worker before its tuning (the tree of 5d59911, with the early commit).

### A whole verify cycle

`verify run` on all 40 volumes, beside `peak` at 2,000 writes/s on 1 GiB, took 3,564 s and found no difference. The guests held their rate, with a write p50 of 837, a p99 of 4,098 and a longest stall of 32 ms.
Their p99 without the cycle was not measured on that machine.

On 19e5f6b the same cycle took 3,529 s, and found no difference. The guests' write p99 was 6,947 beside it, and 8,978 in the 120 s before it. Their longest stall was 71 ms.
That machine was too noisy to show the cycle's cost.

### One hour of `peak`

Commit 19e5f6b, `GUEST_FLAGS='--rate 10000' bench/full-size.sh load`, on 4 GiB spread over the 4 TB, with verify at its default pace. Adoption took 32 minutes. The latency axis is logarithmic.

![p99, memory and metadata I/O over one hour](full-size-first-hour.svg)

| Measure | Result |
|---|---|
| Correctness | 36 million writes and 18 million reads, without an error or a wrong read |
| Anonymous memory | Flat: 531 to 592 MiB on the primary, and 422 to 476 on the secondary. That is far above T8's 256 MiB, and was not profiled |
| Metadata I/O of both nodes | Flat: reads of 0.3 MB/s, and writes of about 11 MB/s, with up to 20 every seven minutes |
| Verify | About 50 MB/s, which projects to a cycle of 22 hours |
| Write p99 | **Not flat.** The median over 120 intervals of 30 s is 6.6 ms, but 14 intervals exceed 100 ms, and the worst has 19 s. Over the whole hour it is 7.5 s |

In the bad intervals, throughput fell to about 7,500 writes/s for up to a minute, and a backlog grew. No guest stalled for over 98 ms, and neither node logged anything.
The hypervisor withheld 0.57 cores on average since boot. That is the likely cause, but it was not sampled over time, so a cause in the product is not excluded. The hour must be repeated with that sample.

### A rack outage

Both daemons were killed after 13 s of `peak` at 4,000 writes/s, and lost their run directories. The pair could fail over 2.4 s after their start. The write p99 was 2,462 afterwards, and 7,139 in a noisy run before.
The secondary was then killed, and the primary served alone. This is one run on 19e5f6b. The primary's death was not tried.
The sole node reported all images as checked 7.5 minutes later. That implies 9 GB/s, four times the adoption's rate.

That rate prompted a search for skipped blocks, on 12 such volumes of 2 GiB and a busy 32-vCPU VM. Both daemons were killed under load, blocks of the primary's images were overwritten at random, and the
secondary was killed once the pair was in sync. The ratio is real: a sole node reads one copy, and neither compares nor stores checksums. The images repeat one small file, so its reads are memory copies.

| Adoption | Check alone | Bytes that the loop devices read, of 25.8 GB | Overwritten blocks | Reported |
|---|---|---|---|---|
| 46 s | 9.4 s | 26.3 GB | 276 | 275 |
| 53 s | 10.2 s | 26.4 GB | 2,436 | 2,436 |
| 40 s | 12.1 s | 28.8 GB | 24,036 | 24,032 |

The last run's four unreported blocks no longer held the planted bytes. That fits the resync of writes that were open at the kill, which reports nothing. The first run's block was not inspected.

## The steady state

The hour above barely reached write-back: its metadata reads were 0.3 MB/s, since memory held only 4 GiB of written data. All runs below used idle polling (`haltpoll`, 20 ms), which lowers steal time and makes wake-ups cheaper.

### How the 4 TB were presented

The images are the reflinks described above, on four XFS file systems for each node, on loop devices in memory. Adoption read and checksummed all 4 TB, in 45 minutes. `bench/full-size.sh alias` then clears the images' reflink flag,
so XFS overwrites the shared 16 MiB in place. Guests (`--pattern`) write the bytes that each offset already holds, and compare every read. The daemons do not compare old and new content, so
they do the work of `peak` over all 4 TB, with the default cache. **The data is not fresh, no buffer is mutated, and a lost write would go unnoticed.** Both nodes' metadata, 20 GB, is on the machine's one virtio disk.

### What it showed, and what changed

At 1/16 of the size and of the cache, the primary wrote 1.125 device bytes per guest byte, against 1.048 for `peak`.

| Change | Gain by itself |
|---|---|
| Write back the table with the largest product of size and time since its last write-back, not the one with the largest segments (add9f61) | `BenchmarkCost/peak`: 0.0056 table writes per write, from 0.0072. At 1/16: 1.110 bytes, from 1.125 |
| Sync the image and the log once for each write-back, not once for each file (add9f61) | Not timed by itself |
| Serve a lookup from the pages that a write-back has read, not after its syncs (8ebcf02) | On the shared disk, `full` had 1.8 times the read p99 of `peak` before, and 1.9 after: none shown. A unit test shows that the wait is gone |

Runs packed at 4 bytes a block would save about 40% of the write-backs, by arithmetic. They were not built, and the table's design stays.

### One hour

Commit d387227, which precedes the new scheduler and the [congestion window](congestion.md). `PROFILE=full GUEST_FLAGS='--rate 10000' bench/full-size.sh load`, after seven minutes at 20,000 writes/s had filled the cache.

![p99, steal time, memory and metadata I/O over one hour](full-size-hour.svg)

| Measure | Result |
|---|---|
| Correctness | 36 million writes and 18 million reads, without an error, a wrong read, a divergence or a warning |
| Write p99 | 3,357 over the hour. The medians of each ten minutes' intervals are 1,520, 1,937, 1,720, 1,593, 2,228 and 2,130 |
| Its spikes | **13 of 120 intervals exceed 7 ms.** The rank correlation of p99 and steal time is 0.90. Steal time does not explain the worst, a stall of 461 ms in minute 58, whose cause is unknown |
| Anonymous memory | Flat: 387 to 432 MiB on the primary, of which 128 are the cache's budget, and 363 to 398 on the secondary |
| Metadata I/O of both nodes | Flat: 25 MB/s read and 30 written, with about 6 more every seven minutes. That is probably the 36 equally loaded volumes trimming their logs together |
| Device bytes per guest byte | 1.091. Later runs of one minute, each with other hot blocks, had 1.106 and 1.107 |
| Verify | 53 MB/s, which projects to 21 hours |

One minute of `peak` on 4 GiB of the same pair had write p99s of 5,431, 2,523 and 10,084, and read p99s of 3,054, 1,480 and 5,222. The `full` runs that followed each had 3,357, 2,472 and 77,005, and 2,124, 1,744 and 62,816.
Only the middle pair lost under 0.1 cores in both runs. Its ratios are 0.98 and 1.18.

Ten minutes on 9f22f97, with fresh data on 6 GiB of a pair without `alias`, had no error or wrong read. Its p99 was 1,466 to 1,794 in the four intervals with at most 0.05 cores of steal time.
While the hypervisor withheld 3 to 4.5 of the 8 cores, the guests fell up to 99 s behind.

### A whole cycle

Commit d387227, without `alias`: `CYCLE_RATE=1200MB TOUCHED=2GiB GUEST_FLAGS='--rate 2000' bench/full-size.sh cycle`. Continuous verify read 4.1 TB on each node in 3,251 s, and reported nothing.
Beside it, `peak` made 6.5 million fresh writes at its full 2,000 a second, with a p50 of 327, a p99 of 3,813 and a longest stall of 108 ms. There was no reference without verify.
`verify run`, which yields to the guests, reached 770 MB/s at 1/16 of the size, and would have taken 87 minutes.

### T10 against other systems

a137c38, with fresh data on 40 volumes of 248 MiB and a cache of 1 MiB. Cells are the write p99 of three alternated runs of 8 s, in ms: `peak`, and then `full`.

| Storage, writes/s | QEMU | 2fc8806 | twindisk | Its bytes per guest byte |
|---|---|---|---|---|
| tmpfs, 20,000 | 3.3, 9.7, 10.6; 3.3, 3.4, 4.7 | 2.8, 8.1, 10.1; 1.5, 3.6, 4.3 | 1.1, 8.8, 14.8; 1.3, 2.1, 3.3 | |
| Private disks, 10,000 | 14, 15, 41; 1.6, 14, 91 | 13, 16, 399; 7.2, 2,533, 3,532 | 6.3, 14, 797; 2.2, 5.4, 10 | 1.07 |
| Shared disk, 5,000 | 3.2, 4.0, 14; 5.1, 46, 301 | 3.8, 4.5, 42; 4.1, 4.3, 5.1 | 4.2, 5.1, 7.0; 8.9, 9.4, 11.5 | 1.08 |
| The same on 8ebcf02 | | | 2.1, 3.0, 5.2; 3.8, 6.0, 7.5 | 1.08 |

In the first two rows the cost is below the noise. **On the shared disk T10 is missed, at about twice the p99.** The likely cause is that each write-back flushes that disk's volatile cache five times, and 2fc8806's never.
Several segments for each set of syncs would be next to try.

## One hour of format 5

Commit c31727fc, `DATA_VOLUMES=4 CHECKSUM_CACHE_SIZE=1MiB bench/full-size.sh up`, and then `load` with `TOUCHED=1GiB GUEST_FLAGS='--rate 10000 --wait sleep --threads 1'`.
**The machine was overloaded throughout:** its 20 vCPUs ran other builds and tests, at a load average of 80 to 380. So this run shows correctness, memory and metadata I/O, and says nothing about latency.

There were 40 volumes of 100 GB. The four busiest were reflinks of non-zero data, as above, and the other 36 sparse files on tmpfs. The guests wrote fresh data to 1 GiB spread over all 4 TB, whose checksums exceed that cache.
Verify ran at a fixed rate, so it read only allocated data. Both nodes' logs and tables were on one ext4 loop device in memory. Adopting the 400 GB took six minutes.

| Minutes | Median of the intervals' p50s; p99s, in ms | Intervals of 30 s with a p99 over 1 s | Anonymous memory at the end, MiB | Metadata of both nodes, MB/s read; written |
|---|---|---|---|---|
| 0 to 10 | 4.7; 36 | 7 | 290; 264 | 19.0; 225 |
| 10 to 20 | 2.6; 13 | 0 | 292; 268 | 19.2; 226 |
| 20 to 30 | 12; 2,240 | 14 | 307; 268 | 18.8; 230 |
| 30 to 40 | 4.8; 36 | 0 | 308; 268 | 19.2; 222 |
| 40 to 50 | 5.8; 39 | 2 | 311; 272 | 19.0; 223 |
| 50 to 60 | 2.5; 14 | 0 | 312; 273 | 19.3; 222 |

- 36 million writes and 18 million reads had no error or wrong read. Neither node logged a warning, reconnected or reported a divergence, and no guest stalled for over 273 ms.
- **The p99 was not flat.** The pair and the guests fell up to 12.5 s behind, and caught up each time. The p99 of the whole hour is 9.2 s, and the generator's own lag 8.7 s. The last minutes were no slower than the best early ones.
- The memory grew by 22 and 9 MiB after the first ten minutes, in steps. The primary's largest ones came with the largest backlog.
- The metadata writes now include the logged payloads.
- Verify read 57.6 MB/s, which projects to 19.3 hours for 4 TB. At a fixed rate, `verify.read_bytes` advances only at the end of each window, so here every nine or ten minutes.

A first attempt at 20,000 writes/s got only 13,500 to 17,700 out of that machine, and was ended after eleven minutes. The script had also kept the log of 8 MiB that a pair without volumes gets, which is fixed.

## Ten minutes at 2 GB/s

Commit 58a56750, the load of row `T7-40` with 4 GiB touched: one run on an otherwise idle 32-vCPU AMD EPYC VM, without 0.4.0 beside it. It held 15,301 writes/s of 128 KiB, and the copies matched.
The write p50 was 331, the p99 960 and the longest write 10.6 ms. The nodes took 4.23 + 3.33 cores, so the goal of 3 is missed.

| Minute | 0.5 | 2 | 4 | 6 | 8 | 10 |
|---|---|---|---|---|---|---|
| The primary's anonymous memory, MiB | 154 | 177 | 193 | 209 | 216 | 230 |
| The secondary's | 155 | 195 | 222 | 231 | 237 | 238 |

**The primary's memory is not flat yet.** It rose in steps of up to 13 MiB, and was not profiled.
The guess is that allocations reach further pages of the heap's reserve for garbage, which would end near the 310 MiB of the other long runs.

## Ten minutes on 30 TB

The 30 TB were 200 sparse volumes of 150 GB on tmpfs, with 8 GiB written. Verify read those again and again at 367 MB/s, which projects to 22.7 hours. [The stalls](stalls.md#ten-minutes-at-100000-writess) has both runs.

## Format 6 on a machine of its own

**The questions,** which a machine that others use cannot answer: does the main job hold its full rate over 4 TB of data, what does a whole verify cycle cost it, does memory settle at 2 GB/s, and which load breaks the pair?

One 32-vCPU AMD EPYC (Zen 5) VM ran both nodes and the guests. The 4 TB were [presented as above](#how-the-4-tb-were-presented), so **the data is not fresh, no buffer is mutated, and a lost write would go unnoticed.**
Each node had its log and checksum tables on a write-through loop device of its own, and the default cache. Adoption took 37 minutes. *Before* is bbcee094, and *after* is ed8dbacd. Latencies are in µs.

### The main job over 4 TB

Before, nine minutes of `full` held 20,000 writes/s beside verify at 53 MB/s, with a p50 of 531, a p99 of 1,577 and a p99.9 of 3,623, on 4.0 + 2.7 cores. The memory rose to 410 MiB on each node as the cache filled.
The p99s of the 18 intervals were 1,163 to 2,089. Three had a p99.9 of 22 to 41 ms, probably from a garbage collection.

| Alternated runs of 25 s, 10 s after a start | p50 | p99 | p99.9 | Write plus flush | Cores: primary; secondary |
|---|---|---|---|---|---|
| Before | 467; 659; 606 | 1,342; 1,651; 1,620 | 3,525; 5,136; 8,430 | 2,449; 3,064; 2,957 | 2.6 to 4.5; 3.1 |
| After | 486; 531; 481 | 1,254; 1,339; 1,247 | 3,375; 2,230; 8,012 | 2,169; 2,388; 2,183 | 4.1 to 4.3; 3.7 to 3.9 |

So the p99 at full size is about 5 times [its limit](../where-the-time-goes.md#the-main-job-on-disks) of 253. QEMU was not run at this size.

### Verify

Before, continuous verify read all 4 TB on each node in 3,317 s, at 23 times its default pace, and reported nothing. Beside it the guests made 67 million writes at their full rate, with a p99 of 2,933, a p99.9 of 7,406 and a longest stall of 75 ms.
The first 30 s after the nodes' start had a p99 of 37 ms, with a cold cache. The host withheld 0.25 cores.

After, `saturate` reached 186,000, 180,000 and 195,000 writes/s beside verify at 55 MB/s, and 184,000, 195,000 and 189,000 at 1 MiB/s, in alternated runs of 10 s. The medians differ by 2%, which is within the runs' range.

### Fifteen minutes at 2 GB/s

Before, row `T7-40` with 4 GiB of fresh, mutated data on tmpfs, beside the adoption above, which took most of the other CPUs. It held 2,005 MB/s with a p99 of 37 ms, and the copies matched.

| Minute | 0.3 | 3.4 | 6.4 | 9.4 | 12.4 | 14.9 |
|---|---|---|---|---|---|---|
| The primary's anonymous memory, MiB | 155 | 199 | 214 | 230 | 236 | 239 |
| The secondary's | 158 | 212 | 237 | 243 | 246 | 247 |

The growth slows to about 1 MiB a minute, but has not stopped.

### Until something breaks

After, one run of each.

| `full`, writes/s offered | 30,000 | 40,000 | 50,000 | 70,000 |
|---|---|---|---|---|
| p99 | 1,811 | 2,566 | 19,055 | 5 s, at 58,000 reached |
| Cores: primary; secondary | 6.1; 4.1 | 6.8; 4.5 | 8.6; 5.1 | 9.6; 5.7 |

No request failed, no node was excluded, and the memory stayed under 403 MiB.

| Killed for 10 s, at 40,000 writes/s | Longest stall | p99 of 60 s | In sync after its start | Errors |
|---|---|---|---|---|
| The secondary | 42 ms | 3.1 s | 8 s | None |
| The primary | 3.4 s | 5 ms, without the arrivals that the guests missed | 5 s | None |

Two things did break. A returning node's scans take more of the disks than the guests can spare: [S1170](../bugs/S1170-rejoin-slows-guests-at-full-rate.md).
And each killed node then checks all 4 TB, during which `can_fail_over` is false and `status --check` fails (X21). At the 1.0 to 1.5 GB/s seen in the first minute or two, that takes about an hour. It was not awaited. The second kill's takeover happened all the same.
