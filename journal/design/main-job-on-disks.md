# The main job on disks

## Problem

`peak` on private disks at 20,000 writes/s had 1.18 times QEMU's write p99, 2.3 times its p99.9, and 1.4 times its write plus flush. Required are 0.8, 1 and 1.
[The table](../where-the-time-goes.md#the-main-job-on-disks) showed that the slowest writes were mostly small, and had waited for a disk that had paused.

## Result

**The p99 and write plus flush are met. The p99.9 is missed, and did not improve. The goal of 0.5 is missed. The primary takes about 0.75 cores more.**
Three alternated runs of 12 s, on an otherwise idle 32-vCPU AMD EPYC VM from which the host withheld at most 0.01 cores. *Before* is d3acb78f. Latencies are in µs.

| | p50 | p99 | p99.9 | Write plus flush | Cores: primary; secondary |
|---|---|---|---|---|---|
| QEMU | 513; 453; 471 | 1,413; 1,206; 1,257 | 2,441; 1,834; 2,161 | 1,957; 1,665; 1,752 | 2.84 to 2.96; 1.94 to 2.06 |
| Before | 400; 325; 321 | 1,454; 1,052; 1,102 | 6,038; 3,514; 3,908 | 2,359; 1,665; 1,774 | 2.36 to 2.66; 1.85 to 2.06 |
| After | 283; 292; 282 | 807; 847; 836 | 4,727; 4,485; 5,341 | 1,335; 1,355; 1,334 | 2.68 to 3.44; 1.94 to 2.06 |
| Medians, to QEMU | 0.60 | **0.66** | **2.19** | **0.76** | |

That build allocated the log in `wal`, and the final one does it in `store`. On other machines the primary took up to 4.0 cores, and the p99 was 0.5 to 1.2 times QEMU's in single runs, as pauses happened to fall.

| Other loads, one run of 3 to 5 s each | p99: before; after | Cores of both nodes |
|---|---|---|
| `peak`, tmpfs. QEMU had 765 on 3.8 cores | 479; 457 | 3.8; 4.3 |
| `peak`, disks, 10,000/s | 764; 788 | 3.0; 3.2 |
| The same on a sole node | 1,188; **1,349** | 1.8; 1.8 |
| `peak-4k`, tmpfs | 262; 273 | 2.0; 2.0 |
| 2 GB/s | 951; 836 | 7.4; 8.2 |
| `saturate`, disks: writes/s | 145,000; 155,000 | 9.6; 10.1 |

So `peak` probably misses the limits of cores in `bench/rows.txt`, which refer to 0.4.0. That was not run. Single runs differ by a quarter, so the sole node's loss is neither shown nor excluded.

## Method

Variants changed at random every 30 to 500 ms within one run, [as before](workers-and-the-tail.md#method). A *slot p99* is the median of the slots' p99s. The commit before the one that added this file has the tracer and the variants, in `bench/_experiments`.
Kernel traces had each disk request, each switch to or from a kernel thread, and a timer sample every 0.5 ms. On about half of the machines the host withheld 0.3 to 10 cores at some time, and those runs are left out unless marked.

## Each change by itself

| Change | Cause | Gain |
|---|---|---|
| A file's growth is allocated before it is zeroed | The steps left the log an extent for every 8 MiB. ext4 takes the inode's exclusive lock for a write that spans two, and refused it and its neighbors with `EAGAIN`. Each then took a thread and a sync, and later batches waited | Such batches fell from 25 to 45 a second to at most 10. No effect on the p99 was resolved. Existing logs keep their extents |
| A busy worker yields every 100 µs instead of every 2 ms | The loop device's thread, `ksoftirqd` and the thread that completes direct writes woke on a worker's CPU | Slot p99 1,203 against 1,423, and p99 1,318 against 1,683. With the next change, on another machine: p99 1,048 against 1,366. Waits of over 0.3 ms behind a node's thread fell from about 100 a second to under 30 |
| The placement yields between threads | It takes 1 ms, four times a second, and was in 4 of the 42 longest pauses | Slot p99 1,176 against 1,203, which is within the noise |
| Beside 0.3 cores of bulk turns, up to four workers are at most 65% busy | A write waited six times for a worker, 88 µs in all | With 70%; 60%: slot p99 816; 832 against 890, for 0.9; 1.3 cores. On tmpfs 500; 482 against 561, for 0.8; 1.4 cores |

A worker yields that often only while it has a CPU of its own. Beside a thread that computes, each yield could cost it a whole time slice. The further worker needs four CPUs for each worker, and a machine that is not crowded.
**The yields answer this kind of VM,** whose kernel wakes threads on busy CPUs. They are off on a physical machine, which was not measured.

## What lost

Effects are in percent of the slot p99, with a standard error of 1.4 to 2.3.

| Attempt | Result |
|---|---|
| **A large write does not wait for its record.** This is unsafe, and only a bound | -1 on each node. **The wrong guess was that those two operations in series set the p99.** The record is durable before the payload has arrived, so the invariant costs nothing |
| Payloads of up to 8 KiB; 64 KiB; none | -1 to +1; -3 to +7; +7 to +9 |
| One or two batches in flight | -2 to +2 on the primary, and 0 to +5 on the secondary |
| A longer delay for the primary's batches; none for a large write's record | 0; +2 |
| Write-back in steps of 1 or 6 writes | -2 to 0 |
| Write-back waits for an idle disk | -3 on the secondary, and +1 to +4 on the primary. Not built |
| Verify reads in steps of 64 KiB | -2. Without verify a whole run had a slot p99 of 949, against 910 with it |
| The buffer pool on populated huge pages | -1 to +1, and p50 -2 |
| Chunks of 64 KiB; lanes from 32 KiB; the link sends at once | +6; +1; +1 |
| A yield after every turn | +4 and p50 +11, on a busy host |
| A displaced worker moves after 50 µs; never | +6; +1, on that host |
| `SCHED_BATCH`, or a short or long time slice, for the workers | -1 to +1, on that host |
| No placement, beside the yields | Slot p99 1,275 against 1,203 |
| Three spinning workers on the secondary | -2 to -4, for 0.7 cores |

## What stands in the way

**The p99.9 is set by about one pause of 3 to 8 ms in each second or two,** mostly of both disks at once, while no worker is in a long turn. Three of them fill a run's slowest 0.1%.
Of the 16 longest pauses in one trace, 8 had at most one timer sample on the CPU of the disk's thread, where 7 or more were due. So that virtual CPU did not run, although the host reported no steal time.
Writing the disks' memory in advance (`TOUCHED_DISK_BYTES`) changed nothing, and neither did leaving out the benchmark's own polling.

QEMU meets such pauses too: on that machine its p99.9 was 8,061, against 6,013 and 7,979. **Why it had fewer or shorter ones in the final series is not established.** A node gives its disk 1.6 times the bytes, so a backlog drains more slowly.
A write also waits for overlapping ones, and a partial block for a read: in `full`, 15% of the time of the slowest 0.1%.

**A garbage collection** comes about once a minute on each node, after 1.6 MB/s of garbage from a dozen sources, none above a fifth. Go forces one every two minutes. With 90,000 further objects, forced on the primary:

| Variant, 12 or 13 collections | Both pauses, ms | Writes over 5 ms for each | Longest, ms |
|---|---|---|---|
| None | 1.3 | 104 | 18 |
| `GOMAXPROCS` of 10 | 0.9 | 78 | 12 |
| Workers do not reschedule meanwhile | 0.8 | 129 | 15 |
| No placement | 1.4 | 34 | 16 |

So the pauses are a tenth of the stall, and no assist is needed for it. The lead is that the collector's threads crowd the few CPUs to which the placement restricts them. It was not followed.

**The p99** is now near the time of a large write: 256 KiB take 621, against a limit of 253. Half of QEMU's p99 would be 630.
