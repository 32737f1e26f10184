# A cheaper small write, and its p99.9

`peak-4k` (T1) had to reach 0.45 times QEMU's p99, 0.6 times its p99.9 and 0.65 times its cores. After [the placement of threads](thread-placement.md) it missed the last two.

Latencies are in µs, and pairs are primary + secondary. *Quiet* is an otherwise idle 32-vCPU AMD EPYC VM, a fresh one for each series. *Busy* is 8 or 12 vCPUs on a host
that steals time, where only medians, the p90 and the duration of turns mean anything. Images are on tmpfs. Variants were alternated every 100 ms within one run, by throwaway patches.

## Result

Quiet, `SECONDS=20 bench/measure.sh SYSTEM guest peak-4k`, three alternated runs, in their order. 8ebcf02 also has [the new scheduler](scheduler.md).

| System | p50 | p99 | p99.9 | Cores |
|---|---|---|---|---|
| QEMU | 232, 242, 243 | 587, 610, 621 | 1,688, 881, 959 | 3.25, 3.18, 3.28 |
| 5caafcf | 77, 71, 66 | 284, 222, 215 | 2,198, 620, 773 | 2.09, 2.09, 2.09 |
| 8ebcf02 | 87, 68, 68 | 262, 216, 208 | **5,161**, 543, 375 | 1.99, 1.97, 1.98 |
| Medians against QEMU's; required | | 0.35; 0.45 | 0.57; 0.6 | 0.61; 0.65 |

**The p99.9 passes only by its median, and without margin.** Run by run it is 3.06, 0.62 and 0.39 times QEMU's. Each system's first run on the fresh VM had its worst p99.9.
The cause is not known. Memory that the host has yet to back is a guess. The p99 is unchanged: the secondary's sleep spends what the other changes gain.

## Stage budget

The primary's worker before these changes, from one quiet profile with a trial of the prefetching.

| Stage | µs per write |
|---|---|
| `sendmsg`, which on loopback includes the peer's TCP input | 8.8 |
| `pwritev2`, mostly misses in the page cache's index | 4.1 |
| `recvmsg` | 2.6 |
| TLS and socket code | 3.0 |
| The guest's interrupt | 0.8 |
| Copies | 0.7 |
| Bookkeeping, with the virtqueue, CRC32C and the flushes | 5.5 |
| Scheduler, tracing and the rest | 4 |

**The wrong guess was that bookkeeping dominates.** It does only where other tenants or other volumes empty the caches: on a busy host with two workers it took about 20.
The secondary took 20 in all, of which a `sendmsg` of one reply takes 8. In the same VM the prototype had a p50 of 58, a p99 of 148 and a p99.9 of 206.

| Benchmark, busy | µs per 4 KiB write |
|---|---|
| `replication.BenchmarkMirroredWrite`, with CRC32C and copies: 1 volume; 40; 400 | 1.8 + 1.6; 2.0 + 1.8; 2.7 + 2.5, and up to 6 + 6 in other hours |
| `vhostuser.BenchmarkWriteBatchOf128` | 0.36 |
| `metrics.BenchmarkRequest` | 0.01 |

## Each change by itself

| Commit | Change | Gain |
|---|---|---|
| a3c4154 | The heap is prefaulted and collected at the start, has room for 96 MiB of garbage instead of 64, and gets less from status and verify | The first collection under load comes after 65 s instead of 7, and the next ones every 120 s. The secondary's worker took about 100 page faults a second. **An idle node takes about 100 MiB more** |
| ff28104 | The log caches its offsets, volumes share callbacks, and a plain write uses `pwrite` | Below the noise |
| 84662bf | Each type lists its hot cache lines, which are loaded together | Busy: 2.4 + 1.4 µs with 40 volumes, and 4.5 + 1.9 with 200. The benchmark with 400: from 7.8 to 6.1 |
| 28c517f | The heap has huge pages | That benchmark, with its heap collapsed by hand: from 7.8 to 6.3, and to 4.7 with the prefetching |
| 6514504, 58abc57, 0bfdaf3 | Volumes are polled one at a time; one timer checks all call eventfds; NBD connections prefetch | Not measured separately |
| 2c3ef96 | The link polls once before it sends, and new requests go first | 0.4 to 1.2 µs on each node. The p90 fell by 2 to 7% in three runs, and rose by 3% in two |
| 039b2d5 | The primary spins for 1 ms, and the secondary for 100 µs | 0.08 to 0.11 cores: see below |

