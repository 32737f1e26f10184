# The tail on disks

## Problem

In sync, at 10,000 writes/s, commit cb9df79 had a write p99.9 of 2 to 7 ms on disks, and its runs differed fourfold. Nobody knew why.
The target is half of QEMU's p99, p99.9 and write-plus-flush p99. Latencies here are in µs.

*Private disks* are a write-through loop device on tmpfs for each node, with ext4 and its journal. The *shared disk* is the machine's virtio disk, with a volatile cache and both copies on it.

## Earlier experiments

These preceded the work below. They ran on a quiet 32-vCPU AMD EPYC VM, three alternated runs of 6 to 10 s unless stated. The *prototype* is a throwaway mirror of the same design
with flat data structures, and without recovery, checksum table or verify. The *patch* is cb9df79 with a payload log and request tracing. Neither is in the repository.

| p99: write, write plus flush | `peak-4k`, private | `peak`, private | `peak-4k`, shared | `peak`, shared |
|---|---|---|---|---|
| QEMU quorum | 929, 1,535 | 1,386, 2,060 | 1,123, 2,398 | 2,277, 4,776 |
| cb9df79 | 603, 1,148 | 712, 1,182 | 692 to 2,615, 1,573 to 4,850 | 1,947, 3,801 |
| Prototype, two runs | | | 411 and 477, 994 and 1,156 | 1,332 and 4,657 |
| Two raw copies | 178, 242 | | | |

- Of a slow write, 35 to 43% was the wait for Received and for a worker, and 36 to 63% the disks. The flush barrier was under 7%, so it and Received stay.
- A sync or a verify read doubled the device's p99 for other writes. With 35% first writes to a sparse image, the p99 was 2,096 against 604 (one run).
- Sending a write as FUA when its guest flushes after each one cut `commit`'s write plus flush from 700 to 434 without a volatile cache, and hurt with one.
- **Lost: committing flushes to a node-wide log.** Write plus flush took 2,439 against 1,731 (busy host). On ext4 without a journal, nearly every `fdatasync` first writes the inode.

### A node that serves alone, on the shared disk

| | `peak-4k` p50, p99 | `peak` p50, p99 |
|---|---|---|
| cb9df79: record, data and result in series | 1,823, 5,259 | 2,527, 11,141 (busy host) |
| 2fc8806, without a write log | 338, 1,084 | 920, 2,529 (busy host) |
| The patch: payloads up to 16 KiB in three files. It lost writes after a failed image sync | 613, 1,286 | 905, 4,153 (busy host) |
| Prototype: payloads in one file, up to 32 KiB (64 for `peak`); two runs | 225, 450 | 320, 971 and 1,480 |
| One raw copy with `RWF_DSYNC` | 248, 643 | |

### Lost: logging every payload, also in sync

No byte would reach an image before its record is durable, which needs no tail, Received or marked regions. In the prototype, on the shared disk, with two quiet runs of three:

| | In place | Logged |
|---|---|---|
| `peak-4k` p99; KiB written per write | 411 and 477; 8.7 | 395 and 407; 18 |
| The same without deferring and merging image writes, which uniform offsets would hardly allow | | 888 and 1,028; 22 |
| `peak` p50; KiB written per write | 293 and 315; 42 | 300 and 342; 60 |
| `commit`, write plus flush p99 | 2,000 and 2,169 | 920 and 1,007 |

It wins on flushes, ties on writes at best, and wears the disks more.

## Where the milliseconds come from

`twindisk-guest --slow-threshold` lists slow requests. Each was matched with a `perf record` of `block_rq_issue`, `block_rq_complete`, `sched_wakeup` and `sched_switch`,
and charged to the interval that covered most of it. Three kinds of machine were used, all AMD EPYC VMs with Linux 7.3: a *quiet* 32-vCPU one, a *busy* one that ran other tests, and 8-vCPU *small* ones.

**1. The hypervisor.** This is what makes runs differ fourfold, and it needs no server at all. Two raw copies, `peak-4k`, on the same small machine:

| Cores withheld from the VM | p99 | p99.9 |
|---|---|---|
| About 0.02 | 322 | 982 |
| 0.29 | 3,201 | 6,054 |

