# 200 volumes at 100,000 writes/s

## Problem

The next servers have 200 volumes of 150 GB, and peaks of 100,000 writes/s beside verify at 350 MB/s. The goal is a p99 of 1 ms on 4 cores for each node. The plan was to shard the log and the link if one of them is the limit.

## Measurements

Single runs of 5 to 10 s on tmpfs, on an otherwise idle VM with 32 vCPUs of an AMD EPYC, with 2 or 4 GiB touched. Latencies are in µs, and cores are primary + secondary. Every run held its rate.

| State | Load | p50 | p99 | p99.9 | Cores |
|---|---|---|---|---|---|
| The base path | `peak-4k`, 100,000/s | 419 | 7,676 | 26,034 | 5.2 + 3.1 |
| [Checkpoints without garbage](stalls.md) | The same | 384; 423; 455 | 1,108; 1,370; 1,449 | 25,838; 5,296; 11,067 | 5.3 + 3.0 |
| Logged payloads, as first built | The same | 440 | 2,509 | 18,022 | 6.7 + 3.9 |
| | `peak`, 50,000/s | 273 | 5,247 | 20,791 | 6.1 + 3.6 |
| Checkpoints without garbage | `peak-4k`, 20,000/s, 200 volumes | 113 | 383 | 1,210 | 1.1 + 1.0 |
| | The same on 40 volumes | 119; 105 | 461; 453 | | 1.1 + 1.0 |

[The performance page](../../docs/performance.md) has later, alternated runs with 8 GiB touched: a p99 of 2.3 to 6.8 ms on 9.6 cores, against 0.4.0's 3.3 to 5.9 ms on 7.5. **So the payload path costs time at this rate on tmpfs,** as far as single runs can show.
A busy node with a fast image now [writes through](when-to-log.md).

## Neither the log nor the link is the limit

In a profile of the primary at 100,000 writes/s, appending to the log takes 0.7% of the time, and the cipher 2%. The largest item is the spin lock, at 17.6%, with the event loops' group as its caller in most sampled stalls.
Then come copies (4.9%), prefetching (3.6%) and the clock (3.2%). A closed loop on 40 volumes reached 406,000 writes/s through one log and one link, against 478,000 for 0.4.0. So nothing is sharded.

