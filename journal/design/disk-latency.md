# Latency on disks, traced

## Problem

[The last series](failure-latency.md) missed three targets, and knew the cause of none. Degraded on the shared disk, the p99 was 1.46 (`peak-4k`) and 4.8 (`peak`) times that of commit 2fc8806, against a target of 1.1.
In sync on private disks it was 0.84 to 1.25 times QEMU's, against 0.5. Latencies are in µs, at 10,000 writes/s.

## Method

Commit 591e20d has the switches and the tracing, and cf89f28 removes them. The guests and both nodes write timestamps of each request's stages to a mapped file, and `cmd/ana` joins them with a `perf record`.
Variants alternate within a run, in slots of 100 to 500 ms. The *slot p99* is a trimmed geometric mean of the slots' p99, so it leaves out rare stalls, and is lower than a run's p99.

The *quiet* machines are fresh 32-vCPU AMD EPYC VMs with Linux 7.3, one for each series. The *small* ones have 8 vCPUs, and mostly lost 1 to 4 cores to their host, so only their calmest slots count.
Equal variants differed by 5% in a calm run with 60 slots each, and by 25% or more with under ten. The shared disk also varies between quiet machines: 2fc8806's p99 for `peak-4k` was 1,023 to 3,414.

## A sole node

### The limit

The shared disk has one queue and no FUA, and serves requests in turn. Idle, a round trip takes about 45 µs, plus 13 for each request and 0.45 for each KiB. Medians of `cmd/mb`, on a small machine:

| 16 KiB to each of | One file | Two | Three |
|---|---|---|---|
| With `RWF_DSYNC` | 128 | 197 | 229 |
| Plain writes, then one `fdatasync` | 117 | 133 | 154 |

The kernel starts a flush as soon as the first write ends, so the others need a second one. A traced write of 838 µs waited 480 for one of the two batches in flight, of which one had to write its inode first.
Its own three writes took 180, and their flushes 120. The worker's share was under 50.

So **the three durable copies are the limit.** On the quiet machine, one file instead of three cut the p50 of `peak-4k` from 570 to 307 and its slot p99 from 1,142 to 747, and those of `peak` from 783 to 488 and from 1,840 to 1,277.
They stay, because fewer would let two damaged or restored files lose acknowledged writes unnoticed. In `peak`, 13% of the writes also take two durable steps, where 2fc8806 took one.

### Changes, each by itself

| Change | Load, machine | Without | With |
|---|---|---|---|
| **One pool of payloads** for the node (95eebfc). Those of each volume made 12 MB/s of garbage | | Not timed by itself | |
| **A large write logs only the blocks that have a payload** (b5ee8fd) | `peak`, small: MB/s to each file; p99 | 123; 1,990 | 98; 1,908 |
| | `peak`, quiet: slot p99 | 1,814 | 1,896 |
| | `peak`, small, with a fixed delay of 200 ms and a limit of 16 KiB: p99 | 19,849 | 2,190 |
| **A later write-back,** which no flush starts (28bca46). Timed with a fixed delay | `peak-4k`, small: image writes and syncs a second; p50 | 8,351 and 1,072; 914 | 7,692 and 235; 833 |
| | `peak`, small, with a limit of 16 KiB: p50, p99 | 838, 3,173 | 705, 2,190 |
| **A deadline for the write-back** (e19747a) | `peak`, small, private disk with 200 µs added to each write-back write, two runs: p99; refused payloads a second | 977 and 881; 76 | 604 and 489; under 8 |
| **A scan reads in steps of 128 KiB** | Degraded `peak-4k`, small: slot p99 | 1,343 | 1,270 |
| | In sync, quiet: the same on the shared disk; on private disks | 709; 472 | 687; 512 |

The partial payloads gain little alone, but a later write-back needs them: most large writes would overlap a payload. The steps' gain is within the noise. They stay because three quarters of each read are holes in this benchmark, unlike on a full volume.

