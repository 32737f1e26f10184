# Pacing a resync beside guests

## The problem

During a resync, the write p99 of `peak` was 6.9 times the normal one, against a target of 2. The suspects were long turns on the
shared workers, range locks over large chunks, and a pace that ignored the guests' latency.

## How it was measured

Both nodes and the load ran on one 8-vCPU AMD EPYC VM, on tmpfs, with the guest on one spinning thread. One guest run covers 3.5 s in sync,
4 s after `kill -9` of the secondary, and the resync of about 530 MB, and records each write's time and latency. A *ratio* is the p99 from the
secondary's restart to the end of the resync, over the p99 in sync. The VMs' hosts were busy: the p99 in sync drifted between 0.5 and 10 ms, which
flatters ratios. Variants alternated on two or three VMs.

## The cause

The p99 per 100 ms showed one stall of 30 to 100 ms at the start, and 1 to 4 ms afterwards. The profile of those 100 ms had TLS handshakes
(about 45 ms of CPU on the secondary) and page faults under the chunks' reads. A cold secondary was the obvious guess, and wrong: with the scan
delayed by a second, the stall moved with the scan.

A scan noticed guests by comparing its own volume's request count between two chunks. But it started its first 16 chunks in one turn, in
which that count cannot change. So 12 volumes started 192 chunks at full speed, into 24 MB of untouched buffers on each node. For the same
reason, a scan of a volume without a guest never yielded to the others.

## What each change gains

Each row includes the kept changes above it.

| Change | Ratios | Resync, s | Kept |
|---|---|---|---|
| None | 2.2; 6.8; 6.9; 10.8; 11.8; 32 | 3.0 | |
| Only: 40% of the pace, and one chunk per turn | 0.9; 2.0; 2.3 | 6.8 | no |
| Only: slowing down with the backlog | 4.5; 4.9; 9.7 | 3.3 to 4.5 | no |
| Guest activity is tracked for the whole node, also before a scan | 1.6; 1.8; 1.9; 3.2 | 3.0 | yes |
| Slowing down with the backlog, and one chunk per turn | 1.7; 1.9; 2.0; 2.6 | 3.1 to 3.7 | yes, for slow links |
| 64 volumes at once in place of 12, with the same 192 chunks in flight | 1.5; 1.9; 2.1; 2.5 | 3.1 to 3.8 | yes, for idle pairs |
| Links connect two at a time while guests are served (d4aa027) | 0.9; 1.3; 2.0; 2.1 | 3.1 to 3.5 | yes |
| The same, in a later series | 1.2; 1.2; 1.4; 1.6; 2.4; 3.1 | 3.6 to 4.4 | |
| A slow start over 500 ms (6ce8797) | 0.9; 1.3; 1.7; 1.9; 1.9; 2.4 | 3.9 to 4.9 | no |
| A chunk costs 150 µs and 200 MB/s, in place of 100 µs and 300 MB/s (d670a02) | 0.9; 0.9; 1.0; 1.7 | 5.0 to 5.8 | yes |

The slow start lowered the p99 of the first 300 ms from 7 to 27 ms to 2 to 6 ms, but the tail came back later. One or two volumes at a time, which
needs fewer timers, and a shorter catch-up after a late timer changed nothing above the noise. What remains includes one garbage collection
on the primary, whose marking takes 10 ms.

## The result

| Measure | Before (14ccbf7) | After |
|---|---|---|
| Ratio, first VM (c9d45c5) | 7.2; 12.4; 13.9 | 1.2; 1.5; 3.6 |
| Ratio, second VM | 4.1; 5.3; 6.2 | 0.8; 1.2; 2.1 |
| Ratio in `bench/failover.sh` (d670a02) | 1.3; 1.9; 3.2 | 0.9; 1.0; 1.0 |
| Its worst stall in the resync, ms | 29; 41; 42 | 8; 9; 12 |
| Its old primary is in sync after, s | 2.4; 2.5; 2.6 | 3.8; 4.1; 4.3 |
| Its idle resync, as a share of mirrored 128 KiB writes | 85%; 90%; 92% | 76%; 89%; 93% |