The limit that these runs cannot reach is [the checksum table's write-back](checksum-table.md#the-budget-for-30-tb), which would have moved 1 GB/s with the former cache.

## Where the time goes

`peak-4k` at 100,000 writes/s with 8 GiB touched, on tmpfs, after [the rule for payloads](when-to-log.md) and before the workers' limit of eight. Each row is one run on an otherwise idle 32-vCPU AMD EPYC (Zen 3) VM.

| Run | p50 | p99 | p99.9 | Cores |
|---|---|---|---|---|
| The limit: one write on an unloaded path, by [the stages' floors](turn-order.md#where-the-time-goes) | 33 | | | |
| 12 s | 360 | 1,635 | 10,732 | 5.6 + 3.2 |
| The same pair afterwards, in its 8 slots of 250 ms with default settings | | 845 | 1,277 | 5.1 + 3.1 |
| 10 s on another machine, whose vCPUs waited 4 s for the host | 440 | 10,617 | 21,807 | 5.8 + 3.4 |
| 3 s there, on a new pair, with a profile | 397 | 993 | 2,603 | 5.7 + 3.1 |
| 10 s on a machine that stole time | 465 | 15,548 | 29,999 | 6.2 + 3.3 |
| `peak` at 50,000/s, 8 s | 297 | 1,000 | 8,298 | 5.2 + 3.0 |

**So `peak` meets its 2 ms. `peak-4k` meets 1 ms only between stalls, and misses 4 cores on the primary.** No run lasted the required 10 minutes. The primary's 57 µs for each write in the profiled run were:

| Activity | Share, % | µs |
|---|---|---|
| Computing: the front end, replication and the replica | 23 | 13 |
| Computing: prefetching; copies and checksums; verify | 5; 5; 2 | 7 |
| Sending: sockets; TLS; the guests' interrupts | 6; 4; 1 | 6 |
| The log and the images | 11 | 6 |
| Scheduling turns, and clocks | 15 | 9 |
| Waiting for a mutex | 13 | 7 |
| Waiting for input, in a spin | 15 | 9 |

Copies, sending and the disk are 15 µs, so the limit is about 1.5 cores. The secondary's profile missed the load.

**Why the slowest are slow.** Of the writes above the p99 of the first run, 4% overlapped only a checkpoint, which takes 10 ms every 0.6 s. A third were in six episodes of up to 27 ms with a long `sendmsg`, and a third in episodes without a long callback on either node.
Those two are not explained. They were rare in the later run on the same pair, so memory that the VM's host has yet to supply is a guess. In two other runs, one garbage collection on the secondary caused the largest episode, of 20 and 36 ms.
A status took `/proc/PID/stat` for each attached volume, three times a second, and 16% of the slowest writes on private disks overlapped that. It no longer does, and the p99 there was 577 afterwards, against 534 and 693: no gain is shown.

**What stands in the way** is the scheduler: 43% of the primary goes into scheduling, its mutex and spinning. Limited to three workers, the primary held the rate on 3.15 cores, with a p99 of 1,504 against 689.

| Attempt | Result |
|---|---|
| A loop waits up to 100 or 300 µs for its previous worker | p99 816 and 6,500, against 689 |
| No prefetching; close frames after 50 ms; batches that wait 100 µs | Slot p99 741, 666 and 704, against 690, on the same cores |
| A pause in the mutex's spin | No gain in overload, on a noisy machine |

## Beyond the target

| Load, before the workers' limit of eight | Result |
|---|---|
| 300,000 writes/s offered to 200 volumes | 218,000 to 226,000 on 13 + 5.5 cores, with 29 to 37% of the primary in mutexes, nearly all in the group's. Eight workers do as many on 8 + 6.7 cores |
| 1,000 volumes at 100,000 writes/s | **A collapse:** a p50 of 41 ms on 16 + 4.3 cores, and no checkpoint ended in 4 s |

Each further worker only contended for the mutex, under which the ready queue's operations were linear in the volumes. The workers are now limited, and those operations bounded. A volume that waits for room in the log also polls less often.

With all three, and on a host that stole time throughout, 1,000 volumes held the rate with a p50 of 621 and a p99 of 21,905 on 7.2 + 3.3 cores. Two runs of 10 s with 200 volumes had a p99 of 6,951 and 9,880 there, which says little.
**A second load on those 1,000 volumes failed, because its first handshake timed out** just after the first load's 1,000 connections had closed.
The likely cause is that each attachment and detachment encodes the list of all clients on the control loop. With 200 volumes, that was 136 MB of garbage for two loads.
It is a delay, and no hang: on a busy machine two such loads of 1 s passed in turn. Each took 31 s with its connections, and the status after it 2 to 3.5 s.

## Against 0.4.0, with the rule for payloads

Single alternated runs of 3 s, on one machine. Each cell has 0.4.0 and then this version. Runs that short leave the tails uncertain.

| Row | p50 | p99 | Write and flush | Writes or reads a second | Cores |
|---|---|---|---|---|---|
| T3-private-uniform | 361; 220 | 1,156; **1,279** | 1,816; **1,819** | | 2.77; 2.58 |
| T3-private-commit | 373; 256 | 852; 552 | 1,116; 551 | 15,500; 22,500 | 5.24; 4.01 |
| T3-shared-4k | 2,159; 800 | 8,008; **8,651** | 15,786; **10,805** | | 2.58; 2.49 |
| T6-volume, twice | | 3,025; 2,382 and 2,767; 1,865 | | 66,600; **76,600** and 72,400; 100,400 | 4.8; 5.3 |
| T6-private | | 22,495; 30,802 | | 98,200; **131,600** | 12.3; 13.0 |
| T8 | | 307,233; 287,572 | | 34,500; 35,700 | 21.5; 21.2 |
| T13-private-4k, a sole node | 150; 355 | 669; 1,418 | 2,210; 4,633 | | 1.51; 2.16 |
| T14-1q, twice | | | | 222,000; **189,000** and 219,000; **192,000** | 2.1 |

Bold figures miss what is required. A read's profile has no item of its own to remove: `pread` is 36%, the table's lookup 9% against 0.4.0's 12%, and clocks 4% against 2%.

## Creating volumes

Each creation compared every recorded identity with every image, which a map by inode now avoids. It still encodes, sends and stores the whole catalog, and examines every image.
On a busy host, 400 volumes took 25 s before that change, and 700 took 47 s after it; no size was timed with both. A catalog of deltas was not built, since one creation takes about 0.1 s at that size.

## Other rows against 0.4.0

One run each of 3 to 8 s on the same VM, on the base path.

| Row | This version | 0.4.0 |
|---|---|---|
| `peak` at 2,000 writes/s: p99; cores | 760; 0.66 | 849; 0.57 |
| Quiet guests' p99 in `neighbor`; in `burst` | 429; 553 | 363; 809 |
| 4 KiB reads: p99 | 139 | 132 |
| Reads/s of one volume, on one queue; on four | 205,000; 203,000 | 234,000; 214,000 |
| First writes all over 40 sparse volumes: p99; p99.9 | 319; 476 | 440; 744 |
| The same on one of 4 TB, at 5,000/s | 415; 731 | 485; 2,124 |
| `full` on 16 GB with a cache of 1 MiB: p99 | 561, against 465 to 648 for `peak` | |
| `peak` with verify, and without: p99 | 518 and 466; 648 and 671 | |
| `saturate` with verify, and without: writes/s | 406,000 and 424,000 | |

Reads on one volume are bound by its one event loop, and 12% of that was [the search of the runs](checksum-table.md#searching-the-runs). The profile at 2,000 writes/s is flat.
A scan still reads the holes of a volume that has lost its checksums: each such block needs table C's verdict and a report, and a shortcut would be a second decision beside that table.

## Fewer workers, each with its own state

The scheduler's 43% were an effect, and the number of workers their cause. **The link and the log take a turn whenever a worker is idle,** so each further worker makes their batches smaller and raises the measured load, which then asks for a further worker.
A cache line also takes up to 400 ns to move between two of these vCPUs, and each of a write's three turns on its volume could run on another.

Commit 83b73af5 has the switches and the driver. Variants alternated in slots of 0.4 s within one run of T16's `peak-4k`, on an otherwise idle 32-vCPU AMD EPYC (Zen 3) VM. Each figure is the median of seven slots, whose p99s differ by a factor of two.

| Variant, by itself | p50 | Slot p99 | Cores | Kept |
|---|---|---|---|---|
| Before | 217 | 589 | 5.11 + 2.76 | |
| At most four workers spin for small turns | 245 | 581 | 4.13 + 2.70 | no |
| **At most three** | 319 | 757 | 3.33 + 2.25 | yes |
| A worker prefers the loops that it has last run, by 100 µs | 246 | 602 | 5.03 + 2.88 | by 40 µs |
| And each has its own stack of recycled objects | 203 | 460 | 4.66 + 2.82 | yes |
| The link and the log post to all their volumes under one hold of the mutex | 201 | 477 | 4.70 + 2.68 | no |
| A mutex swaps before it loads | 218 | 489 | 4.86 + 2.81 | no |
| A worker takes up to five loops at once | 219 | 544 | 4.70 + 2.97 | no |
| Three workers, with own loops and stacks, batched posts and the swap | 296 | 679 | 3.17 + 2.52 | |
| And five loops at once | 266 | 598 | 3.15 + 2.59 | |
| Two workers, with the same four changes | 473 | 1,163 | 3.31 + 2.12 | no |
| Three, and a further one after 100 µs instead of 200 | 305 | 864 | 3.61 + 2.80 | no |

A second series gave each switch a random value in 170 slots, with three spinning workers. Its host withheld 0.6 cores, and the pair was close to saturation: a p50 of 1,450 on 5.2 + 3.0 cores. The last column is `peak` on 40 volumes, after the host had calmed.

| Effect, % | p50 (± 5) | p99 (± 8) | The primary's cores (± 1) | `peak`'s p99 (± 2) |
|---|---|---|---|---|
| Own loops first | -14 | -8 | -1 | -2 |
| Own stacks | -13 | -19 | -3 | -1 |
| Five loops at once | -7 | -14 | -6 | |
| Posts under one hold | +12 | +13 | +1 | -2 |
| Swap before load | +7 | +8 | -1 | -1 |
| A further worker after 300 µs | -2 | -17 | -4 | |
| Sends wait 50 µs instead of 20 | -3 | -1 | -1 | |

**Taking several loops at once gains, and was left out.** A turn that blocks on a disk would hold the others, and the watchdog sees no single blocked worker while others run.
The wrong guess was that fewer holds of the mutex must help: batched posts keep the first volume waiting for the last.
The limit costs `peak` at 50,000 writes/s 16 ± 5% of its p50 and 7 ± 14% of its p99, and saves 15% of the primary's cores. It cannot affect a node whose small turns take under 2.6 cores.

Two changes were not timed by themselves. Timers are now values, which removes a sixth of the primary's garbage. The fields of the log and the store that each write reads no longer share a cache line with those that it changes.

### What the limit costs on a slower host

The same instance type differs by half in its speed. A third series, on a host without steal time, had the kept changes and eight slots for each variant:

| p50; slot p99; cores | 100,000 writes/s | 140,000 |
|---|---|---|
| Three spinning workers | 435; 1,290; 3.56 + 2.78 | 1,134; 3,530; 5.51 + 3.13 |
| No limit | 281; 909; 5.02 + 2.80 | 722; 2,605; 7.24 + 3.45 |
| The link reads 256 KiB in a turn instead of 64 | 449; 1,388; 3.62 + 2.81 | 1,040; 3,325; 5.57 + 3.14 |
| And sends its replies between the reads | 516; 1,171; 3.60 + 2.85 | 1,064; 3,891; 5.58 + 3.11 |
| Small payloads take the lanes beyond 768 KiB in flight | 495; 1,044; 3.56 + 2.68 | 1,187; 3,358; 5.88 + 3.20 |
| The same beyond 256 KiB | 335; 817; 3.45 + 2.77 | 960; 3,022; 5.84 + 3.30 |

**There the default meets 4 cores and misses 1 ms, and without the limit it is the reverse.** `polling = "lowest-latency"` raises the limit to seven workers.
The guess behind the last four rows was that the secondary's one receiving loop is the bottleneck. It is not: its socket held 48 KiB at the 90th percentile, and at most 1.5 MiB, or 4 ms, during a stall of 30.
The last row may be a real gain, and is the next thing to try. It rests on this one series, lost on 12 busy vCPUs (a slot p99 of 12,058 against 9,797), and would put a saturated disk's payloads on the lanes.

## Saturation

The same method, with four or five slots of 0.3 s, on the two first hosts. Cores exclude the loop devices' threads, which took 1.85 for 40 volumes and so were saturated.

| Load | Variant | Writes/s | Cores |
|---|---|---|---|
| 40 volumes, private disks | Before | 121,000 | 6.27 + 4.36 |
| | **Three spinning workers** | 119,000 | 5.46 + 4.06 |
| | Two | 121,000 | 5.13 + 3.86 |
| | Two, with own loops and stacks, batched posts and five loops at once | 116,000 | 4.68 + 3.64 |
| | One | 106,000 | 4.92 + 3.54 |
| One volume at depth 128, private disks | Before | 61,000 | 2.08 + 1.79 |
| | `io_submit` takes 2; 4; **8** requests instead of 64 | 66,000; 69,000; 70,000 | 2.1 + 1.9 |
| | 64 slots for a file; and 8 requests | 67,000; 69,000 | 2.2 + 1.7 |
| 40 volumes, tmpfs | Before | 439,000 | 12.8 + 8.4 |
| | Own loops and stacks | 437,000 | 12.4 + 8.5 |
| | A swap before the load | 424,000 | 13.2 + 8.4 |
| | At most four workers for small turns instead of eight | 398,000 | 11.5 + 8.2 |

| Load | The primary's time | What limits it |
|---|---|---|
| 40 volumes, private disks | 40% between turns or spinning, of which 15 in `io_submit`; 19% new requests; 9% replies | The loop devices. Completions arrive one by one, so each has a turn of its own |
| One volume | 24% `io_submit`; 22% spinning; 13% new requests; 11% lanes | No thread is saturated. Linux plugs the device for a whole `io_submit`, so the worker and the device probably took turns |
| tmpfs | 31% new requests; 19% replies; 15% images; 15% lanes. Mutexes are 18% of all | The log's one mutex, with 7% of the primary and 8% of the secondary. 0.4.0 had a log for each volume |

An append returns its batch's offset, so a turn's entries cannot share one hold of that mutex without a change to the replica's bookkeeping. That was not built.

## Attaching 1,000 volumes

One process attached 1,000 volumes in turn in 13 to 17 s, in four runs on 12 mostly idle vCPUs, and in 30 s or more on a busy machine. The node takes half of that, and the load generator the rest.
Most of the node's share is `storeRecord`, which encodes all clients six times for each attachment, in up to 3 ms each. Their detachment took 14 s of CPU time, in `madvise` over the guests' 4 TB of address space.

| Option | Result |
|---|---|
| Encode straight into the slot | 113 KB of garbage for each store instead of 331, in the same time. Kept, since collections stall the other guests |
| Keep each grant's encoding until it changes | Not built. It would save at most 40%, needs JSON spliced by hand, and a missed change loses a token at a restart |
| Store once at the end of a turn | Not built. A reply leaves its turn at once, and must follow the store |

**So the time is still quadratic.** At the limit of 1,024 volumes, those six stores add about 18 ms to the last VM's attachment.