In the second run 3,425 of 5,351 writes over 700 µs were inside the loop device, and 1,169 had been submitted late. The prototype, next, had 4,563 and 9,658 with 0.39 cores withheld.
Even the quiet machine lost 4 cores in one run. So each run now reports `steal`, and tables count the runs above 0.1 cores as noisy.
Whole runs cannot resolve 10% under that. The gains below come from switching a change every 0.3 to 0.5 s within one run, 8 to 25 times, and are medians over those segments.

**2. Threads that queue behind each other although CPUs are idle.** With the shards, on a small and noisy machine, one of the daemon's threads waited behind another 1,232 times in 4 s of `peak-4k`,
for 0.2 to 4 ms. That covered 639 of 2,646 writes over 1.5 ms. The kernel wakes a thread on its waker's CPU. With the [single worker](flat-worker.md), on the busy machine, 5 s had 25 such waits, of up to 0.9 ms. In that trace, of 2,799 writes over 700 µs,
1,375 were inside the device, 104 waited for the kernel's completion thread, and 1,217 had no single interval that covered 40% of them.

**3. ext4's journal blocks `io_submit`, in spite of `RWF_NOWAIT`.** A write updates the file's timestamps once per clock tick, and waits in `do_get_write_access` if the inode's block is being committed. That stops the worker.

| Load, about 5 s, both nodes | Blocked calls | Total, ms | Longest, ms |
|---|---|---|---|
| `peak-4k`, overwrites | 2 | 0.4 | 0.3 |
| `peak`, overwrites; the commits are those of state files | 27 | 5.6 | 0.8 |
| `peak`, overwrites, XFS | 3 | 0.4 | 0.1 |
| `peak-4k` on new sparse images, where a flush commits the journal | 1,554 | 535 | 2.6 |

**4. The benchmark itself.** A new ext4 mount reads its block bitmaps in the background, which held a loop device's thread back for up to 10 ms. The mounts now have `no_prefetch_block_bitmaps`.

**Periodic work was the first guess, and a wrong one.** At 10,000 writes/s both nodes together issue 20,000 writes, about 930 log commits of one page, 210 larger ones, 880 verify reads of 128 KiB, and 16 `fdatasync` on threads per second.
No trace had its slow writes at a checkpoint, a superblock or a background commit, except through cause 3. Verify's reads covered 25 of 2,799 slow writes.

## Changes, each by itself

| Change | Load, machine | Without | With |
|---|---|---|---|
| **`RWF_DSYNC` on a clean file without a volatile cache** | `peak-4k`, small: p99, p99.9, write + flush p99 | 530, 1,171, 952 | 462, 637, 702 |
| | `peak`, small: the same | 2,507, 4,293, 4,293 | 2,384, 3,695, 2,851 |
| | `commit`, quiet: write + flush p50, p99 | 578, 1,163 | 486, 999 |
| **An early commit of the record** | `commit`, quiet: write + flush p50, p99; writes/s | 486, 999; 16,741 | 395, 776; 18,672 |
| | `commit`, small: the same | 394, 688; 18,840 | 447, 788; 18,343 |
| | `commit`, small, shared disk: the same | 1,057, 2,216; 7,905 | 952, 2,068; 8,335 |
| **`io_submit` after the link's turn** | `peak-4k`, busy, three series: p50 | 1,229; 228; 272 | 823; 215; 229 |
| | `peak`, busy: p50, p99 | 276, 747 | 267, 758 |
| | `commit`, busy: write + flush p50, p99 | 393, 627 | 360, 622 |
| | `saturate`, busy: writes/s | 141,740 | 137,253 |
| The mount option `lazytime`; not a change of the product | `peak-4k`, small: p99 | 462 | 448 |
| | `peak`, busy: p99 | 758 | 848 |
| | `peak-4k` with first writes, busy and noisy: p50, p99 | 1,311, 6,472 | 991, 5,734 |