The price is a resync that takes 1.6 times as long beside guests. `bench/failover.sh` also used to poll `status` throughout the resync,
which starts two processes every 20 ms. Both columns are without that.

## Slow links and disks

A fixed pace of 240 MB/s saturates a slower link. A fixed bound on the chunks in flight was not built: behind guests that keep a queue of one
second, it would copy about 1 MB/s. Instead the pace is divided by the cost in flight over 2 ms, but by at most 8. It thus falls with the square root of
a chunk's latency, to no less than 20 MB/s or 800 small chunks a second.

Between two machines, on a link of 60 to 120 MB/s (the later version also used Reno, [since removed](separate-machines.md)):

| `peak` at | Write p99 in the resync, ms: before | After | Resync, s: before | After |
|---|---|---|---|---|
| 25 MB/s (9 to 20 ms in sync) | 123; 290; 820 | 13; 32; 83 | 1.2 to 1.7 | 2.8 to 4.0 |
| 50 MB/s (27 to 1,200 ms in sync) | 1,565; 1,993; 5,151 | 2,592; 3,691; 5,942 | 2.7 to 6.6 | 9.4 to 10.5 |

In the second row the guests alone nearly fill the link. The resync finishes, and overloads it for longer than before.

## Idle resync

On 32 vCPUs it had reached 65% of the rate of mirrored writes. On 8 vCPUs both are bound by the CPUs, and the miss does not reproduce. The profile is
data movement: CRC32C 9%, AES-GCM 15%, copies 15% of the machine. Against 2,100 MB/s of mirrored writes, 64 volumes at once gave 2,105 to 2,270 MB/s, 12 gave 1,866 to 2,117,
and 80 chunks in flight in place of 192 gave 1,809 to 1,909. The old code gave 2,080 to 2,270, so no gain is shown. Twelve serial loops, and a last wave of
only four volumes, are the likely limit on more cores; that has not been measured.

# Pacing by the guests' latency

## The problem

The fixed costs above suited one machine. On a disk with 150 writes/s, guests spent 12 of 16 s in stalls (S06). Scattered blocks took three times as long as the outage (S17).
Verify had a heuristic of its own, and the comparison after a rack outage and the check of images had just been added.

## The design

One `scan.Pacer` admits the chunks of all scans. Its only variable is the average number of chunks in flight. Below 1, a gap in proportion to the chunk's own duration follows it, so no cost is assumed.
No remembered latency can serve as "normal": a node that has just served alone, or just started, has none. So the scans pause for one sample in eight, and the two kinds of sample are compared.

## The control law: what failed

`internal/scan/pacer_test.go` has a queueing model for each failure. The others showed only on real processes.

| Version | Result | Commit |
|---|---|---|
| Window times limit over p99, per sample | In noise it sinks to its floor: a stall costs a large step, and a good sample gains a small one | |
| Equal steps up and down | Half of the samples lie beyond the point at which the disk queues: p99 1.6 to 1.7 times in the model | |
| Counting the samples right after a chunk as a baseline | The requests that had queued behind it raised the baseline, and the scan took 44% of a disk instead of 12% | |
| A dead band, growing steps, a limit at the baseline's upper range, and a floor of an eighth of the time | Passed S06. But on saturated CPUs a resync fell to 0.13 MB/s, and 9 of 130 campaign faults timed out. After a rack outage the guests' own backlog was the baseline, so the scan ran at 1,450 MB/s and the backlog stayed | 2efdd0c |
| Medians of five samples on both sides, a floor from a minimum rate, and saturation from rate times median latency | 40 of 40 of those faults pass. A backlog on a few busy volumes still went unnoticed | ff49879 |
| Saturation from the mean queue depth | Rack outage at 4,000 writes/s: 1.6 times, from 5.1 | 249a2c7 |
| A floor of a third of the time on slow systems | S17 on four saturated CPUs took 40 s | 88a2ad7 |
| A floor from the guests' current queue depth | 15.5 s, but the scans raise that depth themselves, and the window ran away to 32 | |
| A floor from their depth during the pauses | 22 s with one chunk for eight requests. With one for four, 8.9 s on a quieter host | 65395d5 |

