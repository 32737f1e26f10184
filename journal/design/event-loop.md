# Scheduling the event loops

## Problem

Each volume has a loop, and at 20,000 writes/s over 40 volumes a loop sees an event about every
millisecond. With a goroutine per loop, almost every event wakes a sleeping thread, and a write is a chain
of three such events. A wake-up costs more than the work: a 4 KiB loopback TCP round trip takes 80 µs
(p99 191) between blocking threads and 17 µs (p99 51) between polling ones.

The first half of this entry describes a first scheduler, tuned on a busy machine. On a quiet one it was worse than the
peer, and "The second scheduler" below replaced it. [Shards](shards.md#the-second-attempt) has the changes since.

## How it was measured

A 32-vCPU AMD EPYC VM, Linux 7.3, Go 1.26, **with a load average of 45 to 85 from unrelated jobs**. At normal
priority every variant had a p99 of 3 to 30 ms, and `nice -20` did not help. So, unless stated otherwise, runs used
`chrt -r 1` with the contention back-off disabled. Caches and SMT siblings were still shared, which inflates CPU
times. Variants alternated, three runs each of 1 or 2 s. Read the ratios, not the absolute values. Times are in µs,
and cores are primary / secondary. A single figure is the median.

The model is `bench/writepath` at commit 4d4aa6c: two processes, 40 loops each, Poisson arrivals, tmpfs. That
commit also has the `TUNE_` environment variables that select the variants. The goroutine-per-loop design is
`internal/eventloop/loop.go` at commit 64482e3.

## The first design

Loops are actors, and a few workers share one epoll instance and one FIFO ready queue.

- One worker polls and runs every turn. It wakes another only for offloaded work, for a loop whose turns
  average over 150 µs, or when the queued turns add up to that much.
- The poller spins for up to 200 µs. The window shrinks when the poller is awake for over 80% of the time, halves when
  over three quarters of the CPUs have a runnable thread, and is zero below 2,000 turns/s.
- Above 0.7 cores of short turns, a second worker spins as a standby, and the 150 µs threshold halves.
- A timerfd that workers keep postponing replaces workers that block for 2 ms. With 400 loops blocked in system
  calls and `GOMAXPROCS=2`, another loop's event waited 113 ms (one run).
- The worker that runs offloaded work goes on to run its completion.

## Goroutine per loop against shared workers

The real node with TLS over vhost-user, on tmpfs. The two designs were timed minutes apart for `peak`
and `peak-4k` (the next section alternates them), and alternately for the rest.

| Profile | Goroutine per loop | Cores | Shared workers | Cores |
|---|---|---|---|---|
| `peak-4k` write p99 | 3,223; 2,815; 1,937 | 5.4 / 3.0 | 511; 1,205; 587 | 2.1 / 2.0 |
| `peak` write p99 | 2,746; 2,396; 1,841 | 5.8 / 3.1 | 836; 1,026; 843 | 2.6 / 2.1 |
| `neighbor`, quiet guests' p99 | 5,111; 6,709; 4,341 | 6.6 / 3.6 | 564; 670; 614 | 3.1 / 2.5 |
| `saturate`, thousand IOPS | 470; 453; 482 | 14.5 / 10.8 | 487; 523; 489 | 14.7 / 10.0 |
| Guest and both nodes on 2 busy CPUs, normal priority, 4,000/s, p99 | 3,495; 4,505; 7,286 | 0.62 / 0.45 | 2,895; 2,719; 3,753 | 0.50 / 0.34 |
| Disk, normal priority, 8,000/s, p50 | 2,926; 4,098; 2,953 | 2.2 / 1.8 | 1,352; 1,840; 1,214 | 1.3 / 1.0 |

An idle node took 1.5% of a core with goroutines (one run), and 1.4% and 0.9% with workers. About 60% of the
latter is the Go runtime waking and parking threads.

## What each mechanism gains

The real node, with the variants alternating and a fixed hand-off threshold:

| Variant | `peak-4k` p50 | p99 | Cores | `peak` p50 | p99 | Cores |
|---|---|---|---|---|---|---|
| Goroutine per loop | 470 | 2,815 | 5.4 / 3.0 | 514 | 2,396 | 5.8 / 3.1 |
| Workers, no spinning | 318 | 889; 798; 721 | 1.4 / 1.1 | 463 | 1,181; 1,110; 1,079 | 2.1 / 1.4 |
| 80% budget, no standby | 292 | 817; 713; 689 | 1.3 / 1.1 | 450 | 1,108; 1,094; 1,079 | 2.1 / 1.3 |
| No budget, no standby | 219 | 687; 663; 662 | 1.3 / 1.2 | 403 | 1,110; 1,005; 1,025 | 2.0 / 1.4 |
| Standby, threshold 150 | 143 | 601; 485; 527 | 1.9 / 1.6 | 226 | 884; 815; 880 | 2.2 / 1.9 |
| Standby, threshold 60 to 80 | 134 | 419; 453; 411 | 2.0 / 1.9 | 201 | 733; 706; 657 | 2.4 / 2.0 |

On this busy machine the turns of `peak-4k` alone exceed 0.7 cores, so no variant reached one core per node. Latency
comes first, so the standby is on: it halves p50 and cuts p99 by 40% for 0.8 more cores. Whether the load stays
under the standby threshold on a quiet machine has not been measured.

The spin budget where one worker suffices, in the model at 8,000 writes/s:

| Variant | p50 | p99 | Cores |
|---|---|---|---|
| Goroutine per loop | 276 | 547; 604; 937 | 1.48 / 0.95 |
| No spinning | 182 | 357; 490; 3,460 | 0.59 / 0.43 |
| 60% | 134 | 297; 340; 1,060 | 0.69 / 0.67 |
| 80% | 95 | 299; 1,140; 344 | 0.86 / 0.82 |
| No budget | 82 | 326; 273; 355 | 0.90 / 0.81 |

## Wrong guesses

- **Spinning would decide p99.** It halves p50, but a bounded spinner sleeps before well over 1% of writes.
  Most of the p99 gain comes from not waking a thread per loop.
- **Hand off as soon as the work exceeds a wake-up (60 to 80 µs).** A turn that wakes its peer pays for an
  inter-processor interrupt, and looks long. In the model at 20,000/s this cost 1.39 cores against 0.95, with no clear gain in p99.
  The low threshold now applies only with the standby.
- **A raw `clock_gettime` would be cheap enough.** It took 354 ns. `Now` adds an offset to Go's monotonic clock, and
  recalibrates when the wall clock jumps against it, as it does across a suspension: 66 ns.
- **Yielding to a woken worker** before a long task avoids the runtime's delay in stealing a just-readied goroutine.
  Quiet guests' p99 in `neighbor` was 564; 670; 614 with it and 573; 690; 687 without: within the noise. It stays for
  offloaded syncs, where it has not been measured separately.

## Its profile

In a profile of the primary at `peak-4k` without spinning, turns take 76% of the CPU time. Socket system calls take 33%,
of which 9 points are under `tcp_cleanup_rbuf`, which sends pure ACKs from `recvmsg`. Polling takes 6%.

## The second scheduler

### Problem

On a quiet 32-vCPU VM at normal priority, the first scheduler had a `peak-4k` write p99 of 6,492 µs over NBD, against
1,488 µs for QEMU quorum in the same run. Real-time priority had hidden this. `perf sched` showed runnable workers waiting 3 to
8 ms behind a spinning thread on the same CPU, while twenty CPUs were idle. Linux wakes a thread on its waker's CPU when no other
looks available, and in a VM a halted CPU does not. So every hand-off to another worker risked a whole time slice. The load
generator's own spinning threads did the same to both systems: once they yielded too, QEMU's p99 fell to about 600 µs.

Every figure below is **one run of 3 or 4 s** unless several are given, in µs, on tmpfs, plaintext NBD, without verify. They
guided the design; [results-0.2.md](results-0.2.md#performance) has the repeated measurements. Commit 310d3d1 has the variants as `TUNE_` variables.

### Design

- The number of workers follows the measured load (one more above 0.7 cores each, or after one saturated 2 ms period), never a
  single event. Offloaded work has goroutines of its own, so the polling worker keeps its CPU.
- A spinning thread calls `sched_yield`, and moves to another CPU if that cost it over 200 µs. A short sleep is pinned to the
  current CPU. A worker also yields after a turn of over 100 µs.
- A worker spins for 500 µs from 12,000 turns/s, for 100 µs from 2,000, and not at all below that or when three quarters of the
  CPUs are in demand.

### p99 against cores, at `peak-4k`

| Polling | p50 | p99 | Cores |
|---|---|---|---|
| None | 208 | 3,148 | 1.28 + 0.64 |
| At most 80% of the time | 82; 136 | 1,017; 1,244 | 1.5 to 2.0 + 0.87 |
| Whenever the load is dense (kept) | 77; 79; 63 | 392; 275; 226 | 1.0 to 2.0 + 1.01 |
| The same without `sched_yield` | 72 | 2,970 | 1.82 + 1.01 |
| QEMU quorum | 238 | 598 | 2.01 + 1.26 |

One run with the 80% budget and no yield had p99 325 on 0.90 + 0.87 cores, and another without yield had 2,970: without it
the result depends on where threads happen to start. A budget cannot meet the latency and the CPU target together, because far
more than 1% of writes then find the worker asleep. Latency comes first, so the CPU target is missed.

### Other options

| Option | Result | Kept |
|---|---|---|
| Worker count and spin window ramping over 100 to 500 ms | fio on disk p99 4,178 to 5,865, although the server's own p99 in mid-run was 903: the first moments of the run were the tail. Reacting within 2 ms, with spaced checkpoints: 1,401 to 1,958. | no |
| A second worker from 0.45 cores | `peak` p99 394 against 498, for 1.6 more cores | no |
| One worker only, under fio | p99 2,736 to 6,521: a write costs the primary 43 µs there | no |
| A 100 µs scheduler slice (`sched_setattr`) | fio p99 881; 1,237; 700 with it, and 758; 889; 561 without | no |
| Detecting a second spinner by context switches | fio p99 946; 717 with it, 659; 668 without | no |
| Returning to the previous CPU after `Gosched` | fio p99 791; 823 | no |
| Yielding after any 50 µs of work | `neighbor` p99 843; 926 against 3,035; 3,389, but fio p99 2,441; 1,155; 2,089 against 717; 741; 815 | only after turns over 100 µs |
| Collecting garbage only every 64 MiB | `neighbor` p99 843; 926 against 1,959; 1,358. No effect before the yield above. | yes |
| 128 KiB per turn on a link, instead of 256 KiB received and no limit sent | `neighbor` p99 3,623 against 2,105: no gain shown. It bounds the turns between yields. | yes |

## Sizing the workers

The same idle VM, Linux 6.18. Cells are medians of five alternated runs of 1 to 3 s (three for the first table's `peak`), as p99 in µs and the cores of both nodes.
Commit cddf931 has the losing variants, and the trace behind the stages in [results-0.2.md](results-0.2.md#one-write-by-stage).

That trace put nearly all of the tail into the three waits for a worker. A profile also showed 1,200 worker wake-ups a second under a steady load: with three workers, a follower
that lost the race for a turn went to sleep. And "one more worker above 70% load" is too few for one worker, and too many for ten. Queueing theory's
square-root rule, L + β√L workers for a load of L cores, replaced it.

| Plaintext NBD | `peak-4k` | `peak` | fio |
|---|---|---|---|
| Before | 266, 3.0 | 640, 3.8 | 676, 2.9 |
| Followers keep spinning; no more workers than busy loops | 253, 3.0 | 472, 3.4 | 741, 3.0 |
| β = 0.8 | 215, 3.5 | 396, 5.0 | 659, 3.7 |
| β = 1.1 | 216, 4.0 | 370, 5.2 | 676, 4.6 |
| β = 0.8, and the last worker sleeps on a futex until a loop waits | 424, 2.2 | 787, 3.0 | 1,139, 2.7 |
| QEMU quorum | 584, 3.3 | 1,026, 4.6 | 766, 3.5 |

fio's runs of 1 s were dominated by their start. The second series has longer ones, and TLS, vhost-user and verify for the other two:

| β | `peak-4k` | `peak` | fio |
|---|---|---|---|
| 0.35 | 584, 2.8 | 849, 4.8 | 469, 3.0 |
| **0.55** | 369, 3.1 | 701, 5.0 | 408, 3.0 |
| 0.75 | 394, 3.9 | 642, 5.2 | 469, 3.3 |
| QEMU quorum | 603, 3.3 | 960, 4.5 | 692, 3.3 |

The sleeping worker is the closest that any design came to the CPU target: 0.68 of the peer's CPU, at 0.73 of its p99. Waking it takes about as long as the queue that it should shorten.

### Pinned nodes

The runnable count is the machine's, but it was compared with the process's CPUs, so a pinned node stopped spinning because of load elsewhere. With everything on four CPUs of a busy host, `peak-4k`
had p50 580 and p99 3,785 without spinning, against 222 and 1,809 with it. On two CPUs spinning made no clear difference, since a spinner yields. It is now compared with the machine's CPUs, or with a CPU quota.

### Without gain

| Option | fio p99 with it | Without |
|---|---|---|
| Workers fire the timers, instead of the Go runtime | 668; 449; 457, and 1,139; 569; 350 | 1,012; 444; 477, and 782; 358; 436 |
| The averages jump when the load triples | 1,188; 627; 457 | 1,925; 537; 561 |
| A spinner leaves its CPU after losing 40 µs instead of 200 | 1,958; 807; 840 | 815; 473; 4,293 |
| Spinners keep to the upper half of the CPUs | 1,155; 399; 477 | the same |
| Three workers on each node, always | 506; 391; 399, on 5.8 cores | 668; 449; 457, on 3.4 |
| Huge pages for the checksum cache, first second only | 823; 1,221; 799 | 971; 979; 979 |

Worker timers also left the idle CPU and the cost of verify unchanged. This kernel packs light threads onto its first CPUs, so the upper half is quieter, and that variant may gain 15%.
On real servers those CPUs are hyperthreads or another socket, so it was dropped. The first run of each series is slow because the checksum cache and the heap are touched for the first time: 3,500 page
faults against 200 in the second run.

### What remains

Of the primary's turns under fio, the reply on the Unix socket with the client's wake-up takes 24%, the TCP send 20%, receiving the request 12%, `pwrite` 7% and the TCP receive 4%. Over vhost-user with TLS, a
write takes 20 µs: the TCP send 32%, `pwrite` 12%, the cipher 8% and the TCP receive 7%. No function of the product exceeds 3%. The time is inside the calls and not in entering them, so
io_uring for sockets was not built.

A read, which is one turn and no peer, has a p99 of 285 to 461 µs under fio (a busier VM), and half the peer's write p99 is about 360. Much of it is the wake-up of fio's thread on a halted vCPU.

## The tail at 50,000 writes/s

`bench/sweep.sh` gave a p99 of 1,128 µs at this rate against QEMU's 524, and no such gap at 20,000 or 100,000. The suspects were the number of workers and a fresh node's page faults.
Both were wrong. A test build logged each write over 700 µs, each turn over 1 ms with its page faults, and each garbage collection.

In all eight runs, the primary's first collection after its start fell into the first second at 50,000 writes/s, because the steps before it always allocate about the same. It
delayed 365 to 1,000 writes over 8 to 25 ms, and 500 writes are 1% of that second. The slow turns had up to 32 page faults, and many blocked or changed threads.

| `peak-4k` at 50,000 writes/s, tmpfs | Runs | p99, µs | p99.9, µs |
|---|---|---|---|
| 1 s, as in the sweep | 8 | 1,479 (321 to 2,390) | 5,114 |
| The same step again, on the same nodes | 8 | 394 (248 to 649) | 1,399 |
| And again | 8 | 334 (276 to 506) | 740 |
| 1 s, as in the sweep, with the collector off | 4 | 460 (333 to 679) | 1,616 |
| 10 s on fresh nodes | 8 | 376 (292 to 1,523) | 2,560 |
| QEMU quorum, 10 s, alternated with it | 8 | 522 (473 to 4,198) | 1,436 |

Over 10 s the p99 is thus 0.72 times the peer's, but the p99.9 is 1.8 times. At this rate the primary allocates 5 MB/s, and so collects about every 12 s. A third of that is in
`crypto/tls`, for each read, and most of the rest is verify's. Less garbage would move the collection out of that step of the sweep without shortening it, so nothing was changed.
Why a collection of 14 MB of live data disturbs the workers for 10 ms was not profiled.

fio's p99 in a fresh node's first 3 s was 1,384; 1,221; 1,221; 1,303 µs, and with the collector off 1,712 (a busy host); 979; 782; 758. The collector probably explains part of that too.
Touching memory in advance was not tried.