**The later write-back first made `peak` worse:** a p99 of 6,091 and 9,429 on the quiet machine, beside 1,561 and 1,837 for 2fc8806, while reads stayed fast. A payload could wait for the rest of one round, the delay and the whole next round.
That is about 210 ms, and the log holds 140 to 210 ms of `peak`. Now a payload's lifetime follows the time in which a segment fills, and a round that is late writes in parallel.
The price of the later write-back is that the loss of all three files in a crash costs up to 0.4 s of writes instead of 0.1.

The partial payloads needed three further rules. A large write can be acknowledged without a durable end, so its payloads must be replayed also at a second restart, when the table still has the earlier checksums.
And the simulator found, in 3 of 8,000 seeds, a write-back that overtook the large write in the image. A write-back now takes each block's content when it starts that write, and the large write waits for one in flight.
A review found that the large write destroyed the content of a replay's conflict before the quarantine had it. So it is still logged in full while a conflict remains.

### Lost

| Variant | Result | Why it is not kept |
|---|---|---|
| One cache flush for all three files, through a clean file of the same ext4 | Slot p99 of `peak-4k`: 1,087 against 1,142, and 1,069 with one batch in flight. Of `peak`: 1,823 against 1,840 | 6% does not justify durability that rests on how ext4 implements `fdatasync` |
| One or three batches in flight | 1,343 and 1,240 against 1,270 | No gain |
| Payloads up to 16 KiB | `peak`: 1,840 against 1,896, and on a small machine 2,367 against 2,628 | A write without a payload stays uncertain until its end is durable |
| 8 KiB; none | 2,030; and 2,086 against 1,621 on a small machine | Slower |
| 64 and 128 KiB, private disk | 724 and 904 against 669 | Slower |
| A large write's end waits for the next batch | Within the noise | The damage matrix then read old data after a power loss and a restore of the image |
| Four writes to the image at a time | 1,337 against 1,270 | No gain. Even no write-back at all gives only 1,073 |
| Submitting an overwrite across two extents again without `RWF_NOWAIT`, instead of on a thread | 1,840 against 2,008, but it concerns only 12 writes a second | It can block the worker behind a scan's read |

## In sync