Medians ignore rare stalls, also those that a scan causes through a garbage collection. A scattered resync allocates about 20 MB/s, and the check of sparse images up to 80.

## Scattered blocks

Eight chunks start in one turn and share their packets, and a chunk no longer reads a gap of over eight blocks. The batch's gain was not measured by itself. With four idle coroutines per volume, each batch grew new stacks,
which took a tenth of a core. A comparison now needs one task instead of two, and twelve are kept. Both copies are still read, because recovery must see what it overwrites.

## What was not the scans

On the quiet 32-core machine, `failure crash peak` had a resync ratio of 12. The node's own median and p99 were 115 and 390 µs in the pauses, and 130 and 490 µs during scans, apart from three episodes of about a second
with 330 to 900 and 1,500 to 5,000 µs, also in the pauses. That was the workers' fixed back-off from spinning, which the secondary's start triggered. Without it the episodes were gone.

## Results

Only the first row is from a quiet machine, and it precedes the last three changes and the fix of that back-off. The others are from VMs of 8 or 12 CPUs whose normal p99 varied fourfold between runs.

| Measure | Target | Now | cb9df79 |
|---|---|---|---|
| Idle resync on private disks, against 3,042 MB/s of mirrored writes | 80% | 39% (1,190 MB/s) | |
| The same on 8 CPUs, against 1,790 MB/s | 80% | 767 to 972 MB/s | 931 to 1,084 |
| `peak` at 5,000 writes/s: p99 in the resync over normal | 1.5 | 2.0 and 4.8 | 2.1 and 5.2 |
| That resync's length, after 4.6 s | | 5.5 and 6.2 s | 3.1 and 3.5 s |
| `peak` at its full rate, on a busy host | 1.5 | 19 and 25 | |
| The comparison after a rack outage, at 4,000 writes/s; at 10,000 | 1.5 | 1.3 and 1.9; 4.2 | about 90 |
| S06: the guest's median and longest wait; the resync's length | | 1.6 ms and 0.2 s; 57 s | stalls of 2 s |
| S17: the resync after 8 s | 8 s | 8.9 s | 25 s |
| Verify's cost to `saturate` on tmpfs, three runs each | 3% | 1% | |

The target's disk reads each byte before it is overwritten, and a loop device copies both on one thread, so the idle resync can reach about half of the write limit. An earlier figure of 200 MB/s
measured first writes to the loop device's memory.

## Hostile guests

`bench/hostile.sh`, one run each. None caused a disconnect, on tmpfs or on disks of 200 IOPS. The figures are the quiet guests' p99, alone and beside it.

| Guest | tmpfs, µs, before the scheduler was tuned | 200 IOPS, ms |
|---|---|---|
| 32 writes of 256 KiB | 276; 1,327 | 17; 281 |
| 10,000 writes outstanding | 350; 2,310 | 10; 271 |
| Flushes | 220; 289 | 10; 359 |
| Trims of a whole 4 GiB volume | 202; 717 | 20; 103 |
| Zeroings of it | 598; 289 | 14; 256 |
| Replies never read | 397; 231 | 21; 14 |

Limits of 50 and 2,000 requests/s and of 10 and 100 MiB/s held within 2% on both front ends.

## Scattered blocks outpace the guests

S17 still took 12.9 s for an outage of 8 s. The floor allowed one batch of eight blocks for four guest requests, on the guess that a batch takes twice as long as a write. It waits for its slowest block, and takes about three times as long.
The minimum rate, less the pauses, was also below the guests' 82 MB/s. Such batches now keep 120 MB/s.

