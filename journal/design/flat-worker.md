# One worker for all volumes

With 64 shards, cb9df79 had 0.39 times QEMU's write p99 on 0.96 times its cores for `peak-4k`, and 0.46 times on 1.16 for `peak`. The goal was that p99 on two thirds of
QEMU's cores, and then on half. **It is not reached.** The cores fell, but the p99 rose slightly, and the p99.9 is worse than cb9df79's.

Latencies are in µs, and cores are primary + secondary. Unless stated, the machine is an otherwise idle 32-vCPU AMD EPYC VM, with images on tmpfs. Each series had a fresh VM,
and the same settings differed by 30% between them. So compare only within a series.

## Result

Commit 1b43633, `RUNS=3 SECONDS=20 ROWS='T1 T2 T5-peak' bench/compare.sh qemu bin`. Medians, with ranges.

| Row | System | p50 | p99 | p99.9 | Cores |
|---|---|---|---|---|---|
| T1 | QEMU | 233 | 592 (542-612) | 896 (874-928) | 1.88 + 1.20 |
| | twindisk | 67 | 247 (186-249) | 757 (381-794) | 1.04 + 1.04 |
| | Ratio; required | | 0.42; 0.45 | **0.84**; 0.6 | **0.67**; 0.65 |
| T2 | QEMU | 257 | 852 (803-898) | 1,394 (1,376-2,002) | 2.63 + 1.53 |
| | twindisk | 120 | 477 (426-503) | 2,753 (1,483-5,935) | 2.43 + 2.05 |
| | Ratio; required | | **0.56**; 0.5 | **1.98**; 0.5 | **1.07**; 0.95 |
| T5 | QEMU | 230 | 675 (674-702) | 1,269 (1,264-1,330) | 0.35 + 0.19 |
| | twindisk | 243 | 628 (628-661) | 1,290 (1,181-2,867) | 0.29 + 0.21 |
| | Ratio; required | | **0.93**; 0.85 | 1.02 | **0.95**; 0.9 |

## The experiments before the design

These used patches of cb9df79, and a throwaway prototype with flat data structures, TLS and checksums, but without recovery or verify.

| Configuration | `peak-4k` p99 | Cores | `peak` p99 | Cores |
|---|---|---|---|---|
| QEMU | 612 | 3.2 | 890 | 4.3 |
| cb9df79 | 220 | 3.0 | 410 | 4.9 |
| Patched, one poller on each node | 296 | 2.0 | | |
| Patched, the secondary sleeps | 562 | 1.65 | 687 | 3.5 |
| Prototype, one poller on each node | 164 | 2.0 | | |
| Prototype, the secondary sleeps | 218 | 1.5 | | |

Scheduling alone trades latency for cores. The prototype is better in both because its thread is half as busy.

| Change by itself, on a busy host | Gain | Cost |
|---|---|---|
| Further workers wait on a futex until a bulk turn | 1 core | p99 +20 to 28% |
| One connection for frames under 64 KiB | 0.085 cores; p99 -8 to 14% | |
| Prefetching a volume's hot cache lines | p99 -12 to 17% | |
| The secondary sleeps | 0.45 cores | p50 +45, and a p99 of milliseconds |
| At 2,000 writes/s, spinning only around bulk transfers | 0.26 cores | p50 +30 |
| `peak` on 2 + 2 pollers instead of 3 + 2 | 0.9 cores | p99 +10% |
| `burst`: a long turn adds a worker at once | Quiet guests' p99 from 589 and 2,191 to 337 and 296 | Up to 0.9 cores in bursts |
| `burst`: at most 32 requests in flight for each volume | Its write plus flush from 5,984 and 6,877 to 2,316 and 2,431 | |

Polled virtqueues, delayed sends, completions first, earlier wake-ups, another congestion control, io_uring and `LockOSThread` gained nothing.

## The first changes