Mean stages of `peak-4k` on the quiet machine, before the [scheduler's last changes](scheduler.md). Each write counts with the node that finished last.

| Stage | Private: median writes | Around the p99 | Above the p99.8 | Shared: median writes | Around the p99 |
|---|---|---|---|---|---|
| Until the primary has the request | 17 | 54 | 39 | 21 | 97 |
| An earlier write or flush | 0 | 7 | 0 | 1 | 29 |
| To the secondary's record | 37 | 63 | 54 | 47 | 113 |
| Received or Done, back to the primary | 31 | 122 | 107 | 38 | 166 |
| Waits before `io_submit` and after the completion | 19 | 102 | 72 | 26 | 154 |
| From `io_submit` until the worker has the completion | 94 | 625 | 3,298 | 135 | 277 |

**The limit of the median is two hops and one disk write in series.** Two raw copies take 77 at the median and 198 at the p99 on private disks, and 102 and 240 on the shared disk. The hops and the pickup add about 110.
Half of QEMU's p99 is 420 to 490, or about twice that sum.

**On the shared disk, the p99 is a queue for the worker.** An `io_submit` exits to the hypervisor, and takes 12 to 25 µs, or 70 at the p99. The sends of other writes wait behind it.

**On private disks, the p99.9 is the wake-up of a halted vCPU,** on which the loop device's thread runs. In 0.2 to 0.4% of the time, the device is silent for 2 to 3 ms. Two raw copies, whose generator also spins, have a p99.9 of 3,129 too.
With the kernel's `haltpoll` set so that no vCPU halts, the device's p99.9 was 180 to 370, against 1,600 to 2,000 on another small machine. The host probably queues the woken vCPU behind the spinning one, which cannot be seen from inside.
QEMU, which does not spin, had 1,250. A real disk needs no such thread.

| Attempt: slot p99 of `peak-4k` | Private, quiet | Private, small | Shared, quiet |
|---|---|---|---|
| Unchanged | 456 | 417 | 604 |
| One `io_submit` for all volumes that have requests | 468 | 398 | 574 |
| Spinning for 500 µs instead of 200 | 452 | 394 | 531 |
| Spinning while a disk operation is in flight | | 429 | |
| Sleeping once the disk has been silent for 200 µs, to free the host's CPU | 534 | 414 | |
| A second polling worker on each node | 445 | 419 | 505 |

The second worker also cut the p99 of all its slots together, from 900 to 567 on the shared disk and from 751 to 519 on private ones. It costs a core on each node, so it stays a part of `polling = "lowest-latency"`.
A wrong guess was that `sched_yield` does not reach the kernel's threads across an autogroup. A time slice of 0.1 or 100 ms for the worker changed nothing.

## No degraded write is lost, on separate machines

Commit 28b97b2 ran on two machines, with `twindisk-campaign drive --volumes 8 --rate 5000 --large-percent 10 --seed 2203` beside the witness and the killed secondary. The survivor's machine lost power four times, and one file was damaged before each start:

| Before the power loss | Damaged |
|---|---|
| The images' syncs fail for 50 s | The first file of the group log is removed |
| All syncs fail for 1 s | The third is truncated |
| The disk is full, also at the next start | The second has 800 KiB of random bytes |
| Nothing | A volume's first log file is removed |

`judge` found no violation and no rollback in 298,524 acknowledged writes, and the pair returned to in-sync by itself. The starts replayed 2,315 payloads. 36 ranges were reported as `unverified`, the first while the syncs failed, as is expected of failed large writes.
The hypervisor keeps completed direct writes, so the first two rows used the build with the tag `powerloss`, which fails the syncs and also undoes unsynced ones. An earlier run on a0fb597 had 566,509 writes, five power losses under load and no violation.

The first rehearsal failed, with a gap in each log. That build's undo files were on the disk that lost power, and were truncated, so it probably undid durable batches. With them on tmpfs, the same steps passed three times.
A shorter run on 53d631b had four minutes of failing image syncs, one power loss and a removed log file, and no violation in 86,028 writes.

## Result

Commit 53d631b and 2fc8806 alternately on a quiet machine, degraded on the shared disk, in runs of 20 s:

| Load | p50, p99, p99.9 | 2fc8806 | Ratio of p99; before; target |
|---|---|---|---|
| `peak-4k`, one run | 496, 1,111, 2,070 | 394, 963, 1,940 | **1.15**; 1.46; 1.1 |
| `peak`, two runs | 815, 2,474, 4,399 and 941, 2,718, 3,916 | 493, 1,592, 3,324. Its other run lost half a core to the host, and had a p99 of 19,120 | **1.55 and 1.71**; 4.8; 1.1 |

In sync, these are single traced runs of 7 to 15 s on a quiet machine, before the scheduler's last changes. The target is 0.5.

| Load | p99, p99.9, write + flush p99 | QEMU | Ratios |
|---|---|---|---|
| `peak-4k`, private | 705, 4,563, 1,117 | 841, 1,250, 1,287 | **0.84, 3.7, 0.87** |
| `peak`, private | 928, 18,039, 1,427 | 1,412, 4,135, 2,146 | **0.66, 4.4, 0.66** |
| `peak-4k`, shared | 845, 1,364, 2,071 | 5,419, 13,451, 9,691 | 0.16, but **0.75** of QEMU's earlier p99 of 1,123 |

The p99.9 of `peak` is time between the primary's record and the secondary's, whose cause was not found.

**The series of five runs of 20 s is still missing.** On two small machines its private rows were useless: most runs lost over 0.1 cores to the host, and QEMU's p99 for `peak-4k` ranged from 376 to 102,695.
So the degraded p99 on private disks has no valid comparison with that in sync. This runs it:

```sh
RUNS=5 SECONDS=20 ROWS='T3-private T3-shared-4k T13-private T13-shared' \
  bench/compare.sh qemu raw 2fc8806=OLD/2fc8806/bin cb9df79=OLD/cb9df79/bin twindisk=bin
```