| Guest requests for each batch | Simulated resync after 3 s | S17, on a busy machine |
|---|---|---|
| 4, at 80 MB/s | 3.7 and 4.1 s | 12.9 s, at a p99 of 3.6 ms |
| 2.7 | 2.6 to 3.4 s | |
| **2** | 1.9 to 2.7 s | 5.7 s, at 6.0 ms |

On 8 crowded CPUs, one such resync took 8.7 s after an outage of 8.5 s. S17 and the limit of 1.5 conflict for this load: each copied block costs more than the write that made it dirty.

# A minimum rate

## The problem

Beside any guest, a rebuild or an image check fell to a few percent of the disk's rate, because the guests' p99 was its only limit. Hours with one copy are a worse risk than a higher p99.

## The design

- A resync and an image check are *urgent*. Their floor is a share of the disk, not a rate: a third of the time, or up to eight chunks in flight if chunks are fast. No fixed rate suits both a hard disk and NVMe.
- `resync set --min-rate` replaces that share. Its chunks bypass the window and continue during the pauses, so the window answers only to what further chunks cost.
- A rebuild first skips the holes that both nodes have. The estimate then counts only data, and uses the rate of the last 10 to 20 s.

`TestRebuildKeepsMinRateAndEstimatesItsEnd` and the pacer's models show the rates.

## Measurements

Each is one run, on a machine with far more runnable threads than CPUs.

| `bench/measure.sh SYSTEM rebuild`, on tmpfs | 0.4.0 | 06d51db9 |
|---|---|---|
| `idle`, 12 volumes of 1 GiB with 1 GiB of data | 181 MB/s | 271 MB/s |
| `loaded`, the same beside `peak --rate 3000` | 34 MB/s, at 3.2 times the p99 | Not finished within a minute: [S320](../bugs/S320-hole-pass-delays-loaded-rebuild.md) |
| `loaded`, 4 volumes of 256 MiB beside `peak --rate 1000` | | 9 MB/s, at 1.7 times the p99 |

On loop devices, the preparation of the images took too long for a run. It wrote scattered blocks into holes at 20 MB/s, which seemed slower than 0.4.0 and was not examined.

## On a quiet machine

These are single runs on 32 idle vCPUs and loop devices, unless they say otherwise. *Full* volumes have 64 MiB each, and *sparse* ones 100 GB with scattered extents of 256 KiB.

| Measure | Result | The same pair's mirrored writes of 128 KiB |
|---|---|---|
| Idle rebuild, full | 1,463; 1,481 MB/s | 1,524 MB/s into holes; 2,920 as overwrites |
| Idle rebuild, sparse, before the next fix | 247 MB/s | 540 MB/s into holes |
| Idle resync, sparse | 1,221 MB/s | 2,920 MB/s |
| Rebuild beside `peak` at 10,000/s, full | 148; 159 MB/s, at 1.8 and 2.1 times a sole node's p99 | |
| The same with `--min-rate 500M` | 548 MB/s, at 7.0 times | |
| The same without it, sparse, before the next fix | 110 MB/s, at 3.3 times | |
| Idle resync of scattered 4 KiB blocks, on 10 CPUs of a busy machine | 168 MB/s; 0.4.0 had 144 | |

**So the targets of 30% and of twice the p99 conflict on this device,** which copies all data on one thread. The default keeps the p99, at a tenth of the limit.
An idle rebuild reaches 97% of what the pair writes into holes, and half of its overwrites. An idle resync stays at 42%, since its target reads each byte first.

A first wrong figure came from the loop device itself: a first write to its memory is a page fault. `TOUCHED_DISK_BYTES` avoids that.

### One allocating write for each commit

