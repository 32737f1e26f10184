# Where the time goes

## The main job on disks

Commit bbcee094 with a time stamp at each stage, on one otherwise idle 32-vCPU AMD EPYC (Zen 3) VM: both nodes, the guests, and a write-through loop device with ext4 for each node.
Each load is one run of 10 s at 20,000 writes/s and 10,000 reads/s, beside verify at 55 MB/s. All 199,000 writes were traced. Times are in µs.

**How the terabytes were presented.** `full` is row T10: 4 TB and the checksum cache are both divided by 128. So 40 volumes of 781 MB were written completely with fresh data, and the cache had 1 MiB.
Guests used all 31 GB, and verify read only data. Checksum lookups took 6,900 disk reads a second. `peak` touches 1 GiB of 40 sparse volumes of 100 GB, and never misses that cache.
**Not full size:** the images' extent trees, each volume's state and checksum table, and the time. The link is loopback, and one kernel thread serves each disk, where an NVMe drive works in parallel.

*Typical* is the mean of the writes between p40 and p60. The stages follow the path through the secondary, so the rows from the link to the reply are the primary's wait for its peer.

| Stage | `full`: typical | Slowest 1% | 256 KiB | `peak`: typical | Slowest 1% | 256 KiB | Limit: 4 KiB; 256 KiB |
|---|---|---|---|---|---|---|---|
| The guest's own delays | 15 | 39 | 19 | 15 | 27 | 20 | |
| Queueing for a worker, six times | 99 | 445 | 161 | 88 | 208 | 143 | 0; 11 |
| Waiting for overlapping writes and flushes | 3 | 546 | 7 | 3 | 259 | 7 | 0 |
| Reading the rest of a partial block | 18 | 258 | 0 | 14 | 174 | 0 | 0 |
| Copy | 4 | 6 | 18 | 3 | 7 | 18 | 0.4; 8 |
| Checksum | 1 | 1 | 4 | 1 | 2 | 4 | 0.1; 3 |
| Cipher, on both nodes* | 14 | 23 | 107 | 13 | 32 | 109 | 2; 44 |
| Link, both ways, with the wait for its turns | 99 | 430 | 164 | 94 | 178 | 161 | 14; 37 |
| The secondary's log | 165 | 1,457 | 133 | 131 | 1,082 | 120 | 70; 0 |
| The secondary's image | 15 | 86 | 200 | 11 | 78 | 134 | 0; 150 |
| The primary's log and image, after the reply | 15 | 585 | 77 | 7 | 405 | 41 | 0 |
| **Sum** | **446** | **3,877** | **889** | **379** | **2,445** | **758** | **87; 253** |
| p50; p99; p99.9 | 444 | 1,783 | 7,262 | 378 | 1,286 | 4,997 | |

\* The measured 0.82 ns for each byte, times the mean size, and taken out of the link's row. A 256 KiB write has two chunks, and the later one is shown.

**The limit** adds [the floors](design/time-of-a-write.md) to the disk's time. Guests that wrote both copies themselves had a p50 of 82 there, a p99 of 232, and 164 for 256 KiB.
Writes of 256 KiB are 1.5% of the load, so 253 is also the limit of the p99. `full` is at 5 times its limit for the typical write, and at 7 times for the p99. QEMU had 482, 1,340 and 2,650 in `peak`.

| Cores, `full` | Primary | Secondary |
|---|---|---|
| Computing: cipher; copies and checksums; bookkeeping | 0.18; 0.16; 0.92 | 0.20; 0.02; 0.47 |
| Sending and receiving | 0.34 | 0.26 |
| `io_submit` | 0.52 | 0.37 |
| Waking guests and workers | 0.04 | 0.03 |
| Waiting: spinning, scheduling and background threads | 0.71 | 0.68 |
| Share of the time with a disk request in flight; mean requests | 0.97; 7.7 | 0.91; 4.3 |
| Disk requests a second: reads; checksum reads; log; write-back; other writes; syncs | 11,900; 6,900; 12,700; 13,100; 3,600; 2,100 | 440; 270; 13,100; 13,100; 3,700; 2,100 |

**Why the slowest were slowest: they waited for a disk that had paused, and not for their own size.** 67% of `full`'s slowest 1% are at most 8 KiB, and only 3% are of 256 KiB.