**`RWF_DSYNC`.** In Linux's `fs/iomap/direct-io.c`, such a write needs no further step if it overwrites a mapped extent, the inode has no metadata waiting for a data sync, and the device has no write cache or supports FUA.
Otherwise the kernel syncs the file before it completes the write. So the flag is right on any device, and the detection only decides whether it is cheap. Skipping `fdatasync` because sysfs says "write through" would lose
new extents, and is not done. A file with unsynced changes gets plain writes until its next sync, since each `RWF_DSYNC` would otherwise wait for a journal commit.

**The early commit** replaces the patch's FUA writes. After three flushes that each followed one write, each node commits the next record while it writes the data. It needs no change of the protocol, and no knowledge of the
disks, since it adds no device operation. It keeps the flush's round trip, which FUA would save. It lost in one series of four, on a machine whose worker was saturated.

**`io_submit`** takes about 23 µs here, most of it to wake the loop device's thread, and the secondary's Received waited for it. A volume now submits in its next turn, after the link's.

**`lazytime`** removes cause 3, and so helps only with first writes. The docs do not recommend it: a change time that a power loss can undo would weaken the proof that an image is unchanged.
Not tried: sending a file's writes to threads while the journal is busy, and allocating ahead of first writes.

## Result

A small machine, three alternated runs of 6 s at 10,000 writes/s, before the last tuning of the scheduler. Ratios are to QEMU, and the target is 0.5.

| Load | p99: twindisk; QEMU; raw | Ratio of p99 | Of p99.9 | Of write + flush p99 |
|---|---|---|---|---|
| `peak-4k`, private | 720 (689 to 2,779); 1,058 (891 to 1,078); 260 | 0.68 | 0.59 | 0.65 |
| `peak`, private | 2,789 (1,528 to 2,879); 2,746 (2,689 to 3,836); 452 | 1.02 | 1.05 | 0.98 |
| `commit`, private | 845 (822 to 1,724); 1,402 (1,369 to 2,410); 621 | 0.60 | 0.95 | 0.63 |
| `peak-4k`, shared | 1,691 (1,506 to 4,268); 1,570 (1,468 to 1,949); 498 | 1.08 | 1.16 | 0.97 |

The target is missed there. For `commit`, even raw copies reach only 0.44. In a profile on the busy machine, the primary's worker spent about 73 µs on each write of `peak-4k`, 22 of them in `io_submit`.
So it is about two thirds busy at this rate, and writes queue for it.

## Overload

Both copies on XFS on one loop device, with `peak` above what the device takes. The backlog grows throughout a run, so the p99 measures the shortfall in throughput. The four busiest volumes bear most of it.

| Busy machine, one run each unless stated | QEMU: writes/s, p99 in ms | twindisk |
|---|---|---|
| 24,000 offered, verify at a fixed 55 MB/s | 19,029, 2,462 | 18,329, 2,907 |
| The same without verify | | 21,169, 1,535 |
| 26,000 offered, with verify | 25,000, 458 | 24,500, 623 |
| The same without verify | 26,000, 315 | 24,500, 601 |
| 28,000 aligned writes of 20 KiB, without verify; three noisy runs | 20,900, 2,527 | 20,500, 2,716 |
| Quiet machine, 26,000 offered, with verify, just above twindisk's limit | 25,900, 13 | 25,300, 767 |

The device I/O is not the same after all. At 20,000 writes/s it had 58,600 operations and 1,092 MB/s, against QEMU's 50,300 and 1,005. By subtraction, about 4,400 of the 8,400 further operations read the rest of partly written blocks,
which block checksums need and QEMU does not. About 900 are verify's, which yields at its default pace but not at a fixed rate. The other 3,100 are writes, such as log commits and the pieces of writes over 128 KiB.
With aligned writes and no verify the two systems are level. **So twindisk does not degrade better than QEMU.** Serving the oldest request first would halve the p99, by making the quiet guests share the backlog, and was rejected without a trial.

## A secondary's crash

The guests stall for about 100 ms on private disks, against a target of 50. On the busy machine the primary saw the connection end 145 ms after `kill -9`, and 36 ms after it on tmpfs, where there is no AIO context to destroy first.
The reconnection attempts and the witness then took 24 to 30 ms.