| Commit | Change |
|---|---|
| f39785e | One worker, one link and one AIO context for all volumes. The control loop has its own thread |
| 1129f1e | Shared request objects, frames in batches, workers that follow the load, and prefetching |
| 7c4878d | Checksums are inserted in batches: see [checksum-table.md](checksum-table.md) |
| 6dab27a | The `polling` setting. It removes the prefetching, which gained nothing in repeated runs |
| e4722fa | Disk I/O is submitted after the link's replies: p50 -3 to 16% on private disks |

The measurements of these commits by themselves, and those behind the other constants in `internal/eventloop`, were lost and have not been repeated. Together (66a3b22, three runs of 6 s):

| p99; p99.9; cores | QEMU | 66a3b22 | With 3787b3f | Prototype |
|---|---|---|---|---|
| T1 | 653; 1,147; 3.26 | 353; 3,002; 2.02 | 386; 3,009 | 197; 439; 2.0 |
| T2 | 855; 1,496; 4.39 | 593; 6,185; 4.72 | 551; 5,820; 4.79 | |
| T5 | 860; 1,410; 0.60 | 720; 2,769; 0.57 | 771; 2,884 | |

3787b3f stops the spinning only while the machine stays crowded, in place of a back-off of up to 1 s. It gains nothing on an idle machine, and is not measured on a busy one.

## Each later change by itself

`bench/tune.py` of e10bdd0 alternates variants every 0.25 or 0.5 s within one run. The figures are medians of 10 to 16 such slots, so they omit rare stalls.
A p99's quartiles are about 10% from its median, and smaller differences are not significant. 56283d3 to e10bdd0 hold the switches, and 99620c3 removes them.

| Variant | Row | p99 without, with | Cores without, with | Decision |
|---|---|---|---|---|
| The secondary spins for 500 µs instead of 90 | T1 | 258, 249 | 2.00, 2.10 | Kept, 7176fe3. It costs T1 its limit of cores |
| | T2 | 514, 426 | 4.33, 4.47 | |
| A spinning worker yields every 200 µs instead of 10 | T1; T2 | 249, 242; 608, 561 | Equal | Kept, 7176fe3. With fio on a busy host the results were mixed |
| The thread stays pinned between sleeps | T5 | 625, 606 | 0.53, 0.50 | Kept, 7361e9e |
| A sleeping thread is never pinned | T5 | 600, 1,118 | 0.56, 0.43 | Lost |
| Background loops run on the worker | T1 | 249, 287 | 2.10, 2.07 | Lost |
| Background loops run on threads at low rates too | T5 | 600, 664 | Equal | Lost |
| Writes in chunks of 128 KiB, on two lanes | T2; T5 | 426, 399; 600, 664 | 4.47, 4.78; equal | Lost |
| Writes in chunks of 64 KiB | T2; T5 | 426, 414; 600, 719 | 4.47, 4.78; 0.56, 0.58 | Lost |
| Lanes and bulk turns from 32 KiB | T2 | 426, 419 | 4.47, 4.59 | No gain |
| No lanes for large payloads | T5 | 600, 686 | Equal | Lost |
| `handOverDelay` of 2 µs instead of 10, in two series | T2 | 426, 376; 555, 608 | 4.47, 4.77; equal | Not repeatable |
| A bulk worker only from 0.5 cores of bulk turns | T2 | 426, 1,413 | 4.47, 3.35 | Lost |
| Two spinning workers, and a third on demand | T2 | 567, 588 | 4.14, 4.49 | Lost |
| One spinning worker, and two on demand | T2 | 567, 676 | 4.14, 3.91 | Lost |

e618ea2 counted workers by the sum of small and bulk turns. T2 then took 4.1 cores, with a p99 of 555 (another series). But T7-1 stayed on two workers, at 8,600 writes/s against cb9df79's 11,500
(one run, noisy host), so f3a370c undoes it. One part stays: a turn counts for up to 2 ms of load instead of 0.5, so a worker that is saturated by long turns gets help. Only a unit test shows that.

## The p99.9

The median slot's p99.9 is about 370 in T1 and 560 to 790 in T2. A whole run's is set by a few stalls of 5 to 30 ms. They are not fixed here: [the placement of threads](thread-placement.md) continues this.