Beside guests, the target had only about five threads in the kernel, most of them waiting for the journal's commit. ext4 keeps the inode's lock until `RWF_DSYNC` has finished.
So each image took one allocating write for each commit, and its overwrites fell back to threads meanwhile. A thread now writes, and then calls `fdatasync`.

| One run each | `RWF_DSYNC` | Two calls |
|---|---|---|
| First writes of `peak-4k` at 10,000/s: p50; p99 | 864 µs; 30 ms | 412 µs; 3.6 ms |
| Rebuild beside `peak`: rate; p99; p99.9 | 133 MB/s; 6.3 ms; 20 ms | 148 MB/s; 5.2 ms; 10 ms |
| Idle rebuild of 40 volumes | 1,388 MB/s | 1,463 MB/s |
| The script of S38, which has one volume, on a busy machine | 10 to 134 MiB in 60 s | 1 GiB in 17 s |

On 10 CPUs of a busy machine it changed nothing: with either, a rebuild left `peak` about 7,500 of its 10,000 writes/s. That was before the next fix, and was not repeated.

Not built: a write to blocks that await the copy could skip the target, which would spare it the allocation. The pass over the holes takes no lock, and relies on each write reaching both nodes.

### A floor that raised itself

Three of nine resyncs had a p99 of 116 to 275 ms, and the others 5 to 16. A trace of the samples showed why. The floor is half the guests' queue during the latest pause, which the scans supposedly cannot raise.
But a pause of 50 ms inherits their queue. So a depth of 8 became 172, and the floor rose from 4 chunks to 86, which kept that queue.

| The depth that counts | Result |
|---|---|
| The least of five pauses; the second least; their median | Each fails `TestLatencyWithAnotherCauseDoesNotSlowScan`, whose depths vary below 4 |
| **The latest, but at most 8 above the least of five** | A p99 of 32, 40 and 23 ms in the resync, against 165, 66 and 51 before |

Those are alternated runs of `failure silence peak --rate 7000` on 10 CPUs of a busy machine. The earlier build also lacked 20 minutes of other changes. The pair was in sync about 0.5 s later.
**The limit of 1.5 is still missed,** and 0.4.0 disturbs guests less, with a slower resync.

### The target's read

An idle resync stayed at 42%, because a loop device reads and writes on one thread. If the source's copy of a dirty block matches, table C copies it without a report whatever the target has. So that read can only show a copy to be needless.

Skipping it always would copy what guests have rewritten since the connection, and what an interrupted resync has already copied. So each whole chunk that a comparison finds to differ lets 16 more skip the read, and an equal block ends that.
Chunks with zeros are still compared, since the target may keep a hole. The price is that an unreadable sector under a missed write is not read back until verify.

| One run each, on 32 vCPUs | Every chunk is read | Kept |
|---|---|---|
| Idle resync of 2 GiB | 1,286 MB/s | 1,715 MB/s |
| Rebuild beside `peak`: rate; p99 | 161 MB/s; 4.3 ms | 157 MB/s; 3.8 ms |

On commit 8dea909d the idle resync had 1,604 MB/s, or 68% of that machine's 2,371, and the idle rebuild 1,195, or 50%. The rebuild beside `peak` had 149 MB/s, at 2.07 times a sole node's p99.

### Two guesses that did not help

| Variant, one run each | Result |
|---|---|
| The floor causes the resync's p99. After a `crash`: unchanged; at most 2 chunks; at most 0.5 | 7.6; 5.4; 5.6 ms, in 1.3; 2.2; 2.2 s. A sole node had 1.2 ms, so no floor meets the limit. The rest may be the write path of a resync, which logs no payload, and the cold secondary |
| Each volume that is being allocated makes its guest wait for commits, so a rebuild of two volumes at a time | 133 MB/s at 4.2 ms, against 157 at 3.8 |

## What remains

[Later work](resync-beside-guests.md) traced the p99 and the rate of scattered blocks.

A thick image is zeroed before its rebuild, and so is written twice. An image check has no estimate, and its rate was not measured.