| Cause | Evidence |
|---|---|
| The disk's kernel threads wait for a CPU behind a worker, which yields only every 2 ms while it has turns | In two kernel traces, the two disks paused for over 0.5 ms for 26 and 35 ms of each second, and QEMU's for 7. Of the 28 longest pauses, 22 were behind a thread of a node |
| The log's file has an extent for every 8 MiB. ext4 refuses a batch that spans two, and its neighbors, which then take a thread and a sync | 25 to 45 batches a second took 390 to 510 instead of 81 to 106, and later batches complete after them |
| The backlog after a pause drains slowly, since the primary's disk is nearly always busy | Pauses of 1 to 2 ms, and episodes of 5 to 14 ms |
| A garbage collection | One turn of 10 ms in `full` |

### After the changes

The same traces after [the changes](design/main-job-on-disks.md), on another machine of that type. **`full` had only 16 GB here,** with the same cache, and 6,400 checksum reads a second. `peak` ran for 8 s.

| Stage | `full`: typical | Slowest 1% | 256 KiB | `peak`: typical | Slowest 1% | 256 KiB | Limit: 4 KiB; 256 KiB |
|---|---|---|---|---|---|---|---|
| The guest's own delays | 14 | 185 | 18 | 14 | 29 | 18 | |
| Queueing for a worker | 64 | 146 | 120 | 56 | 147 | 112 | 0; 11 |
| Waiting for overlapping writes and flushes | 2 | 106 | 4 | 2 | 138 | 6 | 0 |
| Reading the rest of a partial block | 12 | 157 | 0 | 11 | 80 | 0 | 0 |
| Copy | 3 | 6 | 18 | 3 | 10 | 20 | 0.4; 8 |
| Checksum | 1 | 1 | 4 | 1 | 2 | 4 | 0.1; 3 |
| Cipher | 12 | 38 | 110 | 10 | 41 | 110 | 2; 44 |
| Link | 84 | 158 | 131 | 77 | 143 | 124 | 14; 37 |
| The secondary's log | 123 | 572 | 76 | 120 | 533 | 99 | 70; 0 |
| The secondary's image | 11 | 93 | 141 | 7 | 76 | 117 | 0; 150 |
| The primary's log and image, after the reply | 4 | 275 | 17 | 3 | 342 | 12 | 0 |
| **Sum** | **329** | **1,739** | **639** | **303** | **1,540** | **621** | **87; 253** |
| p50; p99; p99.9 | 328 | 945 | 3,856 | 303 | 893 | 2,822 | |