- **Garbage collection.** One forced collection in each slot raises the p99.9 from 397 to 3,908, and single ones stall for 14 ms. With `GOMAXPROCS` of 20, 12 and 6 instead of 40 it is 3,473, 3,891 and 2,458.
  A node collects once or twice in a run of 20 s. `crypto/tls` allocates in each read, which is 1.1 to 1.5 MB/s, or 37 to 50% of the garbage.
- **Threads that share a CPU.** Workers waited 1 to 3 ms for each other, for the other node's workers, and for the runtime's threads, while other CPUs were idle.
- **The group log's first new generation** takes 8 to 15 ms, as its buffer grows. It runs on another thread, and it is not shown that it delays the worker. It was the first guess.

These do not explain all of T2's stalls. Not tried: a TLS read only when a whole record has arrived, and excluding the workers' CPUs from the affinity of all other threads.

## Stage budget

The primary's worker in T1, from one profile on a busy Intel Xeon VM, without polling. The other column is from a busy EPYC, so compare only the proportions.

| µs per write | cb9df79 | afdffca |
|---|---|---|
| Socket system calls | 15.4 | 5.3 |
| Image I/O and other kernel time | 6.6 | 4.7 |
| Cipher, copies and CRC32C | 4.7 | 4.5 |
| TLS and socket code | 4.2 | 1.0 |
| Bookkeeping (the goal is 4) | 12.6 | 8.8 |
| Scheduler, without the tracing | 3.9 | 1.5 |

No function has more than 0.4 µs of the bookkeeping. Each volume still has its own objects: contiguous state was not built. Without verify, T1's p99 is 221 instead of 249.
Two spinning workers are already 0.61 to 0.65 times QEMU's cores, so half needs a secondary that sleeps. At 2,000 writes/s, sleeping and waking took 25% of the CPU time, 10 points of it for the affinity before 7361e9e.

## Other sizes

One run of 3 s each, on the busy Xeon, where three runs of one build differ by up to six times. They show where to look, and no more.

| Row | cb9df79 | af8ca7b |
|---|---|---|
| 1 volume: p99; cores | 378; 1.3 | 373; 2.1 |
| **400 volumes:** p99; cores | 462; 4.0 | 1,365; 2.2 |
| fio, 512 B: p99; in three later runs | 281; 758 (362-2,245) | 1,516; 643 (610-2,376) |
| fio, 4 KiB, three runs: p99 | 285 (185-2,441) | 313 (272-1,876) |
| 32 MiB writes/s; 1 MiB reads/s | 66; 11,000 | 60; 11,200 |
| T7-1, of 15,300 writes/s offered | 8,800 | 8,750 |
| T14: reads/s on one queue; on four | 176,000; 172,000 | 165,000; 174,000, on twice the cores |
| An idle node | About 1% of a core | 1.3% |

One volume's queues share a loop, so its reads do not scale. On a noisy EPYC, 7176fe3 had a p99 of 18 ms on two cores against cb9df79's 57, and both reached 485,000 writes/s, on 20 and 19 cores.

## Packet loss

Two VMs of 8 cores, about 2 ms apart, each of which drops a share of the packets that it sends. 2,000 writes/s on 40 volumes, three alternated runs of 8 s. The p99 is in ms.

| Loss | Profile | cb9df79 | One shared link |
|---|---|---|---|
| 0.1% | `peak-4k` | 8.4 (7.9-85) | 7.1 (6.2-13) |
| 0.1% | `peak` | 17 (11-36) | 22 (12-103) |
| 1% | `peak-4k` | 29 (27-42) | 21 (8.4-30) |
| 1% | `peak` | 77 (31-85) | 143 (17-174) |

Small writes gain: at 1% their p99.9 is 13 to 60 ms against 120 to 191, probably because later packets on a busy connection reveal a loss before the retransmission timeout.
The medians of `peak` are worse, though the ranges overlap. The shared link stays, since it saves CPU time on every write, and 1% loss is a fault to repair.