With 400 volumes, one quiet run of 6 s had a p99 of 443 on 2.14 cores. Its p99.9 was 9,347. Such a node makes about 2 MB of garbage a second, and a busy run did collect in its first seconds.

## Which node sleeps

Two pollers and the background threads take 2.09 cores, and QEMU 3.07 to 3.5. Of each node's 0.05 background cores, verify takes a third, and the group log's tick with its sleeps another. So one node must sleep.

| Spin of primary; secondary | Cores saved | p90; p99 |
|---|---|---|
| *12 vCPUs in a calm minute* | | |
| Neither sleeps | | 91; 163 |
| 200; 200 | 0.03 | 101; 243 |
| 200; 120 | 0.09 | 111; 223 |
| 200; 75 | 0.18 | 121; 280 |
| 75; 200 | 0.15 | 131; 334 |
| *A quiet VM, where QEMU's p99 was 836* | | |
| Neither sleeps: three variants of other switches | | 189 to 198; 325 to 377 |
| 1,000; 140 | 0.04 | 207; 398 |
| **1,000; 100:** three variants | 0.08 | 203 to 222; 350 to 797 |
| 1,000; 80 | 0.11 | 220; 630 |

**On a host that steals time, the sleep makes the p99 two to five times as long,** because a halted vCPU returns late. `polling = "lowest-latency"` avoids that.
A secondary that never spins saves 0.5 cores, which would be half of QEMU's, but its p50 was 112 against 73 and its p90 394 against 134.

## What gained nothing

| Variant | Result |
|---|---|
| Prefetching all of a volume's objects, found by reflection: 166 lines | Nothing when quiet, and at most 6% when busy. The loads themselves took 3 µs |
| Contiguous state for each worker | Not built. The result above suggests that it gains little on a quiet machine |
| Reno instead of BBR; `sendto` instead of `sendmsg` | Equal |
| The link sends before other ready loops run | p90 +6 to 11% |
| The link reads before it sends | p90 +4 to 5% |
| Replies run before new requests | p90 -1 to 4%, too little for a further priority |
| A queue delay of 200 µs adds no worker | p90 -4 to 22% when busy, and +9% when quiet |
| During a collection, the worker reserves its CPU again after each turn; `GOMAXPROCS` of 3 | With a collection in each slot, the p99 stayed at 2 to 4 ms |

Garbage is not zero: about 0.7 MB a second. A mirrored write allocates nothing, which a test checks, but `crypto/tls` does in each read, until Go 1.27.

## The rows that remain

| Row | Measured | Target | Limit |
|---|---|---|---|
| T4-fio, one quiet run of 4 s | p99 569 against QEMU's 668; p99.9 848 against 913 | 0.5x | Each reply wakes a thread of fio, which takes the worker 10 µs, and its `recvmsg` takes 5. A second worker from 70% load and a secondary that never sleeps were both within the noise of three busy runs |
| T6-tmpfs, likewise | 481,000 writes/s on 20.2 cores against 257,000 on 14.7: 1.36x. On 8 busy vCPUs 1.8x | 3x | 3x is 19 µs for both nodes, about what system calls, cipher and copies alone take. Mutexes are 6% of the primary with five workers |
| T14, reads of one volume | 212,000 a second on four queues, and 197,000 on one | 2x | All queues share the volume's loop, and only 43% of its time is `pread` |

869d86b passes one volume's reads to further loops in batches. That gave 293,000 and 252,000 reads a second, on the same two cores. It helps only on tmpfs, so b9500c2 removes it.
Scaling would need a loop for each queue, with range locks and a checksum table that several threads can use.