`full` is now at 3.8 times its limit for the typical write, and 3.7 times for the p99. The primary's turns take 2.29 cores and the secondary's 1.46, divided as before. Waiting takes 1.57 and 0.80.
Half of the slowest 1% is still a wait for a disk, and the slowest 0.1% meet [pauses of the virtual CPUs](design/main-job-on-disks.md#what-stands-in-the-way).

### At 4 TB, and on separate machines

Untraced, [`full` over all 4 TB](design/full-size.md#the-main-job-over-4-tb) has a p50 of 486 and a p99 of 1,254 at the full rate, or 5.6 and 5 times the limits. The pair saturates at 58,000 writes/s.
[On separate machines](design/separate-machines.md#format-6-one-pairs-latency), the round trip is 1.3 to 1.7 ms of a typical write's 2.0 to 3.3, and the link ends the rate at about 15,000 writes/s.

## The fleet: 400 pairs

Commit e3ea59d5, one run, on 400 AMD EPYC VMs of 5 cores and a witness of three members. Each machine ran one pair's primary with its 40 guests, and another pair's secondary.
Each pair had 40 sparse volumes of 100 GB with 256 MiB touched, default settings, and verify at 55 MB/s. All machines began each phase together, and `bench/fleet/measure_phase.py` measured them.

**This is the full number of pairs, but not the full machine.** 2,048 cores were the most available, so two nodes shared a machine. The network is a tunnel, which carries a quarter of the main job's 400 MB/s.
`bench/fleet/probe.py` gave, at 50%, 90% and the worst machine: a round trip of 2.0, 3.6 and 7.5 ms, with a p99 of 3.8, 10 and 28; 91, 60 and 15 MB/s; a direct write in 76, 92 and 184 µs.

The cores are means over the first 90% of the machines, out of 5. *Sending* is the tunnel; *computing* includes the guests, system calls and polling; *disk* is idle time with I/O outstanding; *stolen* went to the host's other tenants.

| Phase | The limit, and how it is counted | Half | 90% | Last | Cores: computing; sending; disk; waiting; stolen | What the 90% waited for | Why the last were last |
|---|---|---|---|---|---|---|---|
| Start, until in sync | 0.5 s: one pair alone | 7.5 s | 15.1 | 17.7 | 0.5; 0.0; 0.1; 4.3; 0.1 | The witness, where each registration makes etcd reject the queued ones | They waited for the others |
| Create 40 volumes | 0.3 s: 40 times two round trips and 40 disk writes | 6.0 s | 8.8 | 24.6 | 1.2; 0.2; 0.1; 3.5; 0.1 | One command after another, each with a process start | Slower machines: 1.0 cores stolen |
| Write 256 MiB | 2.9 s: the link | 3.7 s | 5.2 | 10.3 | 1.8; 0.4; 0.3; 2.4; 0.2 | The link, at 77 MB/s | Slower links (62 MB/s) and machines (0.8 stolen) |
| **`peak`, 20,000 writes/s offered:** writes/s reached | 4,400: the link | 4,141 | 2,854 | 1,582 | 2.9; 0.5; 0.1; 1.3; 0.2 | The link, at 0.94 times the probe's rate | Presumably slower links: the rate follows the probe's |
| `peak-4k`, 20,000 offered: reached | 20,000; 14,000 on the link at 90% | 17,845 | 11,774 | 4,128 | 3.4; 0.4; 0.1; 1.0; 0.1 | The link and the cores. 144 pairs held the rate | Slower machines: 0.5 stolen, and 0.8 at their peers |
| `peak-4k`, 5,000/s: typical write | 2.1 ms: a round trip and a disk write | 3.5 ms | 7.4 | 5,297 | 2.7; 0.4; 0.1; 1.6; 0.1 | The round trip | Slower machines: 0.7 stolen, and disk writes three times as slow. The last did not hold the rate |
| The same: slowest 1% | 3.9 ms: the probes' p99 | 11.4 ms | 62 | 7,952 | | Queues for the cores, and single connections that the network delays by 150 ms | The same |
| `peak`, 2,000/s: typical write | 2.1 ms | 4.2 ms | 10.6 | 3,947 | 2.5; 0.4; 0.1; 1.9; 0.1 | The round trip, on a link that is 45% busy | Slower machines (0.6 stolen) and links (69 MB/s) |
| The same: slowest 1% | 5.0 ms: 256 KiB on the link, and a round trip | 37 ms | 224 | 14,017 | | Those delays | The same |
| 100 machines lose power under `peak-4k`: 100 secondaries serve, from the command | 3 s: `takeover_timeout` | 3.5 s | 3.6 | 3.7 | Not measured | That timeout, and 92 ms for the witness | No tail |
| 100 primaries go on alone: longest stall | 0.5 s: `peer_timeout` | 0.51 s | 0.57 | 0.85 | Not measured | That timeout | Not examined |
| Those sole nodes: typical write plus flush | 8 ms: a write, and three round trips for the witness | 62 to 91 ms | 71 to 101 | | 3.1; 0.2; 0.2; 1.5; 0.1 | The witness, which commits at most 10,000 publications a second | No tail: all wait in one queue |
| The machines return: 200 pairs in sync | 1.5 s: 107 MB, on what the guests leave of the link | 7.4 s | 9.9 | 27.0 | 3.3; 0.4; 0.2; 1.1; 0.1 | Not traced. Resync yields to guests | The two machines that were among the last in most phases |
| Verify all that was written | 0.2 s: 256 MiB from the disk | 1.0 s | 2.0 | 10.3 | 1.6; 0.2; 0.8; 2.2; 0.1 | The disk | Slower machines (0.8 stolen), and the same two |

No guest had an error or a wrong read, and all 400 pairs were in sync at the end. Beside the 200 sole nodes, the other pairs' p99 rose from between 13 and 16 ms to at most 21.

**What follows.** The pairs share only the witness, so the tail is that of the machines, and no work can move to another pair. A typical write is within twice the limit, and the throughput is at it.
The slowest 1% is 3 to 7 times the limit. Only registration and the sole nodes' flushes wait for coordination. [The runs](design/fleet-at-full-size.md) have the attempts at the latter, and the bugs that this size exposed.

## One pair at the full rate

Only loopback carries 400 MB/s here. [The time of a write](design/time-of-a-write.md) has each stage of the typical and the slowest writes, the workers' time, and the causes.

In one traced run of `peak` on tmpfs, the typical write took 154 µs against a limit of 20, and the p99 was 480 against 128. The slowest writes meet about 550 KiB of large requests, and wait for the primary's two or three workers.
Seven cores instead of four lower the p99 by 27%. Within four cores, twelve further attempts gained at most 4% each: [The limits of the write path](design/limits-of-the-write-path.md) has them, and the stage budget.
On private disks, the writes behind the p99.9 wait inside the kernel's loop devices, and not for a worker.
